//! Reading a query, from a URL or from the command line. What is misspelt is refused, never ignored.

use std::{fmt::Display, str::FromStr};

use axum::{extract::FromRequestParts, http::request::Parts};
use baton_protocol::{Priority, World};
use baton_setup::When;

use crate::{
    api::{self, incoming::within},
    error::{Error, Result},
};

/// A query. Each parameter is taken out as it is read, and none may be left.
pub struct Params {
    unread: Vec<(String, String)>,
    known: Vec<&'static str>,
}

impl Params {
    pub fn parse(query: &str) -> Result<Self> {
        let unread = serde_urlencoded::from_str(query).map_err(Error::invalid)?;
        Ok(Self { unread, known: Vec::new() })
    }

    /// Its values, given one by one, since they may have commas in them.
    pub fn texts(&mut self, name: &'static str) -> Vec<String> {
        self.known.push(name);
        self.unread.extract_if(.., |(key, _)| key == name).map(|(_, text)| text).collect()
    }

    /// Its one value, or else nothing.
    pub fn text(&mut self, name: &'static str) -> Result<String> {
        Ok(at_most_one(name, self.texts(name))?.unwrap_or_default())
    }

    /// Its values, separated by commas or given one by one.
    pub fn list<T: FromStr<Err: Display>>(&mut self, name: &'static str) -> Result<Vec<T>> {
        let given = self.texts(name);
        let read = |text: &str| {
            let problem =
                |error| Error::invalid(format!("{name}: cannot read \"{text}\": {error}"));
            text.trim().parse().map_err(problem)
        };
        given.iter().flat_map(|values| values.split(',')).map(read).collect()
    }

    pub fn one<T: FromStr<Err: Display>>(&mut self, name: &'static str) -> Result<Option<T>> {
        at_most_one(name, self.list(name)?)
    }

    /// The tick that `at` names, as a tick or as exercise time.
    pub fn at(&mut self, world: &World) -> Result<Option<u32>> {
        let tick = self.one::<When>("at")?.map(|when| when.tick_in(world)).transpose();
        Ok(tick.map_err(|why| Error::invalid(format!("at: {why}")))?.map(|tick| tick.0))
    }

    /// The same, where it may also be given as `tick`.
    pub fn tick(&mut self, world: &World) -> Result<Option<u32>> {
        at_most_one("tick or at", self.one("tick")?.into_iter().chain(self.at(world)?).collect())
    }

    pub fn count(&mut self, name: &'static str, most: u32) -> Result<Option<u32>> {
        let check =
            |count: u32| within(name, count.into(), 1.0, most.into(), "in all").map(|_| count);
        self.one(name)?.map(check).transpose()
    }

    pub fn filter(&mut self) -> Result<Option<api::Filter>> {
        let degrees = |lon, lat| Some(api::Place { lon, lat, x_m: None, y_m: None });
        let metres = |x_m, y_m| Some(api::Place { x_m, y_m, lon: None, lat: None });
        let area = |place: fn(_, _) -> _, [west, south, east, north]: [f64; 4]| api::Area {
            south_west: place(Some(west), Some(south)),
            north_east: place(Some(east), Some(north)),
        };
        let area = match (&self.list("bbox")?[..], &self.list("bbox_m")?[..]) {
            ([], []) => None,
            (&[west, south, east, north], []) => Some(area(degrees, [west, south, east, north])),
            ([], &[west, south, east, north]) => Some(area(metres, [west, south, east, north])),
            _ => return Err(Error::invalid("give one bbox or bbox_m, as west,south,east,north")),
        };
        let near = match (&self.list("near")?[..], &self.list("near_m")?[..]) {
            ([], []) => None,
            (&[lon, lat], []) => degrees(Some(lon), Some(lat)),
            ([], &[x, y]) => metres(Some(x), Some(y)),
            _ => return Err(Error::invalid("give one near, as lon,lat, or near_m, as x,y")),
        };
        // An unknown word becomes the unspecified kind, which the filter refuses with a message
        // that lists the valid kinds.
        let kind =
            |word: String| api::Kind::from_str_name(&format!("KIND_{}", word.to_uppercase()));
        let kinds =
            self.list("kind")?.into_iter().map(|word| kind(word).unwrap_or_default().into());
        let (kinds, regions, agencies) =
            (kinds.collect(), self.list("region")?, self.list("agency")?);
        let least = self.one::<Priority>("min_priority")?.map(api::Priority::from);
        Ok(Some(api::Filter {
            area,
            regions,
            kinds,
            agencies,
            names: self.texts("name"),
            search: self.text("search")?,
            types: self.list("type")?,
            tags: self.list("tag")?,
            min_priority: least.unwrap_or_default().into(),
            shapes: self.shapes()?,
            near,
            within_m: self.one("within_m")?,
        }))
    }

    pub fn shapes(&mut self) -> Result<Option<api::ShapeChoice>> {
        let (classes, agencies) = (self.list("shape_class")?, self.list("shape_agency")?);
        let choice = api::ShapeChoice { names: self.texts("shape"), classes, agencies };
        Ok(Some(choice).filter(|it| *it != api::ShapeChoice::default()))
    }

    pub fn finish(self) -> Result<()> {
        let Some((name, _)) = self.unread.first() else { return Ok(()) };
        let known = if self.known.is_empty() { "none".into() } else { self.known.join(", ") };
        Err(Error::invalid(format!("there is no parameter {name} here: there are {known}")))
    }
}

fn at_most_one<T>(name: &str, mut values: Vec<T>) -> Result<Option<T>> {
    if values.len() > 1 {
        return Err(Error::invalid(format!("{name}: give one value")));
    }
    Ok(values.pop())
}

impl<S: Sync> FromRequestParts<S> for Params {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        Self::parse(parts.uri.query().unwrap_or_default())
    }
}
