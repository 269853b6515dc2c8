//! What a server does with clients' requests.

use baton_group::{History, Replica};
use baton_protocol::*;

use super::{Node, peers::Offence};
use crate::{
    rate_limits::{Account, Sender},
    subscribers::Owed,
    tuning::ANSWER_BACKLOG_BYTES_MAX,
};

/// The most fields that a client's frame may have. No command has more than one for every three
/// bytes.
const FIELDS_MAX: usize = CLIENT_FRAME_BYTES_MAX / 3;

impl Node {
    pub(super) fn on_request(
        &mut self,
        now: Moment,
        (agency, connection): (AgencyId, u64),
        frame: &[u8],
        out: &mut dyn Outlet,
    ) {
        let link = Link::Client { agency, connection };
        let account = match Request::holds_commands(frame) {
            true => Account::Commands(agency),
            false => Account::Reads(agency),
        };
        if !self.limits.allows(account, now) {
            return;
        }
        let (request, decoding) = decode_metered(frame, FIELDS_MAX);
        let Ok(request) = request else {
            return self.penalise(link, now, Offence::Undecodable);
        };
        self.serve_request(now, (agency, link), request, out);
        // Decoding is charged after the request is served. Otherwise one long frame of commands
        // would use up the rate limit that its own commands need.
        self.limits.charge(account, now, Work::micros(5) + decoding);
    }

    fn serve_request(
        &mut self,
        now: Moment,
        (agency, link): (AgencyId, Link),
        request: Request,
        out: &mut dyn Outlet,
    ) {
        let (reads, sender) = (self.store.reads(), Sender::Clients(agency));
        let response = match request {
            Request::Commands(all) => {
                let refused = self.on_commands(now, agency, all, out).err();
                return refused.into_iter().for_each(|why| self.penalise(link, now, why.into()));
            }
            Request::Unsubscribe { region } => return self.subscribers.unsubscribe(link, region),
            // A client that is not reading its answers gets no more.
            _ if out.backlog(link) > ANSWER_BACKLOG_BYTES_MAX => return,
            Request::Subscribe { region, from } => match self.tip(region) {
                Ok(tip) => {
                    let owed = Owed::AllFrom(from.unwrap_or(tip));
                    return self.subscribers.subscribe(link, region, owed, tip);
                }
                Err(why) => Response::Unavailable { region, topic: Topic::Blocks, why },
            },
            Request::Await { region, tick } => match self.tip(region) {
                Ok(tip) => return self.subscribers.subscribe(link, region, Owed::One(tick), tip),
                Err(why) => Response::Unavailable { region, topic: Topic::Blocks, why },
            },
            Request::Time { asked_us } => match self.groups_time(now) {
                Some(unix_us) => Response::Time { asked_us, unix_us },
                None => return,
            },
            // The requests below count as bulk. An agency that asks too much loses them first, and
            // can still send commands and receive ticks.
            _ if !self.limits.allows_bulk(link, now) => return,
            Request::Chunk(request) if self.defer_chunk(now, link, request) => return,
            Request::Chunk(request) => self.chunk(request),
            _ if !self.limits.allows_bytes(sender, now) => return,
            Request::FindCheckpoint { region, at_most } => self.find_checkpoint(region, at_most),
            Request::Locate { query, mut ids } => {
                ids.truncate(LOCATE_IDS_MAX);
                self.limits.charge(link, now, Work::micros(ids.len() * self.replicas.len() / 4));
                self.locate(now, query, &ids)
            }
            Request::Status => {
                self.limits.charge(link, now, Work::micros(self.replicas.len()));
                Response::Status(Box::new(self.status()))
            }
        };
        self.answer(now, link, &response, reads, out);
    }

    /// Answers a request that has waited for its agency's share of the link.
    pub(super) fn send_chunk_to_client(
        &mut self,
        now: Moment,
        link: Link,
        request: ChunkRequest,
        out: &mut dyn Outlet,
    ) {
        if out.backlog(link) <= ANSWER_BACKLOG_BYTES_MAX && self.limits.allows_bulk(link, now) {
            let reads = self.store.reads();
            self.answer(now, link, &self.chunk(request), reads, out);
        }
    }

