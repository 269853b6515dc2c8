//! The offences that a gateway has seen proven. A liar stays named when those who caught it are out of
//! reach, until it is pardoned.

use std::collections::BTreeMap;

use baton_client::Conviction;
use baton_protocol::{
    ClockEntry, EditionId, Offence, OffenceKind, RegionId, ServerId, Tick, World,
};

use crate::api::{self, outgoing};

type Case = (RegionId, OffenceKind, Vec<ServerId>);

/// Each with the tick at which it was first seen, and the edition in which it was committed.
#[derive(Default)]
pub struct Offences(BTreeMap<Case, (Tick, EditionId)>);

impl Offences {
    pub fn note(
        &mut self,
        world: &World,
        Conviction { evidence, servers }: &Conviction,
        due: Tick,
    ) {
        let edition = evidence.offences(world).pop().map_or(EditionId::FIRST, |it| it.edition);
        self.add((evidence.region(), evidence.kind(), servers.clone()), edition, due);
    }

    /// Takes in the world's pardons, and the convictions that the council has logged.
    pub fn follow(&mut self, world: &World, entry: &ClockEntry, due: Tick) {
        self.0.retain(|(.., servers), (_, edition)| {
            !servers.iter().any(|server| world.edition().pardons(*server, *edition))
        });
        for Offence { server, kind, region, edition } in entry.annex.convictions.standing(world) {
            if self.0.keys().all(|(.., servers)| !servers.contains(&server)) {
                self.add((region, kind, vec![server]), edition, due);
            }
        }
    }

    fn add(&mut self, case: Case, edition: EditionId, due: Tick) {
        let (_, newest) = self.0.entry(case).or_insert_with_key(|(region, kind, servers)| {
            tracing::warn!(%region, offence = kind.name(), ?servers, "servers are proven to have lied");
            (due, edition)
        });
        *newest = edition.max(*newest);
    }

    pub fn shown(&self, world: &World) -> Vec<api::Evidence> {
        let all = self.0.iter();
        all.map(|((region, kind, by), (seen, _))| {
            outgoing::evidence(world, (*region, kind.name()), by, *seen)
        })
        .collect()
    }
}
