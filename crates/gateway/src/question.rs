//! A question is a filter that may name shapes. Which regions it needs then depends on its tick.

use std::{collections::BTreeSet, sync::Arc};

use baton_protocol::{RegionId, Tick, World};
use baton_shapes::{Atlas, Choice, ShapeSet, home};

use crate::{
    Gateway,
    api::{self, incoming},
    error::{Error, Result},
    filter::Filter,
    mirror::Picture,
    shapes::{choice, chosen},
    vantage::Vantage,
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
    /// If the question names shapes, their home may be among these.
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

    /// What it means at the atlas's tick.
    pub fn filter_by(&self, world: &World, atlas: &Atlas) -> Result<Filter> {
        let mut filter = self.filter.clone();
        if let Some(choice) = &self.shapes {
            let shapes = chosen(world, atlas, choice)?;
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

    /// Its regions and its shapes, all at one tick: that one, or else now.
    pub async fn exact(&self, gateway: &Gateway, tick: Option<Tick>) -> Result<(Picture, Filter)> {
        let mut regions = self.first_regions(gateway.world());
        loop {
            let (at, mut filter) = (gateway.moment(&regions, tick).await?, self.filter.clone());
            if self.names_shapes() {
                filter = self.filter_by(gateway.world(), &*gateway.atlas_at(at).await?)?;
            }
            if !widen(&mut regions, &filter) {
                return Ok((gateway.picture_at(&filter, at).await?, filter));
            }
        }
    }

    /// The same now, as far as the regions keep up, once they have had time to load.
    pub async fn glance(&self, gateway: &Gateway, vantage: &Vantage) -> Result<Glance> {
        let mut regions = self.first_regions(gateway.world());
        loop {
            let (picture, unheard) = gateway.glance(vantage, &regions).await?;
            let mut filter = self.filter.clone();
            if self.names_shapes() {
                filter = self.filter_by(gateway.world(), &*gateway.atlas_in(&picture).await?)?;
            }
            if !widen(&mut regions, &filter) {
                return Ok(Glance { stale: picture.stale(&regions, &unheard), picture, filter });
            }
        }
    }

    fn first_regions(&self, world: &World) -> Vec<RegionId> {
        if self.names_shapes() { vec![home(world)] } else { self.filter.regions.clone() }
    }
}

/// Adds the filter's regions, and returns whether any was new. Those have had no say yet in what is now.
fn widen(regions: &mut Vec<RegionId>, filter: &Filter) -> bool {
    let all = BTreeSet::from_iter(regions.iter().chain(&filter.regions).copied());
    let has_grown = all.len() > regions.len();
    *regions = Vec::from_iter(all);
    has_grown
}
