//! Responses into a client that is waiting for one of everything. Even under a quorum's signatures
//! they must not crash it, or give a stream a gap or a rewind (P4).

use std::{collections::BTreeMap, time::Duration};

use baton_client::{Mirror, News, Options, Session};
use baton_protocol::*;
use baton_server::testing::{Sent, at};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Seeds,
    mend::Keys,
    script, scripted,
    town::{self, TOWN},
};

#[derive(BorshSerialize, BorshDeserialize)]
struct Step {
    wait_ms: u8,
    /// One bit for each server.
    from: u8,
    what: What,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum What {
    Raw(Vec<u8>),
    Certified(Response),
    Reconnect,
}

fn eager_session(now: Now) -> Session {
    let (agency, patience) = (AgencyId(3), Duration::from_secs(9));
    let mut session =
        Session::new(TOWN.world.clone(), &TOWN.agency_keys[3..], Options::new(ClientId(1)))
            .unwrap();
    // Summaries are taken only of a region that is not subscribed to.
    let mut regions = Vec::from_iter(TOWN.world.region_ids());
    session.track(regions.pop().unwrap(), Some(Tick(1))).unwrap();
    for region in regions {
        session.subscribe(region, Some(Tick(1))).unwrap();
    }
    for command in &town::commands().commands.list {
        session.send(now, agency, command.order.clone()).ok();
    }
    session.checkpoint(now, RegionId(0), Tick::NEVER, patience).unwrap();
    session.snapshot(now, &[RegionId(0)], Some(Tick(5)), patience).unwrap();
    session.locate(EntityId::new(RegionId(0), 1));
    session.status(now, &[ServerId(0)], patience).unwrap();
    session
}

/// Signs a block, and chains it to the last of its region.
pub(crate) fn certify(block: &mut CertifiedBlock, parents: &mut BTreeMap<RegionId, Hash>) {
    let region = block.header().region;
    Keys::QUORUM.block(block, parents.get(&region).copied());
    parents.insert(region, block.header().hash());
}

pub fn run(data: &[u8]) {
    let mut now = at(&TOWN.world, Moment(0));
    let (mut session, out) = (eager_session(now), &mut Sent::default());
    let links = || TOWN.world.edition().server_ids().map(Link::Server);
    session.step(now, out);
    links().for_each(|link| session.handle(now, LinkEvent::Up(link), out));
    let (mut parents, mut ends, mut mirror) = (BTreeMap::new(), BTreeMap::new(), None);
    for Step { wait_ms, from, mut what } in script(data) {
        now = at(&TOWN.world, now.steady + Duration::from_millis(wait_ms.into()));
        session.step(now, out);
        match &mut what {
            What::Certified(Response::Block(block)) => certify(block, &mut parents),
            What::Certified(Response::Summary(Summary { commit, events, notices })) => {
                Keys::QUORUM.commit(commit, |it| it.changes = hash_with_notices(*events, notices))
            }
            What::Certified(Response::Checkpoint { proof: Some(proof), .. }) => {
                Keys::QUORUM.commit(proof, |_| {})
            }
            What::Certified(Response::Status(status)) => {
                status.evidence.iter_mut().for_each(|each| Keys::QUORUM.evidence(each))
            }
            _ => {}
        }
        for (link, _) in links().zip(0..).filter(|(_, bit)| from >> bit & 1 == 1) {
            let events = match &what {
                What::Raw(bytes) => vec![LinkEvent::Frame(link, bytes.clone().into())],
                What::Certified(response) => vec![LinkEvent::Frame(link, encode(response).into())],
                What::Reconnect => vec![LinkEvent::Down(link), LinkEvent::Up(link)],
            };
            events.into_iter().for_each(|event| session.handle(now, event, out));
        }
        while let Some(update) = session.next_update() {
            match update.news {
                News::Checkpoint(_, checkpoint) => {
                    mirror = Some(Mirror::new(&TOWN.world, *checkpoint))
                }
                News::Block(ticket, block) => {
                    if let Some(end) = ends.insert(ticket, block.header().last_tick) {
                        assert_eq!(block.header().first_tick, end.next());
                    }
                    mirror.take_if(|mirror| {
                        mirror.region() == block.region() && mirror.apply(&block).is_err()
                    });
                }
                _ => {}
            }
        }
    }
}

pub fn seeds() -> Seeds {
    let (mut others, blocks): (Vec<_>, Vec<_>) =
        town::responses().into_iter().partition(|response| !matches!(response, Response::Block(_)));
    let why = Unavailable::Trimmed { oldest: Tick(9) };
    let trimmed = [Topic::Blocks, Topic::Checkpoint].map(|topic| Response::Unavailable {
        region: RegionId(0),
        topic,
        why,
    });
    // Twice, since a client takes a checkpoint's chunks only once it has asked for them.
    others.extend(others.clone());
    let certified = |response: &Response| Step {
        wait_ms: 30,
        from: 15,
        what: What::Certified(response.clone()),
    };
    let raw = |response| Step { wait_ms: 30, from: 15, what: What::Raw(encode(response)) };
    let reconnect = Step { wait_ms: 0, from: 3, what: What::Reconnect };
    let summaries = Vec::from_iter(blocks[..16].iter().map(|response| match response {
        Response::Block(block) => Response::Summary(block.into()),
        other => other.clone(),
    }));
    vec![
        scripted(others.iter().chain(&summaries).map(certified)),
        scripted(others.iter().chain(&blocks[..16]).map(certified)),
        scripted(others.iter().chain(&blocks[..4]).map(raw)),
        scripted(trimmed.iter().chain(&blocks[20..]).map(certified).chain([reconnect])),
    ]
}
