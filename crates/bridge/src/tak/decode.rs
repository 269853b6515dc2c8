//! From one event's XML to what it says.

use std::{
    collections::HashMap,
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use baton_gateway::COT_UID_PREFIX;
use baton_protocol::{COAST_SECONDS, Kind, LabelParts, Name, Point};
use baton_setup::{Projection, millimetres};
use chrono::DateTime;
use quick_xml::{
    Reader, XmlVersion,
    events::{BytesStart, Event},
};

use crate::{Act, Dropped, EventStamp, Heard, Sighting, Stamp};

/// The elements that are read, each with its parent.
const WANTED: [(&str, &str); 5] = [
    ("", "event"),
    ("event", "point"),
    ("detail", "contact"),
    ("detail", "track"),
    ("detail", "link"),
];
const DELETE: &str = "t-x-d-d";
/// What stands for a number that is not known.
const UNKNOWN: f64 = 9_999_999.0;

/// `now_us` is the wall time.
pub fn decode(xml: &[u8], now_us: i64) -> Result<Heard, Dropped> {
    decode_unread(xml, now_us, now_us)
}

/// The same, for an event that may have been left unread since `since_us`.
pub fn decode_unread(xml: &[u8], since_us: i64, now_us: i64) -> Result<Heard, Dropped> {
    let fields = Fields::read(xml).ok_or(Dropped::Malformed)?;
    let needed = |element, name| fields.text(element, name).ok_or(Dropped::Malformed);
    let code = needed("event", "type")?;
    let id = needed(if code == DELETE { "link" } else { "event" }, "uid")?.to_owned();
    let sent_us = fields.time_us("time").unwrap_or(now_us);
    let digest = digest(&fields, sent_us);
    let stamp =
        |act| Stamp::Utc(EventStamp { sent_us, came_us: now_us, linked_us: 0, digest, act });
    if id.starts_with(COT_UID_PREFIX) {
        return Err(Dropped::Echo);
    } else if code == DELETE {
        return Ok(Heard { id, stamp: stamp(Act::Removal), sighting: None });
    }
    let kind = kind_of(code).ok_or(Dropped::Irrelevant)?;
    let sighting = sighting(&fields, kind, since_us, now_us).ok_or(Dropped::Malformed)?;
    Ok(Heard { id, stamp: stamp(act_of(&fields, &sighting)), sighting: Some(sighting) })
}

fn act_of(fields: &Fields, seen: &Sighting) -> Act {
    let is_by_machine = fields.text("event", "how").is_some_and(|how| how.starts_with('m'));
    if fields.cancels_its_track() {
        Act::Removal
    } else if seen.lifetime.is_zero() {
        Act::Lapsed
    } else if is_by_machine && seen.kind != Kind::Fire {
        Act::Report
    } else {
        // No fire tells of itself, and libraries write `how="m-g"` into every event.
        Act::Mark
    }
}

/// A server may spell an event anew when it repeats it, so this goes by what it says. Digests are stored.
fn digest(fields: &Fields, sent_us: i64) -> u64 {
    let bits = |element, name| fields.number(element, name).map(f64::to_bits);
    let place = ["lat", "lon", "hae"].map(|name| bits("point", name));
    let motion = ["course", "speed"].map(|name| bits("track", name));
    let mut hasher = DefaultHasher::new();
    (sent_us, fields.time_us("stale"), fields.text("event", "type"), place, motion)
        .hash(&mut hasher);
    hasher.finish()
}

fn kind_of(code: &str) -> Option<Kind> {
    match Vec::from_iter(code.splitn(6, '-'))[..] {
        ["a", _, "A", ..] => Some(Kind::Aircraft),
        ["a", _, "G", "E", ..] | ["a", _, "S" | "U", ..] => Some(Kind::Vehicle),
        ["a", _, "G"] | ["a", _, "G", "U", ..] => Some(Kind::Person),
        ["a", _, "X", "i", "f", ..] => Some(Kind::Fire),
        _ => None,
    }
}

fn sighting(fields: &Fields, kind: Kind, since_us: i64, now_us: i64) -> Option<Sighting> {
    let degrees = |name, most| fields.number("point", name).filter(|it| it.abs() <= most);
    let at = [degrees("lon", 180.0)?, degrees("lat", 90.0)?];
    let (stamp_us, stale_us) = (fields.time_us("time")?, fields.time_us("stale")?);
    let heading_deg = fields.number("track", "course").filter(|it| (0.0..=360.0).contains(it));
    // A server greets a client with the last event of each thing, however old.
    let is_recent = since_us - stamp_us < i64::from(COAST_SECONDS) * 1_000_000;
    let speed = fields.number("track", "speed").filter(|speed| is_recent && *speed > 0.0);
    let (course, speed) = heading_deg.zip(speed).unwrap_or_default();
    let (east, north) = course.to_radians().sin_cos();
    let step = Point { x: millimetres(east * speed)?, y: millimetres(north * speed)? };
    let name = fields.text("contact", "callsign").and_then(|it| Name::in_bytes(it.as_bytes()));
    let r#type = fields.text("event", "type")?.parse().ok();
    // A sender whose clock is ahead gets no longer than it has asked for.
    let lifetime_us = if fields.cancels_its_track() { 0 } else { stale_us - now_us.max(stamp_us) };
    Some(Sighting {
        at,
        a_second_on: Projection::new(at).lon_lat(step),
        altitude_m: fields.number("point", "hae"),
        heading_deg,
        kind,
        label: LabelParts { name, r#type, ..LabelParts::default() }.into(),
        lifetime: Duration::from_micros(lifetime_us.try_into().unwrap_or_default()),
        age: Duration::ZERO,
    })
}

/// The attributes of the first of each wanted element.
struct Fields(HashMap<&'static str, HashMap<String, String>>);

impl Fields {
    fn read(xml: &[u8]) -> Option<Self> {
        let mut reader = Reader::from_str(str::from_utf8(xml).ok()?);
        reader.config_mut().expand_empty_elements = true;
        let (mut elements, mut path) = (HashMap::new(), vec![String::new()]);
        loop {
            match reader.read_event().ok()? {
                Event::Start(element) => {
                    let name = element.name().as_ref().to_owned();
                    let place = (path.last()?.as_str(), name.as_str());
                    if let Some((_, wanted)) = WANTED.into_iter().find(|it| *it == place) {
                        elements.entry(wanted).or_insert(attributes(&element)?);
                    }
                    path.push(name);
                }
                Event::End(_) => drop(path.pop()),
                Event::Eof => return (path.len() == 1).then_some(Self(elements)),
                _ => {}
            }
        }
    }

    fn text(&self, element: &str, name: &str) -> Option<&str> {
        Some(self.0.get(element)?.get(name)?.trim()).filter(|text| !text.is_empty())
    }

    fn number(&self, element: &str, name: &str) -> Option<f64> {
        self.text(element, name)?.parse().ok().filter(|number: &f64| number.abs() < UNKNOWN)
    }

    fn cancels_its_track(&self) -> bool {
        self.time_us("stale")
            .zip(self.time_us("start"))
            .is_some_and(|(stale, start)| stale <= start)
    }

    fn time_us(&self, name: &str) -> Option<i64> {
        Some(DateTime::parse_from_rfc3339(self.text("event", name)?).ok()?.timestamp_micros())
    }
}

fn attributes(element: &BytesStart) -> Option<HashMap<String, String>> {
    let mut all = element.attributes();
    // The check for a repeated name takes the square of their number.
    let pairs = all.with_checks(false).map(|attribute| {
        let attribute = attribute.ok()?;
        let value = attribute.normalized_value(XmlVersion::Implicit1_0).ok()?;
        Some((attribute.key.as_ref().to_owned(), value.into_owned()))
    });
    pairs.collect()
}

#[cfg(test)]
mod tests {
    use super::{Act, Stamp, decode, decode_unread};

    #[test]
    fn an_event_tells_whether_any_phone_may_have_sent_it() {
        for (code, how, stale_s, act) in [
            ("a-f-G", "m-g", 59, Act::Report),
            ("a-h-G", "h-g-i-g-o", 59, Act::Mark),
            ("a-h-X-i-f", "m-g", 59, Act::Mark),
            ("a-f-G", "m-g", 10, Act::Removal),
            ("a-f-G", "m-g", 11, Act::Lapsed),
        ] {
            let xml = format!(
                r#"<event uid="a" type="{code}" how="{how}" time="1970-01-01T00:00:10Z"
                start="1970-01-01T00:00:10Z" stale="1970-01-01T00:00:{stale_s}Z">
                <point lat="1" lon="1"/></event>"#
            );
            let stamp = decode(xml.as_bytes(), 40_000_000).unwrap().stamp;
            assert!(matches!(stamp, Stamp::Utc(it) if it.act == act), "{xml}");
        }
    }

    #[test]
    fn an_event_keeps_its_speed_if_it_is_old_only_for_having_been_left_unread() {
        let xml = br#"<event uid="a" type="a-f-G" time="1970-01-01T00:00:10Z"
            stale="1970-01-01T00:09:00Z"><point lat="1" lon="1"/>
            <detail><track course="90" speed="10"/></detail></event>"#;
        let moves = |since_s: i64| {
            let heard = decode_unread(xml, since_s * 1_000_000, 60_000_000);
            heard.unwrap().sighting.unwrap().a_second_on[0] > 1.000_01
        };
        assert_eq!([9, 30, 60].map(moves), [true, false, false]);
    }

    #[test]
    fn an_event_from_a_clock_that_is_ahead_lasts_no_longer_than_its_sender_meant() {
        let xml = br#"<event uid="a" type="a-f-G" time="1970-01-01T10:00:00Z"
            stale="1970-01-01T10:02:00Z"><point lat="1" lon="1"/></event>"#;
        let lasts_s = |now_s: i64| {
            decode(xml, now_s * 1_000_000).unwrap().sighting.unwrap().lifetime.as_secs()
        };
        assert_eq!([0, 36_000, 36_100].map(lasts_s), [120, 120, 20]);
    }
}
