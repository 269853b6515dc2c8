//! Holds back the blocks that retired keys could have helped to certify.
//!
//! Such a block is believed once f+1 of the region's present replicas have sent it, or once a child
//! has come that an honest replica must have precommitted. See [`RosterAge`]. If too few have it, it
//! can be [traced](super::trace).

use std::collections::BTreeMap;

use baton_protocol::*;

use crate::{
    servers::Servers,
    tuning::{JUST_DUE, WITNESSED_MAX},
};

/// Of one region.
#[derive(Default)]
pub(super) struct Doubts {
    /// Each replica's last block, if it waits for its child.
    childless: BTreeMap<ServerId, Delivery>,
    /// The doubtful blocks that each replica has sent, by their first ticks.
    witnessed: BTreeMap<ServerId, BTreeMap<Tick, Hash>>,
}

impl Doubts {
    /// Returns the block's parent and the block, each if it may now be believed. Only a paused reader
    /// may need a tick before `wanted`.
    pub fn screen(
        &mut self,
        now: Now,
        server: ServerId,
        block: Delivery,
        wanted: Tick,
        servers: &mut Servers,
    ) -> [Option<Delivery>; 2] {
        let header = block.header();
        let age = servers.world().edition().roster_age(header.region, header.edition);
        let parent = self.childless.remove(&server).filter(|parent| {
            parent.header().hash() == header.parent
                && age != RosterAge::Outlived
                && servers.verifier().commit(block.commit()).is_ok()
        });
        let is_doubtful = match age {
            RosterAge::Present => false,
            // A roster that is open and at work is still the group, and its leavers' keys are not
            // retired yet.
            RosterAge::Changed => {
                servers.verifier().require_open(header).is_err()
                    || !is_just_due(now, header.last_tick, servers)
            }
            RosterAge::Outlived => true,
        };
        if !is_doubtful || self.witness(server, header, wanted, servers) > servers.world().f() {
            return [parent, Some(block)];
        }
        if age == RosterAge::Changed {
            self.hold(now, server, block, servers);
        }
        [parent, None]
    }

    /// Retired keys can certify a block of any length. So no more of it is held than one frame could
    /// bring, until an honest replica is among those that have sent it.
    pub fn may_hold(
        &mut self,
        by: ServerId,
        piece: &Piece,
        wanted: Tick,
        servers: &Servers,
    ) -> bool {
        let (world, header) = (servers.world(), &piece.commit.header);
        world.edition().roster_age(header.region, header.edition) != RosterAge::Outlived
            || self.witness(by, header, wanted, servers) > world.f()
            || piece.offset < WHOLE_BLOCK_BYTES_MAX as u64
    }

    /// The replicas that have sent a doubtful block with this tick.
    pub fn senders_of(&self, tick: Tick) -> Vec<ServerId> {
        let has_sent = |sent: &BTreeMap<Tick, Hash>| {
            sent.range(tick.minus(BLOCK_TICKS_MAX - 1)..=tick).next().is_some()
        };
        self.witnessed.iter().filter(|(_, sent)| has_sent(sent)).map(|(it, _)| *it).collect()
    }

    /// Only a block that an honest replica has executed is kept, or a liar could fill our memory.
    fn hold(&mut self, now: Now, server: ServerId, block: Delivery, servers: &mut Servers) {
        let verified = match block.clone() {
            Delivery::Block(block) => servers.verifier().block(block).map(drop),
            Delivery::Summary(summary) => servers.verifier().summary(summary).map(drop),
        };
        match verified {
            Ok(()) => _ = self.childless.insert(server, block),
            Err(why) => servers.refuse(now, server, why),
        }
    }

    /// Returns how many present replicas have sent this header. The feed turns to another replica
    /// whenever the last seems late, and so finds the witnesses.
    fn witness(
        &mut self,
        server: ServerId,
        header: &Hashed<Header>,
        wanted: Tick,
        servers: &Servers,
    ) -> usize {
        let group = servers.world().edition().group(header.region);
        self.witnessed.retain(|witness, _| group.contains(witness));
        if group.contains(&server) {
            let sent = self.witnessed.entry(server).or_default();
            sent.insert(header.first_tick, header.hash());
            if sent.len() > WITNESSED_MAX {
                // Blocks that have been read go first, and otherwise those that are needed last.
                let is_read = |tick: &Tick| *tick < wanted.minus(BLOCK_TICKS_MAX);
                match sent.keys().next().is_some_and(is_read) {
                    true => sent.pop_first(),
                    false => sent.pop_last(),
                };
            }
        }
        let sent = self.witnessed.values().filter_map(|sent| sent.get(&header.first_tick));
        sent.filter(|hash| **hash == header.hash()).count()
    }
}

/// It goes by the time and not by ticks, since a tick just before a pause stays recent all night.
fn is_just_due(now: Now, tick: Tick, servers: &Servers) -> bool {
    let is_close = |due_us: i64| u128::from(now.unix_us.abs_diff(due_us)) <= JUST_DUE.as_micros();
    servers.clock.is_confirmed() && servers.schedule().due(tick).is_some_and(is_close)
}
