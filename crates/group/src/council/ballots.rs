//! What a seat has heard at one height of the council. It keeps only the rounds next to its own, and
//! how far each seat has got, so a liar cannot fill it.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::{
    Agenda, Certificate, ClockEntry, Council, Hash, Hashed, Round, Seat, SignedVote, Vote, VoteKind,
};

use super::Polka;

/// A step of a round. Proposals, prevotes and precommits come in that order.
type Step = (Round, VoteKind);

#[derive(Default)]
pub(super) struct Ballots {
    /// At most one for each seat, round and kind.
    votes: Vec<(SignedVote, Option<Arc<Agenda>>)>,
    /// The last step in which each seat has voted, and whether it was doubtful.
    progress: BTreeMap<Seat, (Step, bool)>,
    /// The entries of the proposals that we have accepted.
    entries: Vec<(Round, Hashed<ClockEntry>)>,
    pub polkas: BTreeMap<Round, Polka>,
}

impl Ballots {
    /// Takes a checked vote, while we are in `round`. A seat signs a vote again once it is no longer
    /// doubtful, so a repeat replaces the first.
    pub fn add(&mut self, round: Round, signed: SignedVote, agenda: Option<Arc<Agenda>>) {
        let step = ((signed.vote.round, signed.vote.kind), signed.seal.is_doubtful());
        let last = self.progress.entry(signed.seat).or_insert(step);
        if step.0 >= last.0 {
            *last = step;
        }
        let is_in_slot = |held: &SignedVote| {
            held.seat == signed.seat && held.vote.shares_slot_with(&signed.vote)
        };
        match self.votes.iter_mut().find(|(held, _)| is_in_slot(held)) {
            Some((held, _)) if held.vote == signed.vote && held.seal.is_doubtful() => {
                *held = signed
            }
            None if signed.vote.round.0.abs_diff(round.0) <= 1 => self.votes.push((signed, agenda)),
            _ => {}
        }
    }

    /// Drops what no longer matters in this round. The last polka always does.
    pub fn forget_before(&mut self, round: Round) {
        let (floor, last) = (round.minus(1), self.polkas.keys().last().copied());
        self.votes.retain(|(held, _)| held.vote.round >= floor);
        self.entries.retain(|(accepted_in, _)| *accepted_in >= floor);
        self.polkas.retain(|held, _| *held >= floor || Some(*held) == last);
    }

    pub fn proposal(&self, round: Round) -> Option<(Vote, Option<Arc<Agenda>>)> {
        let is_it =
            |vote: &Vote| vote.round == round && matches!(vote.kind, VoteKind::Proposal { .. });
        let (signed, agenda) = self.votes.iter().find(|(held, _)| is_it(&held.vote))?;
        Some((signed.vote, agenda.clone()))
    }

    pub fn cast_by(&self, seat: Seat) -> impl Iterator<Item = &(SignedVote, Option<Arc<Agenda>>)> {
        self.votes.iter().filter(move |(held, _)| held.seat == seat)
    }

    /// What each seat that we have heard has prevoted in this round.
    pub fn prevotes(&self, round: Round) -> BTreeMap<Seat, Option<Hash>> {
        let held = self.votes.iter().map(|(held, _)| held);
        let cast = held.filter(|it| (it.vote.round, it.vote.kind) == (round, VoteKind::Prevote));
        cast.map(|it| (it.seat, it.vote.value)).collect()
    }

    pub fn keep_entry(&mut self, round: Round, entry: Hashed<ClockEntry>) {
        self.entries.push((round, entry));
    }

    pub fn entry(&self, value: Hash) -> Option<&Hashed<ClockEntry>> {
        let accepted = self.entries.iter().map(|(_, entry)| entry);
        accepted.chain(self.polkas.values().map(|it| &it.entry)).find(|it| it.hash() == value)
    }

    /// The entries that we have, and for which a quorum has cast this kind of vote in one round.
    pub fn quorums(&self, council: &Council, kind: VoteKind) -> Vec<Polka> {
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        for (SignedVote { vote, seat, seal }, _) in &self.votes {
            if let Some(value) = vote.value.filter(|_| vote.kind == kind) {
                alike.entry((vote.round, value)).or_default().push((*seat, seal.clone()));
            }
        }
        alike.retain(|_, seals| council.count(seals.iter().map(|it| it.1.is_doubtful())).is_met());
        let whole = |((round, value), mut seals): ((Round, Hash), Vec<_>)| {
            seals.sort();
            Some(Polka {
                entry: self.entry(value)?.clone(),
                certificate: Certificate::new(round, seals),
            })
        };
        alike.into_iter().filter_map(whole).collect()
    }

    pub fn has_taken(&self, seat: Seat, step: Step) -> bool {
        self.progress.get(&seat).is_some_and(|(last, _)| *last >= step)
    }

    /// Whether a quorum has taken this step. A seat that has gone further counts, so nobody need keep
    /// or pass on the votes of a round that is over.
    pub fn has_quorum_at(&self, council: &Council, step: Step) -> bool {
        let there = self.progress.values().filter(|(last, _)| *last >= step);
        council.count(there.map(|(_, is_doubtful)| *is_doubtful)).is_met()
    }

    /// Whether so many seats have voted for nothing in this step that no entry can win it.
    pub fn is_hopeless(&self, council: &Council, (round, kind): Step) -> bool {
        let is_nil = |vote: Vote| (vote.round, vote.kind, vote.value) == (round, kind, None);
        let nils = self.votes.iter().filter(|(held, _)| is_nil(held.vote)).count();
        // Liars alone must not cut short the wait for a late polka.
        nils >= council.quorum()
    }

    /// The highest round that some honest seat is known to have reached.
    pub fn round_reached(&self, council: &Council) -> Round {
        let mut rounds = Vec::from_iter(self.progress.values().map(|((round, _), _)| *round));
        rounds.sort();
        let voted = rounds.into_iter().nth_back(council.faults());
        voted.max(self.polkas.keys().last().copied()).unwrap_or_default()
    }
}
