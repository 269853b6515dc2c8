//! The lies of a seat on the council. Its server does all else honestly.

use std::{collections::BTreeMap, sync::Arc};

use baton_group::{ClockNews, CouncilMessage, Envelope, Message};
use baton_protocol::{
    Agenda, Certificate, CertifiedEntry, ClockChange, ClockEntry, ClockMotion, EntryProof, Hash,
    Hashed, Height, RegionId, Round, ServerId, SignedVote, Vote, VoteKind,
};

use super::strategy::{Scene, Strategy};

/// How far from the true time an entry is dated. The seats bear a second in round 0, and five at most.
const WRONG_BY_MS: [i64; 8] = [-990, 990, -990, 990, -4_900, 4_900, -3_600_000, 3_600_000];

/// Proposes another agenda than its node has, and votes for that.
pub(super) struct Tamper {
    edit: fn(&Scene, &mut Agenda, Round),
    /// The entries that the node has proposed at its newest height, and those that took their places.
    swapped: (Height, BTreeMap<Hash, Hash>),
}

impl Tamper {
    /// Dates its entries wrongly, often by just as much as the other seats bear.
    pub fn misdate() -> Self {
        Self::by(|scene, agenda, round| {
            let turn = scene.order.fault + (scene.entry.height.0 / 3 + round.0) as usize;
            agenda.time_us += 1_000 * WRONG_BY_MS[turn % WRONG_BY_MS.len()];
        })
    }

    /// Leaves out frontiers, and at most heights all other business too.
    pub fn omit() -> Self {
        Self::by(|scene, agenda, _| {
            agenda.frontier = None;
            if !scene.entry.height.0.is_multiple_of(3) {
                (agenda.motion, agenda.next_edition) = (None, scene.entry.next_edition);
                agenda.rejoins.clear();
            }
        })
    }

    /// Proposes a pause that only its own agency has signed.
    pub fn usurp() -> Self {
        Self::by(|scene, agenda, _| {
            let (number, at_us) = (scene.entry.motions + 1, agenda.time_us);
            let change = ClockChange::Pause;
            let motion = ClockMotion { number, change, at_us, follows_outage: false };
            agenda.motion = Some(scene.signer.sign_motion(motion));
        })
    }

    fn by(edit: fn(&Scene, &mut Agenda, Round)) -> Self {
        Self { edit, swapped: Default::default() }
    }
}

impl Strategy for Tamper {
    fn tell(&mut self, scene: &mut Scene, _: ServerId, envelope: Envelope) -> Option<Envelope> {
        let Some((signed, agenda)) = vote_on_next(scene, &envelope) else { return Some(envelope) };
        let (Vote { height, round, .. }, Some(value)) = (signed.vote, signed.vote.value) else {
            return Some(envelope);
        };
        if self.swapped.0 != height {
            self.swapped = (height, BTreeMap::new());
        }
        let agenda = agenda.map(|agenda| edited(agenda, |it| (self.edit)(scene, it, round)));
        self.swapped.1.extend(agenda.as_ref().map(|it| (value, hash_after(scene, it))));
        match self.swapped.1.get(&value).filter(|other| **other != value) {
            Some(other) => {
                let envelope = recast(scene, signed, *other, agenda);
                scene.act(Some(envelope))
            }
            None => Some(envelope),
        }
    }
}

/// Proposes two entries, each to half of the seats, and backs each seat in whatever it prevotes.
#[derive(Default)]
pub(super) struct Dissemble {
    /// The votes that it has yet to send, and to whom. Those of its own node are kept back.
    echoes: Vec<(ServerId, Vote)>,
}

impl Strategy for Dissemble {
    fn hear(&mut self, scene: &mut Scene, envelope: &Envelope) {
        let Some((signed, _)) = vote_on_next(scene, envelope) else { return };
        let council = scene.entry.council(&scene.signer.world);
        let voter = council.server_at(signed.seat).filter(|it| *it != scene.signer.me);
        let Some((voter, seat)) = voter.zip(council.seat_of(scene.signer.me)) else { return };
        if signed.vote.kind == VoteKind::Prevote && !scene.order.accomplices.contains(&voter) {
            for kind in [VoteKind::Prevote, VoteKind::Precommit] {
                let echo = scene.signer.sign_at(seat, Vote { kind, ..signed.vote });
                self.echoes.push((voter, echo.vote));
                scene.tell(voter, RegionId(0), Message::Council(CouncilMessage::Vote(echo, None)));
            }
        }
    }

