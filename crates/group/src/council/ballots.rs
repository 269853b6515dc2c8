//! What a seat has heard at one height of the council. It keeps only the rounds next to its own, and
//! how far each seat has got, so a liar cannot fill it.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::{
    Agenda, Certificate, ClockEntry, Council, Hash, Hashed, Round, Seal, Seat, SignedVote, Vote,
    VoteKind,
};

use super::{Polka, UNLOCKED, Unlock};

/// A step of a round. Proposals, prevotes and precommits come in that order.
type Step = (Round, VoteKind);

/// Whether these seals, of different seats, make a polka, a certificate or an unlock of this vote.
pub(super) fn are_enough(council: &Council, vote: &Vote, seals: &[(Seat, Seal)]) -> bool {
    let doubts = seals.iter().map(|(_, seal)| seal.is_doubtful());
    match vote.value {
        Some(UNLOCKED) => council.count_unlocked(doubts).is_met(),
        _ => council.count(doubts).is_met(),
    }
}

#[derive(Default)]
pub(super) struct Ballots {
    /// At most one for each seat, round and kind.
    votes: Vec<(SignedVote, Option<Arc<Agenda>>)>,
    /// The last step in which each seat has voted, and whether it was doubtful.
    progress: BTreeMap<Seat, (Step, bool)>,
    /// The entries of the proposals that we have accepted.
    entries: Vec<(Round, Hashed<ClockEntry>)>,
    pub polkas: BTreeMap<Round, Polka>,
    /// The latest.
    pub unlock: Option<Unlock>,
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

    /// Whether we hold a quorum's precommits from this round, whatever they are for.
    pub fn has_precommits(&self, council: &Council, round: Round) -> bool {
        let held = self.votes.iter().map(|(held, _)| held);
        let cast = held.filter(|it| (it.vote.round, it.vote.kind) == (round, VoteKind::Precommit));
        council.count(cast.map(|it| it.seal.is_doubtful())).is_met()
    }

    /// No entry was certified in this round or before.
    pub fn unlocked_to(&self) -> Option<Round> {
        self.unlock.as_ref().map(|it| it.vote.round)
    }

    /// The polkas that no unlock has ended, by round.
    pub fn standing_polkas(&self) -> impl Iterator<Item = &Polka> {
        self.polkas.values().filter(|it| Some(it.certificate.round) > self.unlocked_to())
    }

    /// Whether an unlock, or a later polka of another entry, shows that no certificate rests on this lock.
    pub fn ends_lock(&self, Polka { entry, certificate }: &Polka) -> bool {
        Some(certificate.round) <= self.unlocked_to()
            || self.polkas.range(certificate.round.next()..).any(|(_, it)| it.entry != *entry)
    }

    /// Keeps the polkas and the unlock that our votes make.
    pub fn gather(&mut self, council: &Council) {
        for polka in self.quorums(council, VoteKind::Prevote) {
            self.polkas.entry(polka.certificate.round).or_insert(polka);
        }
        for (vote, seals) in self.alike(council, VoteKind::Precommit) {
            if vote.value == Some(UNLOCKED) && Some(vote.round) > self.unlocked_to() {
                self.unlock = Some(Unlock { vote, seals });
            }
        }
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
        let whole = |(vote, seals): (Vote, _)| {
            let entry = self.entry(vote.value?)?.clone();
            Some(Polka { entry, certificate: Certificate::new(vote.round, seals) })
        };
        self.alike(council, kind).into_iter().filter_map(whole).collect()
    }

    /// The votes of this kind that enough seats have cast, by round, with their seals in order.
    fn alike(&self, council: &Council, kind: VoteKind) -> Vec<(Vote, Vec<(Seat, Seal)>)> {
        let mut alike = BTreeMap::new();
        for (SignedVote { vote, seat, seal }, _) in &self.votes {
            if vote.kind == kind {
                let (_, seals) = alike.entry((vote.round, vote.value)).or_insert((*vote, vec![]));
                seals.push((*seat, seal.clone()));
                seals.sort();
            }
        }
        alike.into_values().filter(|(vote, seals)| are_enough(council, vote, seals)).collect()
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
        let is_nil = |vote: Vote| {
            (vote.round, vote.kind) == (round, kind) && vote.value.is_none_or(|it| it == UNLOCKED)
        };
        let nils = self.votes.iter().filter(|(held, _)| is_nil(held.vote)).count();
        // Liars alone must not cut short the wait for a late polka.
        nils >= council.quorum()
    }

    /// The highest round that some honest seat is known to have reached, or that follows an unlock.
    pub fn round_reached(&self, council: &Council) -> Round {
        let mut rounds = Vec::from_iter(self.progress.values().map(|((round, _), _)| *round));
        rounds.sort();
        let voted = rounds.into_iter().nth_back(council.faults());
        let proven = self.polkas.keys().last().copied().max(self.unlocked_to().map(Round::next));
        voted.max(proven).unwrap_or_default()
    }
}
