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
    /// How many cuts in a row were at such ticks.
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
        self.in_doubt = if self.doubted.contains(&next) { self.in_doubt + 1 } else { 0 };
        self.doubted = ends[0]..ends[f];
        let (is_lured, vouched) = (self.in_doubt % LURE_CUTS == LURE_CUTS - 1, ends[f]);
        move |server| match (refusals.get(&server), is_lured) {
            (None, false) => REST_MAX,
            (Some(end), true) if *end < vouched => LURE_REST,
            _ => Duration::ZERO,
        }
    }
}
