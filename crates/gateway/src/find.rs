//! Finding one entity, with the handoffs that brought it there.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use baton_client::{Error, Found, Handoff, Listed, Patience, VerifiedBlock};
use baton_protocol::{AgencyId, Edition, EntityId, RegionId, ServerId, Tick};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::{
    Gateway,
    api::{self, incoming, outgoing},
    asking::Passing,
    error::{Code, Result},
    filter::Filter,
    gateway::Origin,
    mirror::{Listing, Picture},
    question::Question,
    replay::Replay,
    seen::Seen,
    vantage::Vantage,
    work::blocking,
};

const HANDOFFS_MAX: u32 = 100;
const NAMESAKES_LISTED: usize = 10;
/// Most searches have ended by then.
const SINGLE_ROUND_AFTER: Duration = Duration::from_millis(500);

pub async fn find(gateway: &Gateway, request: api::FindRequest) -> Result<api::Found> {
    let limit = request.handoffs.unwrap_or(5);
    incoming::within("handoffs", limit.into(), 0.0, HANDOFFS_MAX.into(), "handoffs")?;
    let playhead = match gateway.vantage(request.at, None)? {
        Vantage::Now(_) => None,
        Vantage::Replayed(playhead) => Some(playhead),
    };
    let seen = match (request.id, request.filter, playhead) {
        (id, None, Some(it)) => {
            recorded_owner(gateway, (&it.replay, it.first()), incoming::entity("id", id)?).await?
        }
        (id, None, None) => owner(gateway, incoming::entity("id", id)?).await?,
        (None, filter, playhead) => {
            let question = Question::new(gateway.world(), filter)?;
            only_one(gateway, question, playhead.map(|it| it.first())).await?
        }
        _ => return Err(Code::Invalid.because("filter: give it or an id, and not both")),
    };
    let (world, (group, commander)) = (gateway.world(), custody(gateway, &seen).await?);
    let proof = |VerifiedBlock { certified, .. }: &VerifiedBlock, tick| {
        // With `proofs` the caller can check a handoff without trusting the gateway. It is off because
        // each proof is a whole block. Neither the gain nor that cost was measured. Ask for it when the
        // answer is to be shown to another agency. No journal entry discusses it.
        let block = request.proofs.then_some(&**certified);
        Some(outgoing::certificate(world, &certified.commit, tick, block))
    };
    let (handoffs, failure) = handoffs(gateway, &seen, limit).await?;
    let handoffs = handoffs.iter().map(|handoff| api::Handoff {
        traveller: handoff.traveller.0,
        number: handoff.number,
        release: proof(&handoff.release, handoff.released_at),
        accept: proof(&handoff.accept, handoff.accepted_at),
    });
    let entity = outgoing::entity(world, &seen);
    Ok(api::Found {
        name: entity.name.clone(),
        entity: Some(entity),
        commander: outgoing::agency_name(world, commander),
        owners: outgoing::servers(world, &group),
        handoffs: handoffs.collect(),
        handoffs_problem: failure.map(|why| format!("old blocks could not be read: {why}")),
    })
}

/// The one entity that passes the filter at that tick, or else now.
async fn only_one(gateway: &Gateway, question: Question, tick: Option<Tick>) -> Result<Seen> {
    let (tick, some, passed) = match gateway.answer(&question, tick).await? {
        Passing::Exactly(tick, all) => {
            (tick, all.iter().take(NAMESAKES_LISTED).cloned().collect(), all.len())
        }
        Passing::Among(picture, mut filter) => {
            let (turn, tick) = (gateway.drawings.take(1, gateway.timeout).await?, picture.tick());
            let wanted = filter.clone();
            let ((some, passed), picture, _turn) =
                blocking(move || (picture.entities(&wanted, NAMESAKES_LISTED), picture, turn))
                    .await;
            if let [only] = &some[..] {
                filter.id = Some(only.entity.id);
                sole_copy(picture, *filter)?;
            }
            (tick, some, passed)
        }
    };
    match &some[..] {
        [only] => Ok(only.clone()),
        [] => Err(Code::NotFound.because(format!("no entity passes the filter at tick {tick}"))),
        _ => {
            let some = outgoing::entities(gateway.world(), tick, &some).entities;
            let some = Vec::from_iter(some.iter().map(|it| format!("{} of {}", it.id, it.agency)));
            let advice = format!("narrow it, or give an id, such as {}", some.join(", "));
            Err(Code::Invalid.because(format!("filter: {passed} entities pass it: {advice}")))
        }
    }
}

/// The entity now, under its owner. The mirror or the servers say where to look, and a snapshot proves it.
async fn owner(gateway: &Gateway, id: EntityId) -> Result<Seen> {
    let mut leads = gateway.mirror.holders(id).unwrap_or_default();
    let (mut has_slipped, mut bound_for) = (false, Vec::new());
    loop {
        if leads.is_empty() {
            leads = ask_servers(gateway, id, std::mem::replace(&mut has_slipped, true)).await?;
        }
        let regions = BTreeSet::from_iter(leads.iter().chain(&bound_for).copied());
        match look_in(gateway, &regions, id, None).await? {
            None => leads.clear(),
            // The neighbour may be further on, and have acknowledged a command for it there.
            Some(Seen { crossing_to: Some(to), .. }) if !regions.contains(&to) => {
                bound_for.push(to)
            }
            Some(seen) => return Ok(seen),
        }
    }
}

