//! Finding what came of a command that an earlier run had sent, in the certified blocks.

use std::{collections::BTreeMap, path::Path, time::Duration};

use anyhow::Result;
use baton_audit::{Entry, Recording};
use baton_client::{Client, Error, Issued};
use baton_protocol::*;

const GLANCE: Duration = Duration::from_millis(5);

/// The tick of a final answer, and the answer.
pub type Finding = (Tick, Result<Option<EntityId>, Rejection>);

/// Whether this answer to one copy of a command leaves open that another took effect.
pub fn may_hide_success(rejection: Rejection) -> bool {
    matches!(rejection, Rejection::Replayed | Rejection::Retired | Rejection::Expired)
}

/// The answer that counts, if any copy had one by tick `until`. It fails if a block that might hold
/// it is neither in the recording nor kept by the servers. `permits` are the only regions that it may
/// have gone to, if they are known.
pub fn find_answer(
    client: &Client,
    Issued { id, command }: &Issued,
    permits: Option<&[RegionId]>,
    until: Tick,
    recording: Option<&Path>,
) -> Result<Option<Finding>> {
    let (world, until) = (client.world(), until.min(command.valid_until));
    let only = match &command.order {
        Order::Spawn(spawn) => world.region_at(spawn.at),
        Order::Close { region, .. } | Order::Entity(_, Action::RetireSeen { region, .. }) => {
            Some(*region)
        }
        Order::Entity(..) => None,
    };
    // By region, the first tick that is still to be read.
    let regions = world.region_ids().filter(|region| only.is_none_or(|only| only == *region));
    let regions = regions.filter(|region| permits.is_none_or(|permits| permits.contains(region)));
    let mut unread = BTreeMap::from_iter(regions.map(|region| (region, command.valid_from)));

    let mut verifier = Verifier::new(world.clone());
    for entry in recording.map(|dir| Recording::open(world, dir)).transpose()?.into_iter().flatten()
    {
        let Entry::Block(block) = entry? else { continue };
        let Header { region, first_tick, last_tick, .. } = **block.header();
        let Some(next) = unread.get_mut(&region) else { continue };
        if *next <= until && (first_tick..=last_tick).contains(next) {
            *next = last_tick.next();
            if let Some(found) = answer_in(&verifier.block(block)?.ticks()?, *id) {
                return Ok(Some(found));
            }
        }
    }

    // The regions take turns, so that one which is halted hides no answer in another.
    let mut streams = Vec::new();
    for (region, next) in unread.into_iter().filter(|(_, next)| *next <= until) {
        streams.push(client.subscribe(region, Some(next))?);
    }
    let mut gap = Ok(None);
    while !streams.is_empty() {
        for blocks in std::mem::take(&mut streams) {
            match blocks.next(GLANCE) {
                Ok(block) => match answer_in(&block.ticks, *id) {
                    Some(found) => return Ok(Some(found)),
                    None if block.header().last_tick < until => streams.push(blocks),
                    None => {}
                },
                Err(Error::TimedOut(_)) => streams.push(blocks),
                Err(error) => gap = Err(error.into()),
            }
        }
    }
    gap
}

fn answer_in(ticks: &[(Tick, Vec<Event>)], id: CommandId) -> Option<Finding> {
    let mut events = ticks.iter().flat_map(|(tick, events)| events.iter().map(|it| (*tick, it)));
    events.find_map(|(tick, event)| match *event {
        Event::Answered { command, outcome } if command == id => match outcome {
            Outcome::Applied(entity) => Some((tick, Ok(entity))),
            Outcome::Rejected(why) if !may_hide_success(why) => Some((tick, Err(why))),
            _ => None,
        },
        _ => None,
    })
}
