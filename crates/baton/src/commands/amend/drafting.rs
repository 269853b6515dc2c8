//! The changes that an operator can ask for, and the clauses that make each.

use std::{cmp::Reverse, collections::BTreeSet, path::Path};

use anyhow::{Result, bail, ensure};
use baton_protocol::*;
use baton_setup::{Address, WorldFolder, moving, new_key, read_key, replacing, write_key};

use super::Reports;

#[derive(clap::Subcommand)]
pub enum Drafting {
    /// Give all the seats of servers, dead or alive, to new ones with new keys
    ///
    /// Their agency runs this, since the new keys are made in its folder. It also rotates a key.
    Replace {
        #[arg(required = true, value_name = "SERVER")]
        servers: Vec<ServerId>,
        /// Where the new server will be reached; once for each
        #[arg(long = "address", required = true, value_name = "HOST:PORT")]
        addresses: Vec<Address>,
    },
    /// Add a server of your own, which has no seats until some are moved to it
    AddServer {
        agency: String,
        #[arg(value_name = "HOST:PORT")]
        address: Address,
    },
    /// Say where a server is reached from now on
    Address {
        server: ServerId,
        #[arg(value_name = "HOST:PORT")]
        address: Address,
    },
    /// Move f seats of each of these regions from the busiest servers to the idlest
    Move {
        #[arg(required = true, value_name = "REGION")]
        regions: Vec<RegionId>,
        /// Move this server's seats
        #[arg(long, value_name = "SERVER")]
        from: Option<ServerId>,
        /// Move them to this server
        #[arg(long, value_name = "SERVER")]
        to: Option<ServerId>,
    },
    /// Make an agency the steward of these regions, so that it alone may close and open them
    Steward {
        agency: String,
        #[arg(required = true, value_name = "REGION")]
        regions: Vec<RegionId>,
    },
}

impl Drafting {
    /// An agency that is left with no seat also hands over the regions that it was steward of.
    pub fn amendment(
        &self,
        world: &World,
        folder: &WorldFolder,
        reports: &Reports,
    ) -> Result<Amendment> {
        let mut amendment = Amendment::to(world.edition(), self.clauses(world, folder, reports)?);
        if let (Self::Move { .. }, Ok(after)) = (self, amendment.outcome(world)) {
            let heirs = newly_seatless_stewards(world.edition(), &after);
            amendment
                .clauses
                .extend(heirs.map(|(region, agency)| Clause::Steward { region, agency }));
        }
        Ok(amendment)
    }

    fn clauses(
        &self,
        world: &World,
        folder: &WorldFolder,
        reports: &Reports,
    ) -> Result<Vec<Clause>> {
        let edition = world.edition();
        let answering = reports.iter().filter(|(_, report)| report.is_some());
        let answering = BTreeSet::from_iter(answering.map(|(server, _)| *server));
        let mut keys = ServerKeys { world, folder, made: Vec::new() };
        Ok(match self {
            Self::Replace { servers, addresses } => {
                ensure!(servers.len() == addresses.len(), "give one --address for each server");
                let newcomer = |(server, address): (&ServerId, &Address)| {
                    let key = keys.make(edition.agency_of(seated(edition, *server)?))?;
                    Ok((*server, key, address.to_string()))
                };
                let newcomers = servers.iter().zip(addresses).map(newcomer);
                replacing(edition, newcomers.collect::<Result<Vec<_>>>()?)
            }
            Self::AddServer { agency, address } => {
                let agency = crate::connection::agency_named(world, agency)?;
                let (key, address) = (keys.make(agency)?, address.to_string());
                vec![Clause::AddServer { agency, key, address }]
            }
            Self::Address { server, address } => {
                vec![Clause::Address {
                    server: active(edition, *server)?,
                    address: address.to_string(),
                }]
            }
            Self::Move { regions, from, to } => {
                let mut seats = Vec::new();
                for &region in regions {
                    ensure!(world.has_region(region), "the world has no region {region}");
                    let mut leavers = edition.group(region).to_vec();
                    leavers.retain(|server| from.is_none_or(|from| from == *server));
                    ensure!(!leavers.is_empty(), "that server has no seat in region {region}");
                    leavers.sort_by_key(|server| Reverse(edition.hosted_by(*server).count()));
                    seats.extend(leavers.into_iter().take(world.f()).map(|it| (region, it)));
                }
                let to = to.map(|to| active(edition, to)).transpose()?;
                moving(edition, seats, &to.map_or(answering, |to| [to].into()))?
            }
            Self::Steward { agency, regions } => {
                let agency = crate::connection::agency_named(world, agency)?;
                regions.iter().map(|&region| Clause::Steward { region, agency }).collect()
            }
        })
    }
}

