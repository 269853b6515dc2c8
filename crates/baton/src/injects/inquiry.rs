//! Finding what came of a command that an earlier run had sent, in the certified blocks.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::Result;
use baton_audit::{Recording, vouched_blocks};
use baton_client::{Client, Error, Issued};
use baton_protocol::*;
use futures_util::{StreamExt, stream::FuturesUnordered};

use super::reader::Reader;

/// The tick of a final answer, and the answer.
pub type Finding = (Tick, Result<Option<EntityId>, Rejection>);

/// Whether this answer to one copy of a command leaves open that another took effect.
pub fn may_hide_success(rejection: Rejection) -> bool {
    matches!(rejection, Rejection::Replayed | Rejection::Retired | Rejection::Expired)
}

/// Whether the journal has the one copy that could take effect, with the last tick that could hold it.
pub fn is_only_copy(command: &Command) -> bool {
    matches!(command.order, Order::Pinned(..) | Order::Awaiting { .. })
}

/// A search for the answer that counts, if any copy of a command had one by some tick.
pub struct Inquiry {
    id: CommandId,
    until: Tick,
    is_only_copy: bool,
    /// By region, the first tick that is still to be read.
    unread: BTreeMap<RegionId, Tick>,
    found: Option<Finding>,
}

/// What the blocks that were read show of a command.
pub enum Showing {
    Answered(Finding),
    Unanswered,
    /// A block that might hold the answer was not among them.
    Gap,
}

impl Inquiry {
    /// `sent_to` are the only regions that it may have gone to, if they are known.
    pub fn new(
        world: &World,
        Issued { id, command }: &Issued,
        sent_to: Option<&[RegionId]>,
        until: Tick,
    ) -> Self {
        let only = match &command.order {
            Order::Spawn(spawn) => world.region_at(spawn.at),
            Order::Shapes(owner, _) => Some(world.home_of_shapes(*owner)),
            Order::Close { region, .. } | Order::Entity(_, Action::RetireSeen { region, .. }) => {
                Some(*region)
            }
            _ => None,
        };
        let regions = world.region_ids().filter(|region| only.is_none_or(|only| only == *region));
        let regions = regions.filter(|region| sent_to.is_none_or(|all| all.contains(region)));
        let unread = BTreeMap::from_iter(regions.map(|region| (region, command.valid_from)));
        let (until, is_only_copy) = (until.min(command.valid_until), is_only_copy(command));
        Self { id: *id, until, is_only_copy, unread, found: None }
    }

    pub fn showing(&self) -> Showing {
        match self.found {
            Some(found) => Showing::Answered(found),
            None if self.unread().next().is_none() => Showing::Unanswered,
            None => Showing::Gap,
        }
    }

    fn unread(&self) -> impl Iterator<Item = (RegionId, Tick)> {
        self.unread.iter().map(|(region, next)| (*region, *next)).filter(|it| it.1 <= self.until)
    }

    fn wants(&self, Header { region, first_tick, last_tick, .. }: &Header) -> bool {
        let is_next = |next: &Tick| *next <= self.until && (first_tick..=last_tick).contains(&next);
        self.found.is_none() && self.unread.get(region).is_some_and(is_next)
    }
}

/// Reads a recording once for all of them, and no further than they need.
pub fn consult(recording: &Recording, inquiries: &mut [Inquiry]) -> Result<()> {
    let mut verifier = Verifier::new(recording.world().clone());
    for block in vouched_blocks(recording)? {
        if !inquiries.iter().any(|it| matches!(it.showing(), Showing::Gap)) {
            break;
        }
        let wanting = Vec::from_iter(inquiries.iter_mut().filter(|it| it.wants(block.header())));
        if wanting.is_empty() {
            continue;
        }
        let Header { region, last_tick, .. } = **block.header();
        let ticks = verifier.block(block)?.ticks()?;
        for inquiry in wanting {
            inquiry.unread.insert(region, last_tick.next());
            inquiry.found = answer_in(&ticks, inquiry);
        }
    }
    Ok(())
}

/// Does the same on a thread of its own.
pub fn reader_of(client: &Client, folder: PathBuf) -> Result<Reader<Inquiry>> {
    let world = client.world().clone();
    Reader::start(move |inquiries| consult(&Recording::open(&world, &folder)?, inquiries))
}

/// Looks in the recording, and then asks the servers. It fails if a block that might hold the answer
/// is with neither.
pub async fn find_answer(
    client: &Client,
    mut inquiry: Inquiry,
    recording: Option<&Reader<Inquiry>>,
) -> Result<Option<Finding>> {
    let mut consulted = Ok(());
    if let Some(reader) = recording {
        (consulted, inquiry) = reader.consult(inquiry).await?;
    }
    if inquiry.found.is_some() {
        return Ok(inquiry.found);
    }

    // The regions are read side by side, so that one which is halted hides no answer in another.
    let mut regions = FuturesUnordered::new();
    for (region, next) in inquiry.unread() {
        regions.push(ask_region(client, &inquiry, region, next));
    }
    let mut gap = None;
    while let Some(read) = regions.next().await {
        match read {
            Ok(Some(found)) => return Ok(Some(found)),
            Ok(None) => {}
            Err(error) => gap = Some(error),
        }
    }
    gap.map_or(Ok(None), |gap| consulted.and(Err(gap.into())))
}

async fn ask_region(
    client: &Client,
    inquiry: &Inquiry,
    region: RegionId,
    next: Tick,
) -> Result<Option<Finding>, Error> {
    let blocks = client.subscribe(region, Some(next))?;
    loop {
        let block = blocks.next_async().await?;
        let found = answer_in(&block.ticks, inquiry);
        if found.is_some() || block.header().last_tick >= inquiry.until {
            return Ok(found);
        }
    }
}

fn answer_in(ticks: &[(Tick, Vec<Event>)], inquiry: &Inquiry) -> Option<Finding> {
    let mut events = ticks.iter().flat_map(|(tick, events)| events.iter().map(|it| (*tick, it)));
    events.find_map(|(tick, event)| match *event {
        Event::Answered { command, outcome } if command == inquiry.id => match outcome {
            Outcome::Applied(entity) => Some((tick, Ok(entity))),
            Outcome::Rejected(why @ Rejection::Retired) if inquiry.is_only_copy => {
                Some((tick, Err(why)))
            }
            Outcome::Rejected(why) if !may_hide_success(why) => Some((tick, Err(why))),
            _ => None,
        },
        _ => None,
    })
}
