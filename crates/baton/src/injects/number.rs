//! A row's number, by which the journal, a cue and `@` know it.

use baton_import::as_shown;

pub const BYTES_MAX: usize = 32;

/// A cue is a file of this name.
pub fn is_valid(text: &str) -> bool {
    let is_plain = text.chars().all(|c| c.is_ascii_alphanumeric() || ".-_".contains(c));
    is_plain && (1..=BYTES_MAX).contains(&text.len())
}

/// Programs write the result of `=1.1+0.1` as 1.2000000000000002, and so may a journal. That is row 1.2.
pub fn normal(text: &str) -> String {
    let printed = text.parse().ok().filter(|number: &f64| number.to_string() == text);
    printed.map_or_else(|| text.into(), |number| as_shown(number).to_string())
}
