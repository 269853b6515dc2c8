//! A search over the delays that a leader can choose, for one that breaks the bound of `docs/design/protocol.md`.

use std::time::Duration;

use baton_group::Message;
use baton_protocol::{testing::Fixture, *};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    meddler::{AT_ONCE, Filter, meddle, open},
    net::{Net, TICK, default_quotas, padding},
};

const REGION: RegionId = RegionId(0);
const LEADER: u16 = 0;
/// It lies too, at f = 2.
const ACCOMPLICE: u16 = 6;
const TERM_TICKS: u32 = 600;
/// The usual lag at a round trip of 30 ms is 108 ms, which can show as three ticks.
const USUAL_TICKS: u32 = 3;

/// `None` is for ever.
const DELAYS_MS: [Option<u64>; 10] = [
    Some(0),
    Some(15),
    Some(30),
    Some(50),
    Some(75),
    Some(100),
    Some(150),
    Some(300),
    Some(700),
    None,
];

// The kinds of message that can be delayed. A proposal goes with its outline.
const PROPOSALS: usize = 0;
const PREVOTES: usize = 1;
const PRECOMMITS: usize = 2;
const UNASKED: usize = 3;
const ANSWERS: usize = 4;
const ECHOES: usize = 5;
const KINDS: usize = 6;

fn kind_of(message: &Message) -> Option<usize> {
    Some(match message {
        Message::Vote(signed) if signed.vote.kind == VoteKind::Prevote => PREVOTES,
        Message::Vote(signed) if signed.vote.kind == VoteKind::Precommit => PRECOMMITS,
        Message::Vote(_) | Message::Outline(_) => PROPOSALS,
        Message::Commands(_) => UNASKED,
        Message::Wanted(_) | Message::Block { .. } => ANSWERS,
        Message::Echo(_) => ECHOES,
        _ => return None,
    })
}

/// What the liars do.
#[derive(Clone, Copy, Debug)]
struct Plot {
    f: u8,
    /// For each kind of message, its delay to the victims and to the others.
    delays_ms: [[Option<u64>; 2]; KINDS],
    /// They are so many seats, from this one on.
    victims: (u16, u16),
    /// The liars delay nothing in one of so many seconds, to let their debts fade.
    rest_every_s: u64,
    /// A liar gives the leader alone a list of so many bytes, if any, once in so many ticks.
    lists: (usize, u32),
    /// Whom the leader names when it should hand over, unless it chooses as an honest one does.
    heir: Option<u16>,
}

impl Plot {
    fn harmless(f: u8) -> Self {
        let delays_ms = [[Some(0); 2]; KINDS];
        Self {
            f,
            delays_ms,
            victims: (3, f.into()),
            rest_every_s: 100,
            lists: (1, 1),
            heir: Some(LEADER),
        }
    }

    fn vary(mut self, dice: &mut ChaCha8Rng) -> Self {
        let delay = *DELAYS_MS.choose(dice).unwrap();
        let delays = &mut self.delays_ms[dice.random_range(..KINDS)];
        match dice.random_range(0..10) {
            0..=3 => delays[0] = delay,
            4..=6 => *delays = [delay; 2],
            7 => {
                self.victims =
                    (dice.random_range(1..=3), dice.random_range(1..=u16::from(self.f) + 1))
            }
            8 => self.rest_every_s = *[2, 4, 100].choose(dice).unwrap(),
            _ => {
                self.lists =
                    *[(1, 1), (1, 5), (1, 120), (17_000, 2), (250_000, 40)].choose(dice).unwrap()
            }
        }
        self
    }

    fn filter(self) -> Filter {
        Box::new(move |now, to, envelope| {
            let rests = (now.0 / 1_000_000).is_multiple_of(self.rest_every_s);
            let Some(kind) = kind_of(&envelope.message).filter(|_| !rests) else { return AT_ONCE };
            let (first, count) = self.victims;
            let is_spared = !(first..first + count).contains(&to.0);
            self.delays_ms[kind][usize::from(is_spared)].map(Duration::from_millis)
        })
    }

