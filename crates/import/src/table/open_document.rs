//! How an OpenDocument sheet shows its cells. The library that reads their values does not tell.

use std::{
    collections::BTreeSet,
    error::Error,
    io::{self, Cursor},
};

use calamine::Dimensions;
use quick_xml::{
    Reader, XmlVersion,
    events::{BytesStart, Event},
};
use zip::ZipArchive;

use super::padding::is_padded_in;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

#[derive(Default)]
pub struct Looks {
    pub merged: Vec<Dimensions>,
    /// Each run of equal cells that hold a time, and the text that they show.
    pub times: Vec<(Dimensions, String)>,
    /// The row and column of each formula that has neither a value nor a text, not even an empty one.
    pub bare_formulas: Vec<(u32, u32)>,
    /// Each run of equal cells that show more than their number.
    pub padded: Vec<Dimensions>,
    /// The row and column of each number that is stored with a decimal point or an exponent.
    pub floats: BTreeSet<(u32, u32)>,
}

pub fn looks_of(workbook: &[u8], sheet: &str) -> Result<Looks> {
    let mut archive = ZipArchive::new(Cursor::new(workbook))?;
    let xml = io::read_to_string(archive.by_name("content.xml")?)?;
    let mut reader = Reader::from_str(&xml);
    reader.config_mut().expand_empty_elements = true;
    let mut looks = Looks::default();
    // The present element stands for `rows` equal rows.
    let (mut row, mut rows, mut column) = (0_u32, 0, 0_u32);
    // The merged cells that reach this row.
    let mut open = Vec::<Dimensions>::new();
    loop {
        let tag = match reader.read_event()? {
            Event::Start(tag) => tag,
            Event::Eof => return Ok(looks),
            _ => continue,
        };
        match tag.name().as_ref() {
            "table:table" if attribute(&tag, "table:name")?.as_deref() != Some(sheet) => {
                reader.read_to_end(tag.name())?;
            }
            "table:table-row" => {
                (row, column) = (row.saturating_add(rows), 0);
                rows = count(&tag, "table:number-rows-repeated")?;
                open.retain(|merged| merged.end.0 >= row);
            }
            "table:table-cell" | "table:covered-table-cell" => {
                let columns = count(&tag, "table:number-columns-repeated")?;
                let area = |rows: u32, columns: u32| Dimensions {
                    start: (row, column),
                    end: (row.saturating_add(rows - 1), column.saturating_add(columns - 1)),
                };
                let down = count(&tag, "table:number-rows-spanned")?;
                let across = count(&tag, "table:number-columns-spanned")?;
                let shown = shown_text(&mut reader)?;
                // pandas writes merges that are too long, and programs disagree on what those show.
                let has_value = tag.name().as_ref() == "table:table-cell"
                    && (shown.as_ref().is_some_and(|text| !text.trim().is_empty())
                        || attribute(&tag, "office:value")?.is_some());
                if has_value && open.iter().any(|merged| merged.contains(row, column)) {
                    return Err(format!(
                        "row {} has a value of its own where a merged cell lies over it. Save it \
                         without merged cells, which in pandas is merge_cells=False",
                        row.saturating_add(1)
                    )
                    .into());
                }
                let merged = (down.max(across) > 1).then(|| area(down, across));
                looks.merged.extend(merged);
                open.extend(merged);
                let is_bare = shown.is_none() && attribute(&tag, "office:value-type")?.is_none();
                if is_bare && attribute(&tag, "table:formula")?.is_some() {
                    looks.bare_formulas.push((row, column));
                }
                if let Some(value) = attribute(&tag, "office:value")? {
                    let is_padded = shown.as_ref().is_some_and(|it| is_padded_in(it, &value));
                    looks.padded.extend(is_padded.then(|| area(rows.max(1), columns)));
                    looks.floats.extend(value.contains(['.', 'e']).then_some((row, column)));
                }
                if attribute(&tag, "office:time-value")?.is_some() {
                    looks.times.push((area(rows.max(1), columns), shown.unwrap_or_default()));
                }
                column = column.saturating_add(columns);
            }
            _ => {}
        }
    }
}

/// Reads to the end of a cell. A comment on it is no part of what it shows.
fn shown_text(reader: &mut Reader<&[u8]>) -> Result<Option<String>> {
    let (mut shown, mut depth) = (None::<String>, 1);
    while depth > 0 {
        match reader.read_event()? {
            Event::Start(tag) if tag.name().as_ref().starts_with("text:") => {
                shown.get_or_insert_default();
                depth += 1;
            }
            Event::Start(tag) => _ = reader.read_to_end(tag.name())?,
            Event::Text(text) => *shown.get_or_insert_default() += &text,
            Event::End(_) | Event::Eof => depth -= 1,
            _ => {}
        }
    }
    Ok(shown)
}

pub fn attribute(tag: &BytesStart, name: &str) -> Result<Option<String>> {
    let Some(attribute) = tag.try_get_attribute(name)? else { return Ok(None) };
    Ok(Some(attribute.normalized_value(XmlVersion::Implicit1_0)?.into()))
}

fn count(tag: &BytesStart, name: &str) -> Result<u32> {
    Ok(attribute(tag, name)?.map_or(Ok(1), |text| text.parse())?.max(1))
}
