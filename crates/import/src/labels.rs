//! The columns that give an entity its label.

use std::str::FromStr;

use baton_protocol::{Label, LabelError, LabelParts, Name};
use unicode_normalization::UnicodeNormalization;

use crate::{Cell, Row, printed_list::printed_list};

pub fn label_of(row: &Row) -> Result<Label, String> {
    let name = name_of(row)?;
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

/// The whole of it, on one line, and the same however its spaces and accents were saved.
pub fn name_of(row: &Row) -> Result<String, String> {
    Ok(composed(&Vec::from_iter(row.text("name")?.split_whitespace()).join(" ")))
}

/// Some programs save each accent as a character of its own. Composing would also replace the rarer
/// forms of some Chinese characters, which people's names have, so those are kept out of it.
fn composed(text: &str) -> String {
    let is_rare_form = |c| matches!(c, '\u{f900}'..='\u{faff}' | '\u{2f800}'..='\u{2fa1f}');
    let parts = text.split_inclusive(is_rare_form).flat_map(|part| {
        let others = part.trim_end_matches(is_rare_form);
        others.nfc().chain(part[others.len()..].chars())
    });
    parts.collect()
}

fn part<T: FromStr<Err = LabelError>>(row: &Row, column: &str) -> Result<Option<T>, String> {
    row.has(column).then(|| parse(column, &row.text(column)?)).transpose()
}

fn parse<T: FromStr<Err = LabelError>>(column: &str, text: &str) -> Result<T, String> {
    composed(text)
        .parse()
        .map_err(|why| format!("{column}: {why}. If the column means something else, rename it"))
}
