//! A GeoJSON file's features, each with the line on which it begins.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    mem,
    path::Path,
};

use baton_setup::FileError;
use serde::Deserialize;
use serde_json::{Map, Value, value::RawValue};

use super::{Cell, ColumnsRead, Layout, Take, crs, error_at, header::Header};

/// Features need not have the same properties. So many sets of them are remembered at once.
const HEADERS_MAX: usize = 256;

#[derive(Deserialize)]
struct Collection<'a> {
    #[serde(default)]
    crs: Value,
    #[serde(borrow)]
    features: Vec<&'a RawValue>,
}

#[derive(Deserialize)]
struct Feature {
    #[serde(default)]
    crs: Value,
    #[serde(default)]
    geometry: Value,
    properties: Option<Map<String, Value>>,
}

/// By whether a feature has a geometry, and the names of its properties.
type Headers<'a> = BTreeMap<(bool, Vec<String>), Header<'a>>;

pub fn read(path: &Path, layout: &Layout, take: Take) -> Result<ColumnsRead, FileError> {
    let text = super::source::read_text(path)?;
    let Collection { crs, features } = serde_json::from_str(&text).map_err(|error| {
        let problem = format!("is not a FeatureCollection: {}", without_place(&error));
        error_at(path, error.line(), problem)
    })?;
    crs::check(&crs).map_err(|problem| FileError::new(path, problem))?;
    let (mut read, mut headers) = (ColumnsRead::new(path), Headers::new());
    let (mut line, mut counted) = (1, 0);
    let mut has_columns = features.is_empty();
    for raw in features {
        let start = raw.get().as_ptr().addr() - text.as_ptr().addr();
        line += text[counted..start].matches('\n').count();
        counted = start;
        has_columns |=
            give(raw, line, layout, &mut headers, take).map_err(|it| error_at(path, line, it))?;
        if headers.len() == HEADERS_MAX {
            mem::take(&mut headers).values().for_each(|header| header.add_to(&mut read));
        }
    }
    headers.values().for_each(|header| header.add_to(&mut read));
    if has_columns { Ok(read) } else { Err(FileError::new(path, layout.no_header())) }
}

/// Says whether it is the first with its set of properties, and that has the needed columns.
fn give<'a>(
    raw: &RawValue,
    line: usize,
    layout: &'a Layout,
    headers: &mut Headers<'a>,
    take: Take,
) -> Result<bool, String> {
    let Feature { crs, geometry, properties } =
        serde_json::from_str(raw.get()).map_err(|error| without_place(&error))?;
    crs::check(&crs)?;
    let has_geometry = !geometry.is_null();
    let geometry = has_geometry.then(|| ("geometry".into(), geometry));
    let (names, values): (Vec<_>, Vec<_>) =
        geometry.into_iter().chain(properties.into_iter().flatten()).unzip();
    let mut is_header = false;
    let header = match headers.entry((has_geometry, names)) {
        Entry::Occupied(known) => known.into_mut(),
        Entry::Vacant(new) => {
            let header = Header::new(layout, new.key().1.clone(), has_geometry.then_some(0))?;
            is_header = layout.is_header(header.names.iter().map(String::as_str));
            new.insert(header)
        }
    };
    header
        .give((Some(line), None), |place| Cell::from_json(&values[place]), take)
        .map(|()| is_header)
}

/// The parser counts its lines from the start of the feature, which would mislead.
pub fn without_place(error: &serde_json::Error) -> String {
    let text = error.to_string();
    text.rsplit_once(" at line ").map_or(&*text, |(problem, _)| problem).into()
}
