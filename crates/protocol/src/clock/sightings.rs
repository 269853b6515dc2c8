//! Proof that a region was committing at some time. A frontier shows that only if it keeps up with the
//! clock, and the council sees it only while it sits.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Domain, Hash, Party, SecretKey, ServerId, Signature, World};

/// Servers' signed word that they saw a region of theirs commit, at or after a time, in a world that
/// was not interrupted.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sightings(pub BTreeMap<ServerId, (i64, Signature)>);

impl Sightings {
    pub fn signed(world: &World, server: ServerId, key: &SecretKey, unix_us: i64) -> Self {
        Self([(server, (unix_us, key.sign(&statement(world, unix_us).0)))].into())
    }

    /// The latest time for which f+1 servers of one group vouch, or 0, and their word.
    pub fn proof(&self, world: &World) -> (i64, Self) {
        let of_group = |group: &[ServerId]| {
            let mut seen =
                Vec::from_iter(group.iter().filter_map(|it| Some((*it, *self.0.get(it)?))));
            seen.sort_by_key(|(_, (unix_us, _))| *unix_us);
            let latest = seen.split_off(seen.len().checked_sub(world.f() + 1)?);
            Some((latest[0].1.0, Self(latest.into_iter().collect())))
        };
        let groups = world.edition().groups().take_while(|_| !self.0.is_empty());
        groups.filter_map(of_group).max_by_key(|(unix_us, _)| *unix_us).unwrap_or_default()
    }

    pub(crate) fn are_true(&self, world: &World) -> bool {
        self.0.iter().all(|(server, (unix_us, signature))| {
            let key = world.edition().checking_key(Party::Server(*server));
            key.is_some_and(|key| key.accepts(&statement(world, *unix_us).0, signature))
        })
    }
}

fn statement(world: &World, unix_us: i64) -> Hash {
    Hash::of(Domain::Sighting, &(world.id(), unix_us))
}
