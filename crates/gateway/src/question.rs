//! A question is a filter that may name shapes. Which regions it needs then depends on its tick.

use std::sync::Arc;

use baton_protocol::{RegionId, World};
use baton_shapes::{Atlas, Choice, ShapeSet};

use crate::{
    api::{self, incoming},
    error::{Error, Result},
    filter::Filter,
    mirror::Picture,
    shape_choice::{choice, chosen},
    vicinity::Vicinity,
};

/// Each entity may have to be tested against each of a question's shapes.
const SHAPES_MAX: usize = 4_096;
/// No two places of a world are further apart.
const DISTANCE_M_MAX: f64 = 3e6;

#[derive(Clone)]
pub struct Question {
    /// All but its shapes.
    pub filter: Filter,
    shapes: Option<Choice>,
    within_m: f64,
}

/// What can be had of a question's regions, though some may be stale.
pub struct Glance {
    pub picture: Picture,
    pub filter: Filter,
    /// If the question names shapes, their homes may be among these.
    pub stale: Vec<api::Stale>,
}

impl From<Filter> for Question {
    fn from(filter: Filter) -> Self {
        Self { filter, shapes: None, within_m: 0.0 }
    }
}

impl Question {
    pub fn new(world: &World, given: Option<api::Filter>) -> Result<Self> {
        let mut given = given.unwrap_or_default();
        let (shapes, near, within) =
            (given.shapes.take(), given.near.take(), given.within_m.take());
        let within_m =
            incoming::within("within_m", within.unwrap_or(0.0), 0.0, DISTANCE_M_MAX, "m")?;
        let mut filter = Filter::new(world, Some(given))?;
        match (&shapes, near, within) {
            (None, Some(near), Some(_)) => {
                let centre_m = incoming::position(world, "near", Some(&near))?;
                filter.narrow(world, Vicinity::Circle { centre_m, radius_m: within_m });
            }
            (Some(_), None, _) | (None, None, None) => {}
            (Some(_), Some(_), _) => {
                return Err(Error::invalid("near: give it or shapes, not both"));
            }
            (None, Some(_), None) => return Err(Error::invalid("within_m: near needs it")),
            (None, None, Some(_)) => {
                return Err(Error::invalid("within_m: give near or shapes too"));
            }
        }
        Ok(Self { filter, shapes: shapes.map(|it| choice(world, &it)).transpose()?, within_m })
    }

    pub fn names_shapes(&self) -> bool {
        self.shapes.is_some()
    }

    /// The regions that may keep its shapes.
    pub fn homes(&self, world: &World) -> Vec<RegionId> {
        self.shapes.as_ref().map_or(Vec::new(), |choice| choice.homes(world))
    }

    /// What it means at the atlas's tick. The atlas lacks the shapes of the `missing` homes.
    pub fn filter_by(&self, world: &World, atlas: &Atlas, missing: &[RegionId]) -> Result<Filter> {
        let mut filter = self.filter.clone();
        if let Some(choice) = &self.shapes {
            let shapes = chosen(world, atlas, choice, missing)?;
            if shapes.len() > SHAPES_MAX {
                return Err(Error::invalid(format!(
                    "that is {} shapes, and the most is {SHAPES_MAX}: choose by class or agency",
                    shapes.len()
                )));
            }
            let set = ShapeSet::new(world, shapes, self.within_m);
            filter.narrow(world, Vicinity::Shapes(Arc::new(set)));
        }
        Ok(filter)
    }
}
