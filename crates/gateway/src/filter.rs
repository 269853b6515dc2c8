//! Which entities a reader wants, and so which regions must be read.

use std::{collections::BTreeSet, sync::Arc};

use baton_client::LabelFilter;
use baton_protocol::*;
use baton_setup::metres;
use baton_shapes::ShapeSet;

use crate::{
    api::{self, incoming, labels},
    error::{Error, Result},
    seen::Seen,
    vicinity::Vicinity,
};

/// What the mirror files an entity under. It never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Class {
    kind: Kind,
    agency: AgencyId,
}

impl Class {
    pub fn of(entity: &Entity) -> Self {
        Self { kind: entity.kind, agency: entity.agency }
    }
}

#[derive(Clone, Debug)]
pub struct Filter {
    /// The wanted area, clipped to the world, so it may be empty.
    pub area: Rect,
    /// The only ones to read, in rising order.
    pub regions: Vec<RegionId>,
    pub kinds: Kinds,
    /// Empty for all.
    agencies: Vec<AgencyId>,
    pub id: Option<EntityId>,
    label: LabelFilter,
    /// That agency's entities whose keys begin so do not pass.
    pub hidden_keys: Option<(AgencyId, Arc<str>)>,
    vicinity: Option<Vicinity>,
}

impl Filter {
    /// One that names shapes or a distance must be made by a `Question`.
    pub fn new(world: &World, given: Option<api::Filter>) -> Result<Self> {
        let given = given.unwrap_or_default();
        if given.shapes.is_some() || given.near.is_some() || given.within_m.is_some() {
            return Err(Error::invalid("a watch or a density takes no shapes, near or within_m"));
        }
        let area = given.area.map_or(Ok(world.bounds()), |given| area(world, &given))?;
        let named = given.regions.iter().map(|number| incoming::region(world, "regions", *number));
        let named: Vec<_> = named.collect::<Result<_>>()?;
        let is_wanted = |region: &RegionId| {
            (named.is_empty() || named.contains(region))
                && !area.is_empty()
                && world.region(*region).bounds.overlaps(&area)
        };
        let kinds = match given.kinds.as_slice() {
            [] => Kinds::from_iter(Kind::ALL),
            kinds => kinds.iter().map(|n| incoming::kind("kinds", *n)).collect::<Result<_>>()?,
        };
        let agencies = given.agencies.iter().map(|name| incoming::agency(world, "agencies", name));
        Ok(Self {
            area,
            regions: world.region_ids().filter(is_wanted).collect(),
            kinds,
            agencies: agencies.collect::<Result<_>>()?,
            id: None,
            label: labels::filter(&given)?,
            hidden_keys: None,
            vicinity: None,
        })
    }

    /// Passes whatever has this id in these regions.
    pub fn only(world: &World, id: EntityId, regions: &BTreeSet<RegionId>) -> Self {
        Self { regions: regions.iter().copied().collect(), id: Some(id), ..Self::all(world) }
    }

    pub fn of_agency(world: &World, agency: AgencyId) -> Self {
        Self { agencies: vec![agency], ..Self::all(world) }
    }

    /// For a reader of these regions' shapes, who needs no neighbour's verdict.
    pub fn of_no_entity(world: &World, regions: &[RegionId]) -> Self {
        Self { regions: regions.into(), kinds: Kinds::default(), ..Self::all(world) }
    }

    pub fn all(world: &World) -> Self {
        let (regions, kinds) = (world.region_ids().collect(), Kinds::from_iter(Kind::ALL));
        let (agencies, id, label, hidden_keys, vicinity) = Default::default();
        Self { area: world.bounds(), regions, kinds, agencies, id, label, hidden_keys, vicinity }
    }

    /// Keeps to the vicinity, and to the regions under it.
    pub fn narrow(&mut self, world: &World, vicinity: Vicinity) {
        let (Rect { min, max }, round) = (self.area, vicinity.bounds());
        let cut = |at: Point| Point { x: at.x.clamp(min.x, max.x), y: at.y.clamp(min.y, max.y) };
        let area = Rect { min: cut(round.min), max: cut(round.max) };
        let is_under = |it: Rect| !area.is_empty() && area.overlaps(&it) && vicinity.may_meet(it);
        self.regions.retain(|region| is_under(world.region(*region).bounds));
        (self.area, self.vicinity) = (area, Some(vicinity));
    }

    pub fn shapes(&self) -> Option<&ShapeSet> {
        if let Some(Vicinity::Shapes(set)) = &self.vicinity { Some(set) } else { None }
    }

    pub fn tests_labels(&self) -> bool {
        !self.label.is_empty()
    }

    pub fn is_by_class_and_area(&self) -> bool {
        let Self { id, label, hidden_keys, vicinity, .. } = self;
        id.is_none() && label.is_empty() && hidden_keys.is_none() && vicinity.is_none()
    }

    /// It passes only entities with one of these names, if there are any.
    pub fn names(&self) -> &[Name] {
        &self.label.names
    }

    pub fn classes(&self) -> ClassChoice {
        let agencies = BTreeSet::from_iter(self.agencies.iter().copied());
        ClassChoice { kinds: self.kinds, agencies: Vec::from_iter(agencies) }
    }

    /// Whether all that it can pass is [notable](Entity::is_notable).
    pub fn passes_only_notable(&self) -> bool {
        let LabelFilter { types, tags, min_priority, .. } = &self.label;
        self.kinds.iter().all(|kind| kind == Kind::Aircraft)
            || !types.is_empty()
            || !tags.is_empty()
            || *min_priority > Some(Priority::Normal)
    }

