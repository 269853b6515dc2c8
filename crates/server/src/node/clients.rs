//! What a server does with clients' requests.

use baton_group::{History, Replica};
use baton_protocol::*;

use super::Node;
use crate::{
    budget::{Account, Work},
    followers::{BACKLOG_BYTES_MAX, Owed},
};

impl Node {
    pub(super) fn on_request(
        &mut self,
        now: Moment,
        link: Link,
        frame: &[u8],
        out: &mut dyn Outlet,
    ) {
        self.budgets.charge(link, now, Work::of(5, 2 * frame.len(), 0));
        let Ok(request) = decode(frame) else {
            return self.penalise(link, now, &"an undecodable request");
        };
        let response = match request {
            Request::Commands(all) => return self.on_commands(now, link, all, out),
            Request::Unfollow { region } => return self.followers.unfollow(link, region),
            // One that does not read its answers gets no more.
            _ if out.backlog(link) > 8 * BACKLOG_BYTES_MAX => return,
            Request::Follow { region, from } => match self.tip(region) {
                Ok(tip) => {
                    let owed = Owed::AllFrom(from.unwrap_or(tip));
                    return self.followers.follow(link, region, owed, tip);
                }
                Err(why) => Response::Unavailable { region, topic: Topic::Blocks, why },
            },
            Request::Await { region, tick } => match self.tip(region) {
                Ok(tip) => return self.followers.follow(link, region, Owed::One(tick), tip),
                Err(why) => Response::Unavailable { region, topic: Topic::Blocks, why },
            },
            // Whoever asks too much loses these first, and keeps its commands and its ticks.
            _ if !self.budgets.allows_bulk(link, now) => return,
            Request::FindCheckpoint { region, at_most } => self.find_checkpoint(region, at_most),
            Request::Chunk(request) => self.chunk(request),
            Request::Locate { query, mut ids } => {
                ids.truncate(LOCATE_IDS_MAX);
                self.budgets.charge(link, now, Work::of(ids.len() * self.replicas.len() / 4, 0, 0));
                self.locate(now, query, &ids)
            }
            Request::Status => Response::Status(Box::new(self.status())),
        };
        let frame = encode(&response);
        self.budgets.charge(link, now, Work::of(5, frame.len(), 0));
        out.send(link, &frame);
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
        while let Some((link, signed)) = self.postdated.take_due(now) {
            if self.budgets.allows(link, now) {
                self.on_commands(now, link, [signed], out);
            }
        }
    }

    fn on_commands(
        &mut self,
        now: Moment,
        link: Link,
        all: impl IntoIterator<Item = SignedCommands>,
        out: &mut dyn Outlet,
    ) {
        let account = Account::for_commands_of(link);
        for signed in all {
            if !self.budgets.allows(account, now) {
                return;
            }
            let (checks, region) = (self.verifier.checks(), signed.commands.region);
            let result = self.with_replica(region, now, out, |replica, context| {
                replica.on_commands(context, &signed)
            });
            let work = Work::of_commands(signed.commands.size(), self.verifier.checks() - checks);
            self.budgets.charge(account, now, work);
            match result {
                Some((Err(why), _)) => return self.penalise(link, now, &why),
                Some((Ok(Some(until)), _)) => self.postdated.keep(until, link, signed),
                Some((Ok(None), _)) | None => {}
            }
        }
    }
}
