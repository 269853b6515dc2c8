//! U3 for an entity that no region remembers: a proof from certified blocks that it is nowhere.
//!
//! Every region is asked for it twice. The second answers all come after the latest tick of the first,
//! and no block in between says that it has arrived. So at that one tick no region owned it, and by P1
//! it did not exist. Its birth region had no reservation for it, so it never will.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{AgencyId, Bulletin, EntityId, Header, KeyStep, RegionId, Tick, World};

pub(super) struct Census {
    pub agency: AgencyId,
    /// In the order of the rows that ask for them.
    pub ids: Vec<EntityId>,
    /// Those that no region has shown yet.
    pub missing: BTreeSet<EntityId>,
    /// How far each region's blocks have been seen with no gap, since its first answer.
    followed: BTreeMap<RegionId, Tick>,
    /// The latest tick of a first answer.
    pub cut: Tick,
    /// The regions that are still to be asked in this round.
    pub unasked: Vec<RegionId>,
    answers: usize,
    /// Blocks were missed, or a region could not be asked.
    pub is_void: bool,
}

impl Census {
    pub fn new(agency: AgencyId, ids: Vec<EntityId>, world: &World) -> Self {
        Self {
            agency,
            missing: ids.iter().copied().collect(),
            ids,
            followed: BTreeMap::new(),
            cut: Tick(0),
            unasked: world.region_ids().collect(),
            answers: 0,
            is_void: false,
        }
    }

    pub fn question(&self) -> Bulletin {
        Bulletin {
            steps: self.ids.iter().copied().map(KeyStep::Find).collect(),
            reports: Vec::new(),
        }
    }

    /// Call it for every block, before its notices are taken.
    pub fn on_block(&mut self, header: &Header) {
        if let Some(followed) = self.followed.get_mut(&header.region) {
            self.is_void |= header.first_tick > followed.next();
            *followed = header.last_tick.max(*followed);
        }
    }

    pub fn on_answer(&mut self, header: &Header, tick: Tick, world: &World) {
        self.answers += 1;
        if self.answers <= world.regions().len() {
            self.followed.insert(header.region, header.last_tick);
            self.cut = self.cut.max(tick);
        }
        if self.answers == world.regions().len() {
            self.unasked = world.region_ids().collect();
        }
    }

    pub fn is_over(&self, world: &World) -> bool {
        self.is_void || self.missing.is_empty() || self.answers == 2 * world.regions().len()
    }
}
