//! A list in a cell of text, as programs write one into a table that has no lists.
//!
//! | writer | north and reserve |
//! | --- | --- |
//! | pandas | `['north', 'reserve']`, or so in `()` or `{}`; from an array, `['north' 'reserve']` |
//! | JSON, DuckDB | `["north", "reserve"]`, `[north, reserve]` |
//! | PostgreSQL, GDAL, R | `{north,reserve}`, `(2:north,reserve)`, `c("north", "reserve")` |

/// How those programs print an item that is missing. In quotation marks, these are words.
const NULLS: [&str; 7] = ["None", "null", "NULL", "nan", "NaN", "NA", "<NA>"];
const QUOTES: [char; 2] = ['\'', '"'];

/// Its items, or `None` if the text is not wholly in one pair of brackets.
pub fn printed_list(text: &str) -> Option<Result<Vec<String>, &'static str>> {
    if let Ok(items) = serde_json::from_str::<Vec<Option<String>>>(text) {
        return Some(Ok(items.into_iter().flatten().collect()));
    }
    // pandas prints this in place of the whole list.
    if text == "None" {
        return Some(Ok(Vec::new()));
    }
    let within = |(open, close)| Some((text.strip_prefix(open)?.strip_suffix(close)?, close));
    let pairs = [("[", ']'), ("{", '}'), ("(", ')'), ("c(", ')'), ("set(", ')')];
    let (mut rest, close) = pairs.into_iter().find_map(within)?;
    if let Some((count, items)) = rest.split_once(':').filter(|_| close == ')')
        && count.parse() == Ok(items.split_terminator(',').count())
    {
        // People write a ratio or a map's scale so, as in `(1:100)`.
        let is_ratio = count == "1" && !items.contains(char::is_alphabetic);
        return (!is_ratio).then(|| Ok(items.split_terminator(',').map(String::from).collect()));
    }
    // No program writes one word so, and a person may.
    if close == ')' && !rest.is_empty() && !rest.contains(',') && !rest.starts_with(QUOTES) {
        return None;
    }
    let mut items = Vec::new();
    loop {
        rest = rest.trim_start_matches(|c: char| c == ',' || c.is_whitespace());
        if let Some(after) = after_null(rest) {
            rest = after;
            continue;
        }
        let item = match rest.chars().next() {
            None => return Some(Ok(items)),
            Some(quote) if QUOTES.contains(&quote) => quoted(&rest[1..], quote),
            Some(_) => {
                let (item, after) = rest.split_once(',').unwrap_or((rest, ""));
                // The first bracket ends here, as in `[a], [b]`.
                let open = text.chars().find(|c| "[{(".contains(*c))?;
                if item.find(close).is_some_and(|end| !item[..end].contains(open)) {
                    return None;
                }
                Some((item.into(), after))
            }
        };
        let Some((item, after)) = item else {
            return Some(Err("it is in brackets, and cannot be read as a list: write a, b"));
        };
        items.push(item);
        rest = after;
    }
}

/// What follows a missing item. An array has only spaces between its items.
fn after_null(text: &str) -> Option<&str> {
    let after = NULLS.iter().find_map(|null| text.strip_prefix(null))?;
    let next = after.trim_start();
    let is_item =
        |next: &str| next.starts_with(QUOTES) || NULLS.iter().any(|it| next.starts_with(it));
    (next.is_empty() || next.starts_with(',') || (next != after && is_item(next))).then_some(after)
}

/// The text up to the closing quotation mark, and what follows that.
fn quoted(text: &str, quote: char) -> Option<(String, &str)> {
    let (mut item, mut chars) = (String::new(), text.chars());
    loop {
        match chars.next()? {
            '\\' => item.push(chars.next().filter(|c| *c == '\\' || QUOTES.contains(c))?),
            c if c == quote => break,
            c => item.push(c),
        }
    }
    let after = chars.as_str();
    after.chars().next().is_none_or(|c| c == ',' || c.is_whitespace()).then_some((item, after))
}
