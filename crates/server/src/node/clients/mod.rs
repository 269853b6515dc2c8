//! What a server does for clients: their subscriptions, their questions, and what they leave with it.

mod petitions;
mod visitors;

use std::sync::Arc;

use baton_group::{Crew, History, Replica};
use baton_protocol::*;
use petitions::Petitions;
use visitors::Visitors;

use super::{control::Control, crews::Crews, services::Services};
use crate::{
    clock::drafts::Drafts,
    store::HistoryReader,
    subscribers::{Owed, Subscribers},
};

pub(super) struct ClientService {
    pub subscribers: Subscribers,
    pub visitors: Visitors,
    drafts: Drafts,
    petitions: Petitions,
    /// As of the last heartbeat.
    full_links: FullLinks,
}

impl ClientService {
    pub fn new(world: Arc<World>) -> Self {
        let (visitors, drafts, petitions, full_links) = Default::default();
        Self { subscribers: Subscribers::new(world), visitors, drafts, petitions, full_links }
    }

    pub fn on_heartbeat(&mut self, out: &mut dyn Outlet) {
        self.full_links = out.full_links();
    }

    /// Deals at once with a request that takes no time, and returns any other, which must wait for its
    /// agency's turn.
    pub fn on_request(
        &mut self,
        now: Moment,
        (services, crews, control): (&mut Services, &mut Crews, &mut Control),
        (agency, link): (AgencyId, Link),
        request: Request,
        out: &mut dyn Outlet,
    ) -> Option<Request> {
        let mut subscribe = |region, from: Option<Tick>, owed: fn(Tick) -> Owed| match crews
            .serving(region)
        {
            Ok(replica) => {
                let tip = replica.tip().map_or(Tick(0), |tip| tip.tick);
                let owed = owed(from.unwrap_or(tip));
                self.subscribers.subscribe(now, (link, region), owed, tip, &mut services.shares);
            }
            Err(why) => out
                .send(link, &encode(&Response::Unavailable { region, topic: Topic::Blocks, why })),
        };
        match request {
            Request::Subscribe { region, from } => subscribe(region, from, Owed::AllFrom),
            Request::SubscribeToSummaries { region, from } => {
                subscribe(region, from, Owed::SummariesFrom)
            }
            Request::Await { region, tick } => subscribe(region, Some(tick), Owed::One),
            Request::Unsubscribe { region } => self.subscribers.unsubscribe(link, region),
            Request::Precommits { anchor } if crews.of(anchor).is_none() => {}
            Request::Precommits { anchor } => self.subscribers.follow(link, anchor),
            Request::Window { region, blocks } => {
                self.subscribers.set_window(now, (link, region), blocks, &mut services.shares);
            }
            Request::File(signed) => {
                control.with_councillor(now, services, crews, |it, chamber| {
                    it.on_filing(chamber, agency, signed)
                });
            }
            Request::Renew => {
                control
                    .with_councillor(now, services, crews, |it, chamber| it.hurry(chamber, agency));
            }
            Request::Motion(signed) => {
                control.with_councillor(now, services, crews, |it, chamber| {
                    it.on_motion(chamber, signed)
                });
            }
            Request::Draft(draft) => self.drafts.keep(now, &services.world, agency, draft),
            Request::Petition(petition) => self.petitions.keep(agency, petition),
            Request::Time { asked_us } => {
                let (clock, holds) = control.audience().greet(link, out);
                if let Some(unix_us) = crews.unix_us(now) {
                    out.send(link, &encode(&Response::Time { asked_us, unix_us, clock, holds }));
                }
            }
            question => return Some(question),
        }
        None
    }

    /// The answer to a question, and the microseconds that searching for it took.
    pub fn answer(
        &self,
        now: Moment,
        (services, crews, control): (&mut Services, &Crews, &mut Control),
        link: Link,
        question: Request,
    ) -> Option<(Response, usize)> {
        let replicas = crews.regions().len();
        Some(match question {
            Request::Chunk(request) => {
                services.store.claim(link.party(), request.region, request.height);
                (chunk(crews, services.store.history(), request), 0)
            }
            Request::Run { region, from } => {
                let run = crews
                    .serving(region)
                    .ok()
                    .and_then(|_| services.store.history().run(region, from));
                (Response::Run { region, from, packed: run.unwrap_or_default() }, 0)
            }
            Request::Index { query, regions, lookup } => {
                let is_short = lookup.is_short(&services.world);
                let (excerpts, bytes) = excerpts(
                    crews,
                    if is_short { &regions } else { &[] },
                    &lookup,
                    &services.world,
                );
                let packed = excerpts.packed(&services.world);
                (Response::Index { query, packed }, 2 * excerpts.0.len() + bytes / 256)
            }
            Request::FindCheckpoint { region, at_most } => {
                (find_checkpoint(crews, services.store.history(), region, at_most), 0)
            }
            Request::Locate { query, among, ids } => {
                let ids = &ids[..ids.len().min(LOCATE_IDS_MAX)];
                let searched = among.map_or(replicas, |regions| regions.len());
                (locate(crews, now, query, among, ids), ids.len() * searched / 4)
            }
            Request::Reach { query } => {
                let regions = crews.iter().flat_map(Crew::reaches).collect();
                let motions = control.clock().entry().motions;
                (Response::Reach { query, motions, regions }, replicas / 4)
            }
            Request::Clock => (control.audience().response(), 0),
            Request::Editions(want) => {
                let answer = control.members.answer(&mut services.verifier, link, want);
                (Response::Editions(answer.ok()??), 0)
            }
            Request::Status | Request::StatusAgain { .. } => {
                let mut status = self.status(services, crews, control);
                for replica in &mut status.replicas {
                    let heard =
                        crews.of(replica.region).and_then(|it| it.heard_all(&services.peers));
                    replica.heard_all_within_ms =
                        heard.and_then(|heard| (now - heard).as_millis().try_into().ok());
                }
                if let Request::StatusAgain { evidence } = question
                    && evidence == status.evidence_digest()
                {
                    (status.evidence, status.evidence_left_out) = (Vec::new(), Some(evidence));
                }
                (Response::Status(Box::new(status)), 2 * replicas)
            }
            Request::Drafts => (Response::Drafts(self.drafts.fresh(now)), 0),
            Request::Petitions => (
                Response::Petitions(
                    self.petitions.open(services.world.edition().takes_drafts_from()),
                ),
                0,
            ),
            _ => return None,
        })
    }

