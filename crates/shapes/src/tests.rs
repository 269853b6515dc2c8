//! Shapes from their files to a region's bytes and back.

mod features;
mod places;
mod revisions;

use std::sync::Arc;

use baton_protocol::{AgencyId, RegionId, ShapeChange, Shapes, Tick, World, testing::Fixture};
use serde_json::{Value, json};

use crate::{Atlas, Naming, Shape, drawings, read_geojson};

const US: AgencyId = AgencyId(0);

/// One region of 100 m.
fn world_at(origin: [f64; 2]) -> Arc<World> {
    Fixture::with(1, 1, 1, |_, _| Vec::new(), |charter| charter.origin = origin).world
}

fn shape(name: &str, geometry: Value) -> Shape {
    let feature = json!({"properties": {"name": name}, "geometry": geometry});
    read_geojson(&feature.to_string(), &Naming::default()).unwrap().remove(0)
}

/// A stand-in for that region.
struct Home {
    world: Arc<World>,
    shapes: Shapes,
}

impl Home {
    fn new(world: Arc<World>) -> Self {
        Self { world, shapes: Shapes::default() }
    }

    fn draw(&mut self, agency: AgencyId, shapes: &[Shape]) {
        let change = ShapeChange::Drawn(drawings(&self.world, shapes).unwrap());
        self.shapes.apply(agency, &change, Tick(0));
    }

    fn kept(&self) -> [(RegionId, Shapes); 1] {
        [(RegionId(0), self.shapes.clone())]
    }

    fn atlas(&self) -> Atlas {
        Atlas::new(&self.world, &self.kept())
    }
}
