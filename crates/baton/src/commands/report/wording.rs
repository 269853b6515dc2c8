//! An order in words, from what it did.

use std::collections::BTreeMap;

use baton_audit::orders::{Effect, Guests, Ordered};
use baton_client::is_same_text;
use baton_protocol::*;
use baton_setup::{Projection, metres};
use baton_shapes::Shape;
use serde::Serialize;
use serde_json::Value;

use crate::{
    order_logs::ends_every_copy,
    output::{listed, word},
    view::agency_name,
};

/// The shapes that one order names. The rest are counted.
const NAMES_MAX: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Spawn,
    Drive,
    Steer,
    Board,
    Alight,
    SetDown,
    Invite,
    Offer,
    Accept,
    Recall,
    Label,
    Set,
    /// It left its entity as it was, so the recording does not show what it was.
    Repeat,
    Retire,
    Close,
    Draw,
    Erase,
    Rejected,
    /// Only a gateway's log has it.
    Logged,
}

impl Action {
    /// `None` for what is no order of its own: part of a large drawing, or a spare copy.
    pub fn of(ordered: &Ordered) -> Option<Self> {
        Some(match &ordered.answer.result {
            Err(why) => ends_every_copy(*why).then_some(Self::Rejected)?,
            Ok(Effect::Nothing | Effect::Uploaded(_)) => return None,
            Ok(Effect::Closed(_)) => Self::Close,
            Ok(Effect::Revised(_, change)) => match **change {
                ShapeChange::Drawn(_) => Self::Draw,
                ShapeChange::Erased(_) => Self::Erase,
            },
            Ok(Effect::Spawned(_)) => Self::Spawn,
            Ok(Effect::Steered { .. }) => Self::Steer,
            Ok(Effect::Retired { .. }) => Self::Retire,
            Ok(Effect::Changed(_, Guests::SetDown)) => Self::SetDown,
            Ok(Effect::Changed(pair, _)) => Self::between(pair),
        })
    }

    fn between([before, after]: &[Entity; 2]) -> Self {
        let rides = |it: &Entity| matches!(it.status, Status::Aboard(_));
        match after.extras.loan {
            loan if loan == before.extras.loan => {}
            Some(Loan::Offered(_)) => return Self::Offer,
            Some(Loan::Accepted(_)) => return Self::Accept,
            None => return Self::Recall,
        }
        let changes = [
            (rides(after) && !rides(before), Self::Board),
            (rides(before) && !rides(after), Self::Alight),
            (before.invited != after.invited, Self::Invite),
            (before.extras.label != after.extras.label, Self::Label),
            (before.attributes != after.attributes, Self::Set),
            (before != after, Self::Drive),
        ];
        changes.into_iter().find(|(has_changed, _)| *has_changed).map_or(Self::Repeat, |it| it.1)
    }
}

pub struct Wording<'a> {
    world: &'a World,
    projection: Projection,
    /// An erasure has only keys.
    shapes: BTreeMap<(AgencyId, ShapeKey), Described>,
}

#[derive(PartialEq)]
struct Described {
    name: String,
    /// Its class and the properties that carry an order, such as `zone, status evacuate`.
    details: String,
}

impl<'a> Wording<'a> {
    pub fn new(world: &'a World) -> Self {
        Self { world, projection: Projection::new(world.origin()), shapes: BTreeMap::new() }
    }

    pub fn learn(&mut self, kept: &[(RegionId, Shapes)]) {
        for (owner, layer) in kept.iter().flat_map(|(_, shapes)| shapes.layers()) {
            let records = layer.records().iter();
            self.shapes.extend(records.map(|(key, it)| ((owner, *key), describe(*key, &it.bytes))));
        }
    }

