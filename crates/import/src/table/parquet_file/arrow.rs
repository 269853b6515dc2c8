//! The schema that Arrow's writers keep in a Parquet file, for what Parquet's own cannot say.

use std::collections::BTreeMap;

use base64::{Engine, prelude::BASE64_STANDARD};
use polars_arrow_format::ipc::{self, planus::ReadAsRoot};
use serde_json::Value;

/// Each map is by column.
#[derive(Default)]
pub struct Arrow {
    /// A duration is stored as a bare count. These are the counts in a second.
    pub durations: BTreeMap<String, f64>,
    /// The coordinate systems of GeoArrow's geometries.
    pub systems: BTreeMap<String, Value>,
}

impl Arrow {
    /// `None` if it is damaged.
    pub fn read(encoded: &str) -> Option<Self> {
        let bytes = BASE64_STANDARD.decode(encoded).ok()?;
        // A marker and a length come before the message.
        let message = bytes.strip_prefix(&[0xff; 4]).unwrap_or(&bytes).get(4..)?;
        let message = ipc::MessageRef::read_as_root(message).ok()?;
        let ipc::MessageHeaderRef::Schema(schema) = message.header().ok()?? else { return None };
        let mut arrow = Self::default();
        for field in schema.fields().ok()?? {
            arrow.add(field.ok()?)?;
        }
        Some(arrow)
    }

    fn add(&mut self, field: ipc::FieldRef) -> Option<()> {
        let name = field.name().ok()?.unwrap_or_default();
        // A type that the library does not know is not a duration.
        if let Ok(Some(ipc::TypeRef::Duration(duration))) = field.type_() {
            let per_second = match duration.unit().ok()? {
                ipc::TimeUnit::Second => 1.0,
                ipc::TimeUnit::Millisecond => 1e3,
                ipc::TimeUnit::Microsecond => 1e6,
                ipc::TimeUnit::Nanosecond => 1e9,
            };
            self.durations.insert(name.into(), per_second);
        }
        let metadata = |key| {
            let mut pairs = field.custom_metadata().ok()??.iter().flatten();
            pairs.find(|pair| pair.key().ok() == Some(Some(key)))?.value().ok()?
        };
        if metadata("ARROW:extension:name").is_some_and(|it| it.starts_with("geoarrow."))
            && let Some(json) = metadata("ARROW:extension:metadata").filter(|it| !it.is_empty())
        {
            let crs = serde_json::from_str::<Value>(json).ok()?["crs"].clone();
            // Some writers put PROJJSON inside a string.
            let inner = crs.as_str().and_then(|it| serde_json::from_str(it).ok());
            self.systems.insert(name.into(), inner.filter(Value::is_object).unwrap_or(crs));
        }
        Some(())
    }
}
