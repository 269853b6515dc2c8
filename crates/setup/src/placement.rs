//! Which servers host which regions.
//!
//! A *patch* of adjacent regions shares one *crew* of 3f+1 servers, each from a different agency.
//! So a server's regions share its signatures, syncs and packets, most crossings stay among the
//! same servers, and its peers are its own crews and those next door, however large the world.

mod crews;
mod patches;
mod stewards;

use std::collections::BTreeMap;

use baton_protocol::{AgencyId, CheckpointId, Rect, RegionPlan, Seat, ServerId};
use crews::{Crew, Teaming};

/// A region's consensus costs about as much as this many entities.
pub const REGION_COST_IN_ENTITIES: u64 = 15_000;

/// A region that is to be placed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Site {
    pub bounds: Rect,
    /// How many it is expected to hold.
    pub entities: u64,
}

impl Site {
    pub fn load(&self) -> u64 {
        REGION_COST_IN_ENTITIES + self.entities
    }
}

/// One region's servers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Group {
    pub servers: Vec<ServerId>,
    pub first_leader: Seat,
    /// The seat whose agency is to be the steward.
    pub steward: Seat,
}

impl Group {
    pub fn into_plan(self, bounds: Rect, steward: AgencyId, genesis: CheckpointId) -> RegionPlan {
        let Self { servers, first_leader, .. } = self;
        RegionPlan { bounds, servers, first_leader, steward, genesis }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "f = {f} needs servers from {} different agencies, so that none has two servers in a group; \
     there are servers from only {agencies}",
    3 * usize::from(*f) + 1
)]
pub struct TooFewAgencies {
    pub f: u8,
    pub agencies: usize,
}

/// Each site's group. `agencies` has each server's agency, by server id.
///
/// By default there are as few patches as use all servers evenly. More `patches_per_server`
/// spread a hot spot over more servers, and make more borders cross between servers.
pub fn place(
    sites: &[Site],
    agencies: &[AgencyId],
    f: u8,
    patches_per_server: Option<u16>,
) -> Result<Vec<Group>, TooFewAgencies> {
    let crews = crews::for_patches(agencies, f, patches_per_server, sites.len(), Teaming::Steady)?;
    Ok(seat(sites, agencies, &crews))
}

/// Like `place`, but a server has different mates in each of its patches. That shares less work,
/// and in return fewer regions fail together.
pub fn place_mingled(
    sites: &[Site],
    agencies: &[AgencyId],
    f: u8,
    patches_per_server: u16,
) -> Result<Vec<Group>, TooFewAgencies> {
    let each = Some(patches_per_server);
    Ok(seat(
        sites,
        agencies,
        &crews::for_patches(agencies, f, each, sites.len(), Teaming::Mingled)?,
    ))
}

fn seat(sites: &[Site], agencies: &[AgencyId], crews: &[Crew]) -> Vec<Group> {
    let patch_of = patches::divide(sites, crews.len());
    let (leaders, stewards) = (leaders(agencies, crews), stewards::choose(sites, &patch_of, crews));
    let group = |(patch, steward): (usize, Seat)| Group {
        servers: crews[patch].clone(),
        first_leader: leaders[patch],
        steward,
    };
    patch_of.into_iter().zip(stewards).map(group).collect()
}

/// Each crew's first leader, spread evenly over the servers and their agencies.
fn leaders(agencies: &[AgencyId], crews: &[Crew]) -> Vec<Seat> {
    let (mut by_server, mut by_agency) =
        (vec![0; agencies.len()], BTreeMap::<AgencyId, u32>::new());
    let choose = |crew: &Crew| {
        let led = |it: ServerId| (by_server[it.index()], by_agency.get(&agencies[it.index()]));
        let (server, seat) =
            crew.iter().zip(0..).min_by_key(|(it, _)| led(**it)).expect("a crew has seats");
        by_server[server.index()] += 1;
        *by_agency.entry(agencies[server.index()]).or_default() += 1;
        Seat(seat)
    };
    crews.iter().map(choose).collect()
}
