//! Makes the recording of a scenario far faster than real time, to measure what reads recordings.
//!
//! `cargo run --release -p baton-drill --example long_recording -- scenarios/field.toml kept duration_s=3600`
//!
//! The entities, the commands, the regions and the recorder are the real ones. There are no servers and
//! no faults: each block has one tick, and is signed with the keys of its crew.

use std::{
    collections::BTreeMap,
    env, mem,
    path::Path,
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Error, Result, bail};
use baton_audit::{Coverage, Entry, Recorder};
use baton_drill::{
    Draft, Stage,
    scenario::{Override, Scenario},
    traffic::{Offer, Traffic},
};
use baton_protocol::{
    Batch, Certificate, CertifiedBlock, CheckpointId, ClientId, Command, Commands, Commit,
    CrewPath, EntityId, Hashable, Hashed, Inputs, MerkleTree, Order, RegionId, Round, Seal, Seat,
    Tick, TickInputs, VoteKind,
};
use baton_region::{Region, Staged, StandardRules};
use baton_setup::WorldFolder;
use bytes::Bytes;
use rayon::iter::{IntoParallelRefMutIterator, ParallelIterator};
use rustc_hash::FxHashMap;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

struct Player {
    region: Region,
    inputs: TickInputs,
    /// Each with its number.
    offers: Vec<(u64, Offer)>,
    unvouched: Option<(CheckpointId, Vec<u8>)>,
}

/// One region's tick.
struct Played {
    block: Staged,
    /// The checkpoint that this block is the first to vouch for.
    vouched: Option<Bytes>,
    sent: Vec<(RegionId, Hashed<Batch>)>,
}

impl Player {
    fn play(&mut self, tick: Tick) -> Played {
        let (region, mut lists) = (self.region.id(), BTreeMap::<_, Vec<_>>::new());
        for (number, Offer { agency, order, .. }) in self.offers.drain(..) {
            let command =
                Command { number, after: None, valid_from: tick, valid_until: tick, order };
            lists.entry(agency).or_default().push(command);
        }
        for (agency, list) in lists {
            let client = ClientId(agency.0.into());
            self.inputs.commands.push(Hashed::new(Commands { region, agency, client, tick, list }));
        }
        let inputs = Inputs { ticks: vec![mem::take(&mut self.inputs)], ..Inputs::default() };
        let block = self.region.stage(Seat(0), &inputs).expect("the block is valid");
        let committed = self.region.commit();
        let vouched = self.unvouched.take_if(|(id, _)| *id == block.header.checkpoint);
        if let Some(capture) = committed.checkpoint {
            self.unvouched = Some(capture.encode());
        }
        let sent = committed.sent.into_iter();
        let sent = sent.flat_map(|(to, _, batches)| batches.into_iter().map(move |it| (to, it)));
        Played { block, vouched: vouched.map(|(_, bytes)| bytes.into()), sent: sent.collect() }
    }
}

/// Plays each tick's offers, and hands on what came of them.
fn play(
    stage: &Stage,
    genesis: &[Bytes],
    offers: mpsc::Receiver<Vec<Offer>>,
    out: mpsc::SyncSender<Vec<Played>>,
) {
    let player = |(id, bytes): (RegionId, &Bytes)| {
        let region = Region::restore(stage.world.clone(), Arc::new(StandardRules), id, bytes);
        let (inputs, offers, unvouched) = Default::default();
        Player { region: region.expect("the genesis is sound"), inputs, offers, unvouched }
    };
    let mut players = Vec::from_iter(stage.world.region_ids().zip(genesis).map(player));
    let mut moved = FxHashMap::<EntityId, RegionId>::default();
    let mut numbers = vec![0; stage.agency_keys.len()];
    for (offers, tick) in offers.into_iter().zip((1..).map(Tick)) {
        for offer in offers {
            let now_in = if let Order::Entity(id, _) = &offer.order { moved.get(id) } else { None };
            let number = &mut numbers[offer.agency.index()];
            *number += 1;
            players[now_in.unwrap_or(&offer.home).index()].offers.push((*number, offer));
        }
        let mut played: Vec<_> = players.par_iter_mut().map(|player| player.play(tick)).collect();
        for (from, Played { sent, .. }) in stage.world.region_ids().zip(&mut played) {
            for (to, batch) in sent.drain(..) {
                moved.extend(batch.releases.iter().map(|it| (it.traveller.entity.id, to)));
                players[to.index()].inputs.batches.push((from, batch));
            }
        }
        if out.send(played).is_err() {
            return;
        }
    }
}

