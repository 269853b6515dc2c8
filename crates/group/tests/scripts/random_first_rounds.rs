//! First rounds, played at random. A liar signs anything and hands round all that it has overheard, links
//! come and go, honest replicas restart, and one may come back on an old disk.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
};

use baton_protocol::testing::Fixture;

use crate::{harness::*, lone_locks::lock_alone};

/// The first heights put two in flight, and reserve the leader's proposals.
const LAST_HEIGHT: u32 = 5;

struct Storm {
    story: Story,
    dice: Dice,
    liar: ServerId,
    honest: Vec<ServerId>,
    posted: Rc<RefCell<Vec<Letter>>>,
    late: Vec<Letter>,
    /// The links that lose everything for now, each in one direction.
    cut: BTreeSet<(ServerId, ServerId)>,
    /// Every honest vote that has been sent, by whether it was doubtful too.
    overheard: BTreeMap<(Vote, Seat, bool), SignedVote>,
    blocks: BTreeMap<Hash, Arc<CrewOutline>>,
    rolled_back: Option<ServerId>,
}

impl Storm {
    fn new(fixture: &'static Fixture, seed: u64) -> Self {
        let mut dice = Dice(seed);
        let liar = dice.pick(&[A, A, A, B, C, D]);
        let honest = Vec::from_iter([A, B, C, D].into_iter().filter(|it| *it != liar));
        let (posted, late, cut, overheard, blocks, rolled_back) = Default::default();
        let story = Story::new(fixture);
        let mut storm =
            Self { story, dice, liar, honest, posted, late, cut, overheard, blocks, rolled_back };
        if !fixture.world.edition().plays_format11() {
            storm.leave_lone_locks();
        }
        storm.intercept();
        storm.story.restart_all(&storm.honest);
        storm
    }

    /// Each honest seat may have precommitted at once before the upgrade, and the liar has those votes.
    fn leave_lone_locks(&mut self) {
        let mut blocks = Vec::new();
        for nonce in 1..=if self.liar == A { 3 } else { 1 } {
            let rejoins = vec![Rejoin { seat: seat(self.liar), nonce: Hash([nonce; 32]) }];
            blocks.push(self.story.branch(HOME).draft(A, Inputs { rejoins, ..idle() }));
        }
        let mut has_prevoted = self.liar == D;
        for server in self.honest.clone().into_iter().rev() {
            let block = self.dice.pick(&blocks.iter().collect::<Vec<_>>()).clone();
            let mut votes = Vec::from_iter((server == A).then(|| proposal(0, &block)));
            if self.dice.percent(60) && (server != A || has_prevoted) {
                lock_alone(&mut self.story, server, &block);
                votes.extend([prevote(0, &block), precommit(0, &block)]);
                has_prevoted |= server == D;
            } else {
                self.story.boot(server);
                self.story[server].disk.log.extend(votes.iter().copied().map(LogRecord::Vote));
                self.story.sync(server);
            }
            self.overhear(&wire::proposed_block(&block));
            for vote in votes {
                self.overhear(&Message::Vote(self.story.sign(server, vote)));
            }
        }
    }

    /// Only the greetings of a replica that has no block yet go straight through.
    fn intercept(&mut self) {
        let posted = self.posted.clone();
        self.story.drop_held();
        self.story.hold(move |letter| {
            let is_held = !matches!(letter.message, Message::Head { commit: None, .. });
            posted.borrow_mut().extend(is_held.then(|| letter.clone()));
            is_held
        });
    }

    fn rage(&mut self) {
        let (cut_percent, lies) = (self.dice.pick(&[10, 30, 50]), self.dice.pick(&[1, 3, 8]));
        let victim = self.dice.pick(&self.honest);
        let (mut backup, may_roll_back) = (self.story[victim].disk.clone(), self.dice.percent(50));
        for step in 0..self.dice.pick(&[3, 10, 40, 150, 400]) {
            if step == 0 || self.dice.percent(10) {
                let links = self.honest.iter().flat_map(|a| self.honest.iter().map(|b| (*a, *b)));
                self.cut = links.filter(|_| self.dice.percent(cut_percent)).collect();
            }
            (0..lies).for_each(|_| self.lie());
            self.carry_letters();
            self.intercept();
            self.story.run_ms(20);
            match self.dice.below(60) {
                0 | 1 => self.story.restart(self.dice.pick(&self.honest)),
                2 => backup = self.story[victim].disk.clone(),
                3..6 if may_roll_back && self.rolled_back.replace(victim).is_none() => {
                    self.story.roll_back(victim, backup.clone(), Fence::Doubted(Height(0)));
                }
                _ => {}
            }
            if self.honest.iter().any(|it| self.story[*it].height() >= LAST_HEIGHT) {
                break;
            }
        }
        self.carry_letters();
    }

