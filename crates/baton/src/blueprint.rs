//! The choices that make a world, whether on one machine or among agencies.

mod people;
mod quotas;

use std::{
    path::PathBuf,
    time::{SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use baton_import::read_population;
use baton_protocol::*;
use baton_setup::*;
use clap::value_parser;
pub use quotas::QuotaOptions;

use crate::{output::remark, parse};

const KILOMETRE: i32 = 1_000_000;

#[derive(clap::Args)]
#[command(next_help_heading = "The world")]
pub struct Blueprint {
    /// What the world is called
    #[arg(long, default_value = "baton")]
    name: String,
    /// How many of each region's 3f+1 servers may fail or lie
    #[arg(long, short, default_value_t = 1)]
    #[arg(value_parser = value_parser!(u8).range(1..=i64::from(F_MAX)))]
    f: u8,
    /// Ticks a second
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u32).range(1..=1_000))]
    tick_hz: u32,
    /// Agree on the start in advance, such as 2027-03-01T09:00:00Z, +5m or now [default: the world
    /// waits for `baton clock start`]
    #[arg(long, value_name = "UTC", value_parser = parse::time)]
    start: Option<SystemTime>,
    /// The most times faster than real time that the clock may be set to run
    #[arg(long, default_value_t = Limits::default().speed_max, value_name = "N")]
    speed_max: u16,
    /// After an outage of everything that is longer than this, the world waits to be resumed
    #[arg(long, default_value_t = Limits::default().outage_s, value_name = "SECONDS")]
    outage: u32,
    /// For how long regions play on while they are cut off from the control plane, which keeps the clock
    #[arg(long, default_value_t = Limits::default().lease_s, value_name = "SECONDS")]
    lease: u32,
    /// For how long a server must be silent before a standby of its agency takes its place
    #[arg(long, default_value_t = Limits::default().standby_s, value_name = "SECONDS")]
    standby_after: u32,
    // More patches may spread a hot spot that nobody expected, but that gain was not measured. They
    // are off because of their cost: two a server took 12% more traffic than one, and four took 26%
    // more, and 11% more CPU. Try them if you cannot tell where the crowds will be. See
    // journal/placement.md.
    /// More, smaller shards spread a hot spot over more servers [default: as few as are even]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    patches_per_server: Option<u16>,
    #[command(flatten)]
    quotas: QuotaOptions,
    #[command(flatten)]
    map: Map,
}

#[derive(clap::Args)]
#[command(next_help_heading = "The map")]
struct Map {
    /// Equal regions, numbered by rows from the south-west
    #[arg(long, default_value = "2x2", value_name = "COLUMNSxROWS", value_parser = parse::grid)]
    grid: [u16; 2],
    // Cutting by population evens out the regions' loads. Its gain over a grid was not measured. It
    // is off because it needs to know where people live. Turn it on for a real map with towns and
    // empty country. No journal entry compares the two, but journal/lithgow.md has a run on such a
    // map.
    /// Or this many unequal regions, cut so that towns get small ones
    #[arg(long, conflicts_with = "grid", value_name = "REGIONS")]
    #[arg(value_parser = value_parser!(u16).range(1..))]
    cut: Option<u16>,
    /// Where people live: a table with points, lon and lat, or x_m and y_m, and optionally people
    #[arg(long, value_name = "FILE")]
    population_file: Option<PathBuf>,
    /// In metres [default: enough for the population file, or a square kilometre a region]
    #[arg(long, value_name = "WIDTHxHEIGHT", value_parser = parse::size)]
    size: Option<Point>,
    /// The south-west corner
    #[arg(long, default_value = "0,0", value_name = "LON,LAT")]
    #[arg(allow_hyphen_values = true, value_parser = parse::lon_lat)]
    origin: [f64; 2],
}

/// A map with its groups. Nothing has been written yet.
pub struct Draft<'a> {
    blueprint: &'a Blueprint,
    population: Vec<Settlement>,
    regions: Vec<(Site, Group)>,
}

impl Blueprint {
    pub fn group_size(&self) -> u16 {
        3 * u16::from(self.f) + 1
    }

    /// Draws the map and places its groups. `agencies` has each server's agency. Without a
    /// population file, `invented` people are made up.
    pub fn draft(&self, agencies: &[AgencyId], invented: u32) -> Result<Draft<'_>> {
        let (sites, population) = self.map.draw(invented)?;
        let groups = place(&sites, agencies, self.f, self.patches_per_server)?;
        Ok(Draft { blueprint: self, population, regions: sites.into_iter().zip(groups).collect() })
    }
}

