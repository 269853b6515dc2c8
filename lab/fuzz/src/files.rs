//! The files that people write or exchange.

use std::{fs, path::Path, sync::LazyLock};

use baton_drill::scenario::Scenario;
use baton_import::{Importer, read_population};
use baton_protocol::{AgencyId, Amendment, Clause, Point, SecretKey, Tick};
use baton_setup::*;
use tempfile::TempDir;

use crate::{Seeds, town::TOWN};

pub(crate) static SCRATCH: LazyLock<TempDir> = LazyLock::new(|| TempDir::new().unwrap());

/// A world that is accepted can be written and read again.
pub fn world_file(data: &[u8]) {
    let file = TomlFile::new("world.toml", String::from_utf8_lossy(data));
    let Ok(world) = parse_world(&file).inspect_err(|error| drop(error.to_string())) else { return };
    world.first_schedule().tick_at(world.first_schedule().due_us(Tick::NEVER));
    let again = parse_world(&TomlFile::new("again.toml", WorldText(&world).to_string()));
    assert_eq!(again.unwrap().id(), world.id());
}

pub fn world_seeds() -> Seeds {
    vec![WorldText(&TOWN.world).to_string().into()]
}

/// A card, a key, a draft, a load, a layer of entities, or a table of where people live.
pub fn small_files(data: &[u8]) {
    let path = SCRATCH.path().join("file");
    if !path.exists() {
        // For its permissions.
        write_key(&path, &TOWN.agency_keys[0]).unwrap();
    }
    fs::write(&path, data).unwrap();
    read_key(&path).ok();
    if let Ok(card) = Card::read(&path) {
        card.check_against(&TOWN.world).ok();
    }
    if let Ok(mut draft) = Draft::read(&path) {
        draft.keep_true_seals(&TOWN.world);
        draft.amendment.check_signers(&TOWN.world, &draft.seals.keys().copied().collect()).ok();
        draft.amendment.outcome(&TOWN.world).ok();
    }
    SignedLoad::read(&path, &TOWN.world).ok();
    let mut importer = Importer::new(&TOWN.world, AgencyId(0));
    let layer = path.with_extension("geojson");
    fs::write(&layer, data).unwrap();
    [&path, &layer].iter().for_each(|file| _ = importer.read(file));
    for Entrant { spawn, .. } in importer.finish() {
        assert!(baton_region::can_spawn(&TOWN.world, &spawn), "{spawn:?}");
    }
    if let Ok((population, _)) = read_population(&path, &Projection::new([150.0, -33.5])) {
        let size = Point { x: 9_000_000, y: 7_000_000 };
        grid(size, 3, 2, &population);
        cut(size, 5, &population);
    }
}

pub fn small_seeds() -> Seeds {
    let folder = TempDir::new().unwrap();
    let (files, card_file) = (WorldFolder::new(folder.path()), folder.path().join("card"));
    let card = Card::enrol(&files, "fire".parse().unwrap(), ["[::1]:7400".parse().unwrap()]);
    card.unwrap().write(&card_file).unwrap();
    let load_file = folder.path().join("load");
    let load = SignedLoad::sign(&TOWN.world, AgencyId(0), &TOWN.agency_keys[0], Vec::new());
    load.write(&load_file).unwrap();
    let key = SecretKey::from_seed([77; 32]).public();
    let newcomer = Clause::AddServer { agency: AgencyId(0), key, address: "a:1".into() };
    let (edition, draft_file) = (TOWN.world.edition(), folder.path().join("draft"));
    Draft::new(Amendment::to(edition, vec![newcomer])).create(&draft_file).unwrap();
    vec![
        fs::read(draft_file).unwrap(),
        fs::read(load_file).unwrap(),
        br#"{"features":[{"geometry":{"type":"LineString","coordinates":[[1e-5,1e-5],[2e-5,1e-5]]},
            "properties":{"kind":"fire","plan":"orbit","radius_m":2,"speed_mps":3,"depart_s":1}}]}"#
            .into(),
        fs::read(card_file).unwrap(),
        fs::read(files.agency_key_file("fire")).unwrap(),
        b"x_m,y_m,people\n10,20,3\n5000,6000.5,900\n".into(),
        b"lon,lat\n150.01,-33.49\n".into(),
    ]
}

/// The first line is a `--set`. A scenario that is accepted, and is small, has its world made too.
pub fn scenario(data: &[u8]) {
    let text = String::from_utf8_lossy(data);
    let (set, text) = text.split_once('\n').unwrap_or_default();
    let parsed = Scenario::parse(Path::new("scenario.toml"), text, set.parse().ok().as_slice());
    let Ok(scenario) = parsed else { return };
    let [columns, rows] = scenario.world.regions.map(u64::from);
    let crowds = scenario.crowds.iter().map(|crowd| crowd.count as f64);
    let stampedes = scenario.stampedes.iter().map(|stampede| stampede.per_s * stampede.for_s);
    let small = columns * rows <= 16
        && scenario.world.servers <= 16
        && crowds.chain(stampedes).sum::<f64>() < 500.0;
    if small && let Ok((draft, _)) = baton_drill::Draft::new(scenario.clone(), |_| true) {
        draft.open(1_000_000, vec!["127.0.0.1:1".into(); scenario.world.servers.into()]).ok();
    }
}

const EVERY_KEY: &str = r#"crowd.all.count=30
name = "every key"
seed = 7
warmup_s = 1
duration_s = 9
world = { regions = [3, 2], region_size_m = 100, tick_hz = 20, f = 1, agencies = 4, servers = 5, origin = [1.5, 2.5] }
network = { rtt_ms = 10, jitter_ms = 2 }
crowd = [
  { name = "all", kind = "person", count = 9, area = [0, 0, 1, 1], zipf = 0.8, agency = 3, speed_mps = [1, 2], attribute_bytes = 4, motion = "wander", turn_s = 3, start_s = 1 },
  { name = "b", kind = "vehicle", count = 9, speed_mps = [5, 9], motion = "patrol", leg_m = 5 },
  { name = "c", kind = "aircraft", count = 9, speed_mps = [5, 9], motion = "orbit", point_m = [80, 65] },
  { name = "d", kind = "fire", count = 9, speed_mps = [5, 9], motion = "flee", point_m = [80, 65] },
]
stampede = [{ from = [0, 0], to = [1, 0], per_s = 10, at_s = 1, for_s = 2 }]
commands = [{ crowd = "all", per_s = 9, zipf = 1.1, mix = { steer = 0.9, set = 0.1 }, bad_share = 0.1 }]
closure = [{ region = [1, 0], kinds = ["fire"], at_s = 1, for_s = 2 }]
watchers = { count = 2, regions_each = 2, slow_share = 0.5 }
fault = [
  { at_s = 1, for_s = 2, do = "lie", how = "slow", delay_ms = 9, who = { leader_of = [1, 1] } },
  { at_s = 4, for_s = 1, do = "split", one_way = true, who = { share_of_regions = 0.3 } },
]
expect = { "handoff_ms.p99" = { max = 100 } }
"#;

pub fn scenario_seeds() -> Seeds {
    let (_, text) = EVERY_KEY.split_once('\n').unwrap();
    Scenario::parse(Path::new("seed"), text, &[]).unwrap();
    let standard = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios")).unwrap();
    let paths = standard.map(|file| file.unwrap().path()).filter(|it| !it.ends_with("README.md"));
    let texts = paths.filter_map(|path| fs::read_to_string(path).ok());
    texts.map(|text| format!("seed=1\n{text}").into()).chain([EVERY_KEY.into()]).collect()
}
