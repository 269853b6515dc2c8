//! The world file: a charter that people can read and check.

use std::{collections::BTreeMap, fmt, path::Path};

use baton_protocol::*;
use serde::Deserialize;

use crate::{
    Address, AgencyName, FileError, TomlFile,
    file::{self, Readers},
    metres, millimetres,
    toml_file::quoted,
};

/// The format alone. It is read before the rest, whose keys may differ in another format. Format 1
/// has no such key.
#[derive(Deserialize)]
struct WrittenFormat {
    format: Option<Format>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    format: Format,
    name: String,
    assembled_unix_ms: u64,
    start_unix_ms: Option<u64>,
    tick_hz: u32,
    f: u8,
    #[serde(default)]
    origin: [f64; 2],
    #[serde(default)]
    limits: Limits,
    parent: Option<Parent>,
    agency: Vec<WrittenAgency>,
    server: Vec<WrittenServer>,
    region: Vec<WrittenRegion>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenAgency {
    name: AgencyName,
    key: PublicKey,
    quotas: Quotas,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenServer {
    agency: String,
    key: PublicKey,
    address: Address,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenRegion {
    bounds: [f64; 4],
    servers: Vec<ServerId>,
    first_leader: ServerId,
    steward: String,
    genesis: WrittenGenesis,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenGenesis {
    bytes: u64,
    hash: Hash,
}

pub fn read_world(path: &Path) -> Result<World, FileError> {
    parse_world(&TomlFile::read(path)?)
}

pub fn parse_world(file: &TomlFile) -> Result<World, FileError> {
    if file.text().trim().is_empty() {
        return Err(file.error_at("format", "the file is empty"));
    }
    let format = file.parse::<WrittenFormat>()?.format.unwrap_or(Format(1));
    format.require_readable().map_err(|error| file.error_at("format", error))?;
    let charter = file.parse::<Written>()?.into_charter();
    charter.and_then(World::new).map_err(|error| file.error_at(&error.key, error.problem))
}

pub fn write_world(path: &Path, world: &World) -> Result<(), FileError> {
    file::create(path, Readers::Anyone, &WorldText(world).to_string())
}

pub(crate) fn replace_world(path: &Path, world: &World) -> Result<(), FileError> {
    file::replace(path, WorldText(world).to_string().as_bytes())
}

impl Written {
    fn into_charter(self) -> Result<Charter, CharterError> {
        let agencies = Vec::from_iter(self.agency.into_iter().map(|agency| Agency {
            name: agency.name.into(),
            key: agency.key,
            quotas: agency.quotas,
        }));
        let names = agencies.iter().map(|agency| agency.name.as_str());
        let ids: BTreeMap<_, _> = names.zip((0..=u16::MAX).map(AgencyId)).collect();
        let id_of = |name: &str, key: String| {
            let problem = || format!("there is no agency named {name:?}");
            ids.get(name).copied().ok_or_else(|| CharterError { key, problem: problem() })
        };
        let server = |(n, server): (usize, WrittenServer)| {
            let agency = id_of(&server.agency, format!("server.{n}.agency"))?;
            Ok(Server { agency, key: server.key, address: server.address.into() })
        };
        let first_tick = self.parent.as_ref().map_or(Tick(0), |parent| parent.tick);
        let region = |(n, region): (usize, WrittenRegion)| {
            let steward = id_of(&region.steward, format!("region.{n}.steward"))?;
            region.into_plan(n, steward, first_tick)
        };
        Ok(Charter {
            format: self.format,
            name: self.name,
            assembled_unix_ms: self.assembled_unix_ms,
            start_unix_ms: self.start_unix_ms,
            tick_hz: self.tick_hz,
            f: self.f,
            origin: self.origin,
            limits: self.limits,
            parent: self.parent,
            servers: self.server.into_iter().enumerate().map(server).collect::<Result<_, _>>()?,
            regions: self.region.into_iter().enumerate().map(region).collect::<Result<_, _>>()?,
            agencies,
        })
    }
}

impl WrittenRegion {
    fn into_plan(
        self,
        n: usize,
        steward: AgencyId,
        tick: Tick,
    ) -> Result<RegionPlan, CharterError> {
        let wrong = |key: &str, problem: &str| CharterError {
            key: format!("region.{n}.{key}"),
            problem: problem.into(),
        };
        let [Some(west), Some(south), Some(east), Some(north)] = self.bounds.map(millimetres)
        else {
            return Err(wrong("bounds", "must be metres, within 2,000 km"));
        };
        let seat = self.servers.iter().position(|server| *server == self.first_leader);
        let seat =
            seat.ok_or_else(|| wrong("first_leader", "is not one of the region's servers"))?;
        let WrittenGenesis { bytes: size, hash } = self.genesis;
        Ok(RegionPlan {
            bounds: Rect { min: Point { x: west, y: south }, max: Point { x: east, y: north } },
            servers: self.servers,
            first_leader: Seat(seat as u8),
            steward,
            genesis: CheckpointId { height: Height(0), tick, size, hash },
        })
    }
}

/// A world as the text of its file. It is formatted by hand so that the file can have comments.
pub struct WorldText<'a>(pub &'a World);

impl fmt::Display for WorldText<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let charter = self.0.to_charter();
        let name_of = |agency: AgencyId| quoted(&charter.agencies[agency.index()].name);
        writeln!(
            f,
            "# A Baton world. Its id is the hash of all but the servers' addresses, so any"
        )?;
        writeln!(f, "# other change makes another world. `baton check` works the id out.\n")?;
        writeln!(f, "format = {}", charter.format)?;
        writeln!(f, "name = {}", quoted(&charter.name))?;
        writeln!(f, "assembled_unix_ms = {}", charter.assembled_unix_ms)?;
        if let Some(start) = charter.start_unix_ms {
            writeln!(f, "start_unix_ms = {start}")?;
        }
        writeln!(f, "tick_hz = {}", charter.tick_hz)?;
        writeln!(f, "f = {}  # faults that each group of 3f+1 servers survives", charter.f)?;
        writeln!(
            f,
            "origin = {:?}  # longitude, latitude of the south-west corner",
            charter.origin
        )?;
        if let Some(Parent { world, tick, retired, expelled, retired_keys }) = &charter.parent {
            write!(f, "parent = {{ world = \"{world}\", tick = {tick}")?;
            if !retired.is_empty() {
                write!(f, ", retired = {:?}", Vec::from_iter(retired.iter().map(|it| it.0)))?;
            }
            if !expelled.is_empty() {
                let pairs =
                    Vec::from_iter(expelled.iter().map(|(agency, heir)| [agency.0, heir.0]));
                write!(f, ", expelled = {pairs:?}")?;
            }
            if !retired_keys.is_empty() {
                let keys = Vec::from_iter(retired_keys.iter().map(PublicKey::to_string));
                write!(f, ", retired_keys = {keys:?}")?;
            }
            writeln!(f, " }}  # it is a branch")?;
        }
        write!(f, "\n[limits]\n{}", toml::to_string(&charter.limits).map_err(|_| fmt::Error)?)?;
        for agency in &charter.agencies {
            writeln!(f, "\n[[agency]]\nname = {}\nkey = \"{}\"", quoted(&agency.name), agency.key)?;
            let quotas = toml::to_string(&agency.quotas).map_err(|_| fmt::Error)?;
            write!(f, "[agency.quotas]  # in each region\n{quotas}")?;
        }
        for (n, server) in charter.servers.iter().enumerate() {
            writeln!(f, "\n[[server]]  # {n}\nagency = {}", name_of(server.agency))?;
            writeln!(f, "key = \"{}\"\naddress = {}", server.key, quoted(&server.address))?;
        }
        for (n, region) in charter.regions.iter().enumerate() {
            let Rect { min, max } = region.bounds;
            let bounds = [min.x, min.y, max.x, max.y].map(metres);
            let CheckpointId { size, hash, .. } = region.genesis;
            writeln!(f, "\n[[region]]  # {n}")?;
            writeln!(f, "bounds = {bounds:?}  # metres: west, south, east, north")?;
            writeln!(f, "servers = {:?}", Vec::from_iter(region.servers.iter().map(|s| s.0)))?;
            writeln!(f, "first_leader = {}", region.servers[region.first_leader.index()])?;
            writeln!(f, "steward = {}", name_of(region.steward))?;
            writeln!(f, "genesis = {{ bytes = {size}, hash = \"{hash}\" }}")?;
        }
        Ok(())
    }
}
