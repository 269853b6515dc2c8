//! How an entry gets to its readers. `journal/spreading-entries.md` has the argument.
//!
//! - **S1, push.** An entry is sent at once, unasked, to a reader whose own has another gist or is about to run out.
//! - **S2, offer.** Of any other a reader is told only the rank, and it fetches the entry from one source.
//! - **S3, deadline.** An offer proves nothing. So each source gets a moment, and they take turns.

use std::{collections::BTreeMap, time::Duration};

use super::ClockEntry;
use crate::{Domain, EditionId, Hash, Height, Moment, ServerId, World};

/// A server stops its clock this long before the lease ends, since it looks only with each heartbeat.
pub const LEASE_MARGIN_US: i64 = 1_000_000;
/// An entry is about to run out when so many renewals are left in which to replace it.
const RENEWALS_SPARE: i64 = 2;
/// How long a source has, before the next is asked too.
pub const ENTRY_AWAITED: Duration = Duration::from_millis(500);

/// See [`ClockEntry::rank`].
pub type Rank = (EditionId, Height);

impl ClockEntry {
    /// S1: the hash of all that a reader must learn at once. No one agency can keep changing it.
    pub fn gist(&self) -> Hash {
        let Self {
            edition,
            next_edition,
            schedule,
            signers,
            catch_up_us,
            level_max,
            lease,
            motions,
            decision,
            enacted,
            annex: super::Annex { recorders, standing_order, convictions: _ },
            // These matter only once an entry runs out.
            height: _,
            time_us: _,
            furthest: _,
            reached: _,
            leased: _,
            // It shows in `enacted`.
            act: _,
            // Only seats ask to rejoin, and they are sent every entry.
            rejoins: _,
        } = self;
        // An older receipt only makes a server keep more.
        let named = Vec::from_iter(recorders.named().map(|it| (it.terms.id(), it.named_at)));
        let clock = (schedule, signers, catch_up_us, level_max, lease, motions, decision);
        Hash::of(
            Domain::ClockState,
            &(edition, next_edition, enacted, clock, standing_order, named),
        )
    }

    /// S1: from when a server that has only this entry is near the end of its lease, or near a lapse.
    pub fn runs_low_us(&self, world: &World) -> i64 {
        let outage_us = i64::from(world.limits().outage_s) * 1_000_000;
        let lapses_us = self.schedule.due_us(self.reached.next()).saturating_add(outage_us);
        let spare_us = RENEWALS_SPARE * self.renewal_period(world).as_micros() as i64;
        lapses_us.min(self.schedule.due_us(self.leased.next())) - spare_us - LEASE_MARGIN_US
    }
}

/// S2 and S3: the servers that have offered an entry, and the one that is being asked.
#[derive(Default)]
pub struct EntrySources {
    /// Each is dropped when its server is asked, so that it must be made again.
    offers: BTreeMap<ServerId, Rank>,
    asked_at: BTreeMap<ServerId, Moment>,
    /// What was last asked for, and until when it is awaited.
    awaited: (Rank, Moment),
}

impl EntrySources {
    pub fn on_offer(&mut self, server: ServerId, rank: Rank) {
        self.offers.insert(server, rank);
    }

    pub fn forget(&mut self, server: ServerId) {
        self.offers.remove(&server);
    }

    /// The server to ask now, by a reader that `holds` this rank. It is the one that was asked longest ago, so
    /// each liar can keep an honest source waiting once.
    pub fn next(&mut self, now: Moment, holds: Rank) -> Option<ServerId> {
        self.offers.retain(|_, offered| *offered > holds);
        if holds < self.awaited.0 && now < self.awaited.1 {
            return None;
        }
        self.awaited = Default::default();
        let server = *self.offers.keys().min_by_key(|it| self.asked_at.get(it))?;
        self.awaited = (self.offers.remove(&server)?, now + ENTRY_AWAITED);
        self.asked_at.insert(server, now);
        Some(server)
    }

    /// When to call [`EntrySources::next`] again, if nothing comes.
    pub fn alarm(&self) -> Moment {
        if self.offers.is_empty() { Moment::NEVER } else { self.awaited.1 }
    }
}