    /// Call it for every order, before [`Self::of`]. Returns whether it changes the exercise's course,
    /// which a shape that only moves does not.
    pub fn take_note(&mut self, ordered: &Ordered) -> bool {
        let Ok(Effect::Revised(owner, change)) = &ordered.answer.result else {
            return matches!(ordered.answer.result, Ok(Effect::Closed(_)));
        };
        let mut is_news = false;
        match &**change {
            ShapeChange::Drawn(drawings) => drawings.iter().for_each(|(key, bytes)| {
                let before = self.shapes.insert((*owner, *key), describe(*key, bytes));
                is_news |= before.as_ref() != self.shapes.get(&(*owner, *key));
            }),
            ShapeChange::Erased(keys) => keys.iter().for_each(|key| {
                self.shapes.entry((*owner, *key)).and_modify(|it| it.details = "erased".into());
                is_news = true;
            }),
        }
        is_news
    }

    pub fn of(&self, ordered: &Ordered, action: Action) -> String {
        let region = ordered.answer.region;
        let effect = match &ordered.answer.result {
            Ok(effect) => effect,
            Err(why) => return format!("Rejected: {}", word(why).replace('_', " ")),
        };
        let subject = ordered.subject.as_ref().map_or("an entity".into(), called);
        match effect {
            Effect::Closed(kinds) if *kinds == Kinds::default() => format!("Open region {region}"),
            Effect::Closed(kinds) => {
                format!("Close region {region} to {}", listed(kinds.iter().map(plural)))
            }
            Effect::Revised(owner, change) => match &**change {
                ShapeChange::Drawn(all) => format!("Draw {}", self.names(*owner, all.keys(), true)),
                ShapeChange::Erased(all) => {
                    format!("Erase {}", self.names(*owner, all.iter(), false))
                }
            },
            Effect::Spawned(entity) => {
                let name = entity.name().map_or(entity.id.to_string(), |it| it.to_string());
                let (kind, at) = (word(entity.kind), self.place(entity.motion.from));
                let course = self.course(entity).map(|it| format!(", and send it {it}"));
                format!("Create {kind} {name} at {at}{}", course.unwrap_or_default())
            }
            Effect::Steered { velocity, .. } if *velocity == Velocity::default() => {
                format!("Turn {subject}, which is not moving")
            }
            Effect::Steered { velocity, .. } => format!("Turn {subject} to {}", heading(*velocity)),
            Effect::Changed(pair, _) => self.change(ordered, action, pair),
            Effect::Retired { .. } => format!("Remove {subject}"),
            Effect::Nothing | Effect::Uploaded(_) => String::new(),
        }
    }

    fn change(&self, ordered: &Ordered, action: Action, [before, after]: &[Entity; 2]) -> String {
        let (it, agency) = (called(before), |id| agency_name(self.world, id));
        let vehicle = ordered.vehicle.as_ref().map_or("its vehicle".into(), called);
        let (owner, loan) = (agency(before.agency), after.extras.loan.or(before.extras.loan));
        let borrower = loan.map_or(String::new(), |loan| agency(loan.to()));
        let is_borrowers = loan.is_some_and(|loan| loan.to() == ordered.answer.id.agency);
        match action {
            Action::Offer => format!("Offer {it} to {borrower}"),
            Action::Accept => format!("Borrow {it} from {owner}"),
            Action::Recall => match (before.lent_to().is_some(), is_borrowers) {
                (true, true) => format!("Return {it} to {owner}"),
                (true, false) => format!("Recall {it} from {borrower}"),
                (false, true) => format!("Decline {it} from {owner}"),
                (false, false) => format!("Withdraw the offer of {it} to {borrower}"),
            },
            Action::Board => format!("Put {it} aboard {vehicle}"),
            Action::Alight => format!("Set {it} down from {vehicle}"),
            Action::SetDown => format!("Set down the guests of {it}"),
            Action::Invite => match after.invited {
                Some(guest) => format!("Invite the people of {} aboard {it}", agency(guest)),
                None => format!("Withdraw the invitation aboard {it}"),
            },
            Action::Label => format!("Give {it} {}", relabelling(before, after)),
            Action::Set => match Name::in_bytes(&after.attributes) {
                Some(text) => format!("Set the attributes of {it} to “{}”", &*text),
                None => format!("Set the attributes of {it} to {} bytes", after.attributes.len()),
            },
            Action::Drive => match self.course(after) {
                Some(course) => format!("Send {it} {course}"),
                None => format!("Stop {it}"),
            },
            _ => format!("Leave {it} as it is"),
        }
    }

