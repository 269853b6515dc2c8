//! Heights of many rounds, played at random. Messages are lost or late, honest replicas restart, and f
//! liars sign anything, so that locks come and go while the votes of old rounds are dropped.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    mem,
    rc::Rc,
    sync::Arc,
};

use baton_protocol::testing::Fixture;

use crate::harness::*;

struct Storm {
    story: Story,
    dice: Dice,
    honest: Vec<ServerId>,
    liars: Vec<ServerId>,
    /// What honest replicas have just sent each other, and what they sent that is late.
    posted: Rc<RefCell<Vec<Letter>>>,
    late: Vec<Letter>,
    /// What they have signed, in all their incarnations.
    signed: BTreeSet<(ServerId, Vote)>,
    /// The steps of each replica to which the liars have answered.
    answered: BTreeSet<(ServerId, Height, Round, VoteKind)>,
    /// How many letters of a hundred are late.
    late_percent: usize,
    /// How often a liar goes along with a prevote for a block.
    help_percent: usize,
    /// The first height that is kept from deciding. Those before it put two heights in flight.
    long_height: Height,
    /// A seed, and in how many rounds of a hundred a replica is kept from seeing a polka.
    blindness: (u64, usize),
    /// The replica that is cut off.
    away: Option<ServerId>,
    /// Whether the liars also make use of old votes. They then keep each block's outline.
    hoards: bool,
    outlines: BTreeMap<Hash, Arc<CrewOutline>>,
}

impl Storm {
    fn new(fixture: &'static Fixture, seed: u64) -> Self {
        let mut dice = Dice(seed);
        let mut honest = fixture.world.edition().group(HOME).to_vec();
        let liars = (0..fixture.world.f()).map(|_| honest.remove(dice.below(honest.len())));
        let liars = Vec::from_iter(liars);
        let (late_percent, help_percent) = (dice.pick(&[5, 30, 60]), dice.pick(&[20, 60, 100]));
        let (posted, late, signed, answered, away) = Default::default();
        let mut story = Story::new(fixture);
        story.restart_all(&honest);
        let long_height = Height(story[honest[0]].height() + dice.pick(&[2, 2, 4]));
        let blindness = (dice.below(1 << 30) as u64, dice.pick(&[0, 60, 80, 90]));
        Self {
            story,
            dice,
            honest,
            liars,
            posted,
            late,
            signed,
            answered,
            late_percent,
            help_percent,
            long_height,
            blindness,
            away,
            hoards: false,
            outlines: BTreeMap::new(),
        }
    }

    /// Plays until a replica is in this round or beyond the long height, or for five minutes.
    fn rage_until(&mut self, round: u32) {
        for _ in 0..15_000 {
            let posted = self.posted.clone();
            self.story.drop_held();
            self.story.hold(move |letter| {
                posted.borrow_mut().push(letter.clone());
                true
            });
            self.story.run_ms(20);
            self.carry_letters();
            self.note_votes().into_iter().for_each(|(voter, vote)| self.answer(voter, vote));
            if self.hoards && self.dice.percent(20) {
                self.use_an_old_vote();
            }
            if self.dice.below(150) == 0 {
                self.note_votes();
                self.story.restart(self.dice.pick(&self.honest));
            }
            if self.dice.below(200) == 0 {
                self.away = self.dice.percent(50).then(|| self.dice.pick(&self.honest));
            }
            let is_over = |(_, vote): &(ServerId, Vote)| {
                vote.round.0 >= round || vote.height > self.long_height.next()
            };
            if self.signed.iter().any(is_over) {
                return;
            }
        }
    }

    fn carry_letters(&mut self) {
        let mut letters = self.posted.take();
        for letter in &letters {
            if let Message::Outline(proposed) = &letter.message {
                self.outlines.insert(proposed.header().hash(), proposed.clone());
            }
        }
        if !self.late.is_empty() && self.dice.percent(30) {
            letters.push(self.late.swap_remove(self.dice.below(self.late.len())));
        }
        for letter in letters.into_iter().filter(|it| self.honest.contains(&it.to)) {
            let is_away = self.away.is_some_and(|it| [letter.from, letter.to].contains(&it));
            if is_away || self.would_decide(&letter) || self.would_unblind(&letter) {
                continue;
            }
            if self.dice.percent(self.late_percent) {
                self.late.push(letter);
            } else {
                self.story.send(letter.from, letter.to, letter.message).unwrap();
            }
        }
    }

