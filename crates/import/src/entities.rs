//! From the rows of an agency's files to its entities. `docs/files.md` lists the columns.

use std::{collections::BTreeMap, path::Path};

use baton_protocol::{
    ATTRIBUTE_BYTES_MAX, Agency, AgencyId, Attributes, Holding, Kind, Plan, Point, RegionId,
    SPEED_MAX, Spawn, Tick, WAYPOINTS_MAX, WORLD_SIDE_MM_MAX, World,
};
use baton_setup::{Entrant, FileError, Projection, heading, metres, millimetres};
use serde::Deserialize;
use serde_json::Value;

use crate::{
    Cell, Column, ColumnsRead, Layout, Lookalike, Row,
    exported::Exported,
    labels::{label_of, name_of},
    places::{GEOMETRY, LAT, LON, Place},
    read_table,
};

const DAY_S: f64 = 86_400.0;
const DEPART_S_MAX: f64 = 20.0 * DAY_S;
/// A goal that is this near the end of its line says the same thing.
const SAME_PLACE_M: f64 = 1.0;

/// Such as `depart_min`, which is in another unit, or `departure`, which may be in any.
const LIKE_DEPART: Lookalike = Lookalike {
    name: |name| {
        let is_word = |word| ["depart", "departs", "departure", "departing"].contains(&word);
        name.split('_').any(is_word) || strsim::osa_distance(name, "depart_s") <= 1
    },
    cell: |cell| !cell.is_missing(),
    unnamed_cell: |_| false,
    advice: "if this says when it leaves, give that in seconds and name the column depart_s. If \
             not, add an empty column depart_s",
};

const LAYOUT: Layout = Layout {
    columns: &[
        GEOMETRY,
        LON,
        LAT,
        Column::new("x_m"),
        Column::new("y_m"),
        Column::new("to_lon").or(&["to_longitude", "to_long", "to_lng"]),
        Column::new("to_lat").or(&["to_latitude"]),
        Column::new("to_x_m"),
        Column::new("to_y_m"),
        Column::new("kind"),
        Column::new("agency"),
        Column::new("name").label(),
        Column::new("type").label(),
        Column::new("priority").text(),
        Column::new("tags").label(),
        Column::new("attributes"),
        Column::new("plan"),
        Column::new("speed_mps").or(&["speed_m_s"]),
        Column::new("depart_s").seconds(DEPART_S_MAX).beware_of(LIKE_DEPART),
        Column::new("heading_deg"),
        Column::new("turn_s").seconds(DAY_S),
        Column::new("radius_m"),
        // Those of an export, which are only looked at.
        Column::new("tick").text().may_repeat(),
        Column::new("exercise_s").text().may_repeat(),
        Column::new("entity").text().may_repeat(),
        Column::new("vx_mps").text().may_repeat(),
        Column::new("vy_mps").text().may_repeat(),
        Column::new("aboard").text().may_repeat(),
        Column::new("key").text().may_repeat(),
    ],
    needs: &[&["kind", "geometry"], &["kind", "lon", "lat"], &["kind", "x_m", "y_m"]],
    is_row: |row| kind_of(row).is_ok(),
    others: None,
};

/// Gathers one agency's entities, as far as its quotas allow.
pub struct Importer<'a> {
    world: &'a World,
    agency: &'a Agency,
    projection: Projection,
    holdings: BTreeMap<RegionId, Holding>,
    entrants: Vec<Entrant>,
}

impl<'a> Importer<'a> {
    pub fn new(world: &'a World, agency: AgencyId) -> Self {
        let (agency, projection) =
            (world.edition().agency(agency), Projection::new(world.origin()));
        Self { world, agency, projection, holdings: BTreeMap::new(), entrants: Vec::new() }
    }

    /// After an error it has the entities of the rows before the bad one.
    pub fn read(&mut self, path: &Path) -> Result<ColumnsRead, FileError> {
        let mut exported = Exported::default();
        let mut read =
            read_table(path, &LAYOUT, |row| exported.add(row).and_then(|()| self.add(row)))?;
        read.caveat = (!exported.is_empty()).then(|| exported.to_string());
        Ok(read)
    }

    fn add(&mut self, row: &Row) -> Result<(), String> {
        let (ours, named) = (&self.agency.name, row.text("agency")?);
        let is_ours = match self.world.edition().agency_named(&named) {
            Some(_) => named == *ours,
            None => named.is_empty() || named.eq_ignore_ascii_case(ours),
        };
        if !is_ours {
            return Err(format!("agency: {ours} cannot load an entity of {named}"));
        }
        let (kind, places) = (kind_of(row)?, self.places(row)?);
        let (at, plan) = (places[0], self.plan(row, &places)?);
        let speed = row.number("speed_mps", 0.0..=f64::from(SPEED_MAX) / 1e3)?;
        let speed = speed.map_or(0, |speed| (speed * 1e3).round() as u32);
        if speed == 0 && plan != Plan::Stop {
            return Err("speed_mps: every plan but stop needs a speed".into());
        }
        let departs =
            Tick(row.seconds("depart_s", 0.0..=DEPART_S_MAX)?.map_or(0, |s| self.ticks(s)));
        let spawn =
            Spawn { kind, at, speed, plan, attributes: attributes_of(row)?, label: label_of(row)? };

        let region = self.world.region_at(at).expect("the regions tile the world");
        let holding = self.holdings.entry(region).or_default();
        *holding =
            holding.plus(Holding::of_one_with(&spawn.plan, &spawn.attributes, &spawn.extras()));
        if let Some(quota) = self.agency.quotas.exceeded_by(*holding) {
            return Err(format!("this takes {ours} over its {} in region {region}", quota.name()));
        }
        self.entrants.push(Entrant { spawn, departs });
        Ok(())
    }

