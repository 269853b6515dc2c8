//! Stewards: different in regions that touch, so that no agency can close both sides of a
//! border, and spread evenly over each patch's seats.
//!
//! This is graph colouring, by Brélaz's rule: the region with the fewest choices left goes next.
//! Some maps need more colours than a group has seats; there, a few neighbours share one.

use std::collections::BTreeSet;

use baton_protocol::{Seat, ServerId, touching_pairs};

use super::{Site, crews::Crew};

pub fn choose(sites: &[Site], patch_of: &[usize], crews: &[Crew]) -> Vec<Seat> {
    let mut neighbours = vec![Vec::new(); sites.len()];
    for (a, b) in touching_pairs(&Vec::from_iter(sites.iter().map(|site| site.bounds))) {
        neighbours[a].push(b);
        neighbours[b].push(a);
    }
    let size = crews.first().map_or(0, Vec::len);
    let seat_of = |server: ServerId, site: usize| crews[patch_of[site]].binary_search(&server).ok();
    // `clashes[site][seat]` counts the site's neighbours that the seat's server has, and
    // `given[patch][seat]` the patch's regions that it has.
    let mut clashes = vec![vec![0; size]; sites.len()];
    let mut given = vec![vec![0; size]; crews.len()];
    let choices = |clashes: &[u32]| clashes.iter().filter(|count| **count == 0).count();

    let mut stewards = vec![Seat(0); sites.len()];
    let mut undecided = BTreeSet::from_iter((0..sites.len()).map(|site| (size, site)));
    while let Some((_, site)) = undecided.pop_first() {
        let patch = patch_of[site];
        let seat = (0..size).min_by_key(|&seat| (clashes[site][seat], given[patch][seat]));
        let seat = seat.expect("a crew has seats");
        stewards[site] = Seat(seat as u8);
        given[patch][seat] += 1;
        for &neighbour in &neighbours[site] {
            if let Some(seat) = seat_of(crews[patch][seat], neighbour)
                && undecided.remove(&(choices(&clashes[neighbour]), neighbour))
            {
                clashes[neighbour][seat] += 1;
                undecided.insert((choices(&clashes[neighbour]), neighbour));
            }
        }
    }
    stewards
}
