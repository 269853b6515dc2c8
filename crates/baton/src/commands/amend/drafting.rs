//! The changes as an operator types them.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use baton_amend::{Change, NewServer};
use baton_protocol::{Agency, AmendmentError, Party, RegionId, ServerId, World};
use baton_setup::{Address, Card, CardServer, WorldFolder};

use super::keys::NewKeys;
use crate::{blueprint::QuotaOptions, connection::agency_named, output::remark};

#[derive(clap::Subcommand)]
pub enum Drafting {
    /// Replace servers, dead or alive, with new ones that have new keys
    ///
    /// Their agency runs this, since the new keys are made in its folder. It also rotates a key.
    Replace {
        #[arg(required = true, value_name = "SERVER")]
        servers: Vec<ServerId>,
        /// Where the new server will be reached; once for each
        #[arg(long = "address", required = true, value_name = "HOST:PORT")]
        addresses: Vec<Address>,
        /// Retire the old keys even if the new servers do not start, as after a leak. Each new
        /// server counts as a fault until it runs
        #[arg(long)]
        now: bool,
    },
    /// Add a standby of your own, which takes the place of a server of yours that dies
    AddServer {
        #[arg(value_name = "AGENCY")]
        name: String,
        #[arg(value_name = "HOST:PORT")]
        address: Address,
    },
    /// Say where a server is reached from now on
    Address {
        server: ServerId,
        #[arg(value_name = "HOST:PORT")]
        address: Address,
    },
    /// Move f replicas of each of these regions from the busiest servers to the idlest
    Move {
        #[arg(required = true, value_name = "REGION")]
        regions: Vec<RegionId>,
        /// Move this server's replicas
        #[arg(long, value_name = "SERVER")]
        from: Option<ServerId>,
        /// Move them to this server
        #[arg(long, value_name = "SERVER")]
        to: Option<ServerId>,
    },
    /// Move all of a region's replicas to the least loaded servers
    Relocate {
        region: RegionId,
        /// Move it to this region's servers instead
        #[arg(long, value_name = "REGION")]
        beside: Option<RegionId>,
    },
    /// Let an agency join. Its servers, if it has any, get their share of the replicas
    Admit {
        /// The card that its `baton enrol` made
        card: PathBuf,
        #[command(flatten)]
        quotas: QuotaOptions,
    },
    /// Put an agency out. Its keys are retired, and its replicas go to the idlest servers
    Expel {
        #[arg(value_name = "AGENCY")]
        name: String,
        /// Who is to command its entities, and be the administrator of its regions
        #[arg(long, value_name = "AGENCY")]
        heir: String,
    },
    /// Give an agency a new key, and retire its old one
    ///
    /// The agency itself runs this, since the new key is made in its folder.
    Rekey {
        #[arg(value_name = "AGENCY")]
        name: String,
        /// Take the key from this card, for an agency that has lost its own and has enrolled again
        #[arg(long, value_name = "FILE")]
        card: Option<PathBuf>,
    },
    /// Change an agency's quotas. Those that are not given stay as they are
    Quota {
        #[arg(value_name = "AGENCY")]
        name: String,
        #[command(flatten)]
        quotas: QuotaOptions,
    },
    /// Lift the convictions of servers, for everything that they have signed so far
    ///
    /// Do so only if an old disk, or a fault that has been mended, explains what they signed.
    Pardon {
        #[arg(required = true, value_name = "SERVER")]
        servers: Vec<ServerId>,
    },
    /// Make an agency the administrator of these regions, so that it alone may close and open them
    Steward {
        #[arg(value_name = "AGENCY")]
        name: String,
        #[arg(required = true, value_name = "REGION")]
        regions: Vec<RegionId>,
    },
}

impl Drafting {
    /// Makes any new keys that it takes.
    pub fn change(&self, world: &World, folder: &WorldFolder) -> Result<Change> {
        let (edition, named) = (world.edition(), |name: &String| agency_named(world, name));
        let mut keys = NewKeys::new(world, folder);
        Ok(match self {
            Self::Replace { servers, addresses, now } => {
                ensure!(servers.len() == addresses.len(), "give one --address for each server");
                let newcomer = |(&id, address): (&ServerId, &Address)| {
                    let server = edition
                        .servers()
                        .get(id.index())
                        .ok_or(AmendmentError::NoSuchServer(id))?;
                    // Key files are numbered within their agency, so a name is no guide to its server.
                    let old = folder.key_file(world, Party::Server(id));
                    let new = keys.for_server(server.agency, address)?;
                    remark(format!("The old key, of server {id}, is in {}.", old.display()));
                    Ok((id, new))
                };
                let servers = servers.iter().zip(addresses).map(newcomer).collect::<Result<_>>()?;
                Change::Replace { servers, is_urgent: *now }
            }
            Self::AddServer { name, address } => {
                Change::AddServer(named(name)?, keys.for_server(named(name)?, address)?)
            }
            Self::Address { server, address } => Change::Address(*server, address.to_string()),
            Self::Move { regions, from, to } => {
                Change::Move { regions: regions.clone(), from: *from, to: *to }
            }
            &Self::Relocate { region, beside } => Change::Relocate { region, beside },
            Self::Pardon { servers } => Change::Pardon(servers.clone()),
            Self::Steward { name, regions } => Change::Steward(named(name)?, regions.clone()),
            Self::Admit { card, quotas } => {
                let Card { name, key, servers, standbys, .. } = Card::read(card)?;
                ensure!(
                    standbys == 0,
                    "the card lists standbys: enrol without them, and use add-server once the agency is admitted"
                );
                let server =
                    |CardServer { key, address }| NewServer { key, address: address.into() };
                let agency = Agency { name: name.into(), key, quotas: quotas.or_defaults() };
                Change::Admit(agency, servers.into_iter().map(server).collect())
            }
            Self::Expel { name, heir } => {
                Change::Expel { agency: named(name)?, heir: named(heir)? }
            }
            Self::Rekey { name, card: None } => {
                Change::Rekey(named(name)?, keys.for_agency(named(name)?)?)
            }
            Self::Rekey { name, card: Some(path) } => {
                let card = Card::read(path)?;
                ensure!(*card.name == **name, "{} is the card of {}", path.display(), card.name);
                Change::Rekey(named(name)?, card.key)
            }
            Self::Quota { name, quotas } => {
                Change::Quotas(named(name)?, quotas.or(edition.agency(named(name)?).quotas))
            }
        })
    }
}
