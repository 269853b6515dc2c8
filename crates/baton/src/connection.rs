//! How the commands that talk to a running world get their client.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use baton_client::{Client, Error, KeyFinder, Options, fetch_admission};
use baton_protocol::{AgencyId, ClientId, Party, RegionId, SecretKey, Tick, World};
use baton_setup::{Card, WorldFolder, read_key};

use crate::{output::listed, parse, world_path::WorldPath};

/// Servers that do not know a key refuse it at once, so only one that hangs takes so long.
const ADMISSION_PATIENCE: Duration = Duration::from_secs(5);
const GLANCE_PATIENCE: Duration = Duration::from_secs(3);
/// Each takes one of its agency's links at a server. So many have room for 40 million moving entities.
const LANES_MAX: usize = 4;

/// How long a command can outlast the program that sent it.
const COPY_LIFE: Duration = Duration::from_secs(5);

/// A world, and the agency to act as in it.
#[derive(clap::Args)]
pub struct Identity {
    #[command(flatten)]
    pub world: WorldPath,
    /// The agency to act as [default: the first whose key is in the world's folder]
    #[arg(long, global = true, value_name = "NAME")]
    agency: Option<String>,
    /// An agency's private key, if it is kept elsewhere
    #[arg(long, global = true, value_name = "FILE", conflicts_with = "agency")]
    key: Option<PathBuf>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Connecting")]
pub struct Connection {
    #[command(flatten)]
    pub identity: Identity,
    /// How long to wait for the servers
    #[arg(long, global = true, env = "BATON_TIMEOUT", default_value = "10")]
    #[arg(value_name = "SECONDS", value_parser = parse::seconds)]
    pub timeout: Duration,
}

impl Connection {
    pub fn open(&self) -> Result<Client> {
        self.identity.connect(Options::new(ClientId(rand::random())))
    }

    /// A client that reads on half of the machine's cores, and as early as it can.
    pub fn open_with_lanes(&self) -> Result<Client> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let lanes = cores.div_ceil(2).min(LANES_MAX);
        let usual = Options::new(ClientId(rand::random()));
        self.identity.connect(Options { lanes, previews_streams: true, ..usual })
    }

    /// A client for `baton send`, whose answers come with their whole blocks.
    pub fn open_to_send(&self) -> Result<Client> {
        let (usual, copy_life) = (Options::new(ClientId(rand::random())), Some(COPY_LIFE));
        self.identity.connect(Options { whole_receipts: true, copy_life, ..usual })
    }

    /// The agency with this name, which an amendment that the folder lacks may have admitted.
    pub fn ask_for_agency(&self, client: &Client, name: &str) -> Result<AgencyId> {
        let world = client.world();
        if let Err(unknown) = agency_named(world, name) {
            let asked = learn_amendments(client, self.timeout);
            asked.with_context(|| format!("{unknown}, unless the servers know of more"))?;
        }
        agency_named(world, name)
    }

    /// To wait for a tick that will not be due in time would end with blaming sound regions. If the
    /// servers cannot tell, the snapshot's own error says which are missing.
    pub fn check_will_come(&self, client: &Client, regions: &[RegionId], tick: Tick) -> Result<()> {
        let timeout = self.timeout;
        let Ok(time) = client.confirm_time(regions, timeout).wait() else { return Ok(()) };
        if tick <= time.tick || time.until(&client.schedule(), tick) < timeout {
            return Ok(());
        }
        // A group that has missed a pause is further on than the clock.
        match client.confirm_present(regions, timeout).wait() {
            Ok(now) if now.unheard.is_empty() && now.tick < tick => {
                bail!("tick {tick} is yet to come: it is now tick {}", now.tick)
            }
            _ => Ok(()),
        }
    }

    pub fn folder(&self) -> Result<WorldFolder> {
        Ok(self.identity.world()?.1)
    }

    pub fn credentials(&self) -> Result<(Arc<World>, SecretKey)> {
        self.identity.credentials()
    }
}

impl Identity {
    pub fn world(&self) -> Result<(Arc<World>, WorldFolder)> {
        Ok(self.world.open()?)
    }

    /// The world, and the key of one of its agencies.
    pub fn credentials(&self) -> Result<(Arc<World>, SecretKey)> {
        let (world, folder) = self.world.open()?;
        keep_amendments(&folder, &world);
        let Some(path) = &self.key else {
            for key in self.unlisted_keys(&folder, &world)? {
                ask_if_admitted(&world, &key)?;
            }
            return self.key_in(&folder, &world).map(|key| (world, key));
        };
        let key = read_key(path)?;
        ask_if_admitted(&world, &key)?;
        agency_with(&world, &key).with_context(|| path.display().to_string())?;
        Ok((world, key))
    }

