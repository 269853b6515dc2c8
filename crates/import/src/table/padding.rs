//! Whether a workbook shows more of a number than its value, as in the call signs `007`, `7.10` and `Engine 8`.

/// By its format in Excel, of which the first section is for positive numbers.
pub fn is_padded_by(format: &str, number: f64) -> bool {
    let format = visible_part(format.split(';').next().unwrap_or_default());
    if format.eq_ignore_ascii_case("general") {
        return false;
    }
    let text = number.abs().to_string();
    let parts = |text| str::split_once(text, '.').unwrap_or((text, ""));
    let ((whole_format, decimal_format), (whole, decimals)) = (parts(&format), parts(&text));
    format.contains(|it| !"0#?,.@".contains(it))
        || whole_format.matches('0').count() > whole.len()
        || decimal_format.matches('0').count() > decimals.len()
}

/// A format without its spaces, colours and locales. `_` and `*` make room with the next character.
fn visible_part(format: &str) -> String {
    let (mut rest, mut visible) = (format.chars(), String::new());
    while let Some(next) = rest.next() {
        match next {
            '_' => _ = rest.next(),
            '*' | '\\' => visible.extend(rest.next().filter(|it| *it != ' ').map(|_| next)),
            '[' => {
                let code = String::from_iter(rest.by_ref().take_while(|it| *it != ']'));
                let currency = code.strip_prefix('$').and_then(|it| it.split('-').next());
                visible.push_str(currency.unwrap_or_default());
            }
            ' ' => {}
            _ => visible.push(next),
        }
    }
    visible
}

/// By the text that OpenDocument stores beside the value.
pub fn is_padded_in(shown: &str, value: &str) -> bool {
    let digits = |text: &str| text.matches(char::is_numeric).count();
    shown != value && (digits(shown) > digits(value) || shown.contains(char::is_alphabetic))
}

#[cfg(test)]
mod tests {
    use super::is_padded_by;

    #[test]
    fn a_colour_a_locale_or_a_space_adds_nothing_to_a_number() {
        let comma = r#"_(* #,##0_);_(* \(#,##0\);_(* "-"_);_(@_)"#;
        for plain in ["[$-409]General", "[Blue]0", "General_)", r"0\ ", r"@\ ", "?", comma] {
            assert!(!is_padded_by(plain, 7.0), "{plain}");
        }
        for padded in ["[Blue]000", "0.0_)", r"\E0", r"\00", "*00", "[$€-407]0", r#""Engine "0"#]
        {
            assert!(is_padded_by(padded, 7.0), "{padded}");
        }
    }
}
