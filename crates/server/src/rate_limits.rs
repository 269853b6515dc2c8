//! How much of a server's time and link each other server and each agency's clients may take (P7).
//!
//! A sender has several lanes, each with a token bucket of its own. So one that sends too much bulk
//! loses that bulk and keeps its votes, and nothing that a third party can make it send uses up the
//! lane that its votes need. The shares are for a whole agency: its servers divide them. The
//! transport limits the bytes that are read, which are not charged here unless they are decoded.

use std::{collections::BTreeMap, sync::Arc};

use baton_group::{FORWARDS_TAKEN, MessageKind};
use baton_protocol::*;

use crate::tuning::{
    BORDERS, BULK_FOR_CLIENTS, BULK_FOR_SERVERS, CATCH_UP, COMMANDS, EVIDENCE, LANE_LEAST, PENALTY,
    PROPOSALS, READS, VOTES, WANTED,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::EnumIter)]
pub(crate) enum Lane {
    /// Votes, heartbeats and the other small messages that a group needs in order to agree.
    Votes,
    /// Outlines, and the requests and answers for the inputs and blocks that they name.
    Proposals,
    /// Pays only for checking the signatures on commands that we had to ask a proposer for. An
    /// agency can cause these by sending its commands to an honest leader alone, so this lane is
    /// wider than all the lanes into that leader's mempool together.
    Wanted,
    /// Commands that a mate forwards because a leader has left them out.
    Forwards,
    /// Old blocks and checkpoints.
    CatchUp,
    /// Batches from neighbouring regions, and all else from a server that shares no group with us.
    Borders,
    Evidence,
}

impl Lane {
    pub fn of(kind: MessageKind, from_mate: bool) -> Self {
        use MessageKind::*;
        match kind {
            Evidence => Self::Evidence,
            _ if !from_mate => Self::Borders,
            Vote | Polka | Head | Rejoin => Self::Votes,
            Outline | Block | Want | Wanted => Self::Proposals,
            Commands => Self::Forwards,
            StreamSlice | RetransmitRequest => Self::Borders,
            Fetch | Fetched | FetchChunk | Chunk | FetchPast | Past => Self::CatchUp,
        }
    }

    /// This lane's share for one server. The agency's share is divided among its servers: `mates`
    /// of them share a group with us, and `contacts` of them share a group or a border.
    fn share(self, f: u32, mates: u32, contacts: u32) -> Share {
        let divided = |share: Share, among: u32| Share {
            per_thousand: (share.per_thousand / among).max(LANE_LEAST),
            ..share
        };
        match self {
            Self::Votes => divided(VOTES, mates),
            Self::Proposals => divided(PROPOSALS, mates),
            Self::CatchUp => divided(CATCH_UP, mates),
            Self::Borders => divided(BORDERS, contacts),
            // These two lanes are not divided, because an honest sender relies on their full width.
            Self::Wanted => Share { per_thousand: f * WANTED.per_thousand, ..WANTED },
            Self::Forwards => FORWARDS_TAKEN,
            Self::Evidence => EVIDENCE,
        }
    }
}

/// Whose rate limit is charged. Clients are charged by agency, so that none can multiply its share
/// by opening more connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Account {
    Server(ServerId, Lane),
    Reads(AgencyId),
    Commands(AgencyId),
}

/// What a link's requests for data are charged to.
impl From<Link> for Account {
    fn from(link: Link) -> Self {
        match link {
            Link::Server(server) => Self::Server(server, Lane::CatchUp),
            Link::Client { agency, .. } => Self::Reads(agency),
        }
    }
}

/// All of one agency's servers, or all of its clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Sender {
    Servers(AgencyId),
    Clients(AgencyId),
}

pub(crate) struct RateLimits {
    world: Arc<World>,
    time: BTreeMap<Account, TokenBucket>,
    /// For the bytes of bulk answers: checkpoints, old blocks, statuses and entities' whereabouts.
    bytes: BTreeMap<Sender, TokenBucket>,
    charged: Work,
}