    /// From the long height on, each replica misses one mate's precommits for blocks. Only the liars
    /// can then let it decide.
    fn would_decide(&self, letter: &Letter) -> bool {
        let Message::Vote(SignedVote { vote, seat: by, .. }) = &letter.message else {
            return false;
        };
        (vote.kind, vote.value.is_some()) == (VoteKind::Precommit, true)
            && vote.height >= self.long_height
            && self.is_left_out(letter.to, *by)
    }

    /// Locks differ only if replicas miss each other's polkas.
    fn is_blind(&self, server: ServerId, height: Height, round: Round) -> bool {
        let (seed, percent) = self.blindness;
        let mut dice = Dice(seed + u64::from(round.0) * 100 + u64::from(server.0));
        height >= self.long_height && dice.percent(percent)
    }

    fn would_unblind(&self, letter: &Letter) -> bool {
        match &letter.message {
            Message::Polka { height, certificate, .. } => {
                self.is_blind(letter.to, *height, certificate.round)
            }
            Message::Vote(SignedVote { vote, seat: by, .. }) => {
                (vote.kind, vote.value.is_some()) == (VoteKind::Prevote, true)
                    && self.is_blind(letter.to, vote.height, vote.round)
                    && self.is_left_out(letter.to, *by)
            }
            _ => false,
        }
    }

    /// Whether this is a liar's seat, or that of the one mate without which the server has no quorum.
    fn is_left_out(&self, server: ServerId, by: Seat) -> bool {
        let place = self.honest.iter().position(|it| *it == server).unwrap();
        let mate = self.honest[(place + 1) % self.honest.len()];
        self.liars.iter().chain([&mate]).any(|it| seat(*it) == by)
    }

    /// Returns the votes that honest replicas have signed since the last call.
    fn note_votes(&mut self) -> Vec<(ServerId, Vote)> {
        let mut votes = Vec::new();
        for server in &self.honest {
            self.story[*server].sent.clear();
            let convicted = &self.story[*server].convicted;
            assert!(
                convicted.iter().all(|it| self.liars.contains(it)),
                "{convicted:?} are convicted"
            );
            let signed = mem::take(&mut self.story[*server].signed);
            votes.extend(signed.into_iter().map(|vote| (*server, vote)));
        }
        self.signed.extend(&votes);
        votes
    }

    /// Each liar tells this voter something of its own about the step that it has reached.
    fn answer(&mut self, voter: ServerId, vote: Vote) {
        let helps = match vote.kind {
            VoteKind::Prevote => {
                !self.is_blind(voter, vote.height, vote.round)
                    && self.dice.percent(self.help_percent)
            }
            // Late in the height they may let one replica decide, and leave the others to find out.
            VoteKind::Precommit => vote.round.0 > 14 && self.dice.percent(2),
            _ => return,
        };
        if !self.answered.insert((voter, vote.height, vote.round, vote.kind)) {
            return;
        }
        for liar in self.liars.clone() {
            let mut lies = vec![if helps { vote } else { nil(vote) }];
            if self.dice.percent(3) {
                lies.push(nil(Vote { round: vote.round.plus(self.dice.below(50) as u32), ..vote }));
            }
            // It proposes a block of its own for the next round, in case that is its turn.
            let block = self.story.first_block(liar);
            let proposes = vote.kind == VoteKind::Precommit && self.dice.percent(70);
            lies.extend(proposes.then(|| proposal(vote.round.0 + 1, &block)));
            let lies = lies.into_iter().map(|lie| Message::Vote(self.story.sign(liar, lie)));
            let outline = proposes.then(|| wire::proposed_block(&block));
            for message in Vec::from_iter(lies.chain(outline)) {
                self.story.send(liar, voter, message).unwrap();
            }
        }
    }

