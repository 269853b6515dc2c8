//! A liar that knows no script, after ByzzFuzz. `journal/unscripted-liar.md` has the design and its limits.
//!
//! It is an honest node behind a wrapper. `fields` cuts any message into its fields, and `edits` changes those,
//! with no knowledge of what they mean. `habits` draws which `letters` are changed, withheld or made up, and for
//! whom. Only the `forger` knows some types, since it must hash and sign again what was changed.

mod edits;
mod fields;
mod forger;
mod habits;
mod letters;
mod liar;
#[cfg(test)]
mod tests;

use baton_protocol::{RegionId, ServerId, World};
pub(crate) use habits::Deed;
pub(crate) use liar::UnscriptedLiar;

use crate::dice::Dice;

/// The seeds from this one on have such liars. Each draws its kind of world from its last ten digits.
pub const FIRST_UNSCRIPTED_SEED: u64 = 10_u64.pow(15);

/// Chooses f servers of one group, mostly with its leader, and sometimes as many more as the other groups bear.
pub(crate) fn choose_liars(world: &World, dice: &mut Dice) -> Vec<ServerId> {
    let (edition, region) = (world.edition(), RegionId(dice.roll(0..world.regions().len() as u16)));
    let mut liars = dice.shuffled(edition.group(region).to_vec());
    if dice.percent(75) {
        liars.sort_by_key(|it| *it != edition.first_led_by(region));
    }
    liars.truncate(world.f());
    for server in dice.shuffled(edition.server_ids()) {
        let is_full =
            |group: &[ServerId]| group.iter().filter(|it| liars.contains(it)).count() == world.f();
        let has_room = !edition.groups().filter(|it| it.contains(&server)).any(is_full);
        if has_room && !liars.contains(&server) && dice.percent(50) {
            liars.push(server);
        }
    }
    liars
}