    /// For how many ticks the leader led, and in how many of those the region was further behind than is usual.
    fn play(self, filter: impl Fn() -> Filter) -> (u32, u32) {
        let mut net = Net::new(Fixture::with(1, 1, self.f, |_, _| Vec::new(), default_quotas), 30);
        net.run(40 * TICK);
        let liars = &[LEADER, ACCOMPLICE][..self.f.into()];
        self.heir.into_iter().for_each(|heir| net.bequeath(LEADER, heir));
        liars.iter().for_each(|liar| meddle(&mut net, *liar, open(), filter()));
        let (mut behind, (bytes, every)) = (0, self.lists);
        for tick in 0..TERM_TICKS {
            if bytes > 0 && tick % every == 0 {
                let list =
                    net.sign(liars[liars.len() - 1], REGION, net.present().next(), padding(bytes));
                net.submit(LEADER, &list);
            }
            net.run(TICK);
            // The region is as far as f+1 honest replicas are.
            let honest = 1..=2 * u16::from(self.f) + 1;
            let mut all = Vec::from_iter(honest.map(|it| net.node(it).status().replicas.remove(0)));
            all.sort_by_key(|replica| replica.tick);
            let replica = &all[usize::from(self.f)];
            if replica.leader_changes > 0 {
                return (tick, behind);
            }
            behind += u32::from(net.present().since(replica.tick) > USUAL_TICKS);
        }
        (TERM_TICKS, behind)
    }
}

/// Its budget, a twenty-fifth of its term, and the four heights that it takes to be rid of it. With two votes
/// the first of those is short, since it cannot be held up for commands once we have precommitted.
fn most_ticks_behind(f: u8, term: u32) -> u32 {
    2 + term / 25 + [4 * 17, 3 * 31 + 7][usize::from(f) - 1]
}

/// Climbs from this plot toward those that do the most harm, and holds each on the way to the bound.
/// `SEARCH_STEPS` makes the climb longer.
fn search(start: Plot, steps: u32) {
    let steps = std::env::var("SEARCH_STEPS").map_or(steps, |it| it.parse().unwrap());
    let mut dice = ChaCha8Rng::seed_from_u64(0);
    let (mut plot, mut worst) = (start, (start, 0));
    for _ in 0..steps {
        for heir in [None, Some(LEADER), Some(ACCOMPLICE)].into_iter().take(1 + usize::from(plot.f))
        {
            let plot = Plot { heir, ..plot };
            let (term, behind) = plot.play(|| plot.filter());
            assert!(
                behind <= most_ticks_behind(plot.f, term),
                "behind in {behind} ticks of {term}: {plot:?}"
            );
            if behind >= worst.1 {
                worst = (plot, behind);
            }
        }
        plot = (0..dice.random_range(1..=3)).fold(worst.0, |plot, _| plot.vary(&mut dice));
    }
    println!("behind in {} ticks at worst: {:?}", worst.1, worst.0);
    assert!(worst.1 > 0, "no plot did any harm");
}

#[test]
fn no_delays_let_a_leader_that_hides_its_blocks_keep_its_region_behind() {
    let mut plot = Plot::harmless(1);
    (plot.delays_ms[PROPOSALS][0], plot.delays_ms[PRECOMMITS]) = (None, [Some(150); 2]);
    plot.delays_ms[PREVOTES][0] = None;
    search(plot, 30);
}

/// No mate votes against these blocks, and none waits long for their commands.
#[test]
fn no_delays_let_a_leader_with_an_accomplice_keep_its_region_behind() {
    let mut plot = Plot { victims: (2, 2), ..Plot::harmless(2) };
    plot.delays_ms[PRECOMMITS][0] = Some(150);
    (plot.delays_ms[UNASKED], plot.delays_ms[ANSWERS]) = ([Some(150); 2], [Some(100); 2]);
    search(plot, 12);
}