    pub fn connect(&self, options: Options) -> Result<Client> {
        let (world, key) = self.credentials()?;
        let client = Client::connect_with(world, &key, Options { guards_writes: true, ..options })?;
        client.find_new_keys_with(self.key_finder()?);
        Ok(client)
    }

    /// A running command looks for its agency's next key where it found the last.
    pub fn key_finder(&self) -> Result<KeyFinder> {
        let (folder, path) = (self.world()?.1, self.key.clone());
        Ok(Arc::new(move |world, agency| match &path {
            Some(path) => read_key(path).ok(),
            None => folder.read_key(world, Party::Agency(agency)).ok(),
        }))
    }

    /// The folder's keys that an amendment which it lacks may have brought in.
    fn unlisted_keys(&self, folder: &WorldFolder, world: &World) -> Result<Vec<SecretKey>> {
        let mut keys = folder.later_keys(world);
        if self.key_in(folder, world).is_err() {
            let read = |card: &Card| read_key(&folder.agency_key_file(&card.name)).ok();
            keys.extend(folder.enrolled()?.iter().filter_map(read));
        }
        Ok(keys)
    }

    /// The agency that was named, or else the folder's first. Its key need not be there.
    pub fn agency_in(&self, folder: &WorldFolder, world: &World) -> Result<Option<AgencyId>> {
        match (&self.key, &self.agency) {
            (Some(path), _) => agency_with(world, &read_key(path)?).map(Some),
            (_, Some(name)) => agency_named(world, name).map(Some),
            _ => Ok(folder
                .own_agencies(world)
                .into_iter()
                .chain(folder.home_agencies(world)?)
                .next()),
        }
    }

    /// The key that was named, or else those of all the agencies in the world's folder.
    pub fn agency_keys(&self) -> Result<Vec<SecretKey>> {
        if self.agency.is_some() || self.key.is_some() {
            return Ok(vec![self.credentials()?.1]);
        }
        let (world, folder) = self.world.open()?;
        let read = |agency| Ok(folder.read_key(&world, Party::Agency(agency))?);
        folder.own_agencies(&world).into_iter().map(read).collect()
    }

    fn key_in(&self, folder: &WorldFolder, world: &World) -> Result<SecretKey> {
        let agency = self
            .agency_in(folder, world)?
            .with_context(|| {
format!(
                "the folder of {} has no key of any of its agencies: give your agency's folder with \
                 --world, or a key with --key", folder.world_file().display())})?;
        let name = &world.edition().agency(agency).name;
        ensure!(world.edition().is_member(agency), "{name} has been expelled");
        Ok(folder.read_key(world, Party::Agency(agency))?)
    }
}

/// For a command that must also work with the servers down, and may name what an amendment has changed.
pub fn glance_at_amendments(client: &Client) {
    _ = learn_amendments(client, GLANCE_PATIENCE);
}

/// A client takes in no answer about the present until it has the servers' amendments.
pub fn learn_amendments(client: &Client, timeout: Duration) -> Result<(), Error> {
    client.confirm_present(&Vec::from_iter(client.world().region_ids()), timeout).wait().map(drop)
}

fn ask_if_admitted(world: &Arc<World>, key: &SecretKey) -> Result<(), Error> {
    let (edition, public) = (world.edition(), key.public());
    let is_known =
        edition.party_with(&public).is_some() || edition.former_holder(&public).is_some();
    if is_known { Ok(()) } else { fetch_admission(world, key, ADMISSION_PATIENCE) }
}

/// A folder that cannot be written to is no reason to stop.
pub fn keep_amendments(folder: &WorldFolder, world: &World) {
    folder.keep_amendments(world, |error| {
        tracing::warn!(%error, "a reconfiguration cannot be saved, so the next start will not know it");
    });
}

pub fn agency_with(world: &World, key: &SecretKey) -> Result<AgencyId> {
    match world.edition().party_with(&key.public()) {
        Some(Party::Agency(agency)) => Ok(agency),
        None if world.edition().former_holder(&key.public()).is_some() => {
            Err(Error::KeyRetired.into())
        }
        _ => Err(Error::NotAnAgency.into()),
    }
}

pub fn agency_named(world: &World, name: &str) -> Result<AgencyId> {
    let names = world.edition().agencies().iter().map(|agency| &agency.name);
    let problem = || format!("there is no agency {name}: there are {}", listed(names));
    world.edition().agency_named(name).with_context(problem)
}
