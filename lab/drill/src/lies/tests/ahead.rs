//! The lies still act, and are still found out, where leaders propose ahead of the commit.

use baton_group::Path;

use super::*;

impl Town {
    /// Its servers are so far apart that a leader proposes before it has precommitted the last block.
    fn far_apart() -> Self {
        let mut town = Self::on(Fixture::with(3, 1, 1, cars, |_| {}).solo());
        town.testnet.one_way = Duration::from_millis(20);
        town.run(30);
        let before = town.proposed_ahead(1);
        town.run(10);
        assert_eq!(town.proposed_ahead(1), before + 10, "every block is proposed ahead");
        assert_eq!(town.leader_changes(), [0, 0, 0]);
        town
    }

    fn proposed_ahead(&self, server: usize) -> u64 {
        let paths = self.testnet.machines[server].node().paths();
        paths.get(&Path::ProposedAhead).copied().unwrap_or(0)
    }

    fn acts(&mut self, server: usize) -> u64 {
        self.testnet.machines[server].take_acts().iter().map(|act| act.count).sum()
    }
}

#[test]
fn every_lie_acts_and_convicts_nobody_else() {
    for how in <Lie as strum::IntoEnumIterator>::iter() {
        let mut town = Town::far_apart();
        let liar = if how == Lie::Mislead { 3 } else { 1 };
        town.order(&[liar], Some(how));
        // The council makes an entry only every 200 ticks, and its four seats propose in turn.
        let spells = if how.is_of_council() { 21 } else { 1 };
        let has_acted = (0..spells).any(|_| {
            town.run(40);
            town.acts(liar.into()) > 0
        });
        assert!(has_acted, "{how:?} did nothing");
        assert!(town.convictions().iter().all(|(_, named)| *named == [ServerId(liar)]), "{how:?}");
    }
}

#[test]
fn a_lying_leader_is_replaced_and_nobody_else_is() {
    for (how, offence) in OF_LEADERS {
        let mut town = Town::far_apart();
        town.order(&[1], Some(how));
        town.run(60);
        assert_eq!(town.leader_changes(), [0, 1, 0], "{how:?}");
        assert!(offence.is_none_or(|name| town.convictions().iter().any(|(got, _)| *got == name)));
    }
}

#[test]
fn the_lies_that_are_told_in_blocks_are_told_in_those_that_are_proposed_ahead() {
    for how in [Lie::Censor, Lie::Equivocate, Lie::Duplicate, Lie::Erase, Lie::Seize, Lie::Replay] {
        let mut town = Town::far_apart();
        town.order(&[1], Some(how));
        // No other block is proposed while this goes on, so the lie can be in no other.
        let has_lied = (0..40).any(|_| {
            let before = town.proposed_ahead(1);
            town.run(1);
            town.proposed_ahead(1) == before + 1 && town.acts(1) > 0
        });
        assert!(has_lied, "{how:?}");
    }
}

#[test]
fn more_than_f_colluders_fork_a_region_and_are_named() {
    let mut town = Town::far_apart();
    town.order(&[0, 1], Some(Lie::Equivocate));
    town.run(100);
    assert!(town.convictions().contains(&("fork", vec![ServerId(0), ServerId(1)])));
}
