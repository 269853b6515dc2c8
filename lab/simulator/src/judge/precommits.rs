//! Every precommit that has left an honest server, and what could be made of them.
//!
//! A block counts as certified once the liars could complete its certificate, whether or not anybody
//! assembles one. They could show it to a client or a neighbour at any time.

use std::collections::{BTreeMap, BTreeSet};

use baton_group::{CrewOutline, UNLOCKED};
use baton_protocol::{Hash, Height, RegionId, Round, ServerId, SignedVote, Tick, Vote, VoteKind};
use rustc_hash::FxHashMap;

use super::{Failure, require};
use crate::{Tally, tally::Seen};

#[derive(Default)]
pub struct Precommits {
    pub liars: BTreeSet<ServerId>,
    heights: FxHashMap<(RegionId, Height), Poll>,
    /// The last tick of each part of the blocks that honest servers have proposed.
    ticks: FxHashMap<Hash, Vec<(RegionId, Tick)>>,
    certified_ticks: BTreeMap<RegionId, Tick>,
    /// A server that is locked in a round 0 which a mate has just given up.
    pub exposed: Option<ServerId>,
    pub tally: Tally,
}

/// One height of one chain.
#[derive(Default)]
struct Poll {
    /// Each precommit for a block, with its signer and whether that was sure of its disk.
    cast: BTreeSet<(Vote, ServerId, bool)>,
    certified: Option<Hash>,
    has_refusal: bool,
    is_contested: bool,
}

impl Poll {
    fn first_locks(&self) -> impl Iterator<Item = (Option<Hash>, ServerId)> {
        let first = self.cast.iter().filter(|(vote, ..)| vote.round == Round(0));
        first.map(|(vote, signer, _)| (vote.value, *signer))
    }

    /// It takes 2f+1 sure seats, or 2f+2 of any kind. A closed roster may have gained more than f liars.
    fn could_certify(&self, vote: &Vote, group: &[ServerId], liars: &BTreeSet<ServerId>) -> bool {
        let (f, honest) = (group.len() / 3, || group.iter().filter(|it| !liars.contains(it)));
        let lying = f.min(group.len() - honest().count());
        let has_cast = |server: &ServerId, is_sure| self.cast.contains(&(*vote, *server, is_sure));
        let sure = honest().filter(|it| has_cast(it, true)).count();
        let all = honest().filter(|it| has_cast(it, true) || has_cast(it, false)).count();
        sure + lying > 2 * f || all + lying > 2 * f + 1
    }
}

impl Precommits {
    pub fn on_outline(&mut self, block: &CrewOutline) {
        let ticks = block.parts().iter().map(|part| (part.header.region, part.header.last_tick));
        self.ticks.entry(block.header().hash()).or_insert_with(|| ticks.collect());
    }

    /// A vote of this group that an honest server has sent, which may be another's.
    pub fn on_vote(&mut self, group: &[ServerId], signed: &SignedVote) -> Result<(), Failure> {
        let value = signed.vote.value.filter(|it| *it != UNLOCKED);
        let (vote @ Vote { region, height, .. }, signer) =
            (Vote { value, ..signed.vote }, group[signed.seat.index()]);
        if vote.kind != VoteKind::Precommit || self.liars.contains(&signer) {
            return Ok(());
        }
        let poll = self.heights.entry((region, height)).or_default();
        poll.has_refusal |= vote.value.is_none();
        poll.cast.extend(vote.value.map(|_| (vote, signer, !signed.seal.is_doubtful())));
        let locked = poll.first_locks().next().map(|(_, server)| server);
        if poll.has_refusal && locked.is_some() && !poll.is_contested {
            (poll.is_contested, self.exposed) = (true, locked);
            self.tally.saw(Seen::FirstLocksContested, true);
        }
        let Some(value) = vote.value.filter(|_| poll.could_certify(&vote, group, &self.liars))
        else {
            return Ok(());
        };
        if let Some(earlier) = poll.certified.replace(value) {
            require!(
                earlier == value,
                "the signed votes certify two blocks at height {height} of region {region}"
            );
            return Ok(());
        }
        let is_outvoted = poll.first_locks().any(|(locked, _)| locked != vote.value);
        self.tally.saw(Seen::FirstLocksOutvoted, is_outvoted);
        for (region, tick) in self.ticks.get(&value).into_iter().flatten() {
            let newest = self.certified_ticks.entry(*region).or_default();
            *newest = *tick.max(newest);
        }
        Ok(())
    }

    pub fn newest_certified(&self, regions: &[RegionId]) -> Tick {
        let ticks = regions.iter().filter_map(|it| self.certified_ticks.get(it));
        ticks.copied().max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::{EditionId, Seal, Seat, Signature};

    use super::*;

    /// Whether these precommits pass, each given as its seat, round and block. Server 3 may lie.
    fn passes(has_liar: bool, votes: &[(u8, u32, u8)]) -> bool {
        let liars = has_liar.then_some(ServerId(3)).into_iter().collect();
        let mut precommits = Precommits { liars, ..Precommits::default() };
        votes.iter().all(|&(seat, round, block)| {
            let vote = Vote {
                edition: EditionId::FIRST,
                region: RegionId(0),
                height: Height(1),
                round: Round(round),
                kind: VoteKind::Precommit,
                value: Some(Hash([block; 32])),
            };
            let seal = Seal { sequence: 1, signature: Signature([0; 64]), path: Vec::new() };
            let signed = SignedVote { vote, seat: Seat(seat), seal };
            precommits.on_vote(&[0, 1, 2, 3].map(ServerId), &signed).is_ok()
        })
    }

    #[test]
    fn a_certificate_that_only_a_liar_could_complete_counts() {
        let votes = [(0, 0, 1), (1, 0, 1), (0, 1, 2), (1, 1, 2), (2, 1, 2)];
        assert!(!passes(true, &votes));
        assert!(passes(false, &votes));
        assert!(passes(true, &votes[1..]));
        assert!(passes(true, &[(0, 0, 1), (1, 1, 1), (0, 2, 2), (1, 2, 2)]));
    }
}