impl RateLimits {
    /// Only `contacts` get a share: other servers have nothing to tell us.
    pub fn new(world: &Arc<World>, me: ServerId, contacts: &[ServerId]) -> Self {
        let mates = Vec::from_iter(world.edition().mates_of(me));
        let mut shares = Vec::new();
        for &server in contacts {
            let agency = world.edition().agency_of(server);
            let among = |all: &[ServerId]| {
                all.iter()
                    .filter(|other| world.edition().agency_of(**other) == agency)
                    .count()
                    .max(1) as u32
            };
            let (mates, contacts) = (among(&mates), among(contacts));
            shares.extend(lanes().map(|it| {
                (Account::Server(server, it), it.share(world.f() as u32, mates, contacts))
            }));
        }
        let mut bytes = BTreeMap::new();
        for agency in world.edition().agency_ids() {
            bytes.insert(Sender::Servers(agency), TokenBucket::new(BULK_FOR_SERVERS));
            bytes.insert(Sender::Clients(agency), TokenBucket::new(BULK_FOR_CLIENTS));
            shares.extend([(Account::Reads(agency), READS), (Account::Commands(agency), COMMANDS)]);
        }
        let time = shares.into_iter().map(|(account, share)| (account, TokenBucket::new(share)));
        Self { world: world.clone(), time: time.collect(), bytes, charged: Work::default() }
    }

    pub fn sender(&self, link: Link) -> Sender {
        match link {
            Link::Server(server) => Sender::Servers(self.world.edition().agency_of(server)),
            Link::Client { agency, .. } => Sender::Clients(agency),
        }
    }

    /// The time that has been charged to all senders since the start.
    pub fn charged(&self) -> Work {
        self.charged
    }

    pub fn allows(&mut self, payer: impl Into<Account>, now: Moment) -> bool {
        self.time.get_mut(&payer.into()).is_some_and(|bucket| bucket.allows(now))
    }

    /// A client's bulk stops early, so that it never costs its agency the newest ticks.
    pub fn allows_bulk(&mut self, payer: impl Into<Account>, now: Moment) -> bool {
        self.time.get_mut(&payer.into()).is_some_and(|bucket| bucket.has_spare(now))
    }

    pub fn charge(&mut self, payer: impl Into<Account>, now: Moment, work: Work) {
        self.charged = self.charged + work;
        self.time.entry(payer.into()).and_modify(|bucket| bucket.charge(now, work));
    }

    pub fn allows_bytes(&mut self, sender: Sender, now: Moment) -> bool {
        self.bytes.get_mut(&sender).is_some_and(|bucket| bucket.allows(now))
    }

    /// Whether more than half of the sender's burst of bytes is left. Long downloads stop there, so
    /// that they never cost an agency its small, urgent answers.
    pub fn has_spare_bytes(&mut self, sender: Sender, now: Moment) -> bool {
        self.bytes.get_mut(&sender).is_some_and(|bucket| bucket.has_spare(now))
    }

    pub fn charge_bytes(&mut self, sender: Sender, now: Moment, bytes: usize) {
        self.bytes.entry(sender).and_modify(|bucket| bucket.charge(now, Work::bytes(bytes)));
    }

    pub fn penalise(&mut self, link: Link, now: Moment) {
        let accounts = match link {
            Link::Server(server) => lanes().map(|lane| Account::Server(server, lane)).collect(),
            Link::Client { agency, .. } => vec![Account::Reads(agency), Account::Commands(agency)],
        };
        for account in accounts {
            self.time.entry(account).and_modify(|bucket| bucket.suspend(now, PENALTY));
        }
    }
}

fn lanes() -> impl Iterator<Item = Lane> {
    <Lane as strum::IntoEnumIterator>::iter()
}

#[cfg(test)]
mod tests;
