//! Any Borsh value as a row of fields. Borsh reads one field at a time, so a type's own decoder shows where
//! each begins, which parts a list has, and what a new variant needs.

use std::{io, ops::Range};

use borsh::BorshDeserialize;
use bytes::Bytes;

pub type Field = Bytes;

/// The most fields in a part of a list that can be found.
const PART_FIELDS_MAX: usize = 160;

/// A type, known only by how it is read.
#[derive(Clone, Copy)]
pub struct Grammar(fn(&mut dyn io::Read) -> io::Result<()>);

/// Gives the decoder whatever the function has for a field of each width.
struct Feed<F>(F);

impl<F: FnMut(&mut [u8]) -> Option<()>> io::Read for Feed<F> {
    fn read(&mut self, field: &mut [u8]) -> io::Result<usize> {
        if !field.is_empty() {
            self.0(field).ok_or(io::ErrorKind::UnexpectedEof)?;
        }
        Ok(field.len())
    }
}

impl Grammar {
    pub fn of<T: BorshDeserialize>() -> Self {
        Self(|mut reader| T::deserialize_reader(&mut reader).map(drop))
    }

    /// Returns the fields that were read, and whether they make a whole value.
    fn read(self, mut next: impl FnMut(usize) -> Option<Field>) -> (Vec<Field>, bool) {
        let mut fields = Vec::new();
        let result = self.0(&mut Feed(|into: &mut [u8]| {
            fields.push(next(into.len())?);
            into.copy_from_slice(fields.last()?);
            Some(())
        }));
        (fields, result.is_ok())
    }

    /// The first `most` fields of an encoded value.
    pub fn cut(self, bytes: &Bytes, mut most: usize) -> Vec<Field> {
        let mut rest = bytes.clone();
        let next = |width| {
            most = most.checked_sub(1)?;
            (width <= rest.len()).then(|| rest.split_to(width))
        };
        self.read(next).0
    }

    /// Makes a whole value of as many of these fields as fit. Where the next does not, one is made up.
    pub fn complete(
        self,
        fields: Vec<Field>,
        mut make_up: impl FnMut(usize) -> Option<Field>,
    ) -> Option<Vec<Field>> {
        let mut fields = fields.into_iter().peekable();
        let next = |width| fields.next_if(|it| it.len() == width).or_else(|| make_up(width));
        let (fields, is_whole) = self.read(next);
        is_whole.then_some(fields)
    }

    fn fits<'a>(self, mut fields: impl Iterator<Item = &'a Field>) -> bool {
        let result = self.0(&mut Feed(|into: &mut [u8]| {
            fields.next().filter(|it| it.len() == into.len()).map(|it| into.copy_from_slice(it))
        }));
        result.is_ok() && fields.next().is_none()
    }

    /// The fields of the `nth` part of the list or option whose length is the field at `count`, if it is one.
    /// A part is what can be taken out if the length is one less.
    pub fn part(self, fields: &[Field], count: usize, nth: u64) -> Option<Range<usize>> {
        let one_less = with_number(&fields[count], number(&fields[count]).checked_sub(1)?);
        let mut part = count + 1..count + 1;
        for _ in 0..=nth {
            let start = part.end;
            let before = fields[..count].iter().chain([&one_less]).chain(&fields[count + 1..start]);
            let mut ends = (start + 1..=fields.len()).take(PART_FIELDS_MAX);
            part = start..ends.find(|end| self.fits(before.clone().chain(&fields[*end..])))?;
        }
        Some(part)
    }
}

/// A field as a number. Of a long one, that is its first eight bytes.
pub fn number(field: &[u8]) -> u64 {
    field.iter().take(8).rev().fold(0, |number, byte| number << 8 | u64::from(*byte))
}

/// The field with as much of this number as it has room for.
pub fn with_number(field: &[u8], number: u64) -> Field {
    let mut field = field.to_vec();
    field.iter_mut().zip(number.to_le_bytes()).for_each(|(byte, new)| *byte = new);
    field.into()
}

#[cfg(test)]
mod tests {
    use baton_protocol::{decode, encode};

    use super::*;

    type Value = (u32, Vec<(u16, Option<u64>)>, Option<[u8; 32]>);

    fn fields() -> Vec<Field> {
        let value: Value = (2, vec![(7, None), (8, Some(9))], None);
        Grammar::of::<Value>().cut(&encode(&value).into(), usize::MAX)
    }

    #[test]
    fn the_decoder_shows_the_fields_and_the_parts_of_a_list() {
        let (grammar, fields) = (Grammar::of::<Value>(), fields());
        assert_eq!(Vec::from_iter(fields.iter().map(Field::len)), [4, 4, 2, 1, 2, 1, 8, 1]);
        assert_eq!([0, 1].map(|nth| grammar.part(&fields, 1, nth)), [Some(2..4), Some(4..7)]);
        assert_eq!(grammar.part(&fields, 5, 0), Some(6..7));
        assert_eq!(grammar.part(&fields, 0, 0), None, "that is a number, and no length");
    }

    #[test]
    fn what_a_changed_tag_calls_for_is_made_up() {
        let mut fields = fields();
        fields[7] = with_number(&fields[7], 1);
        let whole = Grammar::of::<Value>().complete(fields, |width| Some(vec![5; width].into()));
        assert_eq!(decode::<Value>(&whole.unwrap().concat()).unwrap().2, Some([5; 32]));
    }
}
