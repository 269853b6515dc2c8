//! The columns that give an entity its label.

use std::str::FromStr;

use baton_protocol::{Label, LabelError, LabelParts, Name};
use unicode_normalization::UnicodeNormalization;

use crate::{Cell, Row, printed_list::printed_list};

pub fn label_of(row: &Row) -> Result<Label, String> {
    let name = composed_if_long(row.text("name")?.into());
    let shortened = || Name::in_bytes(name.as_bytes());
    let name = match (Name::unless_blank(&name), row.cell("attributes")) {
        // Its attributes will have the whole of it, so a long one loses nothing by being shortened.
        (Err(LabelError::Length { .. }), Cell::Empty) if shortened().is_some() => shortened(),
        (parsed, _) => parsed.map_err(|why| format!("name: {why}"))?,
    };
    let tags = match row.cell("tags") {
        Cell::List(tags) => parse("tags", &tags.join(","))?,
        _ => match printed_list(&row.text("tags")?) {
            Some(tags) => parse("tags", &tags.map_err(|why| format!("tags: {why}"))?.join(","))?,
            None => part(row, "tags")?.unwrap_or_default(),
        },
    };
    let (r#type, priority) = (part(row, "type")?, part(row, "priority")?.unwrap_or_default());
    Ok(LabelParts { name, r#type, priority, tags }.into())
}

/// Some programs save each accent as a character of its own, which must not make a name too long. Other
/// names are left as they are, since composing also replaces the rarer forms of some Chinese characters.
fn composed_if_long(name: String) -> String {
    match name.parse::<Name>() {
        Err(LabelError::Length { .. }) => name.nfc().collect(),
        _ => name,
    }
}

fn part<T: FromStr<Err = LabelError>>(row: &Row, column: &str) -> Result<Option<T>, String> {
    row.has(column).then(|| parse(column, &row.text(column)?)).transpose()
}

fn parse<T: FromStr<Err = LabelError>>(column: &str, text: &str) -> Result<T, String> {
    text.parse()
        .map_err(|why| format!("{column}: {why}. If the column means something else, rename it"))
}
