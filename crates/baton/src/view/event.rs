//! One thing that a tick did.

use std::fmt;

use baton_protocol::*;
use baton_setup::metres;
use serde::Serialize;

use super::{agency_name, entity::StatusView};
use crate::output::{listed, word};

#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum EventView {
    Moved {
        id: EntityId,
        from_m: [f64; 2],
        velocity_mps: [f64; 2],
    },
    Waiting {
        id: EntityId,
        #[serde(flatten)]
        status: StatusView,
    },
    Changed {
        id: EntityId,
    },
    Spawned {
        id: EntityId,
        kind: Kind,
        agency: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        key: Option<String>,
    },
    Retired {
        id: EntityId,
    },
    Released {
        id: EntityId,
        to: RegionId,
        number: u64,
    },
    Arrived {
        id: EntityId,
        from: RegionId,
        number: u64,
        riders: Vec<EntityId>,
    },
    Refused {
        id: EntityId,
        from: RegionId,
        number: u64,
        reason: Refusal,
    },
    Settled {
        id: EntityId,
        to: RegionId,
        number: u64,
        accepted: bool,
    },
    Answered {
        agency: String,
        client: String,
        number: u64,
        outcome: Outcome,
    },
    Closed {
        kinds: Vec<Kind>,
    },
    Uploaded,
    Unacknowledged {
        by: RegionId,
        refusals: u32,
    },
    Drawn {
        agency: String,
        shapes: usize,
    },
    Erased {
        agency: String,
        shapes: usize,
    },
    Restored {
        id: EntityId,
    },
    BorderSevered {
        neighbour: RegionId,
    },
    Throttled {
        agency: String,
        budget: Budget,
    },
    Lent {
        agency: String,
        budget: Budget,
        bytes: u32,
    },
    Carried {
        agency: String,
        records: u8,
    },
    Reported {
        id: EntityId,
        report_tick: Tick,
        from_m: [f64; 2],
        velocity_mps: [f64; 2],
        altitude_m: Option<f64>,
        heading_deg: Option<f64>,
        waits: bool,
    },
    Replied {
        row: u32,
        reply: RowReply,
    },
    Renewed {
        id: EntityId,
        report_tick: Tick,
    },
    Barred {
        revives_from: Tick,
    },
    HadKey {
        id: EntityId,
    },
}

impl EventView {
    pub fn new(world: &World, event: &Event) -> Self {
        match *event {
            Event::Moved { id, motion: Motion { from, velocity, .. } } => Self::Moved {
                id,
                from_m: [from.x, from.y].map(metres),
                velocity_mps: [velocity.x, velocity.y].map(metres),
            },
            Event::Reported(Reported { id, motion: Motion { from, velocity, .. }, fix, waits }) => {
                Self::Reported {
                    id,
                    report_tick: fix.tick,
                    from_m: [from.x, from.y].map(metres),
                    velocity_mps: [velocity.x, velocity.y].map(metres),
                    altitude_m: fix.altitude.map(metres),
                    heading_deg: fix.heading_deg(),
                    waits,
                }
            }
            Event::Renewed { id, tick } => Self::Renewed { id, report_tick: tick },
            Event::Barred { revives_from, .. } => Self::Barred { revives_from },
            Event::HadKey { id, .. } => Self::HadKey { id },
            Event::Replied { row, reply } => Self::Replied { row, reply },
            Event::Waiting { id, status, .. } => Self::Waiting { id, status: status.into() },
            Event::Changed(ref entity) => Self::Changed { id: entity.id },
            Event::Spawned(ref entity) => {
                let agency = agency_name(world, entity.agency);
                let key = entity.extras.key.as_deref().map(str::to_owned);
                Self::Spawned { id: entity.id, kind: entity.kind, agency, key }
            }
            Event::Restored(ref entity) => Self::Restored { id: entity.id },
            Event::Retired(id) => Self::Retired { id },
            Event::Released { id, to, number, .. } => Self::Released { id, to, number },
            Event::Arrived { from, number, ref entity, ref riders } => {
                let riders = riders.iter().map(|rider| rider.id).collect();
                Self::Arrived { id: entity.id, from, number, riders }
            }
            Event::Refused { id, from, number, reason } => {
                Self::Refused { id, from, number, reason }
            }
            Event::Settled { id, to, number, verdict } => {
                Self::Settled { id, to, number, accepted: verdict == Verdict::Accept }
            }
            Event::Answered { command: CommandId { agency, client, number }, outcome } => {
                // As text, because many JSON readers round a 64-bit number.
                let client = client.to_string();
                Self::Answered { agency: agency_name(world, agency), client, number, outcome }
            }
            Event::Closed(kinds) => Self::Closed {
                kinds: Kind::ALL.into_iter().filter(|k| kinds.contains(*k)).collect(),
            },
            Event::Uploaded(_) => Self::Uploaded,
            Event::Unacknowledged { by, refusals } => Self::Unacknowledged { by, refusals },
            Event::Revised(owner, ref change) => {
                let (agency, shapes) = (agency_name(world, owner), change.count());
                match **change {
                    ShapeChange::Drawn(_) => Self::Drawn { agency, shapes },
                    ShapeChange::Erased(_) => Self::Erased { agency, shapes },
                }
            }
            Event::BorderSevered(neighbour) => Self::BorderSevered { neighbour },
            Event::Throttled { agency, budget } => {
                Self::Throttled { agency: agency_name(world, agency), budget }
            }
            Event::Lent { agency, budget, bytes } => {
                Self::Lent { agency: agency_name(world, agency), budget, bytes }
            }
            Event::Carried { agency, records } => {
                Self::Carried { agency: agency_name(world, agency), records }
            }
        }
    }
}