/// Each of three mates has its own delay for each kind of message. The heights take these delays one after
/// the other, and then the first so many `mates` trade places.
fn in_turns<const HEIGHTS: usize>(
    mates: usize,
    delays_ms: [[[Option<u64>; 3]; KINDS]; HEIGHTS],
) -> Filter {
    let mut proposed = Height(0);
    Box::new(move |_, to, envelope| {
        let kind = kind_of(&envelope.message)?;
        let height = match &envelope.message {
            Message::Vote(signed) => signed.vote.height,
            _ => proposed,
        };
        if kind == PROPOSALS {
            proposed = height;
        }
        let (turn, step) = (height.0 as usize / HEIGHTS, height.0 as usize % HEIGHTS);
        let mate = to.index() - 1;
        let place = if mate < mates { (mate + turn) % mates } else { mate };
        delays_ms[step][kind][place].map(Duration::from_millis)
    })
}

#[test]
fn a_leader_that_keeps_its_mates_waiting_in_turns_is_replaced_within_the_bound() {
    let plays = [([75, 0, 15], [15, 100, 0]), ([30, 0, 0], [100, 700, 15])].map(
        |(prevotes, precommits)| {
            let mut delays_ms = [[Some(0); 3]; KINDS];
            (delays_ms[PREVOTES], delays_ms[PRECOMMITS]) =
                (prevotes.map(Some), precommits.map(Some));
            (delays_ms[PROPOSALS][2], delays_ms[UNASKED]) = (None, [None; 3]);
            delays_ms[ANSWERS] = [Some(0), Some(15), None];
            Plot::harmless(1).play(|| in_turns(3, [delays_ms]))
        },
    );
    let is_within_bound = plays.iter().all(|(term, behind)| *behind <= most_ticks_behind(1, *term));
    assert!(is_within_bound, "ticks led and ticks behind are {plays:?}");
}

/// Two of the delays must be chosen to suit the size of the group.
fn refusals_in_turns(proposal_ms: u64, prevote_ms: u64) -> [[[Option<u64>; 3]; KINDS]; 2] {
    let delays_ms = [
        [[0, 0, 150], [30, 50, 13], [75, 52, 150], [0; 3], [75, 31, 30], [0; 3]],
        [[7, 0, proposal_ms], [0, prevote_ms, 14], [52, 158, 146], [0; 3], [0, 0, 45], [0; 3]],
    ];
    delays_ms.map(|height| height.map(|kind| kind.map(Some)))
}

/// Each mate finds it late at other heights.
#[test]
fn a_leader_that_has_its_mates_refuse_in_turns_is_replaced_within_the_bound() {
    let delays_ms = refusals_in_turns(725, 0);
    let plot = Plot { lists: (0, 1), ..Plot::harmless(1) };
    let (term, behind) = plot.play(|| in_turns(3, delays_ms));
    assert!(behind <= most_ticks_behind(1, term), "behind in {behind} ticks of {term}");
}

/// One mate is kept behind most of the time, and the other two in turns. Each of those is within the bound,
/// but two of the three are behind for longer.
fn let_mates_commit_first_in_turns() -> (u32, u32) {
    let mut delays_ms = [
        [[9, 12, 0], [15, 9, 15], [71, 0, 35], [0; 3], [15, 0, 0], [0; 3]],
        [[23, 19, 0], [0; 3], [16, 50, 50], [0; 3], [0; 3], [0; 3]],
    ]
    .map(|height| height.map(|kind| kind.map(Some)));
    (delays_ms[0][PROPOSALS][2], delays_ms[0][ANSWERS][2]) = (None, None);
    delays_ms.iter_mut().for_each(|height| height[UNASKED] = [None; 3]);
    Plot::harmless(1).play(|| in_turns(2, delays_ms))
}

#[test]
fn a_leader_that_lets_its_mates_commit_first_in_turns_keeps_most_within_the_bound() {
    let (term, behind) = let_mates_commit_first_in_turns();
    let most = most_ticks_behind(1, term);
    assert!(term < TERM_TICKS, "it still leads");
    assert!(behind <= most, "behind in {behind} ticks of {term}");
}

