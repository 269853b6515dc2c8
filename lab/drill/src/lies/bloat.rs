//! Wears out servers with commands that are all valid. The liar's agency fills every region within
//! its reach with large vehicles that cross a border in every tick, and with people who turn in
//! every tick. They go on after the liar has gone.

use std::collections::BTreeSet;

use baton_protocol::*;

use super::{
    strategy::{Scene, Strategy},
    wire::Letter,
};

/// Each region gets one list this often. That is about four times a small world's command budget.
const PERIOD_TICKS: u32 = 4;
const SHUTTLES_IN_A_LIST: u32 = 16;
const FIDGETS_IN_A_LIST: u32 = 400;

#[derive(Default)]
pub(super) struct Bloat {
    last_tick: Tick,
}

/// The regions where the liar has a seat, and their neighbours.
fn within_reach(world: &World, me: ServerId) -> BTreeSet<RegionId> {
    let with_neighbours = |region| world.neighbours(region).iter().copied().chain([region]);
    world.edition().hosted_by(me).flat_map(with_neighbours).collect()
}

/// It goes to and fro between two points that are a millimetre apart.
fn patrol(kind: Kind, at: Point, other: Point, attributes: Attributes) -> Spawn {
    Spawn::unlabelled(kind, at, 30_000, Plan::Patrol(at, other), attributes)
}

fn fidget(bounds: Rect) -> Spawn {
    let beside = bounds.clamp(Point { x: bounds.min.x + 1, ..bounds.min });
    patrol(Kind::Person, bounds.min, beside, Attributes::default())
}

fn shuttle(bounds: Rect, neighbour: Rect) -> Spawn {
    let inside = bounds.clamp(neighbour.min);
    patrol(Kind::Vehicle, inside, neighbour.clamp(inside), [7; ATTRIBUTE_BYTES_MAX][..].into())
}

impl Bloat {
    /// One list of spawns. Lists alternate between shuttles, which cross a border in every tick,
    /// and fidgets, which turn in every tick. Each list of shuttles uses the region's next border.
    fn list(scene: &Scene, region: RegionId, tick: Tick) -> Commands {
        let (world, agency) = (&scene.signer.world, scene.signer.agency);
        let (bounds, turn) = (world.region(region).bounds, (tick.0 / PERIOD_TICKS) as usize);
        let neighbour = world.neighbours(region).iter().cycle().nth(turn / 2 % 64);
        let (spawn, count) = match neighbour.filter(|_| turn.is_multiple_of(2)) {
            Some(to) => (shuttle(bounds, world.region(*to).bounds), SHUTTLES_IN_A_LIST),
            None => (fidget(bounds), FIDGETS_IN_A_LIST),
        };
        let command = |n| {
            // A liar that has been restarted must not give another command the same number.
            let number = u64::from(tick.0) << 32 | u64::from(region.0) << 16 | u64::from(n);
            let (valid_from, valid_until) = (tick, tick.plus(COMMAND_LIFETIME_TICKS_MAX));
            let order = Order::Spawn(Box::new(spawn.clone()));
            Command { number, after: None, valid_from, valid_until, order }
        };
        let count = count.min(world.edition().agency(agency).quotas.commands_max);
        // No other liar, and no other fault of this one, uses the same client.
        let client = ClientId(!(u64::from(scene.signer.me.0) << 32 | scene.order.fault as u64));
        Commands { region, agency, client, tick, list: (0..count).map(command).collect() }
    }
}

impl Strategy for Bloat {
    fn beat(&mut self, scene: &mut Scene, _: u64) {
        let (tick, signer) = (scene.tick.next(), scene.signer);
        if std::mem::replace(&mut self.last_tick, tick) == tick {
            return;
        }
        for region in within_reach(&signer.world, signer.me) {
            if u32::from(region.0) % PERIOD_TICKS == tick.0 % PERIOD_TICKS {
                let signed = signer.sign_commands(Self::list(scene, region, tick));
                let request = encode(&Request::Commands(vec![signed]));
                for server in signer.world.edition().group(region) {
                    scene.enqueue(Letter::Request(*server, request.clone()));
                }
            }
        }
    }
}
