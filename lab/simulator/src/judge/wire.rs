//! Reads every frame that a server sends, whether or not it arrives.
//!
//! It uses none of the servers' own checks: a certificate is held against the votes that were
//! really cast.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

use baton_drill::lies::Interpreter;
use baton_group::{CouncilMessage, Message};
use baton_protocol::*;
use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::{Failure, notices::Notices, precommits::Precommits, repeats::Repeats, require};
use crate::server::Repute;

/// One step of one round, in which an honest server signs at most one vote.
type Slot = (ServerId, Option<EditionId>, RegionId, Height, Round, mem::Discriminant<VoteKind>);

fn slot(signer: ServerId, vote: &Vote) -> Slot {
    // What goes ahead on a parent that then loses to an adoption names the old edition.
    let edition = Some(vote.edition).filter(|_| vote.kind != VoteKind::Precommit);
    (signer, edition, vote.region, vote.height, vote.round, mem::discriminant(&vote.kind))
}

fn group_for<'a>(world: &'a World, vote: &Vote) -> &'a [ServerId] {
    let edition = world.edition_named(vote.edition).expect("the judge knows every edition");
    if vote.region == COUNCIL { edition.council().servers() } else { edition.group(vote.region) }
}

pub struct Wire {
    world: Arc<World>,
    /// The region that has more than f colluders, and whether they have forked it.
    doomed: Option<(RegionId, bool)>,
    /// The blocks of that region which honest servers have precommitted.
    backed: BTreeSet<(Height, Hash)>,
    said: FxHashMap<Slot, Vote>,
    committed: BTreeMap<(RegionId, Height), Hash>,
    /// Servers that may have cast votes which are not in `said`.
    unwatched: BTreeSet<ServerId>,
    interpreters: BTreeMap<ServerId, Interpreter>,
    pub precommits: Precommits,
    pub notices: Notices,
    /// They are counted from the healing on.
    pub repeats: Option<Repeats>,
    /// The replicas that have voted for a block since the healing.
    pub voters: BTreeSet<(ServerId, RegionId)>,
}

impl Wire {
    pub fn new(world: Arc<World>, doomed: Option<RegionId>) -> Self {
        let (backed, said, committed, unwatched, interpreters) = Default::default();
        Self {
            world,
            doomed: doomed.map(|region| (region, false)),
            backed,
            said,
            committed,
            unwatched,
            interpreters,
            precommits: Precommits::default(),
            notices: Notices::default(),
            repeats: None,
            voters: BTreeSet::new(),
        }
    }

    /// Whether this is the region that has more than f colluders.
    pub fn is_doomed(&self, region: RegionId) -> bool {
        self.doomed.is_some_and(|(doomed, _)| doomed == region)
    }

    /// Whether colluders could hold two certificates for one height by now. They are too few to
    /// make a certificate alone, so that takes honest precommits for two different blocks.
    pub fn may_have_forked(&self, region: RegionId) -> bool {
        let heights = || self.backed.iter().map(|(height, _)| height);
        self.is_doomed(region) && heights().zip(heights().skip(1)).any(|(a, b)| a == b)
    }

    pub fn forked(&self) -> Option<RegionId> {
        self.doomed.filter(|(_, forked)| *forked).map(|(region, _)| region)
    }

