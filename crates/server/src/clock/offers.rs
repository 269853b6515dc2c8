//! Schedules that we have signed a receipt or a pledge for, and that are not yet in force.
//!
//! We pass each on with its receipts, and every receipt allows a little more lateness. So while the
//! honest servers are connected, a schedule that one of them takes in time is taken by all, however
//! a liar times it. One that gathers too few is forgotten, and nobody has acted on it.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::*;

use crate::tuning::{CLOCK_NEWS_EVERY, OFFER_LIFETIME, OFFERS_MAX};

struct Offer {
    signed: Arc<SignedSchedule>,
    receipts: Receipts,
    next: Moment,
    until: Moment,
}

#[derive(Default)]
pub(super) struct Offers(BTreeMap<Rank, Offer>);

impl Offers {
    pub fn receipts(&self, rank: Rank) -> Option<&Receipts> {
        self.0.get(&rank).map(|offer| &offer.receipts)
    }

    pub fn keep(&mut self, now: Moment, signed: Arc<SignedSchedule>, receipts: Receipts) {
        let (rank, until) = (signed.schedule.rank(), now + OFFER_LIFETIME);
        if self.receipts(rank) != Some(&receipts) {
            self.0.insert(rank, Offer { signed, receipts, next: now, until });
        }
        // Each took f+1 agencies' signatures.
        if self.0.len() > OFFERS_MAX {
            self.0.pop_first();
        }
    }

    pub fn forget_through(&mut self, held: Rank) {
        self.0.retain(|rank, _| *rank > held);
    }

    /// Those to send to every contact now.
    pub fn take_due(&mut self, now: Moment) -> Vec<(Arc<SignedSchedule>, Receipts)> {
        self.0.retain(|_, offer| now < offer.until);
        let due = self.0.values_mut().filter(|offer| offer.next <= now);
        let send = |offer: &mut Offer| {
            offer.next = now + CLOCK_NEWS_EVERY;
            (offer.signed.clone(), offer.receipts.clone())
        };
        due.map(send).collect()
    }

    pub fn alarm(&self) -> Moment {
        self.0.values().map(|offer| offer.next).fold(Moment::NEVER, Moment::min)
    }
}
