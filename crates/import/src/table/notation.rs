//! Numbers as text: `1,200.5` in one country is `1.200,5` in another.

const SPACES: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '’'];

/// Which mark a file has before its decimals. The other may group thousands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notation {
    Point,
    Comma,
    Unknown,
}

impl Notation {
    /// What one cell shows. `1.200` shows nothing.
    pub fn shown_by(text: &str) -> Self {
        if !text.contains(['.', ',']) {
            return Self::Unknown;
        }
        match (read(text, '.', ','), read(text, ',', '.')) {
            (Some(_), None) => Self::Point,
            (None, Some(_)) => Self::Comma,
            _ => Self::Unknown,
        }
    }

    pub fn shown_by_degrees(text: &str) -> Self {
        let fits = |it: Self| it.readings(text).any(|degrees| degrees.abs() <= 360.0);
        Self::of_all([Self::Point, Self::Comma].into_iter().filter(|it| fits(*it)))
    }

    /// The one that all of a file's cells agree on.
    pub fn of_all(cells: impl Iterator<Item = Self>) -> Self {
        let mut shown = cells.filter(|it| *it != Self::Unknown);
        let first = shown.next();
        first.filter(|first| shown.all(|it| it == *first)).unwrap_or(Self::Unknown)
    }

    /// Each different number that the text could be.
    pub fn readings(self, text: &str) -> impl Iterator<Item = f64> {
        let point = (self != Self::Comma).then(|| read(text, '.', ',')).flatten();
        let comma = (self != Self::Point).then(|| read(text, ',', '.')).flatten();
        point.into_iter().chain(comma.filter(|comma| Some(*comma) != point))
    }
}

/// A spreadsheet shows 15 digits, so what it keeps as 1.2000000000000002 is 1.2 to its user.
pub fn as_shown(number: f64) -> f64 {
    if number.fract() == 0.0 { number } else { format!("{number:.14e}").parse().unwrap_or(number) }
}

fn read(text: &str, decimal: char, thousands: char) -> Option<f64> {
    let (sign, digits) = match text.strip_prefix(['-', '−']) {
        Some(digits) => (-1.0, digits),
        None => (1.0, text.strip_prefix('+').unwrap_or(text)),
    };
    if !digits.starts_with(|c: char| c.is_ascii_digit() || c == decimal) {
        return None;
    }
    let (whole, fraction) = digits.split_once(decimal).unwrap_or((digits, ""));
    let mut groups = whole.split(|c| c == thousands || SPACES.contains(&c));
    let mut plain = String::from(groups.next()?);
    let may_lead = (1..=3).contains(&plain.len()) && !plain.starts_with('0');
    for group in groups {
        if !may_lead || group.len() != 3 || !group.bytes().all(|it| it.is_ascii_digit()) {
            return None;
        }
        plain += group;
    }
    if whole.len() < digits.len() {
        plain.push('.');
        plain += fraction;
    }
    plain.parse().ok().map(|size: f64| sign * size)
}