    pub fn on_frame(
        &mut self,
        from: ServerId,
        to: Link,
        frame: &Bytes,
        repute: &Repute,
    ) -> Result<(), Failure> {
        self.unwatched.extend(repute.may_equivocate().then_some(from));
        if repute.has_lied {
            self.precommits.liars.insert(from);
            return Ok(());
        }
        let undecodable = |error| Failure::new(format!("honest server {from} sends {error}"));
        let new = || Interpreter::new(self.world.clone());
        let interpreter = self.interpreters.entry(from).or_insert_with(new);
        if matches!(to, Link::Client { .. }) {
            let responses = interpreter.responses(to, frame).map_err(undecodable)?;
            return responses.iter().try_for_each(|response| match response {
                Response::Block(block) => self.on_commit(&block.commit),
                Response::Piece(piece) => self.on_commit(&piece.commit),
                Response::Summary(summary) => self.on_commit(&summary.commit),
                Response::Precommit(signed) => self.on_vote(from, signed, repute),
                Response::Certificate { precommit, seals } => self.on_seals(precommit, seals),
                _ => Ok(()),
            });
        }
        let bytes = frame.len();
        let Some(frame) = interpreter.peer_frame(to, frame).map_err(undecodable)? else {
            return Err(Failure::new(format!("honest server {from} goes on from no first frame")));
        };
        if let (Some(repeats), Link::Server(to)) = (&mut self.repeats, to) {
            repeats.on_frame((from, to), &frame.envelopes, bytes);
        }
        for envelope in frame.envelopes {
            tracing::trace!(?to, ?envelope);
            match &envelope.message {
                Message::Vote(signed) | Message::Council(CouncilMessage::Vote(signed, _)) => {
                    self.on_vote(from, signed, repute)?
                }
                Message::Outline(block) => self.precommits.on_outline(block),
                Message::StreamSlice(StreamSlice { commit, .. })
                | Message::Offer(commit)
                | Message::Head { commit: Some(commit), .. } => {
                    self.on_commit(commit)?;
                }
                Message::CrewSlice(slice) if slice.is_early() => {
                    let seats = group_for(&self.world, &slice.precommit).iter();
                    let honest = seats.filter(|it| !self.precommits.liars.contains(it));
                    self.notices.on_slice(from, slice, honest.count());
                    for (seat, seal) in slice.seals.iter().cloned() {
                        self.on_vote(
                            from,
                            &SignedVote { vote: slice.precommit, seat, seal },
                            repute,
                        )?
                    }
                }
                Message::CrewSlice(slice) => {
                    slice.clone().into_slices().try_for_each(|it| self.on_commit(&it.commit))?
                }
                Message::Fetched { blocks, .. } => {
                    blocks.iter().try_for_each(|block| self.on_commit(&block.commit))?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn on_vote(
        &mut self,
        from: ServerId,
        signed: &SignedVote,
        repute: &Repute,
    ) -> Result<(), Failure> {
        let vote = signed.vote;
        let group = group_for(&self.world, &vote);
        let signer = group[signed.seat.index()];
        // More than f colluders may fork the council too.
        if !(self.is_doomed(vote.region) || (vote.region == COUNCIL && self.doomed.is_some())) {
            self.precommits.on_vote(group, signed)?;
        }
        // Accusations are not limited to one in a round, since a liar may propose two false blocks.
        // A newcomer says that it is ready for each edition that seats it.
        if signer != from || matches!(vote.kind, VoteKind::Accusation | VoteKind::Ready) {
            return Ok(());
        }
        let edition = self.world.edition_named(vote.edition);
        let regions = edition.map(|it| it.siblings(vote.region)).unwrap_or_default();
        if vote.kind == VoteKind::Precommit && regions.iter().any(|it| self.is_doomed(*it)) {
            self.backed.extend(vote.value.map(|value| (vote.height, value)));
        }
        self.voters.extend(regions.iter().filter(|_| vote.value.is_some()).map(|it| (from, *it)));
        let earlier = self.said.insert(slot(signer, &vote), vote).unwrap_or(vote);
        require!(
            earlier == vote || repute.may_equivocate(),
            "honest server {from} signs twice in one slot: {earlier:?} and {vote:?}"
        );
        Ok(())
    }

    /// A commit that an honest server has sent, or a client has accepted.
    pub fn on_commit(&mut self, commit: &Commit) -> Result<(), Failure> {
        let (Header { region, height, .. }, hash) = (&*commit.header, commit.header.hash());
        if *self.committed.entry((*region, *height)).or_insert(hash) != hash {
            let doomed = self.doomed.as_mut().filter(|(doomed, _)| doomed == region);
            require!(
                doomed.is_some(),
                "honest replicas commit two headers at height {height} of region {region}"
            );
            doomed.into_iter().for_each(|(_, forked)| *forked = true);
        }
        self.on_seals(&commit.vote(), &commit.certificate.seals)
    }

    fn on_seals(&self, &vote: &Vote, seals: &[(Seat, Seal)]) -> Result<(), Failure> {
        let (Vote { region, height, .. }, group) = (vote, group_for(&self.world, &vote));
        let has_voted = |(signer, seat): &(&ServerId, u8)| {
            let said = self.said.get(&slot(**signer, &vote)) == Some(&vote);
            seals.iter().any(|(sealed, _)| sealed.0 == *seat)
                && (said || self.unwatched.contains(*signer))
        };
        let votes = group.iter().zip(0..).filter(has_voted).count();
        require!(
            votes > 2 * self.world.f(),
            "height {height} of region {region} is committed on {votes} votes that were really cast"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::testing::Fixture;

    use super::*;

    #[test]
    fn no_fork_is_possible_until_honest_servers_precommit_two_blocks_at_one_height() {
        let (fixture, region) = (Fixture::grid(2, 1, 1), RegionId(0));
        let mut wire = Wire::new(fixture.world.clone(), Some(region));
        let mut after = |seat: u8, height, kind, value| {
            let (height, value) = (Height(height), Some(Hash([value; 32])));
            let vote =
                Vote { edition: EditionId::FIRST, region, height, round: Round(0), kind, value };
            let seal = Seal { sequence: 1, signature: Signature([0; 64]), path: Vec::new() };
            let from = fixture.world.edition().server_at(region, Seat(seat)).unwrap();
            let signed = SignedVote { vote, seat: Seat(seat), seal };
            wire.on_vote(from, &signed, &Repute::default()).unwrap();
            assert!(!wire.may_have_forked(RegionId(1)));
            wire.may_have_forked(region)
        };
        assert!(!after(2, 1, VoteKind::Precommit, 1));
        assert!(!after(3, 1, VoteKind::Precommit, 1));
        assert!(!after(2, 2, VoteKind::Precommit, 2));
        assert!(!after(3, 2, VoteKind::Prevote, 3));
        assert!(after(3, 2, VoteKind::Precommit, 3));
    }
}