/// Climbs as `search` does, over delays that differ for each mate and each of two heights.
#[test]
fn no_delays_let_a_leader_keep_its_mates_behind_in_turns() {
    let steps = std::env::var("SEARCH_STEPS").map_or(60, |it| it.parse().unwrap());
    let mut dice = ChaCha8Rng::seed_from_u64(0);
    let mut worst = (refusals_in_turns(725, 0), 0);
    for _ in 0..steps {
        let (mut delays_ms, mates) = (worst.0, dice.random_range(1..=3));
        for _ in 0..dice.random_range(1..=4) {
            let all = delays_ms.as_flattened_mut().as_flattened_mut();
            all[dice.random_range(..all.len())] = *DELAYS_MS.choose(&mut dice).unwrap();
        }
        let (term, behind) = Plot::harmless(1).play(|| in_turns(mates, delays_ms));
        assert!(behind <= most_ticks_behind(1, term), "{behind} of {term}: {mates}, {delays_ms:?}");
        if behind >= worst.1 {
            worst = (delays_ms, behind);
        }
    }
    println!("behind in {} ticks at worst: {:?}", worst.1, worst.0);
    assert!(worst.1 > 0, "no plot did any harm");
}

/// Every mate must ask for its commands, and gets them at the last moment.
#[test]
fn no_delays_let_a_leader_that_holds_back_its_commands_keep_its_region_behind() {
    let mut plot = Plot::harmless(1);
    (plot.delays_ms[UNASKED], plot.delays_ms[ANSWERS]) = ([None; 2], [Some(700); 2]);
    search(plot, 30);
}

/// What befalls the group once in ten seconds.
#[derive(Clone, Copy, Debug)]
enum Upset {
    Nothing,
    AMateRestarts,
    AMateIsHeldUp,
    TheWorldPauses,
}

impl Upset {
    const ALL: [Self; 4] =
        [Self::Nothing, Self::AMateRestarts, Self::AMateIsHeldUp, Self::TheWorldPauses];

    fn befall(self, net: &mut Net, mate: u16) {
        match self {
            Self::Nothing => {}
            Self::AMateRestarts => net.restart(mate),
            Self::AMateIsHeldUp => {
                net.testnet.machines[usize::from(mate)].paused_until = net.testnet.now + 10 * TICK
            }
            Self::TheWorldPauses => net.pause_world(),
        }
    }
}

/// The leader and the last f-1 servers delay their messages to a third of the mates each, in turns.
/// Returns for how many ticks the leader led, and in how many of those the region was behind.
fn play_upset(
    f: u8,
    (upset, at): (Upset, u32),
    delays_ms: [[[Option<u64>; 3]; KINDS]; 2],
) -> (u32, u32) {
    let mut net = Net::new(Fixture::with(1, 1, f, |_, _| Vec::new(), default_quotas), 30);
    net.run(40 * TICK);
    let f = u16::from(f);
    for liar in [LEADER].into_iter().chain(2 * f + 2..=3 * f) {
        net.bequeath(liar, liar);
        let mut thirds = in_turns(3, delays_ms);
        let says: Filter =
            Box::new(move |now, to, it| thirds(now, ServerId(1 + (to.0 + 2) % 3), it));
        meddle(&mut net, liar, open(), says);
    }
    let mut behind = 0;
    for tick in 0..TERM_TICKS {
        if tick % 200 == at {
            upset.befall(&mut net, 1 + tick as u16 / 200);
        }
        net.run(TICK);
        let mut all =
            Vec::from_iter((1..=2 * f + 1).map(|it| net.node(it).status().replicas.remove(0)));
        if all.iter().any(|replica| replica.leader_changes > 0) {
            return (tick, behind);
        }
        all.sort_by_key(|replica| replica.tick);
        behind += u32::from(net.due().since(all[usize::from(f)].tick) > USUAL_TICKS);
    }
    (TERM_TICKS, behind)
}

#[test]
fn no_restart_or_pause_lets_a_leader_whose_mates_refuse_in_turns_break_the_bound() {
    for (f, proposal_ms, prevote_ms) in [(1, 725, 0), (2, 0, 15)] {
        let delays_ms = refusals_in_turns(proposal_ms, prevote_ms);
        for upset in Upset::ALL.into_iter().flat_map(|upset| [0, 2, 4, 50].map(|at| (upset, at))) {
            let (term, behind) = play_upset(f, upset, delays_ms);
            assert!(term < TERM_TICKS, "f = {f}, {upset:?}: it still leads");
            assert!(behind <= most_ticks_behind(f, term), "f = {f}, {upset:?}: {behind} of {term}");
        }
    }
}