    pub fn reads(&self, region: RegionId) -> bool {
        self.regions.binary_search(&region).is_ok()
    }

    pub fn wants(&self, class: Class) -> bool {
        self.kinds.contains(class.kind)
            && (self.agencies.is_empty() || self.agencies.contains(&class.agency))
    }

    /// Whether an entity of this class that keeps within `reach` can pass.
    pub fn may_pass(&self, class: Class, reach: Rect) -> bool {
        self.wants(class) && reach.overlaps(&self.area)
    }

    /// Whether the entity passes if it is in the area.
    pub fn admits(&self, entity: &Entity) -> bool {
        self.admits_but_for_label(entity) && self.label.admits(entity)
    }

    /// This holds for all copies of an entity or for none, so it may be asked before the newest is chosen.
    pub fn admits_but_for_label(&self, entity: &Entity) -> bool {
        self.wants(Class::of(entity))
            && self.id.is_none_or(|id| id == entity.id)
            && !self.hidden_keys.as_ref().is_some_and(|(agency, prefix)| {
                entity.agency == *agency
                    && entity.extras.key.as_deref().is_some_and(|key| key.starts_with(&**prefix))
            })
    }

    pub fn passes(&self, seen: &Seen) -> bool {
        self.admits(&seen.entity) && self.covers(seen.position)
    }

    pub fn covers(&self, point: Point) -> bool {
        self.area.contains(point) && self.vicinity.as_ref().is_none_or(|it| it.contains(point))
    }

    /// Whether an entity can enter or leave the area without leaving this region.
    pub fn cuts(&self, region: Rect) -> bool {
        !self.area.contains(region.min) || !self.area.widened().contains(region.max)
    }

    pub fn spans_at_most(&self, most: usize) -> Result<()> {
        match self.regions.len() {
            count if count <= most => Ok(()),
            count => Err(Error::invalid(format!(
                "that is {count} regions, and the most is {most}: give a smaller area"
            ))),
        }
    }
}

fn area(world: &World, given: &api::Area) -> Result<Rect> {
    let corner =
        |field, place: Option<api::Place>| incoming::position(world, field, place.as_ref());
    let [mut west, south] = corner("area.south_west", given.south_west)?;
    let [mut east, north] = corner("area.north_east", given.north_east)?;
    let lon = |place: Option<api::Place>| place.and_then(|place| place.lon);
    // A box that goes from an eastern longitude to a western one crosses the date line.
    let width = |(from, to)| if from > 0.0 && to < 0.0 { to + 360.0 - from } else { to - from };
    let span = lon(given.south_west).zip(lon(given.north_east)).map(width);
    let far = world.bounds().max;
    // A very wide box can cross the meridian opposite the world. Its far corner then wraps round
    // from east of the origin to west of it, or the reverse, so treat that side as unbounded.
    if span.is_some_and(|span| span >= 360.0) {
        (west, east) = (f64::MIN, f64::MAX);
    } else if span.is_some_and(|span| span > 0.0) && west >= east {
        if east > 0.0 && west < metres(far.x) {
            return Err(Error::invalid(
                "area: it goes round the globe, and covers the world in two pieces: ask for each",
            ));
        }
        (west, east) = if east > 0.0 { (f64::MIN, east) } else { (west, f64::MAX) };
    }
    if west >= east || south >= north {
        return Err(Error::invalid("area: give the south-west corner first, then the north-east"));
    }
    let cut = |length: f64, most: i32| (length.clamp(0.0, metres(most)) * 1e3).round() as i32;
    let corner = |x, y| Point { x: cut(x, far.x), y: cut(y, far.y) };
    Ok(Rect { min: corner(west, south), max: corner(east, north) })
}

#[cfg(test)]
mod tests {
    use baton_protocol::testing::Fixture;

    use super::*;

    #[test]
    fn a_wide_box_may_cross_the_date_line() {
        let at_150_east = |charter: &mut Charter| charter.origin = [150.1, -33.5];
        let world = Fixture::with(1, 1, 1, |_, _| Vec::new(), at_150_east).world;
        let corner =
            |lon, lat| Some(api::Place { lon: Some(lon), lat: Some(lat), x_m: None, y_m: None });
        let from = |west, east| {
            area(
                &world,
                &api::Area { south_west: corner(west, -60.0), north_east: corner(east, 0.0) },
            )
        };
        assert_eq!(from(100.0, -20.0).unwrap(), world.bounds());
        assert!(from(160.0, -20.0).unwrap().is_empty());
        assert!(from(160.0, 100.0).is_err());
    }

    #[test]
    fn a_box_that_covers_the_world_in_two_pieces_is_refused() {
        let world = Fixture::with(1, 1, 1, |_, _| Vec::new(), |_| {}).world;
        let [lon, _] = world.origin();
        let corner = |lon, lat| Some(api::Place { lon, lat: Some(lat), x_m: None, y_m: None });
        // It begins east of the world's west edge, and comes round to end just inside that edge.
        let [south_west, inside, beyond] = [(-359.9998, -90.0), (0.0001, 90.0), (-0.0001, 90.0)]
            .map(|(east, lat)| corner(Some(lon + east), lat));
        let to = |north_east| area(&world, &api::Area { south_west, north_east });
        assert!(to(inside).unwrap_err().to_string().contains("two pieces"));
        assert!(!to(beyond).unwrap().is_empty());
    }
}
