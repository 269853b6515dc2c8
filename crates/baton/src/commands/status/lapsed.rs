//! Liars whose proof needs the word of a server that has since left, so that only its holders can date it.
//!
//! A server that learns of an amendment drops such a proof, unless it had verified it before. So one
//! honest holder that sits in the new roster is enough.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use baton_client::Report;
use baton_protocol::{RegionId, ServerId, World};
use serde::Serialize;

use crate::{output::listed, view::ServerView};

#[derive(Serialize)]
pub(super) struct LapsedRow {
    region: RegionId,
    #[serde(skip)]
    pub liar: ServerId,
    culprit: ServerView,
    holders: Vec<ServerView>,
}

impl LapsedRow {
    pub fn all(world: &World, reports: &[(ServerId, Option<Report>)]) -> Vec<Self> {
        let (edition, mut holders) = (world.edition(), BTreeMap::<_, BTreeSet<_>>::new());
        for (server, report) in reports {
            let Some(Report { replicas, lapsed, .. }) = report else { continue };
            let seated = replicas.iter().filter(|it| {
                it.edition >= edition.roster_since(it.region)
                    && edition.seat_of(it.region, *server).is_some()
            });
            let regions = BTreeSet::from_iter(seated.map(|it| it.region));
            for offence in lapsed.iter().filter(|(region, _)| regions.contains(region)) {
                holders.entry(*offence).or_default().insert(*server);
            }
        }
        holders.retain(|_, holders| holders.len() > world.f());
        let named = |server| ServerView::new(world, server);
        let row = |((region, liar), holders): (_, BTreeSet<_>)| Self {
            region,
            liar,
            culprit: named(liar),
            holders: holders.into_iter().map(named).collect(),
        };
        holders.into_iter().map(row).collect()
    }
}

impl fmt::Display for LapsedRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { region, culprit, holders, .. } = self;
        write!(f, "ATTESTED: false block in region {region}, by {culprit}. ")?;
        write!(f, "{} verified the proof before the seats changed", listed(holders))
    }
}
