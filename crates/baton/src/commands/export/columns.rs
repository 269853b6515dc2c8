//! The columns of an export, which are the same in every format.

use anyhow::Result;
use baton_protocol::Label;
use baton_setup::metres;

use super::row::Row;

/// A file that is being written.
pub trait Sink {
    fn write(&mut self, rows: &[Row]) -> Result<()>;
    fn finish(self: Box<Self>) -> Result<()>;
}

#[derive(Clone, Copy)]
pub struct Column {
    pub name: &'static str,
    pub values: Values,
    /// Whether every row has a value.
    pub is_required: bool,
}

/// How a column's value is found. `None` is null.
#[derive(Clone, Copy)]
pub enum Values {
    Small(fn(&Row) -> Option<i32>),
    Integer(fn(&Row) -> Option<i64>),
    /// Microseconds of Unix time.
    Time(fn(&Row) -> Option<i64>),
    Real(fn(&Row) -> Option<f64>),
    Text(for<'a> fn(&'a Row) -> Option<&'a str>),
    Bytes(for<'a> fn(&'a Row) -> Option<&'a [u8]>),
    /// 0 for the longitude, and 1 for the latitude.
    Degrees(usize),
    Geometry,
}

const MOMENT: [Column; 4] = [
    required("tick", Values::Integer(|row| Some(row.moment.tick.0.into()))),
    optional("time", Values::Time(|row| row.moment.unix_us)),
    optional("estimated_time", Values::Time(|row| row.moment.estimated_us)),
    required("exercise_s", Values::Real(|row| Some(row.moment.exercise_s))),
];

const EVENT: [Column; 3] = [
    required("event", Values::Text(|row| Some(row.event.as_ref()?.name))),
    optional("neighbour", Values::Small(|row| Some(row.event.as_ref()?.neighbour?.0.into()))),
    optional("detail", Values::Text(|row| row.event.as_ref()?.detail.as_deref())),
];

const ENTITY: &[Column] = &[
    // This is not called `id`, because GDAL takes a property of that name for the feature's own id,
    // which must not repeat.
    required(
        "entity",
        Values::Integer(|row| Some(row.subject.as_ref()?.entity.id.0.cast_signed())),
    ),
    required("kind", Values::Text(|row| Some(row.subject.as_ref()?.kind))),
    required("agency", Values::Text(|row| row.agency)),
    required("region", Values::Small(|row| Some(row.region.0.into()))),
    required("lon", Values::Degrees(0)),
    required("lat", Values::Degrees(1)),
    required("x_m", Values::Real(|row| Some(metres(row.subject.as_ref()?.position.x)))),
    required("y_m", Values::Real(|row| Some(metres(row.subject.as_ref()?.position.y)))),
    required("hops", Values::Integer(|row| Some(row.subject.as_ref()?.entity.hops.into()))),
    required("status", Values::Text(|row| Some(row.subject.as_ref()?.status))),
    optional("aboard", Values::Integer(|row| Some(row.subject.as_ref()?.aboard?.0.cast_signed()))),
    required("attributes", Values::Bytes(|row| Some(&row.subject.as_ref()?.entity.attributes))),
    required("geometry", Values::Geometry),
    required("vx_mps", Values::Real(|row| Some(metres(row.subject.as_ref()?.velocity.x)))),
    required("vy_mps", Values::Real(|row| Some(metres(row.subject.as_ref()?.velocity.y)))),
    optional("key", Values::Text(|row| row.subject.as_ref()?.entity.extras.key.as_deref())),
    optional("name", Values::Text(|row| row.subject.as_ref()?.name.as_deref())),
    optional("type", Values::Text(|row| label(row)?.r#type.as_deref())),
    required("priority", Values::Text(|row| Some(label(row)?.priority.word()))),
    optional("tags", Values::Text(|row| row.subject.as_ref()?.tags.as_deref())),
    required("commander", Values::Text(|row| Some(row.subject.as_ref()?.commander))),
];

fn label<'a>(row: &'a Row) -> Option<&'a Label> {
    Some(&row.subject.as_ref()?.entity.extras.label)
}

const fn required(name: &'static str, values: Values) -> Column {
    Column { name, values, is_required: true }
}

const fn optional(name: &'static str, values: Values) -> Column {
    Column { name, values, is_required: false }
}

pub fn columns(of_events: bool) -> Vec<Column> {
    // An event may have no entity.
    let entity =
        ENTITY.iter().map(|it| Column { is_required: it.is_required && !of_events, ..*it });
    MOMENT.into_iter().chain(EVENT.into_iter().filter(|_| of_events)).chain(entity).collect()
}
