//! `baton send`.

use std::{fmt, process::ExitCode, time::Duration};

use anyhow::{Context, Result};
use baton_client::Error;
use baton_protocol::*;
use serde::Serialize;

use crate::{
    connection::Connection,
    output::{Output, exit_code},
    parse,
    view::CertificateView,
};

/// Send one command, and wait for its certified answer
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton send --world town spawn vehicle --at 900,500 --speed 15 --to 1500,500
  baton send --world town steer 4294967303 270
  baton send --world town --agency agency-1 close 1 aircraft fire

Places are metres east and north of the south-west corner. Exits with 1 if it is rejected.")]
pub struct Send {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Subcommand)]
enum Verb {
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
        id: EntityId,
        /// Degrees clockwise from north
        #[arg(allow_hyphen_values = true, value_parser = parse::heading)]
        heading: Velocity,
    },
    /// Give an entity a new speed and plan; with no plan, it stops
    Drive {
        id: EntityId,
        #[command(flatten)]
        course: Course,
    },
    /// Replace the text that an entity carries
    Set { id: EntityId, attributes: String },
    /// Take an entity out of the world; its riders get off
    Retire { id: EntityId },
    /// Put a person aboard a vehicle or aircraft within 100 m: their own agency's, or one that has invited it
    Board { id: EntityId, vehicle: EntityId },
    /// Let a rider off
    Alight { id: EntityId },
    /// Let this agency's people board a vehicle or aircraft; with no agency, only its own may
    Invite { id: EntityId, guest: Option<String> },
    /// As a region's steward, refuse entry to these kinds and no others
    Close {
        region: RegionId,
        #[arg(required = true, value_parser = parse::kind)]
        kinds: Vec<Kind>,
    },
    /// As a region's steward, admit all kinds again
    Open { region: RegionId },
}

#[derive(clap::Args)]
struct Course {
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

#[derive(Serialize)]
struct Sent {
    applied: bool,
    /// For a spawn, the new one.
    entity: Option<EntityId>,
    rejection: Option<Rejection>,
    certificate: CertificateView,
}

impl Send {
    pub fn run(self) -> Result<ExitCode> {
        let client = self.connection.open()?;
        let (issued, reply) = client.send(self.verb.into_order(client.world())?)?;
        let answer = match reply.wait_for(self.connection.timeout) {
            Err(Error::TimedOut(_)) if !client.time().is_confirmed() => {
                let unknown = Err(Error::TimeUnknown(Vec::new()));
                unknown.context("no answer; the command may have taken effect")?
            }
            Err(error @ Error::TimedOut(_)) => Err(error).with_context(|| {
                let time = client.time();
                let Command { valid_from, valid_until, .. } = issued.command;
                // The command may have been dated again since it was issued, but its validity
                // begins no later than the next tick.
                let last = time.tick.next().plus(valid_until.since(valid_from));
                format!("no answer; the command may have taken effect, or yet may, by tick {last}")
            })?,
            answer => answer?,
        };
        self.output.show(&Sent {
            applied: answer.result.is_ok(),
            entity: answer.result.ok().flatten(),
            rejection: answer.result.err(),
            certificate: CertificateView::new(client.world(), &answer.block.certified, answer.tick),
        })?;
        Ok(exit_code(answer.result.is_ok()))
    }
}

impl Verb {
    fn into_order(self, world: &World) -> Result<Order> {
        let tick_hz = world.tick_hz();
        Ok(match self {
            Self::Spawn { kind, at, attributes, course } => {
                let (speed, attributes) = (course.speed, attributes.as_bytes().into());
                Order::Spawn(Box::new(Spawn {
                    kind,
                    at,
                    speed,
                    plan: course.plan(tick_hz),
                    attributes,
                }))
            }
            Self::Steer { id, heading } => Order::Entity(id, Action::Steer(heading)),
            Self::Drive { id, course } => {
                Order::Entity(id, Action::Drive { speed: course.speed, plan: course.plan(tick_hz) })
            }
            Self::Set { id, attributes } => {
                Order::Entity(id, Action::Set(attributes.as_bytes().into()))
            }
            Self::Retire { id } => Order::Entity(id, Action::Retire),
            Self::Board { id, vehicle } => Order::Entity(id, Action::Board { vehicle }),
            Self::Alight { id } => Order::Entity(id, Action::Alight),
            Self::Invite { id, guest } => {
                let named = |name: String| {
                    world
                        .edition()
                        .agency_named(&name)
                        .with_context(|| format!("there is no agency named {name:?}"))
                };
                Order::Entity(id, Action::Invite(guest.map(named).transpose()?))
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

impl fmt::Display for Sent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.rejection, self.entity) {
            (Some(rejection), _) => writeln!(f, "rejected: {rejection}")?,
            (None, Some(entity)) => writeln!(f, "applied to entity {entity}")?,
            (None, None) => writeln!(f, "applied")?,
        }
        writeln!(f, "certified by {}", self.certificate)
    }
}
