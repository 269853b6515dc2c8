//! A world merges and then splits, while servers restart, lose a disk, and hear of some regions only.

use std::collections::BTreeMap;

use baton_group::Envelope;
use baton_protocol::{EditionId, Standing};

use super::town::{REGIONS, Town, forgetful};

/// Numbers that follow from a seed.
struct Dice(blake3::OutputReader);

impl Dice {
    fn roll(&mut self, sides: u16) -> u16 {
        let mut bytes = [0; 2];
        self.0.fill(&mut bytes);
        u16::from_le_bytes(bytes) % sides
    }
}

/// Whether no server is yet to make up for a lost disk.
fn can_spare_a_disk(town: &Town) -> bool {
    (0..5).filter(|server| town.is_on(*server)).all(|server| {
        let status = town.node(server).status();
        status.replicas.iter().all(|it| it.standing == Standing::Voting)
            && status.council.is_none_or(|it| it == Standing::Voting)
    })
}

/// Returns whether it got as far as the split.
fn storm(seed: u64) -> bool {
    let mut dice = Dice(blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof());
    let shortest = REGIONS[usize::from(dice.roll(4))];
    let mut town =
        Town::solo(shortest, if seed.is_multiple_of(2) { forgetful } else { |_: &mut _| {} });
    let mut has_split = false;
    town.merge();
    for _ in 0..40 {
        let server = dice.roll(4);
        let has_merged = town.node(server).status().replicas.iter().all(|it| it.edition.0 == 1);
        match dice.roll(10) {
            0 => town.restart([server]),
            1 => town.restart(0..4),
            2 | 3 if can_spare_a_disk(&town) => town.restart_on(server, BTreeMap::new()),
            4..7 if has_merged && !has_split => {
                has_split = true;
                town.split();
            }
            _ => {}
        }
        let deaf = [(); 5].map(|()| REGIONS.map(|_| dice.roll(8) == 0));
        let (ms, loss) = (10 << dice.roll(8), dice.roll(3) * 10);
        town.run_losing(ms, |_, to, Envelope { region, .. }| {
            deaf[usize::from(to)].get(region.index()) == Some(&true) || dice.roll(100) < loss
        });
    }
    town.run(3_000);
    town.assert_recovers();
    town.fixture.world.edition().id() == EditionId(2)
}

#[test]
fn no_storm_forks_halts_or_loses_a_car() {
    let splits = (0..12).inspect(|seed| println!("seed {seed}")).filter(|seed| storm(*seed));
    assert!(splits.count() > 6);
}