impl fmt::Display for EventView {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Moved { id, from_m: [x, y], velocity_mps: [east, north] } => {
                write!(f, "{id} moves from {x:.1},{y:.1} at {east:.1},{north:.1} m/s")
            }
            Self::Reported { id, report_tick, from_m: [x, y], .. } => {
                write!(f, "{id} is at {x:.1},{y:.1}, by a report from tick {report_tick}")
            }
            Self::Renewed { id, report_tick } => {
                write!(f, "{id} keeps its course, by a report from tick {report_tick}")
            }
            Self::Barred { revives_from } => {
                write!(f, "a key is removed until tick {revives_from}")
            }
            Self::HadKey { id } => write!(f, "{id} had a key"),
            Self::Replied { row, reply } => write!(f, "its row {row} is answered: {}", word(reply)),
            Self::Waiting { id, status } => write!(f, "{id} waits, {status}"),
            Self::Changed { id } => write!(f, "{id} is changed"),
            Self::Spawned { id, kind, agency, .. } => {
                write!(f, "{id} is {agency}'s new {}", word(kind))
            }
            Self::Restored { id } => write!(f, "{id} was set aside for its id, and is live again"),
            Self::Retired { id } => write!(f, "{id} is retired"),
            Self::Released { id, to, number } => {
                write!(f, "{id} is released to region {to} as #{number}")
            }
            Self::Arrived { id, from, number, riders } => {
                write!(f, "{id} arrives from region {from} as #{number}")?;
                if riders.is_empty() { Ok(()) } else { write!(f, ", with {}", listed(riders)) }
            }
            Self::Refused { id, from, number, reason: Refusal::GuestsFull(agency) } => {
                write!(
                    f,
                    "{id}, #{number} from region {from}, is refused: no room for its riders of agency {agency}"
                )
            }
            Self::Refused { id, from, number, reason: Refusal::TooManyRecords(agency) } => {
                write!(
                    f,
                    "{id}, #{number} from region {from}, is refused: agency {agency} is at its records_max"
                )
            }
            Self::Refused { id, from, number, reason } => {
                write!(f, "{id}, #{number} from region {from}, is refused: {}", word(reason))
            }
            Self::Settled { id, to, number, accepted } => {
                let verdict = if *accepted { "accepted" } else { "refused" };
                write!(f, "{id}, #{number} to region {to}, is settled: {verdict}")
            }
            Self::Answered { agency, number, outcome, .. } => match outcome {
                Outcome::Applied(_) => write!(f, "{agency}'s command {number} is applied"),
                Outcome::TryAgain(why) => {
                    write!(f, "{agency}'s command {number} must try again: {}", word(why))
                }
                Outcome::Rejected(why) => {
                    write!(f, "{agency}'s command {number} is rejected: {why}")
                }
            },
            Self::Closed { kinds } if kinds.is_empty() => write!(f, "the region is open to all"),
            Self::Closed { kinds } => {
                write!(f, "the region is closed to: {}", listed(kinds.iter().map(word)))
            }
            Self::Unacknowledged { by, refusals } => {
                write!(f, "region {by} has yet to acknowledge {refusals} of its refusals")
            }
            Self::Uploaded => write!(f, "part of some shapes has come"),
            Self::Drawn { agency, shapes } => write!(f, "{shapes} of {agency}'s shapes are drawn"),
            Self::Erased { agency, shapes } => {
                write!(f, "{shapes} of {agency}'s shapes are erased")
            }
            Self::BorderSevered { neighbour } => {
                write!(f, "region {neighbour} has forked, and its border is severed")
            }
            Self::Throttled { agency, budget } => {
                write!(f, "{agency} has used up its budget for {}, and is throttled", word(budget))
            }
            Self::Lent { agency, budget, bytes } => {
                write!(f, "{agency} is lent {bytes} bytes of budget for {}", word(budget))
            }
            Self::Carried { agency, records } => {
                write!(f, "that handoff carries {records} of {agency}'s records")
            }
        }
    }
}
