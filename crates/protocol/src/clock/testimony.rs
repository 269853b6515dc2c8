//! What only a region's own servers can know of its time. It counts once f+1 of one group have signed it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Domain, Frontier, Hash, Party, SecretKey, ServerId, Signature, Tick, World};

/// Servers' signed words, each of which vouches for its own figure and for every lower one.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Testimony<T>(pub BTreeMap<ServerId, (T, Signature)>);

/// The figure that a word names.
pub trait Attested: Copy + Default + Ord + BorshSerialize {
    const DOMAIN: Domain;
}

/// Each server saw a region of its own commit, at or after this Unix time, in a world that was not interrupted.
/// A frontier shows that only if it keeps up with the clock, and the council sees it only while it sits.
pub type Sightings = Testimony<i64>;

impl Attested for i64 {
    const DOMAIN: Domain = Domain::Sighting;
}

/// Each server has [overrun](crate::ClockEntry::is_overrun) this tick. A frontier cannot show that, since a
/// group whose clocks are fast is ahead too, and would be as far ahead again after a leap.
pub type Overruns = Testimony<Tick>;

impl Attested for Tick {
    const DOMAIN: Domain = Domain::Overrun;
}

impl<T: Attested> Testimony<T> {
    pub fn signed(world: &World, server: ServerId, key: &SecretKey, figure: T) -> Self {
        Self([(server, (figure, key.sign(&statement(world, figure).0)))].into())
    }

    /// The highest figure for which f+1 servers of one group vouch, or 0, and their word.
    pub fn proof(&self, world: &World) -> (T, Self) {
        self.proof_for(world, None)
    }

    /// The same, where the roster that certified this frontier counts as a group too. It has the tick's voters,
    /// and those who replace them have overrun nothing. It counts for no other tick, since its keys may leak.
    pub fn proof_for(&self, world: &World, frontier: Option<&Frontier>) -> (T, Self) {
        let of_group = |group: &[ServerId]| {
            let mut seen =
                Vec::from_iter(group.iter().filter_map(|it| Some((*it, *self.0.get(it)?))));
            seen.sort_by_key(|(_, (figure, _))| *figure);
            let highest = seen.split_off(seen.len().checked_sub(world.f() + 1)?);
            Some((highest[0].1.0, Self(highest.into_iter().collect())))
        };
        let former = frontier.and_then(|it| it.former_roster(world));
        let groups = world.edition().groups().chain(former).take_while(|_| !self.0.is_empty());
        groups.filter_map(of_group).max_by_key(|(figure, _)| *figure).unwrap_or_default()
    }

    pub(crate) fn is_true(&self, world: &World) -> bool {
        self.0.iter().all(|(server, (figure, signature))| {
            let key = world.edition().checking_key(Party::Server(*server));
            key.is_some_and(|key| key.accepts(&statement(world, *figure).0, signature))
        })
    }
}

fn statement<T: Attested>(world: &World, figure: T) -> Hash {
    Hash::of(T::DOMAIN, &(world.id(), figure))
}
