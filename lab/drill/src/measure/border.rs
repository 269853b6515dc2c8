//! When clients came to hold the releases over one border, and their verdicts.

use std::collections::VecDeque;

use baton_protocol::{EntityId, Kind, Kinds, Tick};

use super::PackedRows;

/// In a packed row, in place of a number that is not there.
const NONE: i64 = -1;

#[derive(Clone, Copy)]
pub(super) struct ReleaseReceipt {
    pub id: EntityId,
    pub reached: Tick,
    pub released: Tick,
    /// When it was first refused for a closure, if this is another try.
    pub turned_back: Option<Tick>,
    pub at_us: i64,
}

#[derive(Clone, Copy)]
pub(super) struct VerdictReceipt {
    /// The kinds of the entity and its riders, or `None` if they were refused.
    pub accepted: Option<Kinds>,
    pub at_us: i64,
}

/// Releases and verdicts are both in the stream's order, so the nth of one pairs with the nth of
/// the other, whichever a client received first.
#[derive(Default)]
pub(super) struct Border {
    pairs: PackedRows<7>,
    /// One of these two is empty.
    releases: VecDeque<ReleaseReceipt>,
    verdicts: VecDeque<VerdictReceipt>,
}

impl Border {
    pub fn add_release(&mut self, release: ReleaseReceipt) {
        match self.verdicts.pop_front() {
            Some(verdict) => self.pairs.push(pack(release, verdict)),
            None => self.releases.push_back(release),
        }
    }

    pub fn add_verdict(&mut self, verdict: VerdictReceipt) {
        match self.releases.pop_front() {
            Some(release) => self.pairs.push(pack(release, verdict)),
            None => self.verdicts.push_back(verdict),
        }
    }

    pub fn unjudged(&self) -> impl Iterator<Item = ReleaseReceipt> {
        self.releases.iter().copied()
    }

    /// Every release, with its verdict if that has come.
    pub fn all(&self) -> impl Iterator<Item = (ReleaseReceipt, Option<VerdictReceipt>)> {
        let pairs = self.pairs.iter().map(unpack).map(|(release, it)| (release, Some(it)));
        pairs.chain(self.unjudged().map(|release| (release, None)))
    }
}

fn pack(release: ReleaseReceipt, verdict: VerdictReceipt) -> [i64; 7] {
    let ReleaseReceipt { id, reached, released, turned_back, at_us } = release;
    [
        id.0 as i64,
        reached.0.into(),
        released.0.into(),
        turned_back.map_or(NONE, |tick| tick.0.into()),
        at_us,
        verdict.accepted.map_or(NONE, |kinds| kinds.iter().map(bit).sum()),
        verdict.at_us,
    ]
}

fn unpack(row: [i64; 7]) -> (ReleaseReceipt, VerdictReceipt) {
    let [id, reached, released, turned_back, at_us, kinds, judged_us] = row;
    let release = ReleaseReceipt {
        id: EntityId(id as u64),
        reached: Tick(reached as u32),
        released: Tick(released as u32),
        turned_back: (turned_back != NONE).then_some(Tick(turned_back as u32)),
        at_us,
    };
    let accepted = Kind::ALL.into_iter().filter(|kind| kinds & bit(*kind) != 0);
    let accepted = (kinds != NONE).then(|| accepted.collect());
    (release, VerdictReceipt { accepted, at_us: judged_us })
}

fn bit(kind: Kind) -> i64 {
    1 << kind as u8
}