    /// The liars show one replica something that an honest vote of this height allows, however old it
    /// is: the vote itself, a polka or a certificate that they complete, or its block proposed again.
    fn use_an_old_vote(&mut self) {
        let (liar, to) = (self.dice.pick(&self.liars), self.dice.pick(&self.honest));
        let height = Height(self.story[to].height() + 1);
        let votes = Vec::from_iter(self.signed.iter().copied().filter(|it| it.1.height >= height));
        if votes.is_empty() {
            return;
        }
        let (voter, vote) = self.dice.pick(&votes);
        let mut messages = vec![Message::Vote(self.story.sign(voter, vote))];
        if let Some(proposed) = vote.value.and_then(|it| self.outlines.get(&it)).cloned() {
            let has_signed = |it: &&ServerId| self.signed.contains(&(**it, vote));
            let signers = self.honest.iter().filter(has_signed).chain(&self.liars).copied();
            let signers = Vec::from_iter(BTreeSet::from_iter(signers));
            let certificate = self.story.certificate(&signers, vote);
            let (header, is_quorum) =
                (proposed.parts()[0].header.clone(), self.could_have_quorum(vote));
            let Vote { edition, height, .. } = vote;
            if is_quorum && vote.kind == VoteKind::Prevote {
                messages.push(Message::Polka {
                    edition,
                    height,
                    value: header.hash(),
                    certificate,
                });
            } else if is_quorum && vote.kind == VoteKind::Precommit && self.dice.percent(20) {
                messages.push(head(Some(Arc::new(Commit { header, certificate }))));
            }
            let newest = votes.iter().map(|(_, vote)| vote.round).max().unwrap();
            let round = newest.plus(self.dice.below(2) as u32);
            let kind = VoteKind::Proposal { polka: self.dice.percent(80).then_some(vote.round) };
            messages.push(Message::Vote(self.story.sign(liar, Vote { round, kind, ..vote })));
            messages.push(Message::Outline(proposed));
        }
        messages.into_iter().for_each(|message| self.story.send(liar, to, message).unwrap());
    }

    /// The liars fall silent and the links heal. Every honest replica must commit again.
    fn calm(&mut self) {
        self.story.drop_held();
        let highest = self.honest.iter().map(|it| self.story[*it].height()).max().unwrap();
        let began = self.story.now;
        while self.honest.iter().any(|it| self.story[*it].height() <= highest) {
            assert!((self.story.now - began).as_secs() < 120, "the group has halted");
            self.story.run_ms(20);
        }
        self.note_votes();
    }

    /// Whether enough honest replicas have signed this for the liars to make a quorum of it.
    fn could_have_quorum(&self, vote: Vote) -> bool {
        let signers = self.honest.iter().filter(|it| self.signed.contains(&(**it, vote)));
        signers.count() > self.liars.len()
    }

    /// The harness has seen to it that nobody signed twice in one slot.
    fn check_locks(&self) {
        let for_blocks = |kind| {
            self.signed.iter().filter(move |(_, vote)| vote.kind == kind && vote.value.is_some())
        };
        for (server, lock) in for_blocks(VoteKind::Precommit) {
            let has_polka = self.could_have_quorum(Vote { kind: VoteKind::Prevote, ..*lock });
            assert!(has_polka, "{lock:?}");
            let is_rival = |(_, vote): &&(ServerId, Vote)| {
                vote.height == lock.height && vote.round > lock.round && vote.value != lock.value
            };
            for (_, later) in
                for_blocks(VoteKind::Prevote).filter(is_rival).filter(|it| it.0 == *server)
            {
                let mut between = (lock.round.0..later.round.0).map(Round);
                let is_freed =
                    between.any(|round| self.could_have_quorum(Vote { round, ..*later }));
                assert!(is_freed, "{server} signed {later:?} though locked by {lock:?}");
            }
            let rival = for_blocks(VoteKind::Precommit).find(is_rival);
            assert!(rival.is_none() || !self.could_have_quorum(*lock), "{lock:?} and {rival:?}");
        }
    }
}

/// A replica first drops votes after four laps of the seats, and again after each two more.
fn play(fixture: &'static Fixture, seed: u64, hoards: bool) {
    println!("f = {}, seed {seed}", fixture.world.f());
    let mut storm = Storm { hoards, ..Storm::new(fixture, seed) };
    let seats = fixture.world.group_size();
    let round = 4 * seats + storm.dice.below(5 * seats);
    storm.rage_until(round as u32);
    storm.calm();
    storm.check_locks();
}

#[test]
fn no_lock_is_broken_and_no_group_halts_in_long_heights_with_liars_and_restarts() {
    (0..12).for_each(|seed| play(&F1, seed, false));
    (0..2).for_each(|seed| play(&F2, seed, false));
}

#[test]
fn no_lock_is_broken_and_no_group_halts_when_liars_make_use_of_old_votes() {
    (0..8).for_each(|seed| play(&F1, seed, true));
    play(&F2, 0, true);
}

#[test]
fn no_lock_is_broken_and_no_group_halts_in_long_heights_of_an_older_format() {
    (0..12).for_each(|seed| play(&FORMAT10, seed, seed % 2 == 0));
}
