//! From the agencies' files to their signed loads, and from those to genesis.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use baton_import::Importer;
use baton_protocol::*;
use baton_region::{Region, StandardRules};
use baton_setup::*;
use baton_shapes::{Naming, drawings};

use crate::{
    output::remark,
    progress::for_each_of,
    shape_files::{in_file, read_shapes},
};

/// At most one load for each agency.
#[derive(Default)]
pub struct Loads(BTreeMap<AgencyId, SignedLoad>);

/// A world with its loads in it. Nothing has been written yet.
pub struct Loaded<'a> {
    pub world: Arc<World>,
    genesis: Vec<Checkpoint>,
    placed: Vec<Placed<'a>>,
}

/// A load, with the rows that start in each region.
struct Placed<'a> {
    load: &'a SignedLoad,
    rows: Vec<Vec<usize>>,
}

/// Reads tables of entities, says which columns it used, and files of shapes. Signs all that they hold.
pub fn import(
    world: &World,
    agency: AgencyId,
    key: &SecretKey,
    files: &[PathBuf],
    (shape_files, naming): (&[PathBuf], &Naming),
) -> Result<SignedLoad> {
    let mut importer = Importer::new(world, agency);
    for path in files {
        remark(importer.read(path)?);
    }
    let load = SignedLoad::sign(world, agency, key, importer.finish());
    let mut shapes = Drawings::new();
    for path in shape_files {
        let more = drawings(world, &read_shapes(path, naming)?).map_err(in_file(path))?;
        let is_new = more.keys().all(|key| !shapes.contains_key(key));
        ensure!(is_new, "{}: a shape has the name of one in an earlier file", path.display());
        shapes.extend(more);
    }
    Ok(if shapes.is_empty() { load } else { load.with_shapes(shapes, key) })
}

impl Loads {
    pub fn in_folder(world: &World, folder: &WorldFolder) -> Result<Self> {
        let mut loads = Self::default();
        let files = folder.load_files()?;
        let read = for_each_of("reading loads", &files, |path| SignedLoad::read(path, world))?;
        for (path, load) in files.iter().zip(read) {
            let proper = folder.load_file(&world.edition().agency(load.agency()).name);
            let is_proper = proper.file_name() == path.file_name();
            ensure!(is_proper, "{} should be called {}", path.display(), proper.display());
            loads.put(load);
        }
        Ok(loads)
    }

    /// It replaces an earlier one of its agency's, and never a later one.
    pub fn put(&mut self, load: SignedLoad) {
        if self.of(load.agency()).is_none_or(|held| held.number() < load.number()) {
            self.0.insert(load.agency(), load);
        }
    }

    pub fn of(&self, agency: AgencyId) -> Option<&SignedLoad> {
        self.0.get(&agency)
    }

    /// Fails if our own load is missing, or a file from someone else has put back an earlier one.
    pub fn check_own(&self, world: &World, folder: &WorldFolder) -> Result<()> {
        for agency in folder.home_agencies(world)? {
            ensure!(
                self.of(agency).map(SignedLoad::number) >= folder.last_load(world, agency)?,
                "{} is not the load that we last signed. Load our own entities again",
                folder.load_file(&world.edition().agency(agency).name).display()
            );
        }
        Ok(())
    }

    pub fn iter(&self) -> impl Iterator<Item = &SignedLoad> {
        self.0.values()
    }

    /// The world with these entities and no others. It is the same for everyone who has the same
    /// loads. A signer need not have used [`import`], so its checks are not relied on.
    pub fn make_genesis(&self, world: &World) -> Result<Loaded<'_>> {
        let loads = Vec::from_iter(self.iter());
        let placed = for_each_of("placing loads", &loads, |load| Placed::new(world, load))?;
        let regions = Vec::from_iter(world.region_ids());
        let mut genesis =
            for_each_of("building regions", &regions, |it| populate(world, *it, &placed))?;
        for (&agency, load) in self.0.iter().filter(|(_, load)| !load.shapes().is_empty()) {
            ensure!(
                world.first_edition().plays_format11(),
                "this world was assembled before there were shapes: draw them once it has started"
            );
            let shapes = &mut genesis[world.home_of_shapes(agency).index()].appendix.shapes;
            shapes.apply(agency, &ShapeChange::Drawn(load.shapes().clone()), Tick(0));
        }
        let world = with_genesis(without_entities(world).to_charter(), &genesis)?;
        Ok(Loaded { world, genesis, placed })
    }

    /// Puts the loads, and the world that they have made, in place of the folder's own.
    pub fn install(&self, loaded: Loaded, folder: &WorldFolder) -> Result<Arc<World>> {
        let Loaded { world, genesis, placed } = loaded;
        let name = |agency| &world.edition().agency(agency).name;
        for_each_of("writing loads", &placed, |it| {
            it.load.write(&folder.load_file(name(it.load.agency())))
        })?;
        for load in folder.home_agencies(&world)?.into_iter().filter_map(|agency| self.of(agency)) {
            folder.mark_load(&world, load)?;
            write_ids(&folder.ids_file(name(load.agency())), load, &ids_of(&world, load, &placed))?;
        }
        folder.replace_world(&world, &genesis)?;
        Ok(world)
    }
}

