//! What the simulator knows of a server, and so what it demands of it, and whether it is one of
//! the f faults that its groups tolerate.

use baton_protocol::{ServerStatus, Standing};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Memory {
    #[default]
    Intact,
    /// It has lost its record of some votes and knows that, so it must not contradict them.
    Lost,
    /// Its disk was rolled back. It does not know that it has lost votes until a peer shows it, and
    /// counts as a liar until then.
    Stale,
}

#[derive(Default)]
pub struct Repute {
    pub memory: Memory,
    /// For good: once a server has lied, nothing more is demanded of it.
    pub has_lied: bool,
    /// It has signed what its disk lacks: as the second of twins, or as a liar that knows no script.
    pub has_unlogged_votes: bool,
    /// Its agency has sent commands that no client of the run knows of.
    pub has_besieged: bool,
    was_stale: bool,
    /// It has rejoined all its groups, and that will be on disk after its next sync.
    pub(super) rejoined: bool,
}

impl Repute {
    pub fn is_faulty(&self) -> bool {
        self.has_lied || self.memory != Memory::Intact
    }

    pub fn may_equivocate(&self) -> bool {
        self.has_lied || self.memory == Memory::Stale
    }

    pub fn may_be_convicted(&self) -> bool {
        self.has_lied || self.was_stale
    }

    pub fn forget(&mut self, memory: Memory) {
        self.memory = self.memory.max(memory);
        self.was_stale |= memory == Memory::Stale;
    }

    /// `shown` says that this process has been shown that its disk is old. Returns whether that
    /// has just brought a stale server back.
    pub fn on_status(&mut self, status: &ServerStatus, shown: bool, knows_its_seats: bool) -> bool {
        let is_sure = |standing| matches!(standing, Standing::Voting | Standing::Restoring);
        let voting = status.replicas.iter().all(|replica| is_sure(replica.standing))
            && status
                .council
                .is_none_or(|it| !matches!(it, Standing::Rejoining | Standing::Doubtful));
        let was_rejoined = self.rejoined;
        self.rejoined = voting && knows_its_seats && (shown || self.memory != Memory::Stale);
        self.rejoined && !was_rejoined && self.memory == Memory::Stale
    }

    pub fn on_syncs(&mut self, syncs: u32) {
        if self.rejoined && syncs > 0 {
            self.memory = Memory::Intact;
        }
    }

    pub fn on_stop(&mut self) {
        self.rejoined = false;
    }
}