    fn course(&self, entity: &Entity) -> Option<String> {
        let way = match &entity.plan {
            Plan::Stop => return None,
            Plan::Coast(velocity) => format!("on {}", heading(*velocity)),
            Plan::Wander { .. } => "wandering".into(),
            Plan::Goto(to) => format!("to {}", self.place(*to)),
            Plan::Route(way) => {
                format!("to {} by {} waypoints", self.place(*way.last()?), way.len())
            }
            Plan::Patrol(one, other) => {
                format!("on patrol between {} and {}", self.place(*one), self.place(*other))
            }
            Plan::Orbit { centre, radius } => {
                format!(
                    "in a circle {:.0} m from {}",
                    f64::from(*radius) / 1e3,
                    self.place(*centre)
                )
            }
        };
        Some(format!("{way} at {} m/s", metres(entity.speed.min(SPEED_MAX) as i32)))
    }

    /// To about a metre.
    fn place(&self, point: Point) -> String {
        let [lon, lat] = self.projection.lon_lat(point);
        let (east, north) = (if lon < 0.0 { 'W' } else { 'E' }, if lat < 0.0 { 'S' } else { 'N' });
        format!("{:.5}{east},{:.5}{north}", lon.abs(), lat.abs())
    }

    fn names<'k>(
        &self,
        owner: AgencyId,
        keys: impl Iterator<Item = &'k ShapeKey>,
        with_details: bool,
    ) -> String {
        let mut shapes = Vec::from_iter(keys.filter_map(|key| self.shapes.get(&(owner, *key))));
        shapes.sort_by_key(|it| &it.name);
        let one = |it: &&Described| match with_details && !it.details.is_empty() {
            true => format!("{} ({})", it.name, it.details),
            false => it.name.clone(),
        };
        let named = listed(shapes.iter().take(NAMES_MAX).map(one));
        match shapes.len().saturating_sub(NAMES_MAX) {
            0 => named,
            more => format!("{named} and {more} more"),
        }
    }
}

pub fn plural(kind: Kind) -> &'static str {
    match kind {
        Kind::Person => "people",
        Kind::Vehicle => "vehicles",
        Kind::Aircraft => "aircraft",
        Kind::Fire => "fires",
    }
}

fn called(entity: &Entity) -> String {
    entity
        .name()
        .map_or_else(|| format!("{} {}", word(entity.kind), entity.id), |it| it.to_string())
}

fn heading(Velocity { x, y }: Velocity) -> String {
    let degrees = f64::from(x).atan2(y.into()).to_degrees().round() as i32;
    format!("a heading of {}°", degrees.rem_euclid(360))
}

fn relabelling(before: &Entity, after: &Entity) -> String {
    let parts = |entity: &Entity| {
        let LabelParts { name, r#type, priority, tags } = &*entity.extras.label;
        [
            ("name", name.as_deref().unwrap_or_default().to_owned()),
            ("type", r#type.as_deref().unwrap_or_default().to_owned()),
            ("priority", format!("{priority:?}").to_lowercase()),
            ("tags", tags.to_list()),
        ]
    };
    let changed = parts(after).into_iter().zip(parts(before)).filter(|(new, old)| new != old);
    listed(changed.map(|((part, value), _)| match value.is_empty() {
        true => format!("no {part}"),
        false => format!("the {part} “{value}”"),
    }))
}

fn describe(key: ShapeKey, bytes: &[u8]) -> Described {
    let Some(Shape { name, class, properties, .. }) = Shape::kept(key, bytes) else {
        return Described { name: "a shape that cannot be read".into(), details: String::new() };
    };
    let carries_an_order =
        |name: &str| ["status", "exempt"].iter().any(|it| is_same_text(it, name));
    let telling =
        properties.iter().filter(|(name, value)| carries_an_order(name) && !value.is_null());
    let telling = telling.map(|(name, value)| match value {
        Value::String(text) => format!("{name}: {text:.80}"),
        other => format!("{name}: {:.80}", other.to_string()),
    });
    let details = listed(class.map(|it| it.to_string()).into_iter().chain(telling));
    Described { name: name.to_string(), details }
}
