//! How long a replica waits for the long inputs of a block that its mates have decided without it.

use std::time::Duration;

use crate::harness::*;

/// `A` leads, and never sends `D` the long list that each of its blocks names.
struct Starved {
    story: Story,
    chain: Branch,
    /// How many of `D`'s letters have been looked at for fetches.
    seen: usize,
}

impl Starved {
    fn new() -> Self {
        Self { story: Story::solo(D), chain: Branch::new(&F1, HOME), seen: 0 }
    }

    /// The mates decide the next block, and answer a fetch after `answer_ms`. Returns how long `D` has
    /// waited before it fetched.
    fn next_block(&mut self, answer_ms: u64) -> Duration {
        let Self { story, chain, seen } = self;
        let height = story[D].height() + 1;
        let mut long = commands(height.into(), height);
        long.list[0].order = Order::Entity(EntityId(0), Action::Set(vec![0; 20_000][..].into()));
        let commands = vec![Hashed::new(long)];
        let block = chain.push(A, one_tick(TickInputs { commands, ..TickInputs::default() }));
        story.lead(&block, 0);
        story.run_ms(5);
        story.cast(&[A, B, C], precommit(0, &block));
        story.say(B, head(Some(chain.head()))).unwrap();
        let decided = story.now;
        let asked = |story: &Story| {
            let mut letters = story[D].sent[*seen..].iter();
            letters.find(|it| matches!(it.message, Message::Fetch { .. })).map(|it| it.to)
        };
        story.run_until(|story| asked(story).is_some());
        let (waited, mate) = (story.now - decided, asked(story).unwrap());
        story.run_ms(answer_ms);
        story.say(mate, wire::fetched([chain.decided(height)], None)).unwrap();
        assert!(story[D].stands_on(&block));
        *seen = story[D].sent.len();
        waited
    }
}

fn is_short(waited: Duration) -> bool {
    waited < Duration::from_millis(300)
}

#[test]
fn a_leader_that_holds_back_its_long_lists_keeps_a_mate_waiting_in_full_only_once() {
    let mut starved = Starved::new();
    assert!(!is_short(starved.next_block(20)));
    let waits = [(); 10].map(|_| starved.next_block(20));
    assert!(waits.into_iter().all(is_short), "{waits:?}");
}

#[test]
fn a_replica_whose_fetches_are_slow_too_waits_in_full_for_every_block() {
    let mut starved = Starved::new();
    let waits = [(); 10].map(|_| starved.next_block(300));
    assert!(!waits.into_iter().any(is_short), "{waits:?}");
}

#[test]
fn a_mate_that_is_slow_to_answer_a_fetch_costs_one_long_wait() {
    let mut starved = Starved::new();
    let waits = [20, 300, 20, 20].map(|answer_ms| starved.next_block(answer_ms));
    assert_eq!(waits.map(is_short), [false, true, false, true], "{waits:?}");
}
