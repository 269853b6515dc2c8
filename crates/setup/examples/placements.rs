//! What patches of each size buy: `cargo run --release -p baton-setup --example placements`.

use std::{collections::BTreeSet, time::Instant};

use baton_protocol::*;
use baton_setup::*;

fn main() {
    println!(
        "regions servers patches/server heaviest/mean inner borders most peers shared stewards"
    );
    for (columns, rows, servers) in [(16, 13, 40), (16, 13, 41), (32, 26, 160), (64, 64, 800)] {
        let size = Point { x: i32::from(columns) * 1_000_000, y: i32::from(rows) * 1_000_000 };
        let mut sites = grid(size, columns, rows, &[]);
        // About 10,000 a region, falling off as a power of rank, the ranks scattered over the map.
        let count = sites.len();
        for (n, site) in sites.iter_mut().enumerate() {
            let rank = (n * 7_919 % count + 1) as f64;
            site.entities = (4_000.0 * (count as f64 / rank).powf(0.6)) as u64;
        }
        for patches_per_server in [None, Some(2), Some(4)] {
            report(&sites, servers, patches_per_server);
        }
    }
}

fn report(sites: &[Site], servers: u16, patches_per_server: Option<u16>) {
    let agencies = Vec::from_iter((0..servers).map(|server| AgencyId(server % 12)));
    let start = Instant::now();
    let groups = place(sites, &agencies, 1, patches_per_server).unwrap();
    let took = start.elapsed();

    let mut loads = vec![0; agencies.len()];
    for (site, group) in sites.iter().zip(&groups) {
        group.servers.iter().for_each(|server| loads[server.index()] += site.load());
    }
    let mut peers = vec![BTreeSet::<ServerId>::new(); agencies.len()];
    let (mut borders, mut inner, mut shared) = (0, 0, 0);
    for (a, b) in touching_pairs(&Vec::from_iter(sites.iter().map(|site| site.bounds))) {
        let [a, b] = [&groups[a], &groups[b]];
        borders += 1;
        inner += usize::from(a.servers == b.servers);
        shared += usize::from(a.servers[a.steward.index()] == b.servers[b.steward.index()]);
        let both = a.servers.iter().chain(&b.servers);
        both.clone().for_each(|server| peers[server.index()].extend(both.clone()));
    }
    let mean = loads.iter().sum::<u64>() as f64 / loads.len() as f64;
    println!(
        "{:7} {servers:7} {:>14} {:13.2} {:12}% {:10} {shared:14}   in {took:.1?}",
        sites.len(),
        patches_per_server.map_or("default".into(), |each| each.to_string()),
        *loads.iter().max().unwrap() as f64 / mean,
        100 * inner / borders,
        peers.iter().map(BTreeSet::len).max().unwrap() - 1,
    );
}
