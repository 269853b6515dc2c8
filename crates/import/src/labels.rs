//! The columns that give an entity its label.

use std::str::FromStr;

use baton_protocol::{Label, LabelError, LabelParts, Name};

use crate::{Cell, Row};

pub fn label_of(row: &Row) -> Result<Label, String> {
    let name = row.text("name")?;
    let name = match row.cell("attributes") {
        // Its attributes will have the whole of it, so a long one loses nothing by being shortened.
        Cell::Empty => Name::in_bytes(name.as_bytes()),
        _ => Name::unless_blank(&name).map_err(|why| format!("name: {why}"))?,
    };
    let tags = match row.cell("tags") {
        Cell::List(tags) => parse("tags", &tags.join(","))?,
        _ => part(row, "tags")?.unwrap_or_default(),
    };
    let (r#type, priority) = (part(row, "type")?, part(row, "priority")?.unwrap_or_default());
    Ok(LabelParts { name, r#type, priority, tags }.into())
}

fn part<T: FromStr<Err = LabelError>>(row: &Row, column: &str) -> Result<Option<T>, String> {
    row.has(column).then(|| parse(column, &row.text(column)?)).transpose()
}

fn parse<T: FromStr<Err = LabelError>>(column: &str, text: &str) -> Result<T, String> {
    text.parse()
        .map_err(|why| format!("{column}: {why}. If the column means something else, rename it"))
}
