//! How many patches there are, and the servers of each.

use std::{cmp::Reverse, collections::BTreeMap};

use baton_protocol::{AgencyId, Domain, Hash, ServerId};

use super::TooFewAgencies;

/// Servers of different agencies, in rising order.
pub type Crew = Vec<ServerId>;

/// Whether a server keeps the same crewmates from patch to patch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Teaming {
    Steady,
    Mingled,
}

/// One crew for each patch, and no more patches than regions.
pub fn for_patches(
    agencies: &[AgencyId],
    f: u8,
    patches_per_server: Option<u16>,
    regions: usize,
    teaming: Teaming,
) -> Result<Vec<Crew>, TooFewAgencies> {
    let size = 3 * usize::from(f) + 1;
    let mut fleets = BTreeMap::<AgencyId, Vec<ServerId>>::new();
    for (agency, server) in agencies.iter().zip(0..=u16::MAX) {
        fleets.entry(*agency).or_default().push(ServerId(server));
    }
    let fleets = Vec::from_iter(fleets.into_values());
    if fleets.len() < size {
        return Err(TooFewAgencies { f, agencies: fleets.len() });
    }
    let servers = agencies.len();
    let even = (1..size).find(|each| (each * servers).is_multiple_of(size)).unwrap_or(size);
    let wanted = patches_per_server.map_or(even, |each| each.max(1).into());
    // If that loads the servers just as evenly, form fewer crews and give each several patches, so
    // that they share more work.
    let (each, turns) = if teaming == Teaming::Steady && wanted.is_multiple_of(even) {
        (even, wanted / even)
    } else {
        (wanted, 1)
    };
    let largest_fleet = fleets.iter().map(Vec::len).max().unwrap_or(0);
    let count = (each * servers).div_ceil(size).max(largest_fleet).min(regions);
    let crews = form(&fleets, size, count, teaming);
    Ok(crews.iter().cycle().take((count * turns).min(regions)).cloned().collect())
}

/// Forms the crews. Each takes the agencies that have the most seats left to fill, so no agency is
/// left needing two seats in one crew. An agency's servers take its seats in turn.
fn form(fleets: &[Vec<ServerId>], size: usize, count: usize, teaming: Teaming) -> Vec<Crew> {
    let seats = share_seats(fleets, size, count);
    let mut filled = vec![0; fleets.len()];
    let mut order = Vec::from_iter(0..fleets.len());
    let next_crew = |crew: usize| {
        let lot = |agency: usize| {
            (teaming == Teaming::Mingled).then(|| Hash::of(Domain::World, &(crew, agency)))
        };
        order.sort_by_key(|&agency| (Reverse(seats[agency] - filled[agency]), lot(agency), agency));
        let mut crew = Crew::new();
        for &agency in &order[..size] {
            crew.push(fleets[agency][filled[agency] % fleets[agency].len()]);
            filled[agency] += 1;
        }
        crew.sort();
        crew
    };
    (0..count).map(next_crew).collect()
}

/// How many seats each agency gets. They are dealt to all servers in turn, but an agency gets no
/// more than there are crews.
fn share_seats(fleets: &[Vec<ServerId>], size: usize, count: usize) -> Vec<usize> {
    let owners =
        fleets.iter().enumerate().flat_map(|(n, fleet)| fleet.iter().map(move |s| (*s, n)));
    let mut in_turn = Vec::from_iter(BTreeMap::from_iter(owners).into_values());
    let (mut seats, mut left) = (vec![0; fleets.len()], size * count);
    while left > 0 {
        in_turn.retain(|&agency| {
            let takes = left > 0 && seats[agency] < count;
            seats[agency] += usize::from(takes);
            left -= usize::from(takes);
            takes
        });
    }
    seats
}
