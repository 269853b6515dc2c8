//! One entity at one tick, or one event.

use baton_audit::{Happening, Owned, Schedules};
use baton_protocol::{
    AgencyId, Entity, EntityId, Event, Kind, Name, Outcome, Point, Refusal, RegionId, ShapeChange,
    Status, Tick, Velocity, Verdict, World,
};
use baton_setup::{ExerciseTime, Projection};

use crate::{
    output::{listed, word},
    view::agency_name,
};

pub struct Row<'a> {
    pub moment: Moment,
    pub region: RegionId,
    /// The one that the event names, or else the entity's.
    pub agency: Option<&'a str>,
    pub subject: Option<Subject<'a>>,
    pub event: Option<Box<Told>>,
}

#[derive(Clone, Copy)]
pub struct Moment {
    pub tick: Tick,
    /// When the tick was due. A group that was cut off may have played ticks that never were.
    pub unix_us: Option<i64>,
    /// It stands in for that, where the recording may lack a later change of the clock.
    pub estimated_us: Option<i64>,
    pub exercise_s: f64,
}

pub struct Subject<'a> {
    pub entity: Entity,
    pub kind: &'a str,
    pub commander: &'a str,
    pub name: Option<Name>,
    /// With commas between them.
    pub tags: Option<String>,
    pub position: Point,
    pub lon_lat: [f64; 2],
    pub velocity: Velocity,
    pub status: &'static str,
    /// The vehicle that it rides in.
    pub aboard: Option<EntityId>,
}

/// An event, in a user's words.
#[derive(Clone, Default)]
pub struct Told {
    pub name: &'static str,
    pub neighbour: Option<RegionId>,
    pub detail: Option<String>,
    pub agency: Option<AgencyId>,
}

impl Told {
    pub const NAMES: [&str; 18] = [
        "spawned",
        "retired",
        "moved",
        "reported",
        "changed",
        "waiting",
        "released",
        "arrived",
        "refused",
        "restored",
        "applied",
        "deferred",
        "rejected",
        "closed",
        "drawn",
        "erased",
        "severed",
        "throttled",
    ];

    /// `None` for those that are only a region's bookkeeping. A refusal is told where the entity is.
    pub fn of(event: &Event) -> Option<Self> {
        let named = |name| Self { name, ..Self::default() };
        let at_border = |name, neighbour| Self { neighbour: Some(neighbour), ..named(name) };
        Some(match *event {
            Event::Spawned(_) => named("spawned"),
            Event::Retired(_) => named("retired"),
            Event::Moved { .. } => named("moved"),
            Event::Reported(_) => named("reported"),
            Event::Changed(_) => named("changed"),
            Event::Waiting {
                status: Status::Held { to, .. } | Status::Refused { to, .. }, ..
            } => at_border("waiting", to),
            Event::Waiting { .. } => named("waiting"),
            Event::Released { to, .. } => at_border("released", to),
            Event::Arrived { from, .. } => at_border("arrived", from),
            Event::Settled { to, verdict: Verdict::Refuse(why), .. } => {
                let why = match why {
                    Refusal::GuestsFull(_) => "guests_full".into(),
                    Refusal::TooManyRecords(_) => "too_many_records".into(),
                    _ => word(why),
                };
                Self { detail: Some(why), ..at_border("refused", to) }
            }
            Event::Restored(_) => named("restored"),
            Event::Answered { command, outcome } => {
                let (name, detail) = match outcome {
                    Outcome::Applied(_) => ("applied", None),
                    Outcome::TryAgain(why) => ("deferred", Some(word(why))),
                    Outcome::Rejected(why) => ("rejected", Some(word(why))),
                };
                Self { detail, agency: Some(command.agency), ..named(name) }
            }
            Event::Closed(kinds) => {
                Self { detail: Some(listed(kinds.iter().map(word))), ..named("closed") }
            }
            Event::Revised(owner, ref change) => {
                let name = match **change {
                    ShapeChange::Drawn(_) => "drawn",
                    ShapeChange::Erased(_) => "erased",
                };
                Self {
                    detail: Some(change.count().to_string()),
                    agency: Some(owner),
                    ..named(name)
                }
            }
            Event::BorderSevered(neighbour) => at_border("severed", neighbour),
            Event::Throttled { agency, budget } => {
                Self { detail: Some(word(budget)), agency: Some(agency), ..named("throttled") }
            }
            Event::Settled { .. }
            | Event::Refused { .. }
            | Event::Lent { .. }
            | Event::Replied { .. }
            | Event::Renewed { .. }
            | Event::HadKey { .. }
            | Event::Barred { .. }
            | Event::Uploaded(_)
            | Event::Unacknowledged { .. }
            | Event::Carried { .. } => return None,
        })
    }
}

pub struct Rows<'a> {
    world: &'a World,
    schedules: Schedules,
    projection: Projection,
    kinds: [String; Kind::ALL.len()],
    agencies: Vec<String>,
}

impl<'a> Rows<'a> {
    pub fn new(world: &'a World, schedules: Schedules) -> Self {
        Self {
            world,
            schedules,
            projection: Projection::new(world.origin()),
            kinds: Kind::ALL.map(word),
            agencies: world.edition().agency_ids().map(|id| agency_name(world, id)).collect(),
        }
    }

    pub fn moment(&self, tick: Tick) -> Moment {
        let exercise_s = ExerciseTime::of(self.world, tick).seconds();
        let unix_us = self.schedules.proven_due(tick);
        let estimated_us = self.schedules.due(tick).filter(|_| unix_us.is_none());
        Moment { tick, unix_us, estimated_us, exercise_s }
    }

    pub fn of_entity(&self, moment: Moment, owned: &Owned) -> Row<'_> {
        let &Owned { owner, entity, commander, position, velocity, is_set_aside } = owned;
        let (status, aboard) = match entity.status {
            _ if is_set_aside => ("set_aside", None),
            Status::Free => ("free", None),
            Status::Held { .. } => ("held", None),
            Status::Refused { .. } => ("refused", None),
            Status::Aboard(vehicle) => ("aboard", Some(vehicle)),
        };
        let (kind, lon_lat) =
            (&*self.kinds[entity.kind as usize], self.projection.lon_lat(position));
        let agency = Some(self.agency(entity.agency));
        let name = entity.name().map(|name| name.into_owned());
        let tags = Some(entity.extras.label.tags.to_list()).filter(|list| !list.is_empty());
        let subject = Subject {
            entity: entity.clone(),
            kind,
            commander: self.agency(commander),
            name,
            tags,
            position,
            lon_lat,
            velocity,
            status,
            aboard,
        };
        Row { moment, region: owner, agency, subject: Some(subject), event: None }
    }

    pub fn of_event(&self, happening: &Happening, told: Told) -> Row<'_> {
        let (moment, region) = (self.moment(happening.tick), happening.region);
        let (agency, event) = (told.agency.map(|it| self.agency(it)), Some(Box::new(told)));
        match happening.subject() {
            Some(owned) => {
                let row = self.of_entity(moment, &owned);
                Row { event, agency: agency.or(row.agency), ..row }
            }
            None => Row { moment, region, agency, subject: None, event },
        }
    }

    /// Empty for an agency that the world lacks, which only a group that colludes could certify.
    fn agency(&self, agency: AgencyId) -> &str {
        self.agencies.get(agency.index()).map_or("", String::as_str)
    }
}
