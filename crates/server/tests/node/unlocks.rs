//! Councils of every size in storms of lost votes and restarts, with liars that show their unlocks late.

use std::collections::{BTreeMap, BTreeSet};

use baton_group::{CouncilMessage, UNLOCKED, Unlock};

use crate::{cluster::*, crews::*};

const STEP_MS: u64 = 50;

/// Numbers that follow from a seed.
struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (self.0 >> 33) as usize % bound
    }

    fn among<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }
}

struct Storm {
    crews: Crews,
    dice: Dice,
    council: Council,
    /// One in each of the council's groups. Their own nodes are not heard in the council.
    liars: Vec<ServerId>,
    honest: Vec<ServerId>,
    /// Every vote that has left an honest seat.
    cast: BTreeMap<Vote, BTreeMap<Seat, Seal>>,
    unlocks_shown: usize,
}

impl Storm {
    fn new(seats: u8, seed: u64) -> Self {
        let (crews, mut dice) = (Crews::with_council_of(seats), Dice(seed));
        let edition = crews.fixture.world.edition();
        let council = edition.council().clone();
        let liar = |region: &RegionId| {
            let group = edition.group(*region).iter().copied();
            dice.among(&Vec::from_iter(group.filter(|it| council.seat_of(*it).is_some())))
        };
        let liars = Vec::from_iter(council.regions().iter().map(liar));
        let honest = council.servers().iter().copied().filter(|it| !liars.contains(it)).collect();
        Self { crews, dice, council, liars, honest, cast: BTreeMap::new(), unlocks_shown: 0 }
    }

    /// For so many steps, these percentages of proposals, prevotes, precommits and other messages are lost.
    fn run(&mut self, steps: usize, losses: [usize; 4]) {
        for _ in 0..steps {
            let Self { crews, dice, liars, cast, .. } = self;
            crews.run_screening(STEP_MS, |from, _, message| {
                let Message::Council(message) = message else { return true };
                if liars.contains(&ServerId(from)) {
                    return false;
                }
                let CouncilMessage::Vote(SignedVote { vote, seat, seal }, _) = message else {
                    return dice.below(100) >= losses[3];
                };
                cast.entry(*vote).or_default().insert(*seat, seal.clone());
                let kinds = [VoteKind::Prevote, VoteKind::Precommit];
                dice.below(100)
                    >= losses[kinds.iter().position(|it| *it == vote.kind).map_or(0, |it| it + 1)]
            });
            self.lie();
        }
    }

    /// The liars all back one of the latest votes, to one seat. If that completes an unlock, they show it whole.
    fn lie(&mut self) {
        let height = self.cast.keys().map(|it| it.height).max();
        let votes = self.cast.keys().copied().filter(|it| Some(it.height) == height);
        let votes = votes.filter(|it| matches!(it.kind, VoteKind::Prevote | VoteKind::Precommit));
        let latest = Vec::from_iter(votes.rev().take(8));
        if latest.is_empty() {
            return;
        }
        let (vote, to) = (self.dice.among(&latest), self.dice.among(&self.honest).0);
        let mut seals = self.cast[&vote].clone();
        for liar in &self.liars {
            let (fixture, seat) = (&self.crews.fixture, self.council.seat_of(*liar).unwrap());
            let key = &fixture.server_keys[liar.index()];
            let seal = Seal::all(key, fixture.world.id(), 1, &[vote.hash()]).remove(0);
            seals.insert(seat, seal.clone());
            let message = CouncilMessage::Vote(SignedVote { vote, seat, seal }, None);
            self.crews.tell(liar.0, to, HOME, Message::Council(message));
        }
        if self.is_unlock(&vote) {
            let unlock =
                CouncilMessage::Unlock(Unlock { vote, seals: seals.into_iter().collect() });
            self.crews.tell(self.liars[0].0, to, HOME, Message::Council(unlock));
            self.unlocks_shown += 1;
        }
    }

    fn is_unlock(&self, vote: &Vote) -> bool {
        let doubts = vec![false; self.cast[vote].len() + self.liars.len()];
        vote.value == Some(UNLOCKED) && self.council.count_unlocked(doubts).is_met()
    }

    /// Whatever the liars could still complete counts as certified.
    fn assert_safe(&self) {
        let precommits = || self.cast.iter().filter(|(vote, _)| vote.kind == VoteKind::Precommit);
        let certified = precommits().filter(|(vote, seals)| {
            vote.value.is_some_and(|it| it != UNLOCKED)
                && seals.len() + self.liars.len() >= self.council.quorum()
        });
        let mut decided = BTreeMap::new();
        for (vote, _) in certified {
            assert_eq!(*decided.entry(vote.height).or_insert(vote.value), vote.value, "a fork");
            let is_later = |it: &&Vote| it.height == vote.height && it.round >= vote.round;
            let mut later = precommits().map(|(it, _)| it).filter(is_later);
            assert!(!later.any(|it| self.is_unlock(it)), "{vote:?} can be unlocked");
        }
        let mut slots = BTreeSet::new();
        for (vote, seals) in &self.cast {
            let is_first = |seat| slots.insert((vote.height, vote.round, vote.kind, seat));
            assert!(seals.keys().copied().all(is_first), "a seat has voted twice in {vote:?}");
        }
    }

    /// Returns how many motions an honest seat knows to be decided.
    fn change_speed(&mut self) -> u64 {
        let (speed, crews) = (self.dice.among(&[0.1, 0.2]), &mut self.crews);
        let clock = self.honest.iter().map(|it| crews.node(it.0).clock());
        let clock = clock.max_by_key(|it| it.entry(&crews.fixture.world).rank()).unwrap();
        let change = ClockChange::Speed(Speed::times(speed).unwrap());
        let motion = clock.draft(&crews.fixture.world, change, crews.unix_us() + 200_000);
        crews.submit(&Request::Motion(crews.fixture.agree(motion)));
        motion.number - 1
    }

    /// Returns how many unlocks the liars have shown.
    fn play(mut self) -> usize {
        for _ in 0..8 {
            self.change_speed();
            let losses = [(); 4].map(|()| self.dice.among(&[0, 0, 30, 70, 90, 100]));
            let steps = 10 + self.dice.below(50);
            self.run(steps, losses);
            for _ in 0..self.dice.among(&[0, 0, 1, 3]) {
                let seat = self.dice.among(&self.honest).0;
                self.crews.switch_off_for(1, seat..seat + 1);
            }
        }
        let before = self.change_speed();
        let goes_on = (0..30).any(|_| {
            self.run(20, [0; 4]);
            self.change_speed() > before + 1
        });
        self.assert_safe();
        assert!(goes_on, "the council has not decided two motions in 30 s");
        self.unlocks_shown
    }
}

fn play_seeds(seeds: std::ops::Range<u64>) {
    let play = |seed: u64| {
        let seats = [4, 4, 4, 7, 8, 4, 8, 10, 11, 12][seed as usize % 10];
        eprintln!("seed {seed} has {seats} seats");
        Storm::new(seats, seed).play()
    };
    assert!(seeds.map(play).sum::<usize>() > 0, "no liar had an unlock to show");
}

#[test]
fn no_late_unlock_or_restart_forks_or_halts_a_council() {
    play_seeds(0..20);
}

#[test]
#[ignore = "it takes minutes"]
fn nor_does_one_in_a_thousand_more_storms() {
    play_seeds(20..1_020);
}
