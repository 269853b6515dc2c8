//! What a crew votes on: the next block of every region on its chain. Each of those is a *part*.

use std::sync::Arc;

use baton_protocol::{
    Block, Certificate, Commands, CrewPath, Cursor, Hash, Hashed, Header, Height, MerkleTree,
    Moment, RegionId, Seat, Tick, prefetch,
};

use crate::place::Place;

/// How much of a block is prefetched: about all of a calm one.
const WARM_TICKS: usize = 2;
const WARM_ITEMS: usize = 8;

fn first_few<T>(all: &[T]) -> &[T] {
    &all[..all.len().min(WARM_ITEMS)]
}

/// What the parts' headers come to. It is never sent, since anyone who has them can work it out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CrewHeader {
    tree: Arc<MerkleTree>,
    anchor: RegionId,
    /// Each part's.
    pub(crate) places: Arc<[Place]>,
    /// The hash of the last block with ticks, which the parts' parents make.
    pub parent: Hash,
    /// These two are the first part's.
    pub height: Height,
    pub leader: Seat,
    /// These two are the latest of any part's. The parts differ only while a region catches up
    /// with its siblings.
    pub first_tick: Tick,
    pub last_tick: Tick,
}

impl CrewHeader {
    pub(crate) fn of<'a>(parts: impl Iterator<Item = &'a Hashed<Header>> + Clone) -> Self {
        let first = parts.clone().next().map(|it| (it.region, it.height, it.leader));
        let (anchor, height, leader) = first.unwrap_or_default();
        Self {
            tree: Arc::new(MerkleTree::new(parts.clone().map(Hashed::hash))),
            anchor,
            places: parts.clone().map(|it| Place::of(it)).collect(),
            parent: MerkleTree::new(parts.clone().map(|it| it.parent)).root(),
            height,
            leader,
            first_tick: parts.clone().map(|it| it.first_tick).max().unwrap_or_default(),
            last_tick: parts.map(|it| it.last_tick).max().unwrap_or_default(),
        }
    }

    pub fn has_ticks(&self) -> bool {
        self.first_tick <= self.last_tick
    }

    /// What votes name. If there is one part, it is the hash of that part's header.
    pub fn hash(&self) -> Hash {
        self.tree.root()
    }

    /// The way from a part's header to that hash.
    pub fn path_of(&self, part: usize) -> Vec<Hash> {
        self.tree.path(part)
    }

    /// Makes a certificate of one part from that of the whole, or of any other part.
    pub fn certificate_of(&self, part: usize, any: &Certificate) -> Certificate {
        let (anchor, height, path) = (self.anchor, self.height, self.path_of(part));
        let crew = (!path.is_empty()).then_some(CrewPath { anchor, height, path });
        Certificate { round: any.round, seals: any.seals.clone(), crew }
    }
}

#[derive(Debug)]
pub(crate) struct CrewBlock {
    pub header: CrewHeader,
    /// In order of region.
    pub parts: Vec<Arc<Block>>,
    /// Only a block that we have built has any. Any other is made of proven inputs, or has a polka.
    pub bets: Vec<Bet>,
}

/// A block's use of announced batches. It is won once the stream is certified up to `end`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bet {
    pub region: RegionId,
    pub neighbour: RegionId,
    pub end: Cursor,
    pub expected: Moment,
}

impl CrewBlock {
    pub fn new(parts: Vec<Arc<Block>>) -> Self {
        Self {
            header: CrewHeader::of(parts.iter().map(|part| &part.header)),
            parts,
            bets: Vec::new(),
        }
    }

    /// Whether each part of that block is in the place after ours.
    pub fn is_followed_by(&self, next: &CrewHeader) -> bool {
        self.parts.iter().map(|part| Place::after(&part.header)).eq(next.places.iter().copied())
    }

    /// Whether its parts have one builder and lead to one edition, and no region falls behind. One that
    /// did could not get to a pause at which its siblings stand, since they have no tick left to play.
    pub fn is_coherent(&self) -> bool {
        let shared = |part: &Arc<Block>| {
            (part.header.leader, part.header.next_edition(), part.header.has_ticks())
        };
        let mut level =
            self.parts.iter().filter(|it| it.header.first_tick == self.header.first_tick);
        self.parts.is_sorted_by(|a, b| shared(a) == shared(b))
            && level.all(|it| it.header.last_tick == self.header.last_tick)
    }

    /// Prefetches the inputs, which have left the cache since the last step of the vote. Each is a chain of
    /// misses, so each link is fetched for all the parts before the next.
    pub fn warm(&self) {
        self.parts.iter().for_each(|part| prefetch(&**part));
        let ticks = || self.parts.iter().flat_map(|part| part.inputs.ticks.iter().take(WARM_TICKS));
        ticks().for_each(prefetch);
        ticks().for_each(|tick| prefetch(first_few(&tick.batches)));
        ticks().for_each(|tick| prefetch(first_few(&tick.commands)));
        let batches = || ticks().flat_map(|tick| first_few(&tick.batches)).map(|(_, it)| &**it);
        let lists = || ticks().flat_map(|tick| first_few(&tick.commands)).map(|it| &**it);
        batches().for_each(prefetch);
        lists().for_each(prefetch);
        batches().for_each(|batch| prefetch(first_few(&batch.releases)));
        batches().for_each(|batch| prefetch(first_few(&batch.verdicts)));
        lists().for_each(|commands| prefetch(first_few(&commands.list)));
    }

    pub fn commands(&self) -> impl Iterator<Item = &Hashed<Commands>> {
        self.parts.iter().flat_map(|part| &part.inputs.ticks).flat_map(|tick| &tick.commands)
    }
}
