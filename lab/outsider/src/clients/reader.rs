//! Clients that take snapshots, fetch checkpoints, find entities and collect evidence.

use std::{collections::BTreeSet, time::Duration};

use baton_client::{Client, Error, Handoff};
use baton_protocol::{EntityId, RegionId, Tick};
use rand::{RngExt, seq::IndexedRandom};

use super::Board;
use crate::{
    process::sleep_ms,
    record::{Crossed, Fact, Seen},
    stage::{COMMANDERS, Stage},
};

/// Shorter than an outage, so that some reads have to give up.
const TIMEOUT: Duration = Duration::from_millis(900);

pub fn snapshots(stage: &Stage, board: &Board) {
    let (client, mut dice) = (stage.client(COMMANDERS[1], |_| {}), stage.dice("snapshots"));
    let all: Vec<_> = stage.world.region_ids().collect();
    while board.is_loading() {
        let count = *[1, 1, 2, 3, all.len()].choose(&mut dice).expect("a choice");
        let regions: Vec<_> = all.sample(&mut dice, count).copied().collect();
        let past = stage.tick_due().minus(dice.random_range(0..300));
        snapshot(stage, &client, &regions, dice.random_bool(0.5).then_some(past), TIMEOUT);

        let region = regions[0];
        stage.note(match client.checkpoint(region, past, TIMEOUT).wait() {
            Ok(got) => Fact::Checkpoint {
                region,
                proof: got.proof().cloned(),
                bytes: got.bytes().to_vec(),
            },
            Err(error) => Fact::ReadFailed(error.into()),
        });
        sleep_ms(150);
    }
}

pub fn snapshot(
    stage: &Stage,
    client: &Client,
    regions: &[RegionId],
    asked: Option<Tick>,
    timeout: Duration,
) {
    stage.note(match client.snapshot(regions, asked, timeout).wait() {
        Ok(snapshot) => {
            let by_region = snapshot.regions.into_iter();
            let listed =
                by_region.flat_map(|(r, all)| all.into_iter().map(move |l| Seen::new(r, l)));
            let (regions, tick) = (regions.to_vec(), snapshot.tick);
            Fact::Snapshot { regions, asked, tick, listed: listed.collect() }
        }
        Err(error) => Fact::ReadFailed(error.into()),
    });
}

pub fn searches(stage: &Stage, board: &Board) {
    let (client, mut dice) = (stage.client(COMMANDERS[2], |_| {}), stage.dice("searches"));
    let hot = stage.hot(COMMANDERS[0]);
    let servers: Vec<_> = stage.world.edition().server_ids().collect();
    let mut convicted = BTreeSet::new();
    while board.is_loading() {
        let anyone = stage.entities.choose(&mut dice).expect("a crowd").id;
        for id in [anyone, *hot.choose(&mut dice).expect("hot entities")] {
            stage.note(find(&client, id).unwrap_or_else(|error| Fact::ReadFailed(error.into())));
        }
        let reports = client.status(&servers, TIMEOUT / 3).wait().into_iter().flatten();
        let convictions = reports.filter_map(|(_, report)| report).flat_map(|r| r.convictions);
        for server in convictions.flat_map(|conviction| conviction.servers) {
            if convicted.insert(server) {
                stage.note(Fact::Convicted(server));
            }
        }
        sleep_ms(100);
    }
}

fn find(client: &Client, id: EntityId) -> Result<Fact, Error> {
    let found = client.find(id, TIMEOUT)?;
    let crossed = |handoff: Handoff| Crossed {
        released_at: handoff.released_at,
        accepted_at: handoff.accepted_at,
        release: handoff.release.certified.commit.clone(),
        accept: handoff.accept.certified.commit.clone(),
    };
    let handoffs = client.handoffs(&found, 3, TIMEOUT)?.into_iter().map(crossed).collect();
    let seen = Box::new(Seen::new(found.region, found.listed));
    Ok(Fact::Found { tick: found.tick, seen, handoffs })
}
