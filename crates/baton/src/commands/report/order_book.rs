//! A recording's orders: all of them counted, and as many in words as a page can hold.
//!
//! Nothing in a recording tells a person from a simulator. So orders are sorted into *series*, each of
//! one sender, action and sort of entity, and the longest series are the ones that lose their words.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
};

use baton_audit::{Span, orders::Ordered};
use baton_gateway::LoggedOrder;
use baton_protocol::{
    AgencyId, ClientId, CommandId, Entity, Kind, Priority, RegionId, Shapes, Term, Tick, World,
};
use serde::Serialize;

use super::{
    turns::Turns,
    wording::{Action, Wording},
};
use crate::{
    order_logs::{command_of, in_words},
    view::agency_name,
};

/// They take about 1.5 MB of the page.
const LISTED_MAX: usize = 10_000;
/// A longer series would bury the others, so it is listed apart.
const BURST_MAX: u64 = 200;

#[derive(Serialize)]
pub struct Order {
    pub tick: Tick,
    pub agency: String,
    pub person: Option<String>,
    pub action: Action,
    pub words: String,
    #[serde(skip)]
    number: u64,
}

/// The long series of one agency, person, action and kind.
#[derive(Serialize)]
pub struct Bulk {
    pub agency: String,
    pub person: Option<String>,
    pub action: Action,
    pub kind: Option<Kind>,
    pub count: u64,
    pub first_tick: Tick,
    pub last_tick: Tick,
    /// Those for which there is room.
    pub listed: Vec<Order>,
}

/// Each order is either `listed`, or counted in one of `bulk`.
#[derive(Default, Serialize)]
pub struct Orders {
    pub applied: u64,
    pub rejected: u64,
    pub listed: Vec<Order>,
    pub bulk: Vec<Bulk>,
    /// How many had been applied at each count, in runs between gaps.
    #[serde(skip)]
    pub totals: Vec<Vec<(Tick, u64)>>,
    /// Those that belong on the timeline too.
    #[serde(skip)]
    pub milestones: Vec<(Tick, String)>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Sort {
    agency: AgencyId,
    person: Option<String>,
    action: Action,
    kind: Option<Kind>,
    /// These tell an engine from the cars that a simulator drives through the same gateway.
    label: Option<(Priority, Option<Term>)>,
    client: Option<ClientId>,
}

struct Series {
    count: u64,
    ticks: Span,
    /// `None` once there is no room.
    listed: Option<Vec<Order>>,
}

pub struct OrderBook<'a> {
    world: &'a World,
    wording: Wording<'a>,
    /// Each with whether the recording has its answer.
    logged: Vec<(LoggedOrder, bool)>,
    places: HashMap<CommandId, usize>,
    series: BTreeMap<Sort, Series>,
    turns: Turns,
    entered: u64,
    listed: usize,
    orders: Orders,
}

impl<'a> OrderBook<'a> {
    pub fn new(world: &'a World, logged: Vec<LoggedOrder>) -> Self {
        let ids = logged.iter().zip(0..).filter_map(|(it, n)| Some((command_of(world, it)?, n)));
        Self {
            world,
            wording: Wording::new(world),
            places: ids.collect(),
            logged: logged.into_iter().map(|it| (it, false)).collect(),
            series: BTreeMap::new(),
            turns: Turns::default(),
            entered: 0,
            listed: 0,
            orders: Orders::default(),
        }
    }

    pub fn begin_stretch(&mut self, shapes: &[(RegionId, Shapes)]) {
        self.wording.learn(shapes);
        self.orders.totals.push(Vec::new());
    }

    pub fn note_total(&mut self, tick: Tick) {
        let Orders { totals, applied, .. } = &mut self.orders;
        totals.last_mut().expect("a stretch has begun").push((tick, *applied));
    }

