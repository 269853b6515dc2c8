//! A sweep over every kind of seed at once, and over their combinations.

use crate::{
    CONSORTIUM_SEEDS, CREW_SEEDS, DEFAULT_SEEDS, FIRST_AMENDED_SEED, FIRST_BETTING_SEED,
    FIRST_CLOCK_SEED, FIRST_CROWDED_SEED, FIRST_DIVIDED_SEED, FIRST_LONG_SEED,
    FIRST_REPORTING_SEED, FIRST_SKETCHING_SEED, FIRST_STALLED_LINKS_SEED, FIRST_STALLED_SEED,
    FIRST_STANDBY_SEED, FIRST_SUCCESSOR_SEED, FIRST_TOWN_SEED, MERGING_SEEDS, SOLO_SEEDS,
    dice::Dice,
};

/// From this number on, a seed would be of another kind than the one that was drawn for it.
pub const MIXED_NUMBERS: u64 = FIRST_CLOCK_SEED;

/// Kinds of seed, each with its share in thousandths. The other seeds get nothing added.
type Shares = [(u64, u32)];

/// These are rare because they are dear: a seed with amendments costs as much as three plain ones, and
/// one with a town, a long storm or stalled links as much as six to nine.
const WORLDS: &Shares = &[
    (FIRST_CLOCK_SEED, 350),
    (FIRST_TOWN_SEED, 10),
    (FIRST_AMENDED_SEED, 30),
    (FIRST_STANDBY_SEED, 10),
    (FIRST_SUCCESSOR_SEED, 10),
    (FIRST_LONG_SEED, 20),
    (FIRST_STALLED_LINKS_SEED, 6),
];
const LIARS: &Shares = &[
    (FIRST_STALLED_SEED, 50),
    (FIRST_DIVIDED_SEED, 100),
    (FIRST_CROWDED_SEED, 100),
    (FIRST_BETTING_SEED, 50),
    (FIRST_SKETCHING_SEED, 100),
];
const CHAINS: &Shares = &[(SOLO_SEEDS, 50), (CREW_SEEDS, 150), (MERGING_SEEDS, 50)];
const CHAINS_WITH_AMENDMENTS: &Shares =
    &[(SOLO_SEEDS, 50), (CREW_SEEDS, 150), (MERGING_SEEDS, 150)];
const AGENCIES: &Shares = &[(CONSORTIUM_SEEDS, 300)];
const REPORTS: &Shares = &[(FIRST_REPORTING_SEED, 200)];
const SETTINGS: &Shares = &[(DEFAULT_SEEDS, 200)];

/// The worlds of liars that know no script. They need no other liars, but gain by sketches and bets.
const UNSCRIPTED: [&Shares; 5] = [
    &[
        (FIRST_CLOCK_SEED, 400),
        (FIRST_AMENDED_SEED, 400),
        (FIRST_STANDBY_SEED, 40),
        (FIRST_SUCCESSOR_SEED, 40),
    ],
    &[(FIRST_BETTING_SEED, 100), (FIRST_SKETCHING_SEED, 100)],
    &[(SOLO_SEEDS, 50), (CREW_SEEDS, 500)],
    &[(FIRST_REPORTING_SEED, 50)],
    SETTINGS,
];

/// The ordinary seed whose kind of world the unscripted seed with this number has.
pub(crate) fn world_of_unscripted(number: u64) -> u64 {
    let mut dice = Dice::new(number).aside();
    number + UNSCRIPTED.iter().map(|shares| draw(&mut dice, shares)).sum::<u64>()
}

/// The seed that ends in this number, with kinds that the number draws.
pub fn mixed_seed(number: u64) -> u64 {
    assert!(number < MIXED_NUMBERS);
    // The seed's own draws must not follow from its kind.
    let mut dice = Dice::new(number).aside();
    let seed = number + draw(&mut dice, WORLDS);
    let additions: &[&Shares] = match seed {
        FIRST_STALLED_LINKS_SEED.. => &[SETTINGS],
        FIRST_AMENDED_SEED.. => &[LIARS, CHAINS_WITH_AMENDMENTS, AGENCIES, REPORTS, SETTINGS],
        _ => &[LIARS, CHAINS, REPORTS, SETTINGS],
    };
    seed + additions.iter().map(|shares| draw(&mut dice, shares)).sum::<u64>()
}

fn draw(dice: &mut Dice, shares: &Shares) -> u64 {
    let (roll, mut passed) = (dice.roll(0..1_000), 0);
    let drawn = shares.iter().find(|(_, share)| {
        passed += share;
        roll < passed
    });
    drawn.map_or(0, |(kind, _)| *kind)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousand_numbers_give_every_kind_and_each_seed_ends_in_its_number() {
        let seeds = Vec::from_iter((0..1_000).map(mixed_seed));
        assert!(seeds.iter().map(|seed| seed % MIXED_NUMBERS).eq(0..1_000));
        for (kind, _) in [WORLDS, LIARS, CHAINS, AGENCIES, REPORTS, SETTINGS].concat() {
            // A kind's digits end at its last that is not 0.
            let unit = (0..20).map(|it| 10_u64.pow(it)).rfind(|it| kind % it == 0).unwrap();
            let above = 10_u64.pow((kind / unit).ilog10() + 1);
            let is_of_kind = |seed: &u64| seed / unit % above == kind / unit;
            assert!(seeds.iter().any(is_of_kind), "no seed is of kind {kind}");
        }
    }
}
