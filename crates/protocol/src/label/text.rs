//! The text of a label. A value of these types is within its limits, whether it was parsed or decoded.

use std::{io, ops::Deref, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LabelError {
    #[error("give 1 to {most} characters, not {given}")]
    Length { most: usize, given: usize },
    #[error("it cannot have the character {0:?}")]
    Character(char),
    #[error("give at most {} tags", Tags::MAX)]
    TooManyTags,
    #[error("give low, normal, high or critical")]
    NoSuchPriority,
}

/// One line of 1 to `MOST` characters. If it is `LISTED`, it has none that part the items of a list.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Line<const MOST: usize, const LISTED: bool>(Box<str>);

pub type Name = Line<64, false>;
/// A type or a tag.
pub type Term = Line<32, true>;

const SEPARATORS: [char; 2] = [',', ';'];

impl<const MOST: usize, const LISTED: bool> Line<MOST, LISTED> {
    pub(crate) const CHARACTERS_MAX: usize = MOST;
    pub const BYTES_MAX: usize = MOST * size_of::<char>();

    /// All replicas must agree on this, so it asks nothing of Unicode's tables, which change. XML has
    /// no way to write U+FFFE or U+FFFF.
    fn forbids(c: char) -> bool {
        matches!(c, '\0'..='\u{1f}' | '\u{7f}'..='\u{9f}' | '\u{2028}' | '\u{2029}' | '\u{fffe}' | '\u{ffff}')
            || LISTED && SEPARATORS.contains(&c)
    }

    fn checked(text: String) -> Result<Self, LabelError> {
        let given = text.chars().count();
        if !(1..=MOST).contains(&given) {
            return Err(LabelError::Length { most: MOST, given });
        }
        match text.chars().find(|c| Self::forbids(*c)) {
            Some(c) => Err(LabelError::Character(c)),
            None => Ok(Self(text.into())),
        }
    }

    /// As `parse`, but blank text is `None`.
    pub fn unless_blank(text: &str) -> Result<Option<Self>, LabelError> {
        (!text.trim().is_empty()).then(|| text.parse()).transpose()
    }
}

impl Name {
    /// These bytes as they are, if they are text and not blank.
    #[inline]
    pub(crate) fn text_in(bytes: &[u8]) -> Option<&str> {
        // A region asks this of each entity that crosses, and most attributes are plain ASCII or soon show that
        // they are no text.
        match bytes.iter().find(|byte| !matches!(byte, b' '..=b'~')) {
            None if bytes.iter().all(|byte| *byte == b' ') => return None,
            None => return str::from_utf8(bytes).ok(),
            Some(..b'\t' | 0x0e..b' ' | 0x7f..0xc2) => return None,
            Some(_) => {}
        }
        let is_text = |text: &&str| text.chars().all(|c| is_space(c) || !Self::forbids(c));
        str::from_utf8(bytes).ok().filter(is_text).filter(|text| !text.chars().all(is_space))
    }

    /// These bytes, if they are text: on one line, and shortened if they are long.
    pub fn in_bytes(bytes: &[u8]) -> Option<Self> {
        let text = Self::text_in(bytes)?;
        match text.parse() {
            Err(LabelError::Length { most, given: 1.. }) => {
                Some(Self(on_one_line(text).chars().take(most - 1).chain(['…']).collect()))
            }
            parsed => parsed.ok(),
        }
    }
}

/// White space as Unicode 16 has it. Replicas index the names that attributes spell, so this is frozen.
fn is_space(c: char) -> bool {
    matches!(c, '\t'..='\r' | ' ' | '\u{85}' | '\u{a0}' | '\u{1680}' | '\u{2000}'..='\u{200a}')
        || matches!(c, '\u{2028}' | '\u{2029}' | '\u{202f}' | '\u{205f}' | '\u{3000}')
}

fn on_one_line(text: &str) -> String {
    let words = text.split(is_space).filter(|word| !word.is_empty());
    let mut line = String::with_capacity(text.len());
    line.extend(words.flat_map(|word| [" ", word]).skip(1));
    line
}

/// It is trimmed, and each run of white space becomes one space.
impl<const MOST: usize, const LISTED: bool> FromStr for Line<MOST, LISTED> {
    type Err = LabelError;
    fn from_str(text: &str) -> Result<Self, LabelError> {
        Self::checked(on_one_line(text))
    }
}

impl<const MOST: usize, const LISTED: bool> Deref for Line<MOST, LISTED> {
    type Target = str;
    fn deref(&self) -> &str {
        &self.0
    }
}

impl<const MOST: usize, const LISTED: bool> BorshSerialize for Line<MOST, LISTED> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        const { assert!(Self::BYTES_MAX <= 256, "its length less one fits a byte") };
        ((self.len() - 1) as u8).serialize(writer)?;
        writer.write_all(self.as_bytes())
    }
}

impl<const MOST: usize, const LISTED: bool> BorshDeserialize for Line<MOST, LISTED> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = vec![0; usize::from(u8::deserialize_reader(reader)?) + 1];
        reader.read_exact(&mut bytes)?;
        Self::checked(String::from_utf8(bytes).map_err(io::Error::other)?).map_err(io::Error::other)
    }
}

/// At most [`Tags::MAX`], in order, each once.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tags(Vec<Term>);

impl Tags {
    pub const MAX: usize = 8;
    pub const NONE: Self = Self(Vec::new());

    /// Each text may list several, with commas or semicolons between them.
    pub fn from_lists<'a>(lists: impl IntoIterator<Item = &'a str>) -> Result<Self, LabelError> {
        let mut tags = Vec::new();
        for text in lists.into_iter().flat_map(|list| list.split(SEPARATORS)) {
            if let Some(tag) = Term::unless_blank(text)?
                && let Err(place) = tags.binary_search(&tag)
            {
                if tags.len() == Self::MAX {
                    return Err(LabelError::TooManyTags);
                }
                tags.insert(place, tag);
            }
        }
        Ok(Self(tags))
    }

    pub fn to_strings(&self) -> Vec<String> {
        self.iter().map(|tag| tag.to_string()).collect()
    }

    /// With commas between them, as one cell of a table has them.
    pub fn to_list(&self) -> String {
        self.to_strings().join(",")
    }
}

impl FromStr for Tags {
    type Err = LabelError;
    fn from_str(list: &str) -> Result<Self, LabelError> {
        Self::from_lists([list])
    }
}

impl Deref for Tags {
    type Target = [Term];
    fn deref(&self) -> &[Term] {
        &self.0
    }
}

impl BorshSerialize for Tags {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.len() as u8).serialize(writer)?;
        self.iter().try_for_each(|tag| tag.serialize(writer))
    }
}

impl BorshDeserialize for Tags {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let count = usize::from(u8::deserialize_reader(reader)?);
        if count > Self::MAX {
            return Err(io::Error::other(LabelError::TooManyTags));
        }
        let tags = (0..count).map(|_| Term::deserialize_reader(reader));
        let tags = Self(tags.collect::<io::Result<_>>()?);
        let rise = tags.is_sorted_by(|a, b| a < b);
        rise.then_some(tags).ok_or_else(|| io::Error::other("tags are out of order"))
    }
}