/// The entries of the regions that share one chain.
fn certify(stage: &Stage, siblings: &[RegionId], played: &[Played]) -> Vec<Entry> {
    let (world, anchor) = (&stage.world, siblings[0]);
    let played = Vec::from_iter(siblings.iter().map(|region| &played[region.index()]));
    let (tree, first) =
        (MerkleTree::new(played.iter().map(|it| it.block.header.hash())), &played[0].block.header);
    let unsigned = |leaf| {
        let crew = (siblings.len() > 1).then(|| CrewPath {
            anchor,
            height: first.height,
            path: tree.path(leaf),
        });
        Certificate { crew, ..Certificate::new(Round(0), Vec::new()) }
    };
    let vote = unsigned(0).vote(first, VoteKind::Precommit).hash();
    let keys =
        world.edition().group(anchor).iter().map(|server| &stage.server_keys[server.index()]);
    let seals = keys
        .take(world.quorum())
        .flat_map(|key| Seal::all(key, world.id(), first.height.0.into(), &[vote]));
    let seals = Vec::from_iter((0..).map(Seat).zip(seals));
    let mut entries = Vec::new();
    for (leaf, Played { block, vouched, .. }) in played.into_iter().enumerate() {
        let certificate = Certificate { seals: seals.clone(), ..unsigned(leaf) };
        let commit = Arc::new(Commit { header: block.header.clone(), certificate });
        entries.extend(
            vouched.clone().map(|bytes| Entry::Checkpoint { proof: commit.clone(), bytes }),
        );
        entries.push(Entry::Block(CertifiedBlock { commit, changes: block.changes.clone() }));
    }
    entries
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(env::args());
    let [_, scenario, folder, settings @ ..] = &arguments[..] else {
        bail!("usage: long_recording SCENARIO FOLDER [KEY=VALUE]...");
    };
    let settings: Result<Vec<_>, _> =
        settings.iter().map(|setting| setting.parse::<Override>()).collect();
    let scenario = Scenario::read(Path::new(scenario), &settings.map_err(Error::msg)?)?;
    let addresses = (1..=scenario.world.servers).map(|port| format!("127.0.0.1:{port}")).collect();
    let (draft, genesis) = Draft::new(scenario, |_| true)?;
    let stage = &draft.open(0, addresses)?;
    let (world, tick_hz) = (&stage.world, stage.world.tick_hz());
    let mut recorder = Recorder::create(world, folder.as_ref(), Coverage::Passive)?;
    WorldFolder::new(folder).write_world(world)?;
    recorder.sign_as(Default::default(), stage.agency_keys[0].clone());
    for (region, bytes) in world.region_ids().zip(genesis.clone()) {
        recorder.append(&Entry::Genesis { region, bytes })?;
    }
    let ((offer, offers), (hand_on, ticks)) = (mpsc::sync_channel(64), mpsc::sync_channel(64));
    thread::scope(|threads| {
        threads.spawn(move || {
            let mut traffic = Traffic::new(stage);
            let times = (1..).map(|tick| Duration::from_secs(tick) / tick_hz);
            (times.take_while(|time| *time <= stage.scenario.timed().end)).all(|time| {
                offer.send(std::iter::from_fn(|| traffic.take_due(time)).collect()).is_ok()
            })
        });
        threads.spawn(|| play(stage, &genesis, offers, hand_on));
        for (played, tick) in ticks.into_iter().zip(1..) {
            let chains =
                world.region_ids().map(|region| (region, world.edition().siblings(region)));
            for (_, siblings) in chains.filter(|(region, siblings)| siblings[0] == *region) {
                certify(stage, siblings, &played).iter().try_for_each(|it| recorder.append(it))?;
            }
            if tick % tick_hz == 0 {
                if tick % (20 * tick_hz) == 0 { recorder.sync() } else { recorder.flush() }?;
            }
        }
        Ok(recorder.finish()?)
    })
}
