//! An order as it is typed: after `baton send`, and in an event list.

use std::{str::FromStr, time::Duration};

use anyhow::{Context, Result};
use baton_protocol::*;

use crate::parse;

/// An entity, by its id, or as `@7` for whichever row 7 of an event list has spawned.
#[derive(Clone)]
pub enum Subject {
    Id(EntityId),
    Row(String),
}

impl FromStr for Subject {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.strip_prefix('@') {
            Some(row) => Ok(Self::Row(row.into())),
            None => text.parse().map(Self::Id).map_err(|_| "expected an entity's id"),
        }
    }
}

#[derive(Clone, clap::Subcommand)]
pub enum Verb {
    /// Make a new entity, which our agency commands
    Spawn {
        /// person, vehicle, aircraft or fire
        #[arg(value_parser = parse::kind)]
        kind: Kind,
        /// Where it starts
        #[arg(long, value_name = "X,Y", value_parser = parse::point)]
        at: Point,
        /// Text for it to carry
        #[arg(long, default_value = "", hide_default_value = true, value_name = "TEXT")]
        attributes: String,
        #[command(flatten)]
        course: Course,
    },
    /// Turn an entity to a heading, until its next turn
    Steer {
        id: Subject,
        /// Degrees clockwise from north
        #[arg(allow_hyphen_values = true, value_parser = parse::heading)]
        heading: Velocity,
    },
    /// Give an entity a new speed and plan; with no plan, it stops
    Drive {
        id: Subject,
        #[command(flatten)]
        course: Course,
    },
    /// Replace the text that an entity carries
    Set { id: Subject, attributes: String },
    /// Take an entity out of the world; its riders get off
    Retire {
        id: Subject,
        /// If two entities have the id: the region of the one that you mean, as a snapshot has it
        #[arg(long = "in", requires_all = ["tick", "hops"], value_name = "REGION")]
        region: Option<RegionId>,
        /// And that snapshot's tick
        #[arg(long, requires = "region")]
        tick: Option<u32>,
        /// And its hops there
        #[arg(long, requires = "region")]
        hops: Option<u32>,
    },
    /// Put a person aboard a vehicle or aircraft within 100 m: their own agency's, or one that has invited it
    Board { id: Subject, vehicle: Subject },
    /// Let a rider off
    Alight { id: Subject },
    /// Let this agency's people board a vehicle or aircraft; with no agency, only its own may
    Invite { id: Subject, guest: Option<String> },
    /// As a region's steward, refuse entry to these kinds and no others
    Close {
        region: RegionId,
        #[arg(required = true, value_parser = parse::kind)]
        kinds: Vec<Kind>,
    },
    /// As a region's steward, admit all kinds again
    Open { region: RegionId },
}

#[derive(Clone, clap::Args)]
pub struct Course {
    /// Metres a second
    #[arg(long, default_value = "1.4", value_parser = parse::speed)]
    speed: u32,
    /// Go there and stop; repeat it for a route
    #[arg(long, group = "plan", value_name = "X,Y", value_parser = parse::point)]
    to: Vec<Point>,
    /// Or keep on this way, in degrees clockwise from north
    #[arg(long, group = "plan", value_name = "DEGREES")]
    #[arg(allow_hyphen_values = true, value_parser = parse::heading)]
    heading: Option<Velocity>,
    /// Or wander, turning about this often
    #[arg(long, group = "plan", value_name = "SECONDS", value_parser = parse::seconds)]
    wander: Option<Duration>,
}

impl Verb {
    /// `spawned_by` gives the entity that a row of an event list has made.
    pub fn into_order(
        self,
        world: &World,
        mut spawned_by: impl FnMut(&str) -> Result<EntityId>,
    ) -> Result<Order> {
        let tick_hz = world.tick_hz();
        let mut find = |subject| match subject {
            Subject::Id(id) => Ok(id),
            Subject::Row(row) => spawned_by(&row),
        };
        Ok(match self {
            Self::Spawn { kind, at, attributes, course } => {
                let (speed, attributes) = (course.speed, attributes.as_bytes().into());
                Order::Spawn(Box::new(Spawn {
                    kind,
                    at,
                    speed,
                    plan: course.plan(tick_hz),
                    attributes,
                    label: Default::default(),
                }))
            }
            Self::Steer { id, heading } => Order::Entity(find(id)?, Action::Steer(heading)),
            Self::Drive { id, course } => Order::Entity(
                find(id)?,
                Action::Drive { speed: course.speed, plan: course.plan(tick_hz) },
            ),
            Self::Set { id, attributes } => {
                Order::Entity(find(id)?, Action::Set(attributes.as_bytes().into()))
            }
            Self::Retire { id, region: Some(region), tick: Some(tick), hops: Some(hops) } => {
                Order::Entity(find(id)?, Action::RetireSeen { region, tick: Tick(tick), hops })
            }
            Self::Retire { id, .. } => Order::Entity(find(id)?, Action::Retire),
            Self::Board { id, vehicle } => {
                Order::Entity(find(id)?, Action::Board { vehicle: find(vehicle)? })
            }
            Self::Alight { id } => Order::Entity(find(id)?, Action::Alight),
            Self::Invite { id, guest } => {
                let named = |name: String| {
                    world
                        .edition()
                        .agency_named(&name)
                        .with_context(|| format!("there is no agency named {name:?}"))
                };
                Order::Entity(find(id)?, Action::Invite(guest.map(named).transpose()?))
            }
            Self::Close { region, kinds } => {
                Order::Close { region, kinds: Kinds::from_iter(kinds) }
            }
            Self::Open { region } => Order::Close { region, kinds: Kinds::default() },
        })
    }
}

impl Course {
    fn plan(&self, tick_hz: u32) -> Plan {
        match (&self.to[..], self.heading, self.wander) {
            ([goal], ..) => Plan::Goto(*goal),
            ([_, ..], ..) => Plan::Route(self.to.clone().into()),
            (_, Some(heading), _) => Plan::Coast(heading),
            (.., Some(turn)) => {
                Plan::Wander { turn_ticks: (turn * tick_hz).as_secs_f64().ceil() as u32 }
            }
            _ => Plan::Stop,
        }
    }
}
