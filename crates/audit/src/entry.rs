//! What clients sent and received: all that the audit knows, apart from the world file.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::*;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::Serialize;

use crate::Attestation;

/// Whether the entries hold every command that was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Coverage {
    /// The entries hold every command, so one that took effect and was never offered is a forgery.
    Complete,
    /// The entries were made by watching a world that others command.
    Passive,
}

/// A region's entries begin with its `Genesis` or a `Checkpoint`, and its blocks come once each,
/// in order, as do one watcher's deliveries. Any other interleaving will do.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Entry {
    Genesis {
        region: RegionId,
        bytes: Bytes,
    },
    Block(CertifiedBlock),
    /// A checkpoint that a client accepted: the one that `proof.header.checkpoint` names.
    Checkpoint {
        proof: Arc<Commit>,
        bytes: Bytes,
    },
    /// A snapshot of some regions that a client gave its user: each entity under its owner by H6,
    /// riders too, in any order. One that is frozen is listed as it was released.
    Snapshot {
        tick: Tick,
        regions: Vec<(RegionId, Vec<Entity>)>,
    },
    /// A user gave a client this command. The client's own resending is not recorded.
    Offered {
        id: CommandId,
        command: Command,
        intent: Intent,
    },
    /// What the client told its user in the end: at most once for each `Offered`.
    Told {
        id: CommandId,
        fate: Fate,
    },
    /// A watcher was given these ticks, all from the block with this header.
    Delivered {
        watcher: WatcherId,
        region: RegionId,
        first_tick: Tick,
        last_tick: Tick,
        header: Hash,
    },
    /// A watcher was told that the ticks it needs are no longer kept. It may start again later on.
    Trimmed {
        watcher: WatcherId,
        region: RegionId,
    },
    /// Evidence as a server gave it. The audit verifies it.
    Evidence(Evidence),
    /// This agency also commands through clients that record nothing, as a hostile one would.
    /// So a command of its own that nobody is known to have offered is no forgery.
    Unrecorded(AgencyId),
    /// What recordings of format 8 have in place of a `Clock`.
    Schedule(Arc<format8::SignedSchedule>),
    /// Amendments come in order, each before any block of the edition that it makes.
    Amendment(Arc<Enacted>),
    /// In format 8, each region's first and last tick so far, so that a recorder can go on without
    /// reading all that came before. No check rests on it.
    Bookmark(BTreeMap<RegionId, [Tick; 2]>),
    /// It ends the chunk whose entries it names.
    Attestation(Attestation),
    /// An entry of the council that put a new schedule in force. The audit verifies it.
    Clock(Arc<CertifiedEntry>),
    /// The servers no longer had the region's next ticks, so the recorder goes on from a later checkpoint.
    Gap {
        region: RegionId,
        after: Tick,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct WatcherId(pub u32);

/// What the sender of a command meant it to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Intent {
    /// It must never be rejected.
    Good,
    /// Its outcome depends on what its sender cannot know, such as a quota or where a bus will be.
    Doubtful,
    /// It must never take effect.
    Bad(Flaw),
    /// It is good, but its agency may have no room for it. No other rejection is excused.
    MayNotFit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Flaw {
    WrongAgency,
    UnknownEntity,
    Malformed,
    /// Its id has been offered before. That first offer may still take effect, once.
    Replay,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fate {
    Applied { region: RegionId, tick: Tick },
    Rejected(Rejection),
}
