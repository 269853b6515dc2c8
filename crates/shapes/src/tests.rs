//! A stand-in for the home region, and the tests that use it.

mod features;
mod ledger;
mod places;

use std::sync::Arc;

use baton_protocol::{AgencyId, Entity, EntityId, Order, Tick, World, testing::Fixture};
use serde_json::{Value, json};

use crate::{
    Atlas, Naming, Revision, Shape, is_piece,
    piece::{Attempt, Header},
    read_geojson,
};

const US: AgencyId = AgencyId(0);

/// One region of 100 m.
fn world_at(origin: [f64; 2]) -> Arc<World> {
    Fixture::with(1, 1, 1, |_, _| Vec::new(), |charter| charter.origin = origin).world
}

fn shape(name: &str, geometry: Value) -> Shape {
    let feature = json!({"properties": {"name": name}, "geometry": geometry});
    read_geojson(&feature.to_string(), &Naming::default()).unwrap().remove(0)
}

struct Home {
    world: Arc<World>,
    tick: Tick,
    pieces: Vec<Arc<Entity>>,
    issued: u64,
}

impl Home {
    fn new(world: Arc<World>) -> Self {
        Self { world, tick: Tick(0), pieces: Vec::new(), issued: 0 }
    }

    fn attempt(&mut self, ticks: u32) -> Attempt {
        self.issued += 1;
        Attempt { nonce: self.issued.into(), deadline: self.tick.plus(ticks) }
    }

    fn spawn(&mut self, agency: AgencyId, order: Order) {
        let Order::Spawn(spawn) = order else { panic!("{order:?}") };
        self.issued += 1;
        let (id, born, attributes) = (EntityId(self.issued), self.tick, spawn.attributes);
        let piece = Entity { id, born, attributes, ..Entity::still(spawn.kind, agency, spawn.at) };
        assert!(is_piece(&piece) && piece.attributes.len() <= baton_protocol::ATTRIBUTE_BYTES_MAX);
        self.pieces.push(piece.into());
    }

    fn revise(&mut self, agency: AgencyId, revision: &Revision) {
        let attempt = self.attempt(0);
        revision.parts(attempt).for_each(|part| self.spawn(agency, part));
        self.spawn(agency, Header::Commit(attempt).spawn(&[]));
    }

    fn draw(&mut self, agency: AgencyId, shapes: &[Shape]) {
        self.revise(agency, &Revision::drawing(&self.world, shapes).unwrap());
    }

    fn atlas(&self) -> Atlas {
        Atlas::new(&self.world, &self.pieces)
    }
}
