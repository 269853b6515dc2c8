//! Keeps an agency from holding up a server's regions with long lists that only their leader has.
//!
//! Each such list must go to every mate before its block can be committed, and fills the link
//! meanwhile. So the leader names nothing more of that agency's until then. And if the list has held
//! its block up, the agency's next long list waits several times as long.

use std::{collections::BTreeMap, time::Duration};

use baton_protocol::*;

use crate::tuning::{LONG_LIST_RESTS, UNASKED_BYTES_MAX};

#[derive(Default)]
pub(crate) struct LongLists {
    /// Where a mate waits for one: from when it counts as holding the block up, and until when at most.
    owed: BTreeMap<(AgencyId, RegionId), (Moment, Moment)>,
    resting: BTreeMap<AgencyId, Moment>,
}

impl LongLists {
    /// A mate has asked for these commands. Their block is late after `usual`, and lost after `longest`.
    pub fn on_asked(
        &mut self,
        now: Moment,
        commands: &Hashed<Commands>,
        [usual, longest]: [Duration; 2],
    ) {
        if commands.size() > UNASKED_BYTES_MAX {
            let times = (now + usual, now + longest);
            self.owed.entry((commands.agency, commands.region)).or_insert(times);
        }
    }

    /// The region has committed a block, so a quorum has what it asked for.
    ///
    /// Up to `f` agencies may take turns at holding blocks up, so each rests that much longer.
    pub fn on_commit(&mut self, now: Moment, region: RegionId, f: usize) {
        let rests = LONG_LIST_RESTS * f as u32;
        for ((agency, _), (late, lost)) in self.owed.extract_if(.., |(_, of), _| *of == region) {
            let until = self.resting.entry(agency).or_default();
            *until = (*until).max(now + rests * (now.min(lost) - late));
        }
    }

    pub fn allows(&self, now: Moment, commands: &Hashed<Commands>) -> bool {
        let rests = self.resting.get(&commands.agency).is_some_and(|until| now < *until);
        let mut owed = self.owed.iter().filter(|((agency, _), _)| *agency == commands.agency);
        !(rests && commands.size() > UNASKED_BYTES_MAX) && owed.all(|(_, (_, lost))| *lost <= now)
    }
}