    pub fn finish(self) -> Vec<Entrant> {
        self.entrants
    }

    /// Where it starts, and then any other points of its line.
    fn places(&self, row: &Row) -> Result<Vec<Point>, String> {
        let in_metres = |lon_lat| self.projection.east_north(lon_lat);
        let mut places = Vec::from_iter(row.geometry()?.into_iter().map(in_metres));
        if places.is_empty() {
            let start = Place::START.read(row, &self.projection)?;
            places.push(start.ok_or("it needs a geometry, lon and lat, or x_m and y_m")?);
        }
        match (&places[..], Place::GOAL.read(row, &self.projection)?) {
            ([_], Some(goal)) => places.push(goal),
            ([.., [x, y]], Some([east, north])) if (x - east).hypot(y - north) > SAME_PLACE_M => {
                return Err("its line ends at one place, and its goal is another".into());
            }
            _ => {}
        }
        places.into_iter().map(|place| self.inside(place)).collect()
    }

    fn inside(&self, [east, north]: [f64; 2]) -> Result<Point, String> {
        let bounds = self.world.bounds();
        let point = millimetres(east).zip(millimetres(north)).map(|(x, y)| Point { x, y });
        point.filter(|point| bounds.contains(*point)).ok_or_else(|| {
            let [width, height] = [bounds.max.x, bounds.max.y].map(metres);
            format!(
                "it has a place {east:.0} m east and {north:.0} m north of the origin, outside the \
                 world of {width} m by {height} m"
            )
        })
    }

    fn plan(&self, row: &Row, places: &[Point]) -> Result<Plan, String> {
        let given = row.text("plan")?.to_lowercase();
        let mut settings =
            [("heading_deg", "coast"), ("turn_s", "wander"), ("radius_m", "orbit")].into_iter();
        let name = match settings.find(|(column, _)| row.has(column)) {
            _ if row.has("plan") => &given,
            Some((column, plan)) => {
                return Err(format!("{column}: only the plan {plan} uses it, so name a plan"));
            }
            None if places.len() > 1 => "route",
            None => "stop",
        };
        let lacks = |column: &str| format!("{column}: the plan {name} needs it");
        let needed = |column, range| row.number(column, range)?.ok_or_else(|| lacks(column));
        Ok(match (name, places) {
            ("stop", [_]) => Plan::Stop,
            ("coast", [_]) => Plan::Coast(heading(needed("heading_deg", -360.0..=360.0)?)),
            ("wander", [_]) => {
                let turn_s =
                    row.seconds("turn_s", 0.001..=DAY_S)?.ok_or_else(|| lacks("turn_s"))?;
                Plan::Wander { turn_ticks: self.ticks(turn_s) }
            }
            ("goto" | "route", [_, goal]) => Plan::Goto(*goal),
            ("route", [_, waypoints @ ..]) if (2..=WAYPOINTS_MAX).contains(&waypoints.len()) => {
                Plan::Route(waypoints.to_vec().into())
            }
            ("patrol", [home, far]) => Plan::Patrol(*far, *home),
            ("orbit", [_, centre]) => {
                let radius = needed("radius_m", 0.0..=metres(WORLD_SIDE_MM_MAX))?;
                Plan::Orbit { centre: *centre, radius: (radius * 1e3).round() as u32 }
            }
            _ => {
                return Err(format!(
                    "plan: {name} does not fit {} places. Stop, coast and wander take a point; \
                     goto, patrol and orbit a line of two; and route a line with up to \
                     {WAYPOINTS_MAX} waypoints",
                    places.len()
                ));
            }
        })
    }

    fn ticks(&self, seconds: f64) -> u32 {
        (seconds * f64::from(self.world.tick_hz())).ceil() as u32
    }
}

fn kind_of(row: &Row) -> Result<Kind, String> {
    let kind = Kind::deserialize(Value::from(row.text("kind")?.to_lowercase()));
    kind.map_err(|_| "kind: must be person, vehicle, aircraft or fire".into())
}

/// A row with none carries its name there too, for the programs that read it there.
fn attributes_of(row: &Row) -> Result<Attributes, String> {
    let bytes = match row.cell("attributes") {
        Cell::Empty => name_of(row)?.into_bytes(),
        Cell::Bytes(bytes) => bytes.clone(),
        _ => hex::decode(&*row.text("attributes")?)
            .map_err(|_| "attributes: must be bytes, in hex. For text, use the column name")?,
    };
    let fits = bytes.len() <= ATTRIBUTE_BYTES_MAX;
    fits.then(|| bytes[..].into())
        .ok_or_else(|| format!("an entity carries at most {ATTRIBUTE_BYTES_MAX} bytes"))
}