    pub fn add(&mut self, ordered: &Ordered) {
        let Some(action) = Action::of(ordered) else { return };
        let (id, tick) = (ordered.answer.id, ordered.answer.tick);
        let place = self.places.get(&id).copied();
        place.into_iter().for_each(|place| self.logged[place].1 = true);
        *match action {
            Action::Rejected => &mut self.orders.rejected,
            _ => &mut self.orders.applied,
        } += 1;
        if self.wording.take_note(ordered) {
            let (agency, words) =
                (agency_name(self.world, id.agency), self.wording.of(ordered, action));
            self.turns.note((id.agency, id.client, action), tick, format!("{agency}: {words}"));
        }
        let label = |it: &Entity| (it.extras.label.priority, it.extras.label.r#type.clone());
        let sort = Sort {
            agency: id.agency,
            person: place.map(|place| self.logged[place].0.person.clone()),
            action,
            kind: ordered.subject.as_ref().map(|it| it.kind),
            label: ordered.subject.as_ref().map(label),
            client: Some(id.client),
        };
        self.enter(sort, tick, |book| {
            let words = book.wording.of(ordered, action);
            match place.filter(|_| action == Action::Rejected) {
                Some(place) => format!("{words}. It was: {}", book.as_logged(place)),
                None => words,
            }
        });
    }

    /// The logged orders of these ticks that the recording has no answer to are added.
    pub fn close(mut self, ticks: Span) -> Orders {
        for place in 0..self.logged.len() {
            let (LoggedOrder { given_tick, person, agency, ticket, .. }, false) =
                &self.logged[place]
            else {
                continue;
            };
            let (tick, agency) = (Tick(*given_tick), self.world.edition().agency_named(agency));
            let Some(agency) = agency.filter(|_| ticks.has(tick)) else { continue };
            let (person, action) = (Some(person.clone()), Action::Logged);
            let fate = if ticket.is_some() { "Not in the recording" } else { "Only logged" };
            let sort = Sort { agency, person, action, kind: None, label: None, client: None };
            self.enter(sort, tick, |book| format!("{fate}: {}", book.as_logged(place)));
        }
        self.make_room();
        let mut orders = Orders { milestones: self.turns.into_milestones(), ..self.orders };
        for (sort, series) in self.series {
            match series.listed {
                Some(listed) if series.count <= BURST_MAX => orders.listed.extend(listed),
                _ => add_to_bulk(
                    &mut orders.bulk,
                    agency_name(self.world, sort.agency),
                    sort,
                    series,
                ),
            }
        }
        let lists = orders.bulk.iter_mut().map(|it| &mut it.listed).chain([&mut orders.listed]);
        lists.for_each(|list| list.sort_by_key(|it| (it.tick, it.number)));
        orders
    }

    fn as_logged(&self, place: usize) -> String {
        format!("{:.200}", in_words(&self.logged[place].0.order))
    }

    fn enter(&mut self, sort: Sort, tick: Tick, words: impl Fn(&Self) -> String) {
        self.entered += 1;
        let has_room = self.series.get(&sort).is_none_or(|it| it.listed.is_some());
        let order = has_room.then(|| Order {
            tick,
            agency: agency_name(self.world, sort.agency),
            person: sort.person.clone(),
            action: sort.action,
            words: words(self),
            number: self.entered,
        });
        let new = || Series { count: 0, ticks: Span::NONE, listed: Some(Vec::new()) };
        let series = self.series.entry(sort).or_insert_with(new);
        (series.count, series.ticks) = (series.count + 1, series.ticks.joined_with(Span::at(tick)));
        if let Some((listed, order)) = series.listed.as_mut().zip(order) {
            listed.push(order);
            self.listed += 1;
        }
        if self.listed > 2 * LISTED_MAX {
            self.make_room();
        }
    }

    fn make_room(&mut self) {
        let mut longest = Vec::from_iter(self.series.values_mut().filter(|it| it.listed.is_some()));
        longest.sort_by_key(|it| Reverse(it.count));
        for series in longest {
            if self.listed > LISTED_MAX {
                self.listed -= series.listed.take().map_or(0, |it| it.len());
            }
        }
    }
}

/// The series come in order of their sorts, so those that belong together follow each other.
fn add_to_bulk(bulk: &mut Vec<Bulk>, agency: String, sort: Sort, series: Series) {
    let (Sort { person, action, kind, .. }, Series { count, ticks, listed }) = (sort, series);
    let (first_tick, last_tick, listed) = (ticks.start, ticks.end, listed.unwrap_or_default());
    match bulk.last_mut() {
        Some(it)
            if (&it.agency, &it.person, it.action, it.kind) == (&agency, &person, action, kind) =>
        {
            it.count += count;
            (it.first_tick, it.last_tick) =
                (it.first_tick.min(first_tick), it.last_tick.max(last_tick));
            it.listed.extend(listed);
        }
        _ => bulk.push(Bulk { agency, person, action, kind, count, first_tick, last_tick, listed }),
    }
}

#[cfg(test)]
mod tests;
