//! Whether a workbook shows more of a number than its value, as in the call signs `007`, `7.10` and `Engine 8`.

/// By its format in Excel, of which the first section is for positive numbers, unless it has a condition.
pub fn is_padded_by(format: &str, number: f64) -> bool {
    let format = visible_part(format.split(';').find(|it| is_for(it, number)).unwrap_or_default());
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

/// Whether the number meets the section's condition, such as `[>=100]`, if it has one.
fn is_for(section: &str, number: f64) -> bool {
    section.split('[').skip(1).filter_map(|it| it.split_once(']')).all(|(code, _)| {
        let bound = code.trim_start_matches(['<', '=', '>']);
        let signs = &code[..code.len() - bound.len()];
        match bound.trim().parse::<f64>() {
            Ok(bound) if !signs.is_empty() => {
                let relations =
                    [('<', number < bound), ('=', number == bound), ('>', number > bound)];
                relations.into_iter().any(|(sign, holds)| holds && signs.contains(sign))
            }
            _ => true,
        }
    })
}

/// A format without its spaces, colours and locales. `_` and `*` make room with the next character.
fn visible_part(format: &str) -> String {
    let (mut rest, mut visible) = (format.chars(), String::new());
    while let Some(next) = rest.next() {
        match next {
            '_' => _ = rest.next(),
            '*' | '\\' => {
                visible.extend(rest.next().filter(|it| !it.is_whitespace()).map(|_| next))
            }
            '[' => {
                let code = String::from_iter(rest.by_ref().take_while(|it| *it != ']'));
                let currency = code.strip_prefix('$').and_then(|it| it.split('-').next());
                visible.push_str(currency.unwrap_or_default());
            }
            '"' => match rest.as_str().trim_start().strip_prefix('"') {
                Some(after_spaces) => rest = after_spaces.chars(),
                None => visible.push(next),
            },
            _ if next.is_whitespace() => {}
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
    fn a_quoted_space_adds_nothing_to_a_number() {
        for plain in [r#"0" ""#, "#\" \"##0", "\" \"* #,##0\" \"", "#\u{a0}##0", "0\\\u{a0}"] {
            assert!(!is_padded_by(plain, 7.0), "{plain}");
        }
        for padded in [r#"" 0"0"#, r#"000" ""#, r#""A" "B"0"#, r#"0" ;""#] {
            assert!(is_padded_by(padded, 7.0), "{padded}");
        }
    }

    #[test]
    fn a_number_is_judged_by_the_section_whose_condition_it_meets() {
        for (format, padded, plain) in [
            ("[>=100]0;0000", 7.0, 100.0),
            (r#"[>100]0;"Engine "0"#, 100.0, 101.0),
            ("[Red][<10]000;General", 7.0, 42.0),
            ("[=7]0;[<>42]000;0", 8.0, 42.0),
        ] {
            assert!(is_padded_by(format, padded) && !is_padded_by(format, plain), "{format}");
        }
    }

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
