//! Which entities an export is about.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use baton_audit::Owned;
use baton_client::LabelFilter;
use baton_protocol::{AgencyId, EntityId, Kind, Point, Rect, RegionId, World};
use baton_setup::Projection;

use crate::{
    connection::agency_named,
    labels::LabelChoice,
    parse::{self, RegionList},
};

#[derive(clap::Args)]
#[command(next_help_heading = "Choosing (a row must pass all that are given)")]
pub struct Choice {
    /// Only these kinds: person, vehicle, aircraft or fire
    #[arg(long = "kind", value_name = "KIND", value_delimiter = ',', value_parser = parse::kind)]
    kinds: Vec<Kind>,
    /// Only these entities
    #[arg(long = "entity", value_name = "ID", value_delimiter = ',')]
    entities: Vec<EntityId>,
    /// Only what these agencies own or command
    #[arg(long = "agency", value_name = "NAME", value_delimiter = ',')]
    agencies: Vec<String>,
    /// Only what these regions own, such as 0-7,12
    #[arg(long, value_name = "LIST")]
    regions: Option<RegionList>,
    /// Only what is in this box, in degrees
    #[arg(long, value_name = "WEST,SOUTH,EAST,NORTH", allow_hyphen_values = true, value_parser = sides)]
    bbox: Option<[f64; 4]>,
    /// The same, in metres from the world's south-west corner
    #[arg(long, value_name = "X0,Y0,X1,Y1", allow_hyphen_values = true, value_parser = sides)]
    #[arg(conflicts_with = "bbox")]
    bbox_m: Option<[f64; 4]>,
    #[command(flatten)]
    label: LabelChoice,
}

/// An empty list passes everything.
pub struct Filter {
    kinds: Vec<Kind>,
    entities: BTreeSet<EntityId>,
    agencies: Vec<AgencyId>,
    areas: Vec<Rect>,
    label: LabelFilter,
    /// Those that can own an entity that passes.
    pub regions: BTreeSet<RegionId>,
}

fn sides(text: &str) -> Result<[f64; 4], &'static str> {
    let number = |text: &str| text.trim().parse().ok().filter(|it: &f64| it.is_finite());
    let sides = text.split(',').map(number).collect::<Option<Vec<_>>>();
    sides.and_then(|it| it.try_into().ok()).ok_or("expected four numbers: west,south,east,north")
}

impl Choice {
    pub fn filter(&self, world: &World) -> Result<Filter> {
        let in_degrees = self.bbox.map(|sides| to_metres(world, sides)).transpose()?;
        let areas = in_degrees.into_iter().flatten().chain(self.bbox_m).map(to_rect);
        let areas = areas.collect::<Result<Vec<_>>>()?;
        let regions = self.regions.as_ref().map(|list| list.of(world)).transpose()?;
        let mut regions = regions.unwrap_or_else(|| world.region_ids().collect());
        let is_in_view = |bounds| areas.is_empty() || areas.iter().any(|it| it.overlaps(bounds));
        regions.retain(|it| is_in_view(&world.region(*it).bounds));
        ensure!(!regions.is_empty(), "the box is outside the regions that are exported");
        let agencies = self.agencies.iter().map(|name| agency_named(world, name.trim()));
        Ok(Filter {
            kinds: self.kinds.clone(),
            entities: self.entities.iter().copied().collect(),
            agencies: agencies.collect::<Result<_>>()?,
            areas,
            label: self.label.filter(),
            regions,
        })
    }
}

/// The box as given, and a whole turn to either side, since it or the world may lie across the date line.
fn to_metres(world: &World, [west, south, east, north]: [f64; 4]) -> Result<[[f64; 4]; 3]> {
    let is_on_earth = west.abs().max(east.abs()) <= 180.0 && south.abs().max(north.abs()) <= 90.0;
    ensure!(is_on_earth, "--bbox takes longitude before latitude, in degrees");
    let east = if west > 0.0 && east < 0.0 { east + 360.0 } else { east };
    let (projection, [origin, _]) = (Projection::new(world.origin()), world.origin());
    let [_, y0] = projection.east_north([origin, south]);
    let [degree, y1] = projection.east_north([origin + 1.0, north]);
    let x = |longitude: f64| (longitude - origin) * degree;
    Ok([-360.0, 0.0, 360.0].map(|turn| [x(west + turn), y0, x(east + turn), y1]))
}

fn to_rect(metres @ [west, south, east, north]: [f64; 4]) -> Result<Rect> {
    ensure!(
        west < east && south < north,
        "a box goes from its south-west corner to its north-east"
    );
    let [x0, y0, x1, y1] = metres.map(|metres| (metres * 1e3).round() as i32);
    Ok(Rect { min: Point { x: x0, y: y0 }, max: Point { x: x1, y: y1 } })
}

impl Filter {
    pub fn entities(&self) -> Option<&BTreeSet<EntityId>> {
        Some(&self.entities).filter(|ids| !ids.is_empty())
    }

    /// An `agency` that an event names takes the place of the entity's.
    pub fn passes(
        &self,
        Owned { entity, commander, position, .. }: &Owned,
        agency: Option<AgencyId>,
    ) -> bool {
        (self.kinds.is_empty() || self.kinds.contains(&entity.kind))
            && self.entities().is_none_or(|ids| ids.contains(&entity.id))
            && [entity.agency, *commander].iter().any(|it| self.passes_agency(agency.or(Some(*it))))
            && (self.areas.is_empty() || self.areas.iter().any(|it| it.contains(*position)))
            && self.label.admits(entity)
    }

    /// For an event that is about a whole region, or about an agency there.
    pub fn passes_without_entity(&self, agency: Option<AgencyId>) -> bool {
        self.kinds.is_empty()
            && self.entities.is_empty()
            && self.label.is_empty()
            && self.passes_agency(agency)
    }

    fn passes_agency(&self, agency: Option<AgencyId>) -> bool {
        self.agencies.is_empty() || agency.is_some_and(|it| self.agencies.contains(&it))
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::{Charter, testing::Fixture};

    use super::*;

    #[test]
    fn a_box_has_both_sides_of_a_world_that_lies_across_the_date_line() {
        let at_the_line = |charter: &mut Charter| charter.origin = [179.99, -16.8];
        let world = Fixture::with(1, 1, 1, |_, _| Vec::new(), at_the_line).world;
        let passed = |west, east| {
            let pieces = to_metres(&world, [west, -17.0, east, -16.0]).unwrap();
            [179.995, 180.0, -179.995].map(|lon| {
                let point = Projection::new(world.origin()).point([lon, -16.795]).unwrap();
                pieces.iter().any(|it| to_rect(*it).unwrap().contains(point))
            })
        };
        assert_eq!(passed(-180.0, 180.0), [true; 3]);
        assert_eq!(passed(179.0, -179.0), [true; 3]);
        assert_eq!(passed(-179.999, 179.999), [true, false, true]);
        assert_eq!(passed(-179.999, -179.0), [false, false, true]);
        assert_eq!(passed(179.0, 179.999), [true, false, false]);
        assert_eq!(passed(-10.0, 10.0), [false; 3]);
    }
}