/// A recording has no index of ids. So all its regions are loaded, unless the entity is where the mirror has had it.
async fn recorded_owner(
    gateway: &Gateway,
    (replay, tick): (&Replay, Tick),
    id: EntityId,
) -> Result<Seen> {
    let all = Vec::from_iter(gateway.world().region_ids());
    let recorded = BTreeSet::from_iter(replay.recorded(&all, tick)?);
    let leads = BTreeSet::from_iter(gateway.mirror.sightings(id));
    for regions in [&recorded & &leads, &recorded - &leads] {
        if let Some(seen) = look_in(gateway, &regions, id, Some(tick)).await? {
            return Ok(seen);
        }
    }
    // It may be in a region that is not recorded.
    replay.run(&all, tick)?;
    Err(Code::NotFound.because(format!("there is no entity {id} at tick {tick}")))
}

async fn look_in(
    gateway: &Gateway,
    regions: &BTreeSet<RegionId>,
    id: EntityId,
    tick: Option<Tick>,
) -> Result<Option<Seen>> {
    let filter = Filter::only(gateway.world(), id, regions);
    sole_copy(gateway.exact(&filter, tick).await?, filter)
}

/// What passes a filter that names an id. It fails if colluders have put that id in several regions.
fn sole_copy(picture: Picture, filter: Filter) -> Result<Option<Seen>> {
    let mut copies = Vec::from_iter(Listing::snapshot(picture, filter));
    copies.dedup_by_key(|seen| seen.region);
    let [Seen { tick, ref entity, .. }, _, ..] = copies[..] else { return Ok(copies.pop()) };
    let regions = copies.iter().map(|seen| seen.region).collect();
    Err(Error::Ambiguous { id: entity.id, regions, tick }.into())
}

async fn ask_servers(gateway: &Gateway, id: EntityId, has_slipped: bool) -> Result<Vec<RegionId>> {
    let (client, searcher) = (gateway.client()?, gateway.client()?.clone());
    // Searches of silent regions keep their threads to the end. One round needs none, and finds most entities.
    let single_round = async {
        sleep(SINGLE_ROUND_AFTER).await;
        let _permit = gateway.single_rounds.take(1, gateway.timeout).await.ok()?;
        client.locate(id).await.ok()
    };
    tokio::select! {
        regions = search(gateway, move |it| searcher.whereabouts(id, has_slipped, &it)) => regions,
        Some(seen) = single_round => Ok(client.whereabouts_by(id, seen, has_slipped)?),
    }
}

/// The servers of the region in which it was seen, and the agency that commanded it then.
async fn custody(gateway: &Gateway, seen: &Seen) -> Result<(Vec<ServerId>, AgencyId)> {
    let (region, tick, keeper) = (seen.region, seen.tick, seen.entity.keeper());
    let under = move |[seats, terms]: [&Edition; 2]| {
        (seats.group(region).to_vec(), terms.commander_of(keeper))
    };
    let Origin::Replay(replay) = gateway.origin.clone() else {
        return Ok(under([gateway.world().edition(); 2]));
    };
    search(gateway, move |_| Ok(under(replay.editions_at(region, tick)?))).await
}

/// Those that can be had, and what has kept any earlier one from us.
async fn handoffs(
    gateway: &Gateway,
    seen: &Seen,
    limit: u32,
) -> Result<(Vec<Handoff>, Option<Error>)> {
    if limit.min(seen.entity.hops) == 0 {
        return Ok((Vec::new(), None));
    }
    let Seen { entity, region, tick, position, velocity, crossing_to, is_set_aside, .. } =
        seen.clone();
    let entity = Arc::unwrap_or_clone(entity);
    let listed = Listed { entity, position, velocity, crossing_to, is_set_aside };
    // A rider's handoffs are traced through the arrivals that name it, and not through its vehicle.
    let found = Found { region, tick, listed, vehicle: None };
    let origin = gateway.origin.clone();
    let trace = move |patience| match origin {
        Origin::Live(live) => Ok(live.client.reachable_handoffs(&found, limit as usize, patience)),
        Origin::Replay(replay) => Ok((replay.handoffs(&found, limit as usize, &patience)?, None)),
    };
    search(gateway, trace).await
}

/// Runs a search of the servers or the recording on a thread, which ends if the caller hangs up.
async fn search<T: Send + 'static>(
    gateway: &Gateway,
    search: impl FnOnce(Patience) -> Result<T, Error> + Send + 'static,
) -> Result<T> {
    let permit = gateway.finds.take(1, gateway.timeout).await?;
    let timeout = gateway.timeout;
    let hung_up = CancellationToken::new();
    let _caller = hung_up.clone().drop_guard();
    let search = move || {
        let _permit = permit;
        search(Patience::from(timeout).unless(move || hung_up.is_cancelled()))
    };
    Ok(blocking(search).await?)
}