    fn carry_letters(&mut self) {
        let mut letters = self.posted.take();
        letters.iter().for_each(|letter| self.overhear(&letter.message));
        if !self.late.is_empty() && self.dice.percent(30) {
            letters.push(self.late.swap_remove(self.dice.below(self.late.len())));
        }
        for letter in letters.into_iter().filter(|it| self.honest.contains(&it.to)) {
            if self.cut.contains(&(letter.from, letter.to)) || self.dice.percent(10) {
                self.late.push(letter);
            } else {
                self.story.send(letter.from, letter.to, letter.message).unwrap();
            }
        }
    }

    fn overhear(&mut self, message: &Message) {
        match message {
            Message::Vote(it) if it.seat != seat(self.liar) => {
                self.overheard.insert((it.vote, it.seat, it.seal.is_doubtful()), it.clone());
            }
            Message::Outline(it) => _ = self.blocks.insert(it.header().hash(), it.clone()),
            _ => {}
        }
    }

    /// The liar's own signature on this vote, and those of honest seats. A sure one goes before a doubtful one.
    fn signatures(&self, vote: Vote) -> Vec<SignedVote> {
        let of = |server: ServerId| {
            let heard = |doubts| self.overheard.get(&(vote, seat(server), doubts)).cloned();
            let own = (server == self.liar).then(|| self.story.sign(server, vote));
            own.or(heard(false)).or(heard(true))
        };
        [A, B, C, D].into_iter().filter_map(of).collect()
    }

    fn quorum(&self, vote: Vote) -> Option<Certificate> {
        let mut signatures = self.signatures(vote);
        if signatures.len() < 4 {
            signatures.retain(|it| !it.seal.is_doubtful());
        }
        let seals = Vec::from_iter(signatures.into_iter().map(|it| (it.seat, it.seal)));
        (seals.len() >= 3).then(|| Certificate::new(vote.round, seals))
    }

    /// One that has been proposed for this replica's next height, or one of the liar's own.
    fn some_block(&mut self, to: ServerId) -> Arc<CrewOutline> {
        let height = Height(self.story[to].height() + 1);
        let known = Vec::from_iter(self.blocks.values().filter(|it| it.header().height == height));
        if !known.is_empty() && self.dice.percent(70) {
            return self.dice.pick(&known).clone();
        }
        let mut branch = self.story.branch(HOME);
        for below in 1..height.0 {
            let decided = self.story[to].disk.decided(HOME, Height(below)).unwrap();
            branch.push(ServerId(decided.commit.header.leader.0.into()), decided.inputs);
        }
        let rejoin =
            Rejoin { seat: seat(self.liar), nonce: Hash([self.dice.pick(&[1, 2, 3]); 32]) };
        let heir = if self.dice.percent(25) { self.dice.pick(&self.honest) } else { self.liar };
        let block = branch.draft(heir, Inputs { rejoins: vec![rejoin], ..idle() });
        let block = Arc::new(CrewOutline::of(&self.story.fixture.world, [&*block].into_iter()));
        self.blocks.entry(block.header().hash()).or_insert(block).clone()
    }