    pub fn status(&self, services: &Services, crews: &Crews, control: &Control) -> ServerStatus {
        let history = services.store.history();
        let status = |status: ReplicaStatus| ReplicaStatus {
            seconds_syncing: services.signer.seconds_flushing(),
            standing: match status.standing {
                Standing::Voting if history.lacks_history(status.region) => Standing::Restoring,
                other => other,
            },
            awaits_closing: services.awaits_closing(status.region),
            lacks_history: history.lacks_history(status.region),
            ..status
        };
        let mut replicas = Vec::from_iter(crews.iter().flat_map(Crew::statuses).map(status));
        replicas.sort_by_key(|status| status.region);
        let unread = |it: &ReplicaStatus| {
            let closing = services.verifier.closing_commit(it.region);
            closing.filter(|closing| closing.header.first_tick > it.tick).cloned()
        };
        ServerStatus {
            closings: replicas.iter().filter_map(unread).collect(),
            server: services.me,
            replicas,
            council: control.council_standing(&services.world),
            caught_up_ticks: control.clock().caught_up_ticks,
            evidence: services.store.proofs.evidence().cloned().collect(),
            evidence_left_out: None,
            full_links: self.full_links.clone(),
            has_second_store: services.store.log.has_second_store(),
        }
    }
}

fn find_checkpoint(
    crews: &Crews,
    history: HistoryReader,
    region: RegionId,
    at_most: Tick,
) -> Response {
    match crews.serving(region).and_then(|_| history.find_checkpoint(region, at_most)) {
        Ok(vouched) => Response::Checkpoint { region, at_most, proof: vouched.proof.clone() },
        Err(why) => Response::Unavailable { region, topic: Topic::Checkpoint, why },
    }
}

/// As many as are at hand and fit in one answer, and the bytes of all that were looked at. The first may be larger,
/// or else its region could never be read.
fn excerpts(
    crews: &Crews,
    regions: &[RegionId],
    lookup: &IndexLookup,
    world: &World,
) -> (Excerpts, usize) {
    let replicas = regions.iter().take(SIBLINGS_MAX).filter_map(|it| crews.serving(*it).ok());
    let (mut excerpts, mut taken, mut seen) = (Excerpts::default(), 0, 0);
    for excerpt in replicas.filter_map(|replica| replica.excerpt(lookup)) {
        let bytes = encoded_len(&excerpt.part);
        seen += bytes;
        if taken + bytes <= if taken == 0 { Excerpts::bytes_max(world) } else { EXCERPT_BYTES_MAX }
        {
            taken += bytes;
            excerpts.0.push(excerpt);
        }
    }
    (excerpts, seen)
}

fn chunk(crews: &Crews, history: HistoryReader, request: ChunkRequest) -> Response {
    let region = request.region;
    let read = |_| history.chunk(request).ok_or(Unavailable::CatchingUp);
    match crews.serving(region).and_then(read) {
        Ok(chunk) => Response::Chunk(chunk),
        Err(why) => Response::Unavailable { region, topic: Topic::Checkpoint, why },
    }
}

fn locate(
    crews: &Crews,
    now: Moment,
    query: u64,
    among: Option<[RegionId; 2]>,
    ids: &[EntityId],
) -> Response {
    let is_asked = |it: &&Replica| among.is_none_or(|regions| regions.contains(&it.region()));
    // Each region is asked about all the ids at once, while its tables are in the cache.
    let mut found = Vec::new();
    crews.replicas().filter(is_asked).for_each(|replica| replica.locate(ids, &mut found));
    found.retain(|(_, it)| among.is_some() || it.presence != Presence::Unissued);
    found.sort_by_key(|(id, _)| *id);
    Response::Located {
        query,
        found,
        current: crews.iter().flat_map(|crew| crew.current(now)).collect(),
    }
}
