//! Keeps an agency from holding up a server's regions with long lists that only their leader has.
//! Many short ones count as one long one.
//!
//! Each such list must go to every mate before its block can be committed, and fills the link
//! meanwhile. So the leader names nothing more of that agency's until then. And if the list has held
//! its block up, the agency rests many times as long: its long lists wait, and it gets few short ones.

use std::{collections::BTreeMap, time::Duration};

use baton_protocol::*;

use crate::tuning::{LONG_LIST_RESTS, UNASKED_BYTES_MAX};

#[derive(Default)]
pub(crate) struct LongLists {
    owed: BTreeMap<(AgencyId, RegionId), Owed>,
    resting: BTreeMap<AgencyId, Moment>,
}

/// The commands that mates wait for.
struct Owed {
    bytes: usize,
    /// From when they count as holding the block up, and until when at most.
    late: Moment,
    lost: Moment,
}

impl LongLists {
    /// A first mate has asked for these commands. Their block is late after `usual`, and lost after `longest`.
    pub fn on_asked(
        &mut self,
        now: Moment,
        commands: &Hashed<Commands>,
        [usual, longest]: [Duration; 2],
    ) {
        let first = Owed { bytes: 0, late: now + usual, lost: now + longest };
        let owed = self.owed.entry((commands.agency, commands.region)).or_insert(first);
        owed.bytes += commands.size();
    }

    /// The region has committed a block, so a quorum has what it asked for.
    ///
    /// Up to `f` agencies may take turns at holding blocks up, so each rests that much longer.
    pub fn on_commit(&mut self, now: Moment, region: RegionId, f: usize) {
        let rests = LONG_LIST_RESTS * f as u32;
        let settled = Vec::from_iter(self.owed.extract_if(.., |(_, of), _| *of == region));
        for ((agency, _), Owed { bytes, late, lost }) in settled {
            if bytes + self.on_the_way(now, agency) > UNASKED_BYTES_MAX {
                let until = self.resting.entry(agency).or_default();
                *until = (*until).max(now + rests * (now.min(lost) - late));
            }
        }
    }

    pub fn allows(&self, now: Moment, commands: &Hashed<Commands>) -> bool {
        !(self.rests(now, commands.agency) && commands.size() > UNASKED_BYTES_MAX)
            && self.on_the_way(now, commands.agency) <= UNASKED_BYTES_MAX
    }

    pub fn rests(&self, now: Moment, agency: AgencyId) -> bool {
        self.resting.get(&agency).is_some_and(|until| now < *until)
    }

    /// The bytes of this agency's commands that mates wait for, in all regions.
    fn on_the_way(&self, now: Moment, agency: AgencyId) -> usize {
        let owed = self.owed.iter().filter(|((of, _), owed)| *of == agency && now < owed.lost);
        owed.map(|(_, owed)| owed.bytes).sum()
    }
}
