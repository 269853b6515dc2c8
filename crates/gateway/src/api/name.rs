//! The one rule for an entity's name, in TAK, in GeoJSON and on the map.

use super::Entity;

const CHARACTERS_MAX: usize = 64;

impl Entity {
    /// Its attributes, if they are text: on one line, and shortened if they are long.
    pub fn name(&self) -> Option<String> {
        // U+FFFE and U+FFFF are left out too, because XML has no way to write them.
        let is_text = |c: char| !c.is_control() && !matches!(c, '\u{fffe}' | '\u{ffff}');
        let text = str::from_utf8(&self.attributes).ok()?;
        let name = Vec::from_iter(text.split_whitespace()).join(" ");
        if name.is_empty() || !name.chars().all(is_text) {
            return None;
        }
        if name.chars().count() <= CHARACTERS_MAX {
            return Some(name);
        }
        Some(name.chars().take(CHARACTERS_MAX - 1).chain(['…']).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name(attributes: impl Into<Vec<u8>>) -> Option<String> {
        Entity { attributes: attributes.into(), ..Entity::default() }.name()
    }

    #[test]
    fn any_text_is_a_name_on_one_line_and_of_at_most_64_characters() {
        for kept in ["eVac 3", &"ж".repeat(64), &"消".repeat(24), "👩\u{200d}🚒 7"] {
            assert_eq!(name(kept).as_deref(), Some(kept));
        }
        assert_eq!(name(" Engine\r\n\t7\n").as_deref(), Some("Engine 7"));
        assert_eq!(name("ж".repeat(65)), Some("ж".repeat(63) + "…"));
    }

    #[test]
    fn bytes_that_are_not_text_are_no_name() {
        for bytes in [&b""[..], b" \n", b"\xff\xfe", b"A\0\0\0", "\u{ffff}".as_bytes()] {
            assert_eq!(name(bytes), None);
        }
    }
}
