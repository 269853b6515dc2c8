//! Disks fail, rot and lose power at every kind of operation, also during a start, while the servers
//! write checkpoints, trim, backfill, hand a seat over and change the clock.

mod dice;
mod site;
mod volume;

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
};

use baton_group::Path;
use baton_protocol::*;
use baton_server::Node;
use dice::Dice;
use site::{REGIONS, SERVERS, SPARE, Site};
use volume::{Fault, Files, Operation, kind_of};

const SEEDS: u64 = 16;
const STEP_MS: u64 = 100;
const STEPS: usize = 120;

/// Each kind of operation is as likely to fail as any other, however rare it is.
fn plant_fault(site: &Site, dice: &mut Dice, known: &BTreeSet<Operation>) {
    let at = dice.pick(&Vec::from_iter(known)).clone();
    let (after, cuts_power) = (dice.pick(&[0, 0, 0, 1, 2, 5]), dice.one_in(2));
    site.volumes[dice.below(SERVERS.len())].state().fault = Some(Fault { at, after, cuts_power });
}

/// A byte that is in use. Each kind of file is as likely as any other.
fn pick_byte(files: &Files, dice: &mut Dice) -> Option<(String, usize)> {
    let kinds = Vec::from_iter(BTreeSet::from_iter(files.keys().map(|name| kind_of(name))));
    let kind = (!kinds.is_empty()).then(|| dice.pick(&kinds))?;
    let (name, file) = dice.pick(&Vec::from_iter(files.iter().filter(|it| kind_of(it.0) == kind)));
    let used = Vec::from_iter((0..file.len()).filter(|at| file[*at] != 0).chain([0]));
    Some((name.clone(), dice.pick(&used)))
}

fn spoil(site: &mut Site, server: ServerId, dice: &mut Dice) {
    let volume = site.volumes[server.index()].clone();
    let Some((name, at)) = pick_byte(&volume.files(), dice) else { return };
    if dice.one_in(2) {
        volume.rot(&name, at);
        return;
    }
    site.stop(server);
    volume.tamper(|files| match dice.below(5) {
        0 => files.clear(),
        1 | 2 => _ = files.remove(&name),
        _ => files.get_mut(&name).into_iter().for_each(|file| file.truncate(at)),
    });
}

/// Asks for a seat of the second region to pass to the spare, and tells every server once it has.
fn amend(site: &mut Site) {
    let known = SERVERS.iter().find_map(|it| site.node(*it)?.world().edition().enacted().cloned());
    if let Some(enacted) = known {
        return site.request(&[SPARE], &Request::Editions(Editions::Here(enacted)));
    }
    let clause = Clause::Reseat { region: REGIONS[1], seat: Seat(3), server: SPARE };
    let amendment = Amendment::to(site.fixture.world.edition(), vec![clause]);
    site.request(&SERVERS, &Request::Bill(Arc::new(site.fixture.bill(amendment, &[0, 1, 2, 3]))));
}

fn change_clock(site: &mut Site, change: ClockChange) {
    let (Some(node), now_us) = (site.node(SERVERS[0]), site.unix_us()) else { return };
    let motion = node.clock().draft(node.world(), change, now_us + 200_000);
    if node.clock().preview(node.world(), &motion, now_us).is_ok() {
        site.request(&SERVERS, &Request::Motion(site.fixture.agree(motion)));
    }
}

/// What a client cannot get of the last `keep_ticks` from this server, or of the checkpoint before.
fn lacking(site: &mut Site, server: ServerId, region: RegionId, tip: Tick) -> Vec<String> {
    let first = tip.minus(site.fixture.world.limits().keep_ticks).next();
    let mut ask = |request: Request| {
        site.request(&[server], &request);
        site.run_ms(20).pop().ok_or(format!("no answer to {request:?}"))
    };
    let start = match ask(Request::FindCheckpoint { region, at_most: first }) {
        Ok(Response::Checkpoint { proof, .. }) => proof.map(|it| it.header.checkpoint),
        other => return vec![format!("{other:?}")],
    };
    let (height, tick) = start.map_or((Height(0), Tick(0)), |it| (it.height, it.tick));
    let chunk = Request::Chunk(ChunkRequest { region, height, offset: 0 });
    let blocks = (tick.0 + 1..=tip.0).map(|tick| Request::Await { region, tick: Tick(tick) });
    let answers = blocks.chain([chunk]).map(ask);
    let failed = answers.filter(|it| !matches!(it, Ok(Response::Block(_) | Response::Chunk(_))));
    failed.map(|it| format!("{it:?}")).collect()
}

