//! The Rust client: spawns a truck, routes it into the next region, and watches the handoff.
//!
//! Usage: `handoff FOLDER`, where the folder is that of a running world.

use std::{env, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use baton_client::{Blocks, Client};
use baton_protocol::{
    Action, EntityId, Event, Kind, Order, Party, Plan, Point, Rect, RegionId, Spawn, Tick, Verdict,
};
use baton_setup::WorldFolder;

const TIMEOUT: Duration = Duration::from_secs(60);
/// Distances are in millimetres, so this is 100 m a second.
const SPEED: u32 = 100_000;

fn main() -> Result<()> {
    let folder = WorldFolder::new(env::args_os().nth(1).context("usage: handoff FOLDER")?);
    let world = Arc::new(folder.read_world()?);
    let agency = *folder.own_agencies(&world).first().context("the folder has no agency's key")?;
    let client = Client::connect(world.clone(), &folder.read_key(&world, Party::Agency(agency))?)?;

    let source = RegionId(0);
    let destination = *world.neighbours(source).first().context("the world has only one region")?;
    let [start, goal] = [source, destination].map(|region| centre(world.region(region).bounds));

    let attributes = b"Engine 7"[..].into();
    let spawn = Spawn::unlabelled(Kind::Vehicle, start, 0, Plan::Stop, attributes);
    let (truck, born) = apply(&client, Order::Spawn(Box::new(spawn)))?;
    println!("tick {born}: spawned {truck} in region {source}");

    // The client checks each block's certificate before it hands the block over.
    let source_blocks = client.subscribe(source, Some(born))?;
    let destination_blocks = client.subscribe(destination, Some(born))?;
    let plan = Plan::Route(Arc::new(vec![goal]));
    apply(&client, Order::Entity(truck, Action::Drive { speed: SPEED, plan }))?;

    let released = |event: &Event| matches!(event, Event::Released { id, .. } if *id == truck);
    println!("tick {}: released by region {source}", wait_for(&source_blocks, released)?);

    let arrived =
        |event: &Event| matches!(event, Event::Arrived { entity, .. } if entity.id == truck);
    println!("tick {}: accepted by region {destination}", wait_for(&destination_blocks, arrived)?);

    let settled = |event: &Event| matches!(event, Event::Settled { id, verdict: Verdict::Accept, .. } if *id == truck);
    println!("tick {}: settled in region {source}", wait_for(&source_blocks, settled)?);
    Ok(())
}

/// Sends a command, and returns the entity that it took effect on and the tick at which it did.
fn apply(client: &Client, order: Order) -> Result<(EntityId, Tick)> {
    let (_, reply) = client.send(order)?;
    let answer = reply.wait_for(TIMEOUT)?;
    Ok((answer.result?.context("the answer names no entity")?, answer.tick))
}

/// Reads a region's blocks until one has the event, and returns the event's tick.
fn wait_for(blocks: &Blocks, is_wanted: impl Fn(&Event) -> bool) -> Result<Tick> {
    loop {
        if let Some((tick, _)) = blocks.next(TIMEOUT)?.events().find(|(_, it)| is_wanted(it)) {
            return Ok(tick);
        }
    }
}

fn centre(Rect { min, max }: Rect) -> Point {
    Point { x: min.x.midpoint(max.x), y: min.y.midpoint(max.y) }
}
