//! Schedules that we have signed a receipt for, and that are not yet in force.
//!
//! We pass each on with its receipts, and every agency's receipt allows a little more lateness. So one
//! that comes at the last moment still reaches our mates in time. One that gathers too few is forgotten,
//! and nobody has acted on it.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::*;

use crate::tuning::{CLOCK_NEWS_EVERY, OFFER_LIFETIME, OFFERS_MAX};

pub(crate) struct Offer {
    pub signed: Arc<SignedSchedule>,
    pub receipts: Receipts,
    next: Moment,
    until: Moment,
}

#[derive(Default)]
pub(super) struct Offers(BTreeMap<Rank, Offer>);

impl Offers {
    pub fn get(&self, rank: Rank) -> Option<&Offer> {
        self.0.get(&rank)
    }

    /// A new one is sent at once. Those who added to an old one have told their contacts themselves.
    pub fn keep(&mut self, now: Moment, signed: Arc<SignedSchedule>, receipts: Receipts) {
        let (rank, until) = (signed.schedule.rank(), now + OFFER_LIFETIME);
        let (next, until) = self.0.get(&rank).map_or((now, until), |it| (it.next, it.until));
        self.0.insert(rank, Offer { signed, receipts, next, until });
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
