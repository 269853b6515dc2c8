//! Rounds that fail on and around a block that takes a checkpoint, while what the region remembers expires.

use baton_protocol::*;
use baton_region::Region;
use bytes::Bytes;

use crate::land::*;

/// Of checkpoints. One of each thing is made in every tick of a period, so that each phase is met.
const PERIOD: u32 = 7;

fn queue(land: &mut Land, to: RegionId, client: u64, order: Order) {
    let command = land.command(order);
    land.queue(to, 0, client, &command);
}

fn queue_shapes(land: &mut Land, order: ShapeOrder) {
    let home = land.fixture.world.home_of_shapes(AgencyId(0));
    queue(land, home, 1, Order::Shapes(AgencyId(0), order.into()));
}

fn queue_steps(land: &mut Land, to: RegionId, steps: Vec<KeyStep>) {
    queue(land, to, 2, Order::Bulletin(to, Bulletin { steps, reports: Vec::new() }.into()));
}

fn key(n: u32) -> KeyDigest {
    format!("car {n}").parse::<EntityKey>().unwrap().digest()
}

/// A drawing that takes one upload, and the rest of it.
fn drawing(n: u32) -> (Bytes, Bytes) {
    let shape = (ShapeKey::of(&n.to_string()), vec![n as u8; UPLOAD_BYTES].into());
    let mut upload = Bytes::from(encode(&Drawings::from_iter([shape])));
    let rest = upload.split_off(UPLOAD_BYTES);
    (upload, rest)
}

fn story() -> Land {
    let mut land = Land::new(&[entity(Kind::Vehicle, metres(10, 10), Plan::Stop)]);
    for n in 0..PERIOD {
        queue_shapes(&mut land, ShapeOrder::Upload(drawing(n).0));
        let unbind = KeyStep::Unbind { key: key(n), id: None, revives_from: Tick(n + 1) };
        queue_steps(&mut land, key(n).home(4), vec![unbind]);
        queue_steps(&mut land, B, vec![KeyStep::Reserve]);
        for client in 0..5 {
            queue(
                &mut land,
                A,
                u64::from(10 + 5 * n + client),
                Order::Entity(FIRST, Action::Steer(NORTH)),
            );
        }
        queue(&mut land, A, 3, Order::Entity(FIRST, Action::Drive { speed: 0, plan: Plan::Stop }));
        land.run(1);
    }
    land.run_unchecked(COMMAND_LIFETIME_TICKS_MAX - 2 * PERIOD);
    for tick in 0..4 * PERIOD {
        for n in 0..PERIOD {
            queue_steps(&mut land, key(n).home(4), vec![KeyStep::LookUp(key(n))]);
            queue_steps(&mut land, B, vec![KeyStep::Find(EntityId::new(B, n))]);
        }
        // Some are drawn just in time, and some just too late.
        if let Some(n) = tick.checked_sub(PERIOD - 3).filter(|it| it % 2 == 0 && it / 2 < PERIOD) {
            let (upload, rest) = drawing(n / 2);
            queue_shapes(
                &mut land,
                ShapeOrder::Draw { uploads: [Upload::hash_of(&upload)].into(), rest },
            );
        }
        land.run(1);
    }
    land
}

fn stage(region: &mut Region, step: &Step) {
    assert_eq!(region.stage(Seat(0), &block([step.inputs.clone()])).as_ref(), Ok(&step.staged));
}

#[test]
fn rounds_that_fail_around_checkpoints_change_nothing_while_keys_and_uploads_expire() {
    let land = story();
    let home = land.fixture.world.home_of_shapes(AgencyId(0));
    let drawn = land.seen(home, |it| matches!(it, Event::Revised(..)).then_some(())).len();
    assert!((1..PERIOD as usize).contains(&drawn), "{drawn} uploads lasted");
    let unborn =
        |it: &Event| matches!(it, Event::Replied { reply: RowReply::Unborn, .. }).then_some(());
    assert!((1..(4 * PERIOD * PERIOD) as usize).contains(&land.seen(B, unborn).len()));

    for (steps, id) in land.history.iter().zip([A, B, C, D]) {
        let mut region = restore(&land.fixture, id, &land.fixture.genesis[id.index()]);
        for (n, step) in steps.iter().enumerate().take(steps.len() - 3) {
            let ticks =
                |from: usize| block(steps[from..from + 2].iter().map(|it| it.inputs.clone()));
            // A rival reaches a tick further, is pinned with a block on top, and loses.
            region.stage(Seat(1), &ticks(n)).unwrap();
            assert!(region.pin());
            region.stage(Seat(1), &ticks(n + 2)).unwrap();
            region.unpin();
            // The true block commits under one that then loses, or under the true next one.
            stage(&mut region, step);
            assert!(region.pin());
            match n % 2 {
                0 => drop(region.stage(Seat(1), &ticks(n + 1)).unwrap()),
                _ => stage(&mut region, &steps[n + 1]),
            }
            let checkpoint = region.commit().checkpoint.map(|capture| capture.encode().1);
            assert!(checkpoint == step.checkpoint, "region {id}, after tick {n}");
        }
    }
}
