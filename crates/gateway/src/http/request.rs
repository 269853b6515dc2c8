//! Reading a request's query and body. What is misspelt is refused, never ignored.

use std::{fmt::Display, str::FromStr};

use axum::{
    body::Bytes,
    extract::{FromRequest, FromRequestParts, Request},
    http::{StatusCode, header::CONTENT_TYPE, request::Parts},
};
use serde::de::DeserializeOwned;

use crate::{
    api::{self, incoming::within},
    commands::REQUEST_BYTES_MAX,
    error::{Code, Error, Result},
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

    /// Its values, separated by commas or given one by one.
    fn list<T: FromStr<Err: Display>>(&mut self, name: &'static str) -> Result<Vec<T>> {
        self.known.push(name);
        let given = Vec::from_iter(self.unread.extract_if(.., |(key, _)| key == name));
        let read = |text: &str| {
            let problem =
                |error| Error::invalid(format!("{name}: cannot read \"{text}\": {error}"));
            text.trim().parse().map_err(problem)
        };
        given.iter().flat_map(|(_, values)| values.split(',')).map(read).collect()
    }

    pub fn one<T: FromStr<Err: Display>>(&mut self, name: &'static str) -> Result<Option<T>> {
        let mut values = self.list(name)?;
        if values.len() > 1 {
            return Err(Error::invalid(format!("{name}: give one value")));
        }
        Ok(values.pop())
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
        // An unknown word becomes the unspecified kind, which the filter refuses by listing them all.
        let kind =
            |word: String| api::Kind::from_str_name(&format!("KIND_{}", word.to_uppercase()));
        let kinds =
            self.list("kind")?.into_iter().map(|word| kind(word).unwrap_or_default().into());
        let (kinds, regions, agencies) =
            (kinds.collect(), self.list("region")?, self.list("agency")?);
        Ok(Some(api::Filter { area, regions, kinds, agencies }))
    }

    pub fn finish(self) -> Result<()> {
        let Some((name, _)) = self.unread.first() else { return Ok(()) };
        let known = if self.known.is_empty() { "none".into() } else { self.known.join(", ") };
        Err(Error::invalid(format!("there is no parameter {name} here: there are {known}")))
    }
}

impl<S: Sync> FromRequestParts<S> for Params {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        Self::parse(parts.uri.query().unwrap_or_default())
    }
}

/// A JSON body.
pub struct Payload<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for Payload<T> {
    type Rejection = Error;

    async fn from_request(request: Request, state: &S) -> Result<Self> {
        // No page can send this type to another site without asking first, and none is told yes.
        let content_type = request.headers().get(CONTENT_TYPE);
        if !content_type.is_some_and(|value| value.as_bytes().starts_with(b"application/json")) {
            return Err(Code::NotJson.because("send the header Content-Type: application/json"));
        }
        let bytes = Bytes::from_request(request, state).await.map_err(|problem| {
            if problem.status() == StatusCode::PAYLOAD_TOO_LARGE {
                return Code::TooLarge.because(format!("send at most {REQUEST_BYTES_MAX} bytes"));
            }
            Error::invalid(problem.body_text())
        })?;
        let mut json = serde_json::Deserializer::from_slice(&bytes);
        let value = serde_path_to_error::deserialize(&mut json).map_err(Error::invalid)?;
        json.end().map_err(Error::invalid)?;
        Ok(Self(value))
    }
}