    /// `reads` is what the store had read before the answer was made.
    fn answer(
        &mut self,
        now: Moment,
        link: Link,
        response: &Response,
        reads: usize,
        out: &mut dyn Outlet,
    ) {
        let frame = encode(response);
        self.limits.charge_bytes(self.limits.sender(link), now, frame.len());
        let bytes = frame.len() + (self.store.reads() - reads);
        self.limits.charge(link, now, Work::micros(5) + Work::bytes(bytes));
        out.send(link, &frame);
    }

    /// The time by the first of our groups. Any one will do, since each group's time already leaves
    /// out its f most extreme clocks.
    fn groups_time(&self, now: Moment) -> Option<i64> {
        self.replicas.values().next().map(|hosted| hosted.replica.unix_us(now))
    }

    fn find_checkpoint(&self, region: RegionId, at_most: Tick) -> Response {
        match self.serving(region).and_then(|_| self.store.find_checkpoint(region, at_most)) {
            Ok(vouched) => Response::Checkpoint { region, proof: vouched.proof.clone() },
            Err(why) => Response::Unavailable { region, topic: Topic::Checkpoint, why },
        }
    }

    fn chunk(&self, request: ChunkRequest) -> Response {
        let region = request.region;
        let read = |_| self.store.chunk(request).ok_or(Unavailable::CatchingUp);
        match self.serving(region).and_then(read) {
            Ok(chunk) => Response::Chunk(chunk),
            Err(why) => Response::Unavailable { region, topic: Topic::Checkpoint, why },
        }
    }

    fn locate(&self, now: Moment, query: u64, ids: &[EntityId]) -> Response {
        let replicas = || self.replicas.values().map(|hosted| &hosted.replica);
        let sightings = |&id| replicas().filter_map(move |replica| Some((id, replica.locate(id)?)));
        Response::Located {
            query,
            found: ids.iter().flat_map(sightings).collect(),
            current: replicas().filter(|it| it.is_current(now)).map(Replica::region).collect(),
        }
    }

    /// The replica of a region, if it has caught up and so may answer.
    fn serving(&self, region: RegionId) -> Result<&Replica, Unavailable> {
        let replica = &self.replicas.get(&region).ok_or(Unavailable::NotHosted)?.replica;
        (replica.standing() != Standing::CatchingUp)
            .then_some(replica)
            .ok_or(Unavailable::CatchingUp)
    }

    fn tip(&self, region: RegionId) -> Result<Tick, Unavailable> {
        Ok(self.serving(region)?.tip().map_or(Tick(0), |tip| tip.tick))
    }

    pub(super) fn take_postdated(&mut self, now: Moment, out: &mut dyn Outlet) {
        while let Some((agency, signed)) = self.postdated.take_due(now) {
            if let Err(why) = self.on_commands(now, agency, [signed], out) {
                self.penalise(Link::Client { agency, connection: 0 }, now, why.into());
            }
        }
    }

    /// Offers commands to their regions' replicas, until the sending agency's rate limit is used
    /// up.
    fn on_commands(
        &mut self,
        now: Moment,
        agency: AgencyId,
        all: impl IntoIterator<Item = SignedCommands>,
        out: &mut dyn Outlet,
    ) -> Result<(), ProofError> {
        let account = Account::Commands(agency);
        for signed in all {
            if !self.limits.allows(account, now) {
                break;
            }
            let (checks, region) = (self.verifier.checks(), signed.commands.region);
            let result = self.with_replica(region, now, out, |replica, context| {
                replica.on_commands(context, &signed)
            });
            let checking = Work::signatures(self.verifier.checks() - checks);
            self.limits.charge(account, now, Work::micros(1) + checking);
            if let Some(until) = result.transpose()?.flatten() {
                self.postdated.keep(until, agency, signed);
            }
        }
        Ok(())
    }
}