    fn tell(&mut self, scene: &mut Scene, to: ServerId, envelope: Envelope) -> Option<Envelope> {
        let Message::Council(CouncilMessage::Vote(SignedVote { vote, .. }, _)) = envelope.message
        else {
            return Some(envelope);
        };
        if !matches!(vote.kind, VoteKind::Proposal { .. }) {
            let echo = self.echoes.iter().position(|it| *it == (to, vote))?;
            self.echoes.swap_remove(echo);
        }
        let Some((signed, Some(agenda))) = vote_on_next(scene, &envelope) else {
            return Some(envelope);
        };
        let seats = scene.entry.council(&scene.signer.world).servers().iter();
        let mut honest = seats.filter(|it| !scene.order.accomplices.contains(it));
        if honest.position(|it| *it == to).is_none_or(|rank| rank % 2 == 0) {
            return Some(envelope);
        }
        let twin = edited(agenda, |it| (it.time_us, it.motion) = (it.time_us + 1, None));
        let envelope = recast(scene, signed, hash_after(scene, &twin), Some(twin));
        scene.act(Some(envelope))
    }
}

/// Gives its votes to one seat, which may then lock or commit alone, and passes nothing on.
pub(super) struct Abstain;

impl Strategy for Abstain {
    fn tell(&mut self, scene: &mut Scene, to: ServerId, envelope: Envelope) -> Option<Envelope> {
        let vote = match &envelope.message {
            Message::Council(CouncilMessage::Vote(signed, _)) => signed.vote,
            Message::Council(_) | Message::Clock(_) => return scene.act(None),
            _ => return Some(envelope),
        };
        let seats = scene.entry.council(&scene.signer.world).servers().iter();
        let honest = Vec::from_iter(seats.filter(|it| !scene.order.accomplices.contains(it)));
        let turn = (vote.height.0 / 2 + vote.round.0) as usize;
        let is_chosen = honest.get(turn % honest.len().max(1)) == Some(&&to);
        // All but the chosen seat get a proposal, so its polka takes the prevote that is kept back.
        let is_sent = is_chosen != matches!(vote.kind, VoteKind::Proposal { .. });
        if is_sent { Some(envelope) } else { scene.act(None) }
    }
}

/// Now and then shows its peers an entry that pauses the world, and that it alone has certified.
pub(super) struct Decree;

impl Strategy for Decree {
    fn beat(&mut self, scene: &mut Scene, beat: u64) {
        let (last, signer) = (scene.entry, scene.signer);
        let council = last.council(&signer.world);
        let Some(seat) = council.seat_of(scene.signer.me).filter(|_| scene.dares(beat, 300)) else {
            return;
        };
        let entry = Hashed::new(ClockEntry {
            edition: last.next_edition,
            height: last.height.next(),
            schedule: last.schedule.stopped_at(scene.tick),
            ..last.clone()
        });
        let signed = scene.signer.sign_at(seat, entry.vote(Round(0), VoteKind::Precommit));
        let certificate = Certificate::new(Round(0), vec![(seat, signed.seal)]);
        let (holds, proof) = (entry.rank(), EntryProof::Council(certificate));
        let entry = Some(Arc::new(CertifiedEntry { entry, proof }));
        let news = Message::Clock(ClockNews { holds, entry, ..ClockNews::default() });
        let me = scene.signer.me;
        for to in council.servers().iter().filter(|it| **it != me) {
            scene.tell(*to, RegionId(0), news.clone());
        }
    }
}

/// The vote in this envelope, if it is on the entry after the one that our node holds.
fn vote_on_next<'a>(
    scene: &Scene,
    envelope: &'a Envelope,
) -> Option<(&'a SignedVote, Option<&'a Agenda>)> {
    let Message::Council(CouncilMessage::Vote(signed, agenda)) = &envelope.message else {
        return None;
    };
    let Vote { round, kind, value, .. } = signed.vote;
    (signed.vote == scene.entry.vote_on_next(round, kind, value))
        .then_some((signed, agenda.as_deref()))
}

fn edited(agenda: &Agenda, edit: impl FnOnce(&mut Agenda)) -> Agenda {
    let mut agenda = agenda.clone();
    edit(&mut agenda);
    agenda
}

fn hash_after(scene: &Scene, agenda: &Agenda) -> Hash {
    Hashed::new(scene.entry.next(&scene.signer.world, agenda)).hash()
}

/// One of our own votes, for another entry.
fn recast(scene: &Scene, ours: &SignedVote, value: Hash, agenda: Option<Agenda>) -> Envelope {
    let signed = scene.signer.sign_at(ours.seat, Vote { value: Some(value), ..ours.vote });
    let message = Message::Council(CouncilMessage::Vote(signed, agenda.map(Arc::new)));
    Envelope::for_server(message)
}
