//! Changes to any letter, after which it still decodes. Most are small, since a value that is nearly
//! true gets past more checks than one that is random.

use std::iter;

use super::{
    fields::{Field, number, with_number},
    letters::{Archive, Channel, Letter},
};
use crate::dice::Dice;

/// How often an edit is drawn again because it does not fit.
const TRIES: usize = 12;
/// The most fields that are made up for one letter, and the longest of them.
const MADE_UP_MAX: usize = 64;
const MADE_UP_BYTES_MAX: usize = 4 << 10;
/// Two runs of fields are taken to be of one type if so many have the same widths.
const ALIKE_FROM: usize = 3;

pub struct Editor<'a> {
    pub dice: &'a mut Dice,
    pub archive: &'a Archive,
    /// The most bytes that a list or a string may grow by.
    pub room: usize,
}

impl Editor<'_> {
    /// Mostly makes one edit, and sometimes a few.
    pub fn change(&mut self, letter: &Letter) -> Option<Letter> {
        let (channel, mut fields) = (letter.channel, letter.fields());
        for _ in 0..self.dice.among([1, 1, 1, 1, 2, 3]) {
            let edited = (0..TRIES).find_map(|_| {
                let edited = self.edit(letter, fields.clone())?;
                self.complete(channel, edited).filter(|it| *it != fields)
            });
            fields = edited.unwrap_or(fields);
        }
        Some(Letter { channel, bytes: fields.concat().into() }).filter(|it| it != letter)
    }

    /// A letter that begins with this tag, whether or not one has been seen.
    pub fn make_up(&mut self, channel: Channel, tag: u8) -> Option<Letter> {
        let fields = (0..TRIES).find_map(|_| self.complete(channel, vec![vec![tag].into()]))?;
        Some(Letter { channel, bytes: fields.concat().into() })
    }

    fn complete(&mut self, channel: Channel, fields: Vec<Field>) -> Option<Vec<Field>> {
        let mut left = MADE_UP_MAX;
        channel.grammar().complete(fields, |width| {
            left = left.checked_sub(1).filter(|_| width <= MADE_UP_BYTES_MAX)?;
            Some(self.some_field(width))
        })
    }

    fn edit(&mut self, letter: &Letter, mut fields: Vec<Field>) -> Option<Vec<Field>> {
        // Numbers and tags decide more than hashes and signatures do.
        let (one, other) = (self.dice.roll(0..fields.len()), self.dice.roll(0..fields.len()));
        let any = if fields[one].len() <= 8 { one } else { other };
        let at = self
            .dice
            .percent(40)
            .then(|| self.moving_number(letter, &fields))
            .flatten()
            .unwrap_or(any);
        let old = number(&fields[at]);
        match self.dice.roll(0..20) {
            0..7 => fields[at] = with_number(&fields[at], self.near(old)),
            7..9 => fields[at] = with_number(&fields[at], self.far(old, fields[at].len())),
            9..12 => fields[at] = self.some_field(fields[at].len()),
            12..15 => self.splice(letter, &mut fields, at)?,
            _ => self.resize(letter.channel, &mut fields)?,
        }
        Some(fields)
    }

    /// One that differs in another letter of this kind, as heights, rounds and ticks do.
    fn moving_number(&mut self, letter: &Letter, fields: &[Field]) -> Option<usize> {
        let other = self.archive.other_like(letter, self.dice)?.fields();
        let pairs = fields.iter().zip(&other).take_while(|(a, b)| a.len() == b.len());
        self.dice
            .pick(pairs.enumerate().filter(|(_, (a, b))| a.len() <= 8 && a != b).map(|(at, _)| at))
    }

    fn near(&mut self, old: u64) -> u64 {
        old.wrapping_add_signed(self.dice.among([1, 1, 1, -1, -1, 2, -2]))
    }

    fn far(&mut self, old: u64, width: usize) -> u64 {
        let (most, by) = (u64::MAX >> (64 - 8 * width.min(8)), self.dice.scale(3..=1 << 32));
        let (above, below) = (old.wrapping_add(by), old.wrapping_sub(by));
        self.dice.among([0, most, most - 1, most / 2, most / 2 + 1, above, above, below])
    }

    /// One of this width from a true letter, or near to that, or else a small number.
    fn some_field(&mut self, width: usize) -> Field {
        let fields = self.archive.any(self.dice).map(Letter::fields).unwrap_or_default();
        let seen = self.dice.pick(fields.into_iter().filter(|it| it.len() == width));
        match (seen, self.dice.roll(0..10)) {
            (Some(seen), 0..5) => seen,
            (Some(seen), 5..7) => with_number(&seen, self.near(number(&seen))),
            _ => with_number(&vec![0; width], self.dice.among([0, 0, 0, 1, 1, 2, 3, 5])),
        }
    }

    /// Takes the fields from `at` on from another letter that has some like them.
    fn splice(&mut self, letter: &Letter, fields: &mut Vec<Field>, at: usize) -> Option<()> {
        let donor = match self.dice.percent(50) {
            true => self.archive.some_of(letter.kind(), self.dice),
            false => self.archive.any(self.dice),
        };
        let donor = donor?.fields();
        let alike = |from: usize| {
            fields[at..].iter().zip(&donor[from..]).take_while(|(a, b)| a.len() == b.len()).count()
        };
        let from = self.dice.pick((0..donor.len()).filter(|from| alike(*from) >= ALIKE_FROM))?;
        let (all, some) = (alike(from), self.dice.roll(1..=alike(from)));
        let (ours, theirs) =
            self.dice.among([(some, some), (all, all), (fields.len() - at, donor.len() - from)]);
        fields.splice(at..at + ours, donor[from..from + theirs].iter().cloned());
        Some(())
    }

    /// Leaves out or repeats a part of a list, an option or a string of bytes.
    fn resize(&mut self, channel: Channel, fields: &mut Vec<Field>) -> Option<()> {
        let may_count = |at: &usize| match (fields[*at].len(), number(&fields[*at])) {
            (1, count) => count == 1,
            (4, count) => {
                (1..=(fields.len() - at).max(fields[at + 1].len()) as u64).contains(&count)
            }
            _ => false,
        };
        let at = self.dice.pick((0..fields.len() - 1).filter(may_count))?;
        let (count, many) = (number(&fields[at]), self.dice.scale(2..=1 << 16) as usize);
        let copies = if fields[at].len() == 1 { 0 } else { self.dice.among([0, 0, 0, 2, 2, many]) };
        let count = if fields[at].len() == 4 && fields[at + 1].len() as u64 == count && count > 8 {
            let bytes = (count as usize * copies).min(count as usize + self.room);
            let bytes = self.dice.among([bytes, bytes, count as usize - 1]);
            let string = Field::from_iter(fields[at + 1].iter().copied().cycle().take(bytes));
            fields.splice(at + 1..at + 2, (bytes > 0).then_some(string));
            bytes as u64
        } else {
            let part = channel.grammar().part(fields, at, self.dice.roll(0..count.min(4)))?;
            let one = fields[part.clone()].to_vec();
            let copies = copies.min(2 + self.room / one.iter().map(Field::len).sum::<usize>());
            fields.splice(part, iter::repeat_n(one, copies).flatten());
            count - 1 + copies as u64
        };
        fields[at] = with_number(&fields[at], count);
        Some(())
    }
}