impl<'a> Placed<'a> {
    fn new(world: &World, load: &'a SignedLoad) -> Result<Self> {
        let name = &world.first_edition().agency(load.agency()).name;
        let mut rows = vec![Vec::new(); world.regions().len()];
        for (row, Entrant { spawn, .. }) in load.entrants().iter().enumerate() {
            let region =
                world.region_at(spawn.at).filter(|_| baton_region::can_spawn(world, spawn));
            let region =
                region.with_context(|| format!("{name}'s load has a value out of range"))?;
            rows[region.index()].push(row);
        }
        Ok(Self { load, rows })
    }
}

/// Who starts in a region, each as its id, its load and its row.
fn starters<'a>(
    region: RegionId,
    placed: &'a [Placed],
) -> impl Iterator<Item = (EntityId, &'a SignedLoad, usize)> {
    let rows =
        placed.iter().flat_map(move |it| it.rows[region.index()].iter().map(|row| (it.load, *row)));
    rows.zip(0..).map(move |((load, row), serial)| (EntityId::new(region, serial), load, row))
}

fn populate(world: &World, region: RegionId, placed: &[Placed]) -> Result<Checkpoint> {
    let mut holdings = vec![Holding::default(); world.first_edition().agencies().len()];
    let mut entities =
        Vec::with_capacity(placed.iter().map(|it| it.rows[region.index()].len()).sum());
    for (id, load, row) in starters(region, placed) {
        let (agency, Entrant { spawn, departs }) = (load.agency(), &load.entrants()[row]);
        let Spawn { kind, at, speed, plan, attributes, label: _ } = spawn.clone();
        let extras = spawn.extras();
        let entity =
            Entity { id, speed, plan, attributes, extras, ..Entity::still(kind, agency, at) };
        let Agency { name, quotas, .. } = world.first_edition().agency(agency);
        let holding = &mut holdings[agency.index()];
        *holding = holding.plus(Holding::of(&entity));
        ensure!(quotas.admits(*holding), "{name}'s load is over its quota in region {region}");
        let format = world.first_edition().format();
        entities.push(StandardRules::set_off_in(format, entity, *departs, world.tick_hz()));
    }
    Ok(Checkpoint::genesis(region, entities))
}

/// In the order of the load's rows.
fn ids_of(world: &World, load: &SignedLoad, placed: &[Placed]) -> Vec<EntityId> {
    let all = world.region_ids().flat_map(|region| starters(region, placed));
    let ours = all.filter(|(_, it, _)| it.agency() == load.agency());
    let mut ids = Vec::from_iter(ours.map(|(id, _, row)| (row, id)));
    ids.sort_unstable();
    ids.into_iter().map(|(_, id)| id).collect()
}

fn write_ids(path: &Path, load: &SignedLoad, ids: &[EntityId]) -> Result<()> {
    let mut list = csv::Writer::from_writer(Vec::new());
    list.write_record(["row", "entity", "name"])?;
    for ((Entrant { spawn, .. }, id), row) in load.entrants().iter().zip(ids).zip(1_u64..) {
        let name = spawn.label.name.as_deref().or(str::from_utf8(&spawn.attributes).ok());
        let name = name.unwrap_or_default();
        // After an apostrophe, a spreadsheet does not take it for a formula.
        let guard = if name.trim_start().starts_with(['=', '+', '-', '@']) { "'" } else { "" };
        list.serialize((row, id, format!("{guard}{name}")))?;
    }
    Ok(NewFile::holding(path, Readers::Anyone, &list.into_inner()?)?.replace()?)
}

/// The charter's world with this genesis, if servers could start from it.
pub fn with_genesis(mut charter: Charter, genesis: &[Checkpoint]) -> Result<Arc<World>> {
    let tick = charter.first_tick();
    let name = |state: &Checkpoint| anyhow::Ok(CheckpointId::of(Height(0), tick, &encode(state)));
    for (plan, id) in charter.regions.iter_mut().zip(for_each_of("hashing regions", genesis, name)?)
    {
        plan.genesis = id;
    }
    let world = Arc::new(World::new(charter).context("that does not make a world")?);
    for_each_of("checking regions", genesis, |state| {
        Region::restore(world.clone(), Arc::new(StandardRules), state.region, &encode(state))
            .map(drop)
            .with_context(|| format!("region {} is not sound at tick {tick}", state.region))
    })?;
    Ok(world)
}
