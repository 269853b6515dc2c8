//! What one agency can make a region take in from its four neighbours under the default quotas:
//! `cargo run --release -p baton-region --example influx`.
//!
//! The agency holds all the bytes that it may in the middle region of a 3 x 3 grid, and in each of
//! the four beside it. Their entities all head for the middle, are refused, and wait there.

#![expect(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::{mem, sync::Arc, time::Instant};

use baton_protocol::{testing::Fixture, *};
use baton_region::*;

const HZ: u32 = 20;
const MIDDLE: RegionId = RegionId(4);

fn crowd(region: RegionId, bounds: Rect, quotas: Quotas, attribute_bytes: usize) -> Vec<Entity> {
    let (x, y) = match region.0 {
        1 => (0, 1),
        3 => (1, 0),
        4 => (0, 0),
        5 => (-1, 0),
        7 => (0, -1),
        _ => return Vec::new(),
    };
    let half = Fixture::REGION_SIDE_MM / 2;
    let at = Point { x: bounds.min.x + half + x * 49_500, y: bounds.min.y + half + y * 49_500 };
    let entity = Entity {
        speed: 20_000,
        plan: if region == MIDDLE { Plan::Stop } else { Plan::Coast(Velocity { x, y }) },
        attributes: vec![7; attribute_bytes][..].into(),
        ..Entity::still(Kind::Person, AgencyId(0), at)
    };
    let count = quotas.held_bytes_max / Holding::of(&entity).bytes as u32;
    vec![StandardRules::set_off(entity, Tick(0), HZ); count.min(quotas.entities_max) as usize]
}

fn measure(quotas: Quotas, attribute_bytes: usize) {
    let populate = |region, bounds| crowd(region, bounds, quotas, attribute_bytes);
    let Fixture { world, genesis, .. } =
        Fixture::with(3, 3, 1, populate, |charter| charter.agencies[0].quotas = quotas);
    let restore = |id: RegionId| {
        Region::restore(world.clone(), Arc::new(StandardRules), id, &genesis[id.index()]).unwrap()
    };
    let mut regions = Vec::from_iter(world.region_ids().map(restore));
    let mut next = vec![TickInputs::default(); regions.len()];
    for (name, seconds) in [("spending its savings", 10), ("then", 20), ("for ever", 30)] {
        let (mut taken, mut events, mut busy) = (0, 0, 0.0);
        for _ in 0..seconds * HZ {
            let inputs = Vec::from_iter(next.iter_mut().map(mem::take));
            for (region, tick) in regions.iter_mut().zip(inputs) {
                let batches: usize = tick.batches.iter().map(|(_, batch)| batch.size()).sum();
                let (inputs, start) = (
                    Inputs { ticks: vec![tick], rejoins: Vec::new(), amending: None },
                    Instant::now(),
                );
                let staged = region.stage(Seat(0), &inputs).unwrap();
                for (to, _, sent) in region.commit().sent {
                    next[to.index()].batches.extend(sent.into_iter().map(|it| (region.id(), it)));
                }
                if region.id() == MIDDLE {
                    (taken, events) = (taken + batches, events + staged.changes.len());
                    busy += start.elapsed().as_secs_f64();
                }
            }
        }
        let [taken, log] = [taken, 2 * taken + events].map(|it| it as f64 / 1e6 / seconds as f64);
        print!("{attribute_bytes} bytes each, {name}, {seconds} s: takes in {taken:.2} MB/s, ");
        println!("log {log:.2} MB/s, {:.3} cores", busy / f64::from(seconds));
    }
}

fn main() {
    for attribute_bytes in [0, ATTRIBUTE_BYTES_MAX] {
        measure(Quotas::DEFAULT, attribute_bytes);
    }
}
