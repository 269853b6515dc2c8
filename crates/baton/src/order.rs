//! An order as it is typed: after `baton send`, and in an event list.

use std::{fmt, str::FromStr, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use baton_protocol::*;

use crate::{
    labels::LabelOptions,
    parse::{self, Place},
};

/// A reason to refuse an order that an amendment may have ended.
#[derive(Debug)]
pub struct Amendable(pub String);

impl fmt::Display for Amendable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// An entity, by its id or its name, or as `@7` for whichever row 7 of an event list has spawned.
#[derive(Clone)]
pub enum Subject {
    /// Written as `id=7`.
    Id(EntityId),
    /// A bare number, and its text. It is an id, though its writer may have meant a call sign.
    Number(EntityId, String),
    Row(String),
    /// Any other text, or whatever follows `name=`.
    Name(Name),
}

impl FromStr for Subject {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_number = |text: &&str| text.parse::<i128>().is_ok();
        let id = |text: &str| {
            text.parse().map_err(|_| format!("expected an entity's id, or name={text}"))
        };
        if let Some(row) = text.strip_prefix('@') {
            Ok(Self::Row(row.into()))
        } else if let Some(number) = text.strip_prefix("id=").filter(is_number) {
            id(number).map(Self::Id)
        } else if is_number(&text) {
            Ok(Self::Number(id(text)?, text.into()))
        } else {
            let name = text.strip_prefix("name=").unwrap_or(text);
            name.parse().map(Self::Name).map_err(|why| format!("as a name, {why}"))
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
        /// Where it starts: metres as 900,500, or degrees as 150.1E,33.5S or lon=150.1,lat=-33.5
        #[arg(long, value_name = "PLACE")]
        at: Place,
        /// Text for it to carry
        #[arg(long, default_value = "", hide_default_value = true, value_name = "TEXT")]
        attributes: String,
        #[command(flatten)]
        course: Course,
        #[command(flatten)]
        label: LabelOptions,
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
    /// Replace an entity's name, type, priority or tags, and leave the rest; '' erases one
    Label {
        id: Subject,
        #[command(flatten)]
        label: LabelOptions,
    },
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
    /// Put off the riders whom a vehicle or aircraft had to invite, and withdraw its invitation
    SetDown { id: Subject },
    /// Offer to lend an entity to another agency
    Offer { id: Subject, to: String },
    /// Take command of an entity that is offered to your agency
    Accept { id: Subject },
    /// End a loan or an offer, from either side
    Recall { id: Subject },
    /// As a region's administrator, refuse entry to these kinds and no others
    Close {
        region: RegionId,
        #[arg(required = true, value_parser = parse::kind)]
        kinds: Vec<Kind>,
    },
    /// As a region's administrator, admit all kinds again
    Open { region: RegionId },
}

#[derive(Clone, clap::Args)]
pub struct Course {
    /// Metres a second
    #[arg(long, default_value = "1.4", value_parser = parse::speed)]
    speed: u32,
    /// Go there and stop; repeat it for a route
    #[arg(long, group = "plan", value_name = "PLACE")]
    to: Vec<Place>,
    /// Or keep on this way, in degrees clockwise from north
    #[arg(long, group = "plan", value_name = "DEGREES")]
    #[arg(allow_hyphen_values = true, value_parser = parse::heading)]
    heading: Option<Velocity>,
    /// Or wander, turning about this often
    #[arg(long, group = "plan", value_name = "SECONDS", value_parser = parse::seconds)]
    wander: Option<Duration>,
}

impl Verb {
    /// Puts an id or a row in the place of each name.
    pub fn settle_names(
        &mut self,
        mut bearer_of: impl FnMut(&Name) -> Result<Subject>,
    ) -> Result<()> {
        for subject in self.subjects() {
            if let Subject::Name(name) = subject {
                *subject = bearer_of(name)?;
            }
        }
        Ok(())
    }

    /// The entity that it commands, and then the one that it boards.
    pub fn subjects(&mut self) -> Vec<&mut Subject> {
        match self {
            Self::Spawn { .. } | Self::Close { .. } | Self::Open { .. } => vec![],
            Self::Board { id, vehicle } => vec![id, vehicle],
            Self::Steer { id, .. }
            | Self::Drive { id, .. }
            | Self::Set { id, .. }
            | Self::Label { id, .. }
            | Self::Retire { id, .. }
            | Self::Alight { id }
            | Self::SetDown { id }
            | Self::Offer { id, .. }
            | Self::Accept { id }
            | Self::Recall { id }
            | Self::Invite { id, .. } => vec![id],
        }
    }

    /// `spawned_by` gives the entity that a row of an event list has made. Names must be settled first.
    pub fn into_order(
        self,
        world: &World,
        mut spawned_by: impl FnMut(&str) -> Result<EntityId>,
    ) -> Result<Order> {
        let mut find = |subject| match subject {
            Subject::Id(id) | Subject::Number(id, _) => Ok(id),
            Subject::Row(row) => spawned_by(&row),
            Subject::Name(name) => bail!("{:?} has not been looked up", &*name),
        };
        let named = |name: String| {
            let agency = world.edition().agency_named(&name);
            agency.with_context(|| Amendable(format!("there is no agency named {name:?}")))
        };
        Ok(match self {
            Self::Spawn { kind, at, attributes, course, label } => {
                let (speed, attributes) = (course.speed, attributes.as_bytes().into());
                Order::Spawn(Box::new(Spawn {
                    kind,
                    at: at.point_in(world)?,
                    speed,
                    plan: course.plan(world)?,
                    attributes,
                    label: label.change()?.applied_to(&Label::BLANK),
                }))
            }
            Self::Steer { id, heading } => Order::Entity(find(id)?, Action::Steer(heading)),
            Self::Drive { id, course } => Order::Entity(
                find(id)?,
                Action::Drive { speed: course.speed, plan: course.plan(world)? },
            ),
            Self::Set { id, attributes } => {
                Order::Entity(find(id)?, Action::Set(attributes.as_bytes().into()))
            }
            Self::Label { id, label } => {
                let change = label.change()?;
                ensure!(
                    change != LabelChange::default(),
                    "give --name, --type, --priority or --tags"
                );
                Order::Entity(find(id)?, Action::Label(change.into()))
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
                Order::Entity(find(id)?, Action::Invite(guest.map(named).transpose()?))
            }
            Self::SetDown { id } => Order::Entity(find(id)?, Action::SetDown),
            Self::Offer { id, to } => Order::Entity(find(id)?, Action::Offer(named(to)?)),
            Self::Accept { id } => Order::Entity(find(id)?, Action::Accept),
            Self::Recall { id } => Order::Entity(find(id)?, Action::Recall),
            Self::Close { region, kinds } => {
                Order::Close { region, kinds: Kinds::from_iter(kinds) }
            }
            Self::Open { region } => Order::Close { region, kinds: Kinds::default() },
        })
    }
}

impl Course {
    fn plan(&self, world: &World) -> Result<Plan> {
        let to: Vec<_> = self.to.iter().map(|it| it.point_in(world)).collect::<Result<_>>()?;
        let tick_hz = world.tick_hz();
        Ok(match (&to[..], self.heading, self.wander) {
            ([goal], ..) => Plan::Goto(*goal),
            ([_, ..], ..) => Plan::Route(to.into()),
            (_, Some(heading), _) => Plan::Coast(heading),
            (.., Some(turn)) => {
                Plan::Wander { turn_ticks: (turn * tick_hz).as_secs_f64().ceil() as u32 }
            }
            _ => Plan::Stop,
        })
    }
}
