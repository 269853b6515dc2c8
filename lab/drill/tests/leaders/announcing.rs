//! A leader cannot hold commands back for long, however early it announces its blocks.

use baton_protocol::{testing::Fixture, *};

use crate::{
    net::{Host, Net, TICK, default_quotas, padding},
    prophet::{Prophet, REGION},
};

const VICTIM: u16 = 1;
const SENT: usize = 1_000;

/// The victim sends a command to every replica in each tick. Returns for how many ticks each of
/// those that were answered had waited, if the liar is still the leader at the end.
fn waits(f: u8, round_trip_ms: u64, heights_ahead: u32, ticks_per_block: u32) -> Option<Vec<u32>> {
    let mut net =
        Net::new(Fixture::with(1, 1, f, |_, _| Vec::new(), default_quotas), round_trip_ms);
    let Fixture { world, server_keys, agency_keys, genesis } = &net.fixture;
    let (keys, plan) =
        ([server_keys[0].clone(), agency_keys[0].clone()], (heights_ahead, ticks_per_block));
    let liar = Prophet::new(world.clone(), keys, &genesis[0], plan, AgencyId(VICTIM));
    net.testnet.machines[0].host = Host::Other(Box::new(liar));
    net.run(200 * TICK + TICK / 4);
    net.request(VICTIM, 1, &Request::Subscribe { region: REGION, from: None });
    let mut waits = Vec::new();
    for sent in 0..SENT + 200 {
        if sent < SENT {
            let list = net.sign(VICTIM, REGION, net.present().next(), padding(1));
            (0..=3 * u16::from(f)).for_each(|server| net.submit(server, &list));
        }
        for (_, tick, event) in net.run(TICK) {
            if let Event::Answered {
                command: CommandId { agency: AgencyId(VICTIM), number, .. },
                ..
            } = event
            {
                waits.push(tick.since(Tick(number as u32)));
            }
        }
    }
    let status = net.node(1).status();
    let (replica, evidence) = (&status.replicas[0], status.evidence.len());
    println!(
        "f = {f}, round trip {round_trip_ms} ms, {heights_ahead} ahead, {ticks_per_block} ticks a block: \
         {} of {SENT} answered, after {:?} to {:?} ticks; {} leader changes, {evidence} proofs, {} ticks behind",
        waits.len(),
        waits.iter().min(),
        waits.iter().max(),
        replica.leader_changes,
        net.present().since(replica.tick),
    );
    (replica.leader_changes == 0).then_some(waits)
}

#[test]
fn control_a_leader_that_announces_nothing_early_gains_two_ticks_at_most() {
    assert!(waits(1, 0, 0, 1).is_none_or(|waits| waits.iter().all(|wait| *wait <= 2)));
    assert!(waits(1, 50, 0, 4).is_none_or(|waits| waits.len() == SENT));
}

#[test]
fn a_leader_that_holds_commands_back_for_long_is_replaced() {
    let worst = [(0, 1), (10, 2), (30, 3)].map(|(round_trip_ms, ticks)| {
        waits(1, round_trip_ms, 16, ticks).and_then(|it| it.into_iter().max())
    });
    assert!(worst.iter().all(|worst| *worst < Some(5)), "it held them for {worst:?} ticks");
}

/// This liar falls before the first command is sent, since its blocks run ahead of the clock and so are late
/// for their first ticks. `censoring.rs` has one that is punctual.
#[test]
fn a_leader_that_takes_none_of_an_agencys_commands_is_replaced() {
    let answered = [1, 2, 3].map(|f| waits(f, 50, 16, 4).map(|waits| waits.len()));
    assert!(!answered.contains(&Some(0)), "answered, with the liar still leading: {answered:?}");
}
