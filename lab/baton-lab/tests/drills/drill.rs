//! Runs a scenario, and reads back its report and its recording.

use std::{
    fs,
    path::PathBuf,
    process::Command,
    sync::{Condvar, Mutex},
};

use baton_audit::{Entry, Recording};
use baton_protocol::{CertifiedBlock, Event, RegionId, Tick};
use baton_setup::WorldFolder;
use serde_json::Value;
use tempfile::TempDir;

use crate::programs;

/// Four regions on one group, with cars that cross often and are commanded all the time.
const TOWN: &str = r#"
name = "town"
seed = 3
warmup_s = 2
duration_s = 4

[world]
regions = [2, 2]
region_size_m = 100
tick_hz = 20
f = 1
agencies = 12
servers = 4

[[crowd]]
name = "cars"
kind = "vehicle"
count = 500
speed_mps = [8, 20]
attribute_bytes = 16
motion = "wander"
turn_s = 5

[[commands]]
crowd = "cars"
per_s = 100
zipf = 0.7
mix = { steer = 0.8, set = 0.1, spawn = 0.05, retire = 0.05 }
bad_share = 0.1

[watchers]
count = 2
regions_each = 4
slow_share = 0.5
"#;

/// The drills share one disk, however many cores there are. Every server syncs many times a second,
/// so more at once hold each other up for as long as their faults last.
const AT_ONCE_MAX: usize = 8;

static UNDER_WAY: Mutex<usize> = Mutex::new(0);
static ONE_HAS_ENDED: Condvar = Condvar::new();

/// One of the places among the drills that are under way.
struct Place;

impl Place {
    fn wait_for_one() -> Self {
        let is_full = |count: &mut usize| *count == AT_ONCE_MAX;
        *ONE_HAS_ENDED.wait_while(UNDER_WAY.lock().unwrap(), is_full).unwrap() += 1;
        Self
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        *UNDER_WAY.lock().unwrap() -= 1;
        ONE_HAS_ENDED.notify_one();
    }
}

pub struct Drill {
    pub folder: TempDir,
    program: &'static str,
    sets: Vec<String>,
    _place: Place,
}

impl Drill {
    /// The town, with more tables and some keys overridden.
    pub fn new(tables: &str, sets: &[&str]) -> Self {
        // Building `baton` and waiting for a place must be over before a test chooses when its
        // world starts.
        let (program, _place) = (programs::lab(), Place::wait_for_one());
        let folder = TempDir::new().unwrap();
        fs::write(folder.path().join("town.toml"), format!("{TOWN}{tables}")).unwrap();
        Self { folder, program, sets: sets.iter().map(ToString::to_string).collect(), _place }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// `baton-lab` with this command, in the drill's folder, which is its temporary folder too.
    pub fn lab(&self, verb: &str) -> Command {
        let mut command = Command::new(self.program);
        command.current_dir(&self.folder).env("TMPDIR", self.folder.path());
        command.args([verb, "town.toml"]).args(self.sets.iter().flat_map(|set| ["--set", set]));
        command
    }

    /// Runs it, and returns its exit code. Its report is printed, for a test that then fails.
    pub fn run(&self, args: &[&str]) -> Option<i32> {
        let output = self
            .lab("run")
            .args(["--report", "report.json", "--record", "kept"])
            .args(args)
            .output();
        let output = output.unwrap();
        println!(
            "{}{}",
            String::from_utf8_lossy(&output.stderr),
            String::from_utf8_lossy(&output.stdout)
        );
        output.status.code()
    }

    /// Runs it, and insists that every promise held and that nothing was left unfinished.
    pub fn pass(&self, args: &[&str]) -> Report {
        assert_eq!(self.run(args), Some(0));
        let report = self.report("report.json");
        for key in ["handoffs.open_at_end", "commands.unanswered", "commands.lost"] {
            assert_eq!(report.figure(key), 0.0, "{key}");
        }
        for key in [
            "handoffs.done",
            "commands.acknowledged",
            "commands.rejected",
            "audit.deliveries.checked",
        ] {
            assert!(report.figure(key) > 0.0, "{key}");
        }
        let timed_ticks = report.figure("tick_lag_ms.count") / report.figure("regions");
        assert!(report.figure("ticks_checked") > timed_ticks);
        report
    }

    pub fn report(&self, name: &str) -> Report {
        Report(serde_json::from_slice(&fs::read(self.path(name)).unwrap()).unwrap())
    }

    pub fn blocks(&self) -> impl Iterator<Item = CertifiedBlock> {
        let world = WorldFolder::new(self.path("kept")).read_world().unwrap();
        let entries =
            Recording::open(&world.detached(), &self.path("kept")).unwrap().entries().unwrap();
        entries.into_iter().filter_map(|entry| match entry {
            Entry::Block(block) => Some(block),
            _ => None,
        })
    }

    /// One region's recorded events, in order.
    pub fn events(&self, region: RegionId) -> Vec<(Tick, Event)> {
        let blocks = self.blocks().filter(|block| block.header().region == region);
        let ticks = blocks.flat_map(|block| block.ticks().unwrap());
        ticks
            .flat_map(|(tick, events)| events.into_iter().map(move |event| (tick, event)))
            .collect()
    }
}

pub struct Report(pub Value);

impl Report {
    pub fn figure(&self, key: &str) -> f64 {
        let value = self.0.pointer(&format!("/{}", key.replace('.', "/")));
        value.and_then(Value::as_f64).unwrap_or_else(|| panic!("{key} is {value:?}"))
    }
}

pub fn fault(at_s: u32, for_s: u32, harm: &str, who: &str) -> String {
    format!("[[fault]]\nat_s = {at_s}\nfor_s = {for_s}\ndo = '{harm}'\nwho = {who}\n")
}