    fn lie(&mut self) {
        let to = self.dice.pick(&self.honest);
        let block = self.some_block(to);
        let (header, value) = (block.parts()[0].header.clone(), block.header().hash());
        let votes = self.overheard.keys().filter(|(it, ..)| it.height == header.height);
        let newest = votes.map(|(it, ..)| it.round).max().unwrap_or_default();
        let round = self.dice.pick(&[Round(0), newest, newest, newest.next()]);
        let earlier = Round(self.dice.below(round.0 as usize + 1) as u32);
        let polka = self.dice.pick(&[None, Some(Round(0)), Some(earlier)]).filter(|it| *it < round);
        let sign = |vote| Message::Vote(self.story.sign(self.liar, vote));
        let [prevote, precommit] =
            [VoteKind::Prevote, VoteKind::Precommit].map(|kind| header.vote(round, kind));
        let messages = match self.dice.below(11) {
            0..3 => {
                vec![
                    sign(header.vote(round, VoteKind::Proposal { polka })),
                    Message::Outline(block),
                ]
            }
            3 | 4 => vec![sign(prevote), sign(nil(precommit))],
            5 | 6 => vec![sign(nil(prevote)), sign(nil(precommit))],
            7 => {
                let (edition, height) = (header.edition, header.height);
                let polka = |certificate| Message::Polka { edition, height, value, certificate };
                Vec::from_iter(self.quorum(Vote { round: earlier, ..prevote }).map(polka))
            }
            8 => self.signatures(prevote).into_iter().map(Message::Vote).collect(),
            9 => vec![sign(self.dice.pick(&[precommit, nil(precommit)]))],
            _ => self.first_votes(&header),
        };
        messages.into_iter().for_each(|message| self.story.send(self.liar, to, message).unwrap());
    }

    /// All that anybody has signed for this block in round 0, or the liar can.
    fn first_votes(&self, header: &Hashed<Header>) -> Vec<Message> {
        let kinds = [VoteKind::Precommit, VoteKind::Proposal { polka: None }, VoteKind::Prevote];
        let signed = kinds.into_iter().flat_map(|it| self.signatures(header.vote(Round(0), it)));
        signed.map(Message::Vote).collect()
    }

    /// Fails if the liar could certify two blocks at a height. Returns how many locks of round 0 have lost.
    fn check_certificates(&self) -> usize {
        let votes = self.overheard.keys().map(|(vote, ..)| *vote);
        let locks = votes.filter(|it| it.kind == VoteKind::Precommit && it.value.is_some());
        let mut certified = BTreeMap::new();
        for vote in locks.clone().filter(|vote| self.quorum(*vote).is_some()) {
            let first = *certified.entry(vote.height).or_insert(vote);
            assert_eq!(first.value, vote.value, "{first:?} and {vote:?} are both certified");
        }
        let has_lost =
            |it: &Vote| certified.get(&it.height).is_some_and(|won| won.value != it.value);
        locks.filter(|it| it.round == Round(0) && has_lost(it)).count()
    }

    /// The liar falls silent, the links heal, and an operator vouches for any disk that is still in doubt.
    /// Every honest replica must then commit again.
    fn calm(&mut self) {
        let is_doubtful =
            |it: &ServerId| matches!(self.story[*it].replica.fence(), Fence::Doubted(_));
        let doubtful = self.rolled_back.filter(is_doubtful);
        if let Some(server) = doubtful {
            self.story[server].disk.log.push(LogRecord::Fence(Fence::Above(Height(0))));
            self.story.sync(server);
        }
        self.story.drop_held();
        if doubtful.is_some() || self.dice.percent(50) {
            self.story.restart_all(&self.honest);
        }
        let highest = self.honest.iter().map(|it| self.story[*it].height()).max().unwrap();
        let began = self.story.now;
        while self.honest.iter().any(|it| self.story[*it].height() <= highest + 2) {
            assert!((self.story.now - began).as_secs() < 30, "the group has halted");
            self.story.run_ms(20);
        }
    }
}

fn play(fixture: &'static Fixture, seed: u64) -> usize {
    println!("seed {seed}");
    let mut storm = Storm::new(fixture, seed);
    storm.rage();
    let lost = storm.check_certificates();
    storm.calm();
    lost
}

#[test]
fn no_liar_forks_or_halts_a_group_even_beside_an_old_disk() {
    (0..300).for_each(|seed| _ = play(&F1, seed));
}

#[test]
fn no_liar_forks_or_halts_a_group_that_was_upgraded_with_lone_locks_even_beside_an_old_disk() {
    let lost: usize = (0..300).map(|seed| play(&FORMAT10, seed)).sum();
    assert!(lost >= 10, "only {lost} lone locks were ever outvoted");
}
