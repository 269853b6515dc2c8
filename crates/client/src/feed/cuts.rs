//! Whom to ask after a quorum's refusals have ended a reader.
//!
//! Those that have just refused come first, since they do answer. While we waited for one that is silent,
//! the oldest ticks would be trimmed again. But the reader goes on from the least tick that they have named,
//! and a liar can name the very next each time. So now and then the others are asked in its place.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use baton_protocol::{ServerId, Tick};

use crate::tuning::{LURE_CUTS, LURE_REST, REST_MAX};

#[derive(Default)]
pub(super) struct Cuts {
    /// The ticks that no more than f replicas claimed to have at the last cut.
    doubted: Range<Tick>,
    /// How many cuts in a row were at such ticks, and led to another of them.
    in_doubt: u32,
}

impl Cuts {
    /// Takes the first later tick that each refuser of tick `next` has. Says how long a replica is to rest.
    pub fn on_cut<'a>(
        &mut self,
        next: Tick,
        refusals: &'a BTreeMap<ServerId, Tick>,
        f: usize,
    ) -> impl Fn(ServerId) -> Duration + use<'a> {
        let mut ends = Vec::from_iter(refusals.values().copied());
        ends.sort_unstable();
        // The first of the honest refusals names the least tick too, since it is the oldest. But it is no older
        // than the last cut. To pass that replica over would leave no quorum while another is down.
        let is_in_doubt = self.doubted.contains(&next) && self.doubted.contains(&ends[0]);
        self.in_doubt = if is_in_doubt { self.in_doubt + 1 } else { 0 };
        self.doubted = ends[0]..ends[f];
        let (is_lured, vouched) = (self.in_doubt % LURE_CUTS == LURE_CUTS - 1, ends[f]);
        move |server| match (refusals.get(&server), is_lured) {
            (None, false) => REST_MAX,
            (Some(end), true) if *end < vouched => LURE_REST,
            _ => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the first replica is ever made to rest, if it names these ticks. The others trim 30 for each cut.
    fn is_passed_over(claims: [u32; 4]) -> bool {
        let (mut cuts, mut next) = (Cuts::default(), Tick(1));
        claims.into_iter().zip(1..).any(|(claim, cut)| {
            let ends = [claim, 30 * cut + 10, 30 * cut + 20].map(Tick);
            let refusals = BTreeMap::from_iter((0..).map(ServerId).zip(ends));
            let rest = cuts.on_cut(next, &refusals, 1)(ServerId(0));
            next = ends[0];
            !rest.is_zero()
        })
    }

    #[test]
    fn a_replica_is_not_passed_over_for_having_answered_first() {
        assert!(!is_passed_over([30, 60, 90, 120]));
        assert!(is_passed_over([2, 3, 4, 5]));
    }
}