/// Ends the faults with one more power cut, and pauses the world once every server is well.
fn recover(site: &mut Site) {
    site.volumes.iter().for_each(|volume| volume.state().fault = None);
    site.is_power_off.store(true, Ordering::Relaxed);
    let has_recovered = (0..20).any(|_| {
        site.run_ms(500);
        amend(site);
        change_clock(site, ClockChange::Resume(None));
        site.run_ms(500);
        let is_running = |it: &Node| it.clock().phase_at(it.world(), site.unix_us()).is_running();
        let has_seat = |it: &Node| !it.status().replicas.is_empty();
        site.is_healthy() && site.node(SPARE).is_some_and(|it| has_seat(it) && is_running(it))
    });
    assert!(has_recovered, "{:#?}", site.replicas());
    change_clock(site, ClockChange::Pause);
    site.run_ms(2_000);
}

#[derive(Clone, Copy, PartialEq)]
enum Trouble {
    /// One server's files rot, so it is the one fault that its groups can bear.
    Rot,
    /// Whenever all are well, a disk is replaced. The whole history must outlast that.
    Replacements,
}

/// Plays one seed, and returns the operations that failed. `known` gathers those that can.
fn play(seed: u64, trouble: Trouble, known: &mut BTreeSet<Operation>) -> Vec<Operation> {
    println!("seed {seed}");
    let keep_ticks = if trouble == Trouble::Rot { 40 } else { 1_000 };
    let (mut site, mut dice) = (Site::new(seed, keep_ticks), Dice::new(!seed));
    let rotting = (trouble == Trouble::Rot).then(|| dice.pick(&SERVERS));
    let amended_at = dice.below(STEPS / 2);
    for step in 0..STEPS {
        site.run_ms(STEP_MS);
        for server in SERVERS.into_iter().filter(|it| Some(*it) != rotting) {
            let forgotten = site.node(server).and_then(|it| it.paths().get(&Path::VotesForgotten));
            assert_eq!(forgotten, None, "server {server} has lost votes");
        }
        known.extend(site.volumes.iter().flat_map(|it| it.state().done.clone()));
        plant_fault(&site, &mut dice, known);
        site.testnet.machines[dice.below(SERVERS.len())].is_disk_busy = dice.one_in(2);
        for region in REGIONS {
            site.request(&SERVERS, &Request::Subscribe { region, from: None });
        }
        if step >= amended_at {
            amend(&mut site);
        }
        match (dice.below(60), rotting) {
            (0, _) => change_clock(&mut site, ClockChange::Pause),
            (1..6, _) => change_clock(&mut site, ClockChange::Resume(None)),
            (6..10, Some(server)) => spoil(&mut site, server, &mut dice),
            // An operator begins no change of seats until the last disk has rejoined.
            (6.., None) if site.is_healthy() && !(step..step + 10).contains(&amended_at) => {
                let server = dice.pick(&SERVERS);
                site.stop(server);
                site.volumes[server.index()].tamper(Files::clear);
            }
            _ => {}
        }
    }
    recover(&mut site);
    for (server, ReplicaStatus { region, tick, .. }) in site.replicas() {
        // The first reading finds any rot, which mates then mend.
        if Some(server) == rotting {
            lacking(&mut site, server, region, tick);
            site.run_ms(2_000);
        }
        assert_eq!(lacking(&mut site, server, region, tick), [""; 0], "{server}, region {region}");
        let evidence = site.node(server).unwrap().status().evidence;
        assert!(evidence.is_empty(), "{evidence:?}");
    }
    site.volumes.iter().flat_map(|volume| volume.state().struck.clone()).collect()
}

fn play_seeds(trouble: Trouble) {
    let mut known = BTreeSet::new();
    let struck = BTreeSet::from_iter((0..SEEDS).flat_map(|seed| play(seed, trouble, &mut known)));
    assert!(4 * struck.len() > 3 * known.len(), "of {known:?} only these failed: {struck:?}");
}

#[test]
fn failing_disks_and_power_cuts_lose_nothing_while_one_servers_files_rot() {
    play_seeds(Trouble::Rot);
}

#[test]
fn failing_disks_and_power_cuts_lose_no_history_while_disks_are_replaced_in_turn() {
    play_seeds(Trouble::Replacements);
}
