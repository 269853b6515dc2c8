//! Whether a workbook shows more of a number than its value, as in the call signs `007`, `7.10` and `Engine 8`.

/// By its format in Excel, of which the first section is for positive numbers.
pub fn is_padded_by(format: &str, number: f64) -> bool {
    let format = format.split(';').next().unwrap_or_default();
    if format.eq_ignore_ascii_case("general") {
        return false;
    }
    // Excel's own formats for numbers may end with `_)`, which leaves room for a bracket.
    let (format, text) = (format.trim_end_matches("_)"), number.abs().to_string());
    let parts = |text| str::split_once(text, '.').unwrap_or((text, ""));
    let ((whole_format, decimal_format), (whole, decimals)) = (parts(format), parts(&text));
    format.contains(|it| !"0#,.@_ ".contains(it))
        || whole_format.matches('0').count() > whole.len()
        || decimal_format.matches('0').count() > decimals.len()
}

/// By the text that OpenDocument stores beside the value.
pub fn is_padded_in(shown: &str, value: &str) -> bool {
    let digits = |text: &str| text.matches(char::is_numeric).count();
    shown != value && (digits(shown) > digits(value) || shown.contains(char::is_alphabetic))
}
