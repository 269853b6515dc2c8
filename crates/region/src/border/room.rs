//! H5: how much a border may release, and how agencies share that.

use std::ops::Add;

use baton_protocol::BATCH_BYTES_FULL;

/// Of some releases: how many they are, and the bytes that they hold.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    pub releases: usize,
    pub bytes: u64,
}

impl Load {
    pub fn add(&mut self, bytes: u64) {
        (self.releases, self.bytes) = (self.releases + 1, self.bytes + bytes);
    }

    pub fn remove(&mut self, bytes: u64) {
        (self.releases, self.bytes) = (self.releases - 1, self.bytes - bytes);
    }

    /// Its bytes, less so many for each release.
    pub fn size(self, packed_bytes: u64) -> u64 {
        self.bytes - packed_bytes * self.releases as u64
    }
}

/// What one tick has settled on a border.
#[derive(Clone, Copy)]
pub(super) struct Settled {
    pub load: Load,
    /// The age of the newest of them. A backlog that is cleared at once, as after a change of
    /// leader, therefore does not look like a queue.
    pub took_ticks: u32,
    /// Whether they were released in more than one tick.
    pub is_of_several_ticks: bool,
}

/// Some of this tick's releases.
#[derive(Clone, Copy, Default)]
pub(super) struct BatchShare {
    pub load: Load,
    pub encoded_bytes: usize,
}

/// What one agency uses of a border, or all of them.
#[derive(Clone, Copy)]
pub(super) struct Usage {
    pub open: Load,
    pub batch: BatchShare,
}

/// A border's limits in one tick.
#[derive(Clone, Copy)]
pub(super) struct Room {
    /// The bytes of each release that the next four do not count.
    pub packed_bytes: u64,
    /// What may be open.
    pub credit: u64,
    /// What the tick may release. It spreads the credit over the round trip, since a batch travels and
    /// is executed whole, and other regions wait while it is.
    pub allowance: u64,
    /// What each agency may release even if older crowds have taken the allowance.
    pub equal_part: u64,
    /// An agency that has less than this open is bound by none of those.
    pub exempt: u64,
    pub batch_releases: usize,
}

/// Whether an agency may take more of a border's room: only while it has less than is still free.
/// So one agency alone gets half, busy agencies get equal parts, and some is left for a newcomer.
fn has_share<T: Add<Output = T> + Ord>(own: T, used: T, total: T) -> bool {
    own + used < total
}

impl Room {
    pub fn admits(&self, own: Usage, all: Usage, open_releases: u32) -> bool {
        let size = |load: Load| load.size(self.packed_bytes);
        let fits_tick =
            size(all.batch.load) < self.allowance || size(own.batch.load) < self.equal_part;
        let is_paid_for = fits_tick && has_share(size(own.open), size(all.open), self.credit);
        (is_paid_for || size(own.open) < self.exempt)
            && has_share(own.open.releases, all.open.releases, open_releases as usize)
            && has_share(own.batch.load.releases, all.batch.load.releases, self.batch_releases)
            && has_share(own.batch.encoded_bytes, all.batch.encoded_bytes, BATCH_BYTES_FULL)
    }
}
