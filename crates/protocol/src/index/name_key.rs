//! The key under which a region's index lists a name.
//!
//! Clients match names by Unicode's tables, which change, and replicas must never disagree. So the key is
//! frozen, and coarser than any match: it is a hash of the name's *plain letters*, without case, accents, spaces
//! or apostrophes. Names that match have one key, and a client checks all that have it.
//! `client/src/spelling.rs` tests that against the tables that it is built with.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use rustc_hash::FxHashMap;

use crate::{Entity, Name};

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct NameKey(pub u32);

/// The characters that are not their own plain letters, and have some.
static SPELLINGS: LazyLock<FxHashMap<char, &'static str>> = LazyLock::new(|| {
    let lines = include_str!("plain_letters.txt").lines().filter(|line| !line.starts_with('#'));
    let run = |line: &'static str| {
        let (first, spellings) = line.split_once(' ')?;
        let first = char::from_u32(u32::from_str_radix(first, 16).ok()?)?;
        Some((first..).zip(spellings.split(' ')))
    };
    lines.flat_map(|line| run(line).expect("the table is well formed")).collect()
});

impl NameKey {
    pub fn of(name: &str) -> Self {
        // FNV-1a, and then a mix, since the trie goes by the top bits.
        let mut hash = 0xcbf2_9ce4_8422_2325_u64;
        let mut add = |it: u32| hash = (hash ^ u64::from(it)).wrapping_mul(0x100_0000_01b3);
        match name.is_ascii() {
            true => name.bytes().filter_map(plain_ascii).for_each(add),
            false => name.chars().for_each(|c| plain_letters(c, &mut add)),
        }
        Self(((hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32)
    }

    /// An index has this in place of the last bit, so that a reader knows where to look for the bearer.
    pub fn borne_by(self, is_notable: bool) -> Self {
        Self(self.0 & !1 | u32::from(is_notable))
    }

    /// The key under which the entity is in an index, if it has a name.
    #[inline]
    pub fn of_entity(entity: &Entity) -> Option<Self> {
        let key = match &entity.extras.label.name {
            Some(name) => Self::of(name),
            None if entity.attributes.is_empty() => return None,
            // White space has no plain letters, so text that is too short to be cut needs no copy.
            None if entity.attributes.len() <= Name::CHARACTERS_MAX => {
                Self::of(Name::text_in(&entity.attributes)?)
            }
            None => Self::of(&Name::in_bytes(&entity.attributes)?),
        };
        Some(key.borne_by(entity.is_notable()))
    }
}

#[inline]
fn plain_ascii(byte: u8) -> Option<u32> {
    (byte.is_ascii_graphic() && byte != b'\'').then(|| byte.to_ascii_lowercase().into())
}

fn plain_letters(c: char, mut each: impl FnMut(u32)) {
    match c {
        '\0'..='\u{7f}' => plain_ascii(c as u8).into_iter().for_each(each),
        // A Hangul syllable is two or three letters.
        '\u{ac00}'..='\u{d7a3}' => {
            let n = u32::from(c) - 0xac00;
            let last = (n % 28 > 0).then_some(0x11a7 + n % 28);
            [0x1100 + n / 588, 0x1161 + n % 588 / 28].into_iter().chain(last).for_each(each);
        }
        _ => match SPELLINGS.get(&c) {
            Some(letters) => letters.chars().map(u32::from).for_each(each),
            None if is_plain(c) => each(c.into()),
            None => {}
        },
    }
}

/// Small letters and those with no case, of Greek, Cyrillic, Armenian, Hebrew, Arabic, Devanagari, Bengali,
/// Tamil, Thai, Georgian, Hangul, the kana and the ideographs. Any other script is left out of the key.
fn is_plain(c: char) -> bool {
    matches!(u32::from(c),
        0x3b1..=0x3c9 | 0x430..=0x45f | 0x561..=0x586 | 0x5d0..=0x5ea | 0x621..=0x64a | 0x905..=0x939
        | 0x985..=0x9b9 | 0xb85..=0xbb9 | 0xe01..=0xe30 | 0x10d0..=0x10f0 | 0x1100..=0x11ff
        | 0x3041..=0x3096 | 0x30a1..=0x30fa | 0x4e00..=0x9fff)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stored headers depend on every one.
    #[test]
    fn no_characters_key_has_changed() {
        let keys = ('\0'..=char::MAX).map(|c| NameKey::of(&format!("a{c}b")));
        let digest = keys.fold(0_u64, |sum, key| sum.wrapping_mul(31).wrapping_add(key.0.into()));
        assert_eq!(digest, 0xd2d5_f255_ed86_aad6);
    }

    #[test]
    fn an_entitys_key_is_that_of_its_name_however_its_attributes_spell_that() {
        let still = Entity::still(crate::Kind::Person, Default::default(), Default::default());
        let long = ["é".repeat(32), "a ".repeat(32), "a".repeat(65), format!("a{:70}b", "")];
        let odd = ('\0'..='\u{3100}').flat_map(|c| [format!("{c}"), format!("{c}a{c}{c}b")]);
        for text in odd.chain(long) {
            let entity = Entity { attributes: text.as_bytes().into(), ..still.clone() };
            let due = entity.name().map(|name| NameKey::of(&name).borne_by(false));
            assert_eq!(NameKey::of_entity(&entity), due, "{text:?}");
        }
    }

    #[test]
    fn attributes_are_a_name_if_they_are_text_with_no_control_character_but_white_space() {
        for [a, b] in (0..=u16::MAX).map(u16::to_le_bytes) {
            let is_allowed = |c: char| c.is_whitespace() || !c.is_control();
            let bytes = [a, b];
            let text = str::from_utf8(&bytes).ok().filter(|it| !it.trim().is_empty());
            assert_eq!(Name::text_in(&bytes), text.filter(|it| it.chars().all(is_allowed)));
        }
    }

    #[test]
    fn names_that_differ_in_a_letter_or_a_digit_have_different_keys() {
        let names =
            ["Engine 1-23", "Engine 12-3", "Иван", "Инна", "Νίκος", "東京", "京都", "서울", "부산"];
        let keys = std::collections::BTreeSet::from_iter(names.map(NameKey::of));
        assert_eq!(keys.len(), names.len());
    }
}
