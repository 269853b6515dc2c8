//! Overhears all that the servers send, and holds them to it.

use std::collections::BTreeMap;

use baton_audit::{Auditor, Entry, Findings};
use baton_protocol::{
    CertifiedBlock, EditionId, Header, Height, RegionId, Seat, SignedVote, Tick, Vote,
    testing::Fixture,
};

#[derive(Default)]
pub struct Witness {
    votes: BTreeMap<(RegionId, Height, Seat), Vec<Vote>>,
    blocks: BTreeMap<(RegionId, Height), CertifiedBlock>,
}

impl Witness {
    pub fn on_vote(&mut self, &SignedVote { vote, seat, .. }: &SignedVote) {
        let cast = self.votes.entry((vote.region, vote.height, seat)).or_default();
        if !cast.contains(&vote) {
            let rival = cast.iter().find(|it| it.shares_slot_with(&vote));
            assert_eq!(rival, None, "seat {seat} has also signed {vote:?}");
            cast.push(vote);
        }
    }

    pub fn on_block(&mut self, block: CertifiedBlock) {
        let header = block.header().clone();
        let first = self.blocks.entry((header.region, header.height)).or_insert(block);
        assert_eq!(*first.header(), header, "a region has forked");
    }

    pub fn votes(&self) -> impl Iterator<Item = (Seat, Vote)> {
        self.votes.iter().flat_map(|((.., seat), cast)| cast.iter().map(|vote| (*seat, *vote)))
    }

    pub fn blocks(&self, region: RegionId) -> impl Iterator<Item = &CertifiedBlock> {
        self.blocks.range((region, Height(0))..=(region, Height(u32::MAX))).map(|(_, it)| it)
    }

    /// The first tick of a region that no server has shown.
    pub fn first_unseen(&self, region: RegionId) -> Tick {
        self.blocks(region).map(CertifiedBlock::header).fold(Tick(1), |next, header| {
            if header.first_tick == next { header.last_tick.next() } else { next }
        })
    }

    /// The region's last block of the first edition.
    pub fn adoption(&self, region: RegionId) -> Option<&Header> {
        let mut headers = self.blocks(region).map(|block| &**block.header());
        headers.find(|header| header.next_edition() != header.edition)
    }

    pub fn audit(&self, Fixture { world, genesis, .. }: &Fixture) -> Findings {
        let mut auditor = Auditor::new(world.clone());
        for enacted in world.amendments_after(EditionId::FIRST) {
            auditor.feed(Entry::Amendment(enacted.clone()));
        }
        for (region, bytes) in world.region_ids().zip(genesis) {
            auditor.feed(Entry::Genesis { region, bytes: bytes.clone().into() });
        }
        let mut blocks = Vec::from_iter(self.blocks.values().cloned());
        blocks.sort_by_key(|block| block.header().last_tick);
        blocks.into_iter().for_each(|block| auditor.feed(Entry::Block(block)));
        auditor.finish()
    }
}
