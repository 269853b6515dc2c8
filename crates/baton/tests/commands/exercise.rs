//! Traffic over a border and a recorder, which run while a test does its worst to the servers.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle},
};

use baton_client::{Answer, Client};
use baton_protocol::*;
use baton_setup::WorldFolder;
use serde_json::Value;

use crate::shell::{Background, PATIENCE, Shell, eventually, list};

const SENDERS: u32 = 8;

#[derive(Default)]
struct Shared {
    /// By the name that each spawn gave its truck.
    answers: Mutex<BTreeMap<String, Answer>>,
    over: AtomicBool,
}

pub struct Exercise<'a> {
    shell: &'a Shell,
    recorder: Background,
    shared: Arc<Shared>,
    senders: Vec<JoinHandle<()>>,
}

impl<'a> Exercise<'a> {
    /// For a world of two regions of a kilometre, side by side.
    pub fn start(shell: &'a Shell) -> Self {
        let folder = WorldFolder::new(shell.path("."));
        let world = Arc::new(folder.read_world().unwrap());
        let key = folder.read_key(&world, Party::Agency(AgencyId(0))).unwrap();
        let client = Arc::new(Client::connect(world, &key).unwrap());
        let shared = Arc::<Shared>::default();
        let sender = |sender| {
            let (client, shared) = (client.clone(), shared.clone());
            thread::spawn(move || send_trucks(sender, &client, &shared))
        };
        let senders = (0..SENDERS).map(sender).collect();
        let exercise = Self { shell, recorder: shell.start("record kept"), shared, senders };
        await_recorded(shell, "kept", 0);
        exercise.await_progress();
        exercise
    }

    /// Waits until commands that are sent from now on have been acknowledged.
    #[track_caller]
    pub fn await_progress(&self) {
        let applied =
            || self.shared.answers.lock().unwrap().values().filter(|a| a.result.is_ok()).count();
        let wanted = applied() + 5 * SENDERS as usize;
        eventually(|| (applied() >= wanted).then_some(()));
    }

    /// Every command was answered; the world has exactly the trucks that were acknowledged; and
    /// the audit of all that happened finds every promise kept.
    pub fn finish(self) {
        self.await_progress();
        self.shared.over.store(true, Ordering::Relaxed);
        self.senders.into_iter().for_each(|sender| sender.join().unwrap());
        let answers = self.shared.answers.lock().unwrap();
        let last = answers.values().map(|answer| answer.tick).max().unwrap();
        let truck = |(name, answer): (&String, &Answer)| {
            Some((answer.result.ok()?.unwrap().0, hex::encode(name)))
        };
        let acknowledged = BTreeMap::from_iter(answers.iter().filter_map(truck));
        assert_eq!(acknowledged.len(), answers.values().filter(|a| a.result.is_ok()).count());

        let snapshot = self.shell.json(&format!("snapshot --tick {last} --kind vehicle"));
        let mut found = Vec::from_iter(list(&snapshot["entities"]).iter().map(|truck| {
            (truck["id"].as_u64().unwrap(), truck["attributes"].as_str().unwrap().to_owned())
        }));
        found.sort();
        assert_eq!(found, Vec::from_iter(acknowledged));

        await_recorded(self.shell, "kept", last.0.into());
        assert!(self.recorder.end("TERM").success());
        let findings = self.shell.json("audit kept");
        assert!(findings["start_tick"] == 0 && findings["handoffs"]["done"].as_u64() > Some(0));
        assert_eq!(findings["reused_ids"], serde_json::json!({}), "a command was replayed");
    }
}

/// Each truck starts a metre from the border, and drives to and fro over it.
fn send_trucks(sender: u32, client: &Client, shared: &Shared) {
    let mut ends = [999_000, 1_001_000].map(|x| Point { x, y: 500_000 });
    for number in (0u64..).take_while(|_| !shared.over.load(Ordering::Relaxed)) {
        let name = format!("{sender}.{number}");
        ends.reverse();
        let (plan, attributes) = (Plan::Patrol(ends[0], ends[1]), name.as_bytes().into());
        let spawn = Spawn::unlabelled(Kind::Vehicle, ends[0], 5_000, plan, attributes);
        let (_, reply) = client.send(Order::Spawn(Box::new(spawn))).unwrap();
        let answer = reply.wait_for(PATIENCE).unwrap();
        shared.answers.lock().unwrap().insert(name, answer);
    }
}

/// Waits until a recording that is being made has passed `tick` in every region.
pub fn await_recorded(shell: &Shell, folder: &str, tick: u64) {
    eventually(|| {
        let findings: Value =
            shell.run(&format!("audit {folder} --its-own-world --json")).out.parse().ok()?;
        (findings["ticks_checked"].as_u64()? > tick).then_some(())
    });
}

/// Makes the branch `again`, and returns an entity that it has forgotten and the tick of its retirement.
/// A region forgets a retirement after `COMMAND_LIFETIME_TICKS_MAX`, and a branch at once.
pub fn branch_after_a_retirement(shell: &Shell) -> (Value, Value) {
    let recorder = shell.start("record kept");
    let (up, _) = shell.up(".");
    let fire = shell.json("send spawn fire --at 5,5")["entity"].clone();
    let retired = shell.json(&format!("send retire {fire}"))["certificate"]["tick"].clone();
    await_recorded(shell, "kept", retired.as_u64().unwrap());
    assert!(recorder.end("TERM").success() && up.end("TERM").success());
    shell.ok(&format!("branch kept again --world . --at {retired}"));
    shell.ok("init-disks again");
    (fire, retired)
}