fn active(edition: &Edition, server: ServerId) -> Result<ServerId> {
    ensure!(server.index() < edition.servers().len(), AmendmentError::NoSuchServer(server));
    ensure!(!edition.is_retired(server), "server {server} is retired");
    Ok(server)
}

/// A key is retired when its server loses its last seat, so a spare's would outlast its replacement.
fn seated(edition: &Edition, server: ServerId) -> Result<ServerId> {
    ensure!(
        edition.hosted_by(active(edition, server)?).next().is_some(),
        "server {server} has no seat to hand over, so its key would not be retired. Add another \
         with add-server, and move no seat to this one"
    );
    Ok(server)
}

/// Refuses an amendment that gives a seat to a retired server. Its key may have leaked since, and whoever
/// has it would vote in its agency's name.
pub fn check_none_returns(before: &Edition, after: &Edition) -> Result<()> {
    for server in after.active_servers() {
        ensure!(
            !before.is_retired(server),
            "server {server} is retired, and whoever has its old key would get a seat. A server comes \
             back only as a new one, with a new key"
        );
    }
    Ok(())
}

/// The regions that an amendment leaves to a steward with no seat, with their heirs. Those that had
/// that steward already do not count, so that they hold up no replacement of a dead server.
fn newly_seatless_stewards(
    before: &Edition,
    after: &Edition,
) -> impl Iterator<Item = (RegionId, AgencyId)> {
    let already = before.heirs_to_seatless_stewards();
    after.heirs_to_seatless_stewards().into_iter().filter(move |(region, _)| {
        !already.contains_key(region) || before.steward(*region) != after.steward(*region)
    })
}

/// Refuses an amendment after which an agency with no seat could close a region.
pub fn check_stewards(before: &Edition, after: &Edition) -> Result<()> {
    if let Some((region, _)) = newly_seatless_stewards(before, after).next() {
        let name = &after.agency(after.steward(region)).name;
        bail!("{name} would have no seat, and yet be the steward of region {region}");
    }
    Ok(())
}

/// Refuses an amendment that adds a server in this agency's name with a key that its folder lacks.
/// Whoever has that key would get a seat of the agency's, perhaps beside one of its own.
pub fn check_own_keys(
    world: &World,
    folder: &WorldFolder,
    amendment: &Amendment,
    agency: AgencyId,
) -> Result<()> {
    let (known, after) = (amendment.predecessor(world)?.servers().len(), amendment.outcome(world)?);
    let name = &after.agency(agency).name;
    let own = after.server_ids().filter(|server| after.agency_of(*server) == agency);
    for (place, server) in own.enumerate().filter(|(_, server)| server.index() >= known) {
        let path = folder.server_key_file(name, place);
        ensure!(
            path.exists() && read_key(&path)?.public() == after.server(server).key,
            "it adds server {server} in the name of {name}, with a key that is not in {}. Whoever \
             has that key will vote as you. If it is yours, sign with --key-elsewhere",
            path.display()
        );
        check_is_for(world, folder, &after.server(server).key, &path)?;
    }
    Ok(())
}

/// A branch shares its parent's keys, so a key in our folder may be one that the other has retired.
fn check_is_for(world: &World, folder: &WorldFolder, key: &PublicKey, path: &Path) -> Result<()> {
    ensure!(
        !folder.was_drafted_elsewhere(world, key)?,
        "{} was made for another world that shares these keys, and may have been retired there. \
         Move it away, and draft again",
        path.display()
    );
    Ok(())
}

/// Makes the keys of new servers, in the files where `baton serve` and `baton up` will look for them.
struct ServerKeys<'a> {
    world: &'a World,
    folder: &'a WorldFolder,
    made: Vec<AgencyId>,
}

impl ServerKeys<'_> {
    fn make(&mut self, agency: AgencyId) -> Result<PublicKey> {
        let (edition, folder) = (self.world.edition(), self.folder);
        let name = &edition.agency(agency).name;
        ensure!(
            folder.own_agencies(self.world).contains(&agency),
            "only {name} can draft that, since the new key is made in its folder"
        );
        let owners = edition.servers().iter().map(|server| &server.agency).chain(&self.made);
        let path = folder.server_key_file(name, owners.filter(|it| **it == agency).count());
        self.made.push(agency);
        // An earlier draft, which was never enacted, may have left one.
        if !path.exists() {
            let key = new_key();
            folder.mark_drafted(self.world, &key.public())?;
            write_key(&path, &key)?;
        }
        let key = read_key(&path)?.public();
        check_is_for(self.world, folder, &key, &path)?;
        Ok(key)
    }
}
