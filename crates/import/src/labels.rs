//! The columns that give an entity its label.

use std::str::FromStr;

use baton_protocol::{Label, LabelError, LabelParts, Name};

use crate::{Cell, Row};

pub fn label_of(row: &Row) -> Result<Label, String> {
    let name = row.text("name")?;
    let shortened = || Name::in_bytes(name.as_bytes());
    let name = match (Name::unless_blank(&name), row.cell("attributes")) {
        // Its attributes will have the whole of it, so a long one loses nothing by being shortened.
        (Err(LabelError::Length { .. }), Cell::Empty) if shortened().is_some() => shortened(),
        (parsed, _) => parsed.map_err(|why| format!("name: {why}"))?,
    };
    let tags = match row.cell("tags") {
        Cell::List(tags) => parse("tags", &tags.join(","))?,
        _ => match printed_list(&row.text("tags")?) {
            Some(tags) => parse("tags", &tags.join(","))?,
            None => part(row, "tags")?.unwrap_or_default(),
        },
    };
    let (r#type, priority) = (part(row, "type")?, part(row, "priority")?.unwrap_or_default());
    Ok(LabelParts { name, r#type, priority, tags }.into())
}

/// The items of `['a', 'b']`, which is how pandas writes a list into CSV.
fn printed_list(text: &str) -> Option<Vec<&str>> {
    let items = text.strip_prefix('[')?.strip_suffix(']')?.split_terminator(',');
    items.map(|it| it.trim().strip_prefix(['\'', '"'])?.strip_suffix(['\'', '"'])).collect()
}

fn part<T: FromStr<Err = LabelError>>(row: &Row, column: &str) -> Result<Option<T>, String> {
    row.has(column).then(|| parse(column, &row.text(column)?)).transpose()
}

fn parse<T: FromStr<Err = LabelError>>(column: &str, text: &str) -> Result<T, String> {
    text.parse()
        .map_err(|why| format!("{column}: {why}. If the column means something else, rename it"))
}