impl Map {
    fn draw(&self, invented: u32) -> Result<(Vec<Site>, Vec<Settlement>)> {
        let [columns, rows] = self.grid;
        let (size, population) = match &self.population_file {
            Some(path) => {
                let (population, columns) = read_population(path, &Projection::new(self.origin))?;
                remark(columns);
                let size = self.size.unwrap_or_else(|| room_for(&population));
                let bounds = Rect { min: Point::default(), max: size };
                let outside = population.iter().filter(|s| !bounds.contains(s.at)).count();
                ensure!(outside == 0, "{}: {outside} rows are beyond --size", path.display());
                (size, population)
            }
            None => {
                let [x, y] = self.cut.map_or(self.grid, |count| [count.isqrt(); 2]).map(kilometres);
                let size = self.size.unwrap_or(Point { x, y });
                (size, people::invent(size, invented))
            }
        };
        let sites = match self.cut {
            Some(count) => cut(size, count, &population),
            None => grid(size, columns, rows, &population),
        };
        ensure!(sites.iter().all(|site| !site.bounds.is_empty()), "--size is too small for --grid");
        Ok((sites, population))
    }
}

fn kilometres(count: impl Into<i32>) -> i32 {
    count.into().saturating_mul(KILOMETRE).min(WORLD_SIDE_MM_MAX)
}

fn room_for(population: &[Settlement]) -> Point {
    let past = |along: fn(&Settlement) -> i32| {
        kilometres(population.iter().map(along).max().unwrap_or(0) / KILOMETRE + 1)
    };
    Point { x: past(|settlement| settlement.at.x), y: past(|settlement| settlement.at.y) }
}

impl Draft<'_> {
    /// Leaves the world empty, when the population served only to cut the map and to balance the
    /// load.
    pub fn without_people(self) -> Self {
        Self { population: Vec::new(), ..self }
    }

    /// Writes the genesis files and the world file.
    pub fn write(self, folder: &WorldFolder, cards: &[Card]) -> Result<World> {
        let Self { blueprint, population, regions } = self;
        let (agencies, servers) = members(cards, Quotas::DEFAULT);
        let mut plans = Vec::new();
        for ((site, group), region) in regions.into_iter().zip((0..=u16::MAX).map(RegionId)) {
            let here = population.iter().filter(|s| site.bounds.contains(s.at));
            let entities = people::residents(region, here, agencies.len(), blueprint.tick_hz);
            let genesis = folder.write_genesis(&Checkpoint::genesis(region, entities), Tick(0))?;
            let steward = servers[group.servers[group.steward.index()].index()].agency;
            plans.push(group.into_plan(site.bounds, steward, genesis));
        }
        let unix_ms =
            |at: SystemTime| at.duration_since(UNIX_EPOCH).map(|it| it.as_millis() as u64);
        let mut charter = Charter {
            format: FORMAT,
            name: blueprint.name.clone(),
            assembled_unix_ms: unix_ms(SystemTime::now())?,
            start_unix_ms: blueprint.start.map(unix_ms).transpose()?,
            tick_hz: blueprint.tick_hz,
            f: blueprint.f,
            origin: blueprint.map.origin,
            parent: None,
            limits: Limits {
                speed_max: blueprint.speed_max,
                outage_s: blueprint.outage,
                lease_s: blueprint.lease,
                standby_s: blueprint.standby_after,
                ..Limits::default()
            },
            agencies,
            servers,
            regions: plans,
        };
        let links = (0..).map(AgencyId).zip(cards);
        let links =
            links.filter_map(|(id, card)| Some((id, u64::from(card.link_mbit_s?.get()) * 125_000)));
        let quotas = blueprint.quotas.or(fit_to_links(Quotas::DEFAULT, &charter, links));
        if quotas != blueprint.quotas.or_defaults() {
            remark(
                "The default quotas were lowered to fit the smallest link on a card. See docs/sizing.md.",
            );
        }
        charter.agencies.iter_mut().for_each(|agency| agency.quotas = quotas);
        let world = World::new(charter).context("that does not make a world")?;
        ensure!(
            Projection::new(world.origin()).has_room_for(world.bounds().max),
            "from that --origin, the world would reach past the pole or over half way round it"
        );
        folder.write_world(&world)?;
        Ok(world)
    }
}
