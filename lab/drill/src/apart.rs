//! `apart = true`: the two sides of a stampede get groups with no agency in common, so that every
//! crossing has to go over the agencies' links.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use baton_protocol::ServerId;
use baton_setup::{Group, Site};

use crate::scenario::{Map, Scenario};

/// Reseats each such stampede's destination, if it has to.
pub(crate) fn separate(
    scenario: &Scenario,
    map: &Map,
    sites: &[Site],
    groups: &mut [Group],
) -> Result<()> {
    let setting = &scenario.world;
    let agency = |server: &ServerId| server.0 % setting.agencies;
    let stampedes = scenario.stampedes.iter().filter(|stampede| stampede.apart);
    let pairs: Vec<_> =
        stampedes.map(|it| [it.from, it.to].map(|cell| map.region(cell).index())).collect();
    for &[_, to] in &pairs {
        let across = pairs.iter().filter(|pair| pair.contains(&to)).flatten();
        let taken: BTreeSet<_> =
            across.filter(|n| **n != to).flat_map(|n| &groups[*n].servers).map(agency).collect();
        let is_free = |server: &ServerId| !taken.contains(&agency(server));
        if groups[to].servers.iter().all(is_free) {
            continue;
        }
        let mut loads = BTreeMap::from_iter((0..setting.servers).map(|n| (ServerId(n), 0)));
        for (site, group) in sites.iter().zip(&*groups) {
            group.servers.iter().for_each(|it| *loads.entry(*it).or_default() += site.load());
        }
        // Servers that already work together are best, as placement would have it.
        let crews = groups.iter().map(|group| &group.servers).filter(|it| it.iter().all(is_free));
        let crew = crews.min_by_key(|crew| crew.iter().map(|server| loads[server]).sum::<u64>());
        let new_crew = || {
            let mut free = Vec::from_iter(loads.keys().copied().filter(is_free));
            free.sort_by_key(|server| loads[server]);
            let mut seated = BTreeSet::new();
            free.retain(|server| seated.insert(agency(server)));
            let mut crew = free.get(..groups[to].servers.len())?.to_vec();
            crew.sort();
            Some(crew)
        };
        let crew = crew.cloned().or_else(new_crew);
        groups[to].servers = crew.context("too few agencies to keep all these stampedes apart")?;
    }
    Ok(())
}
