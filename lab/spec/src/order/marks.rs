//! What an entity remembers of its last writes, and which writes that overtakes.

use super::Flaw;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deed {
    /// It gives the entity a motion, and a free key an entity.
    Report,
    Remove,
    Set,
    /// A `Set` of a list that its caller has read and changed.
    Retag,
    /// It needs the entity to be live, and is guarded elsewhere, as a boarding is by its person.
    Use,
}

impl Deed {
    pub(super) fn bit(self) -> u8 {
        1 << self as u8
    }

    pub(super) fn is_by_key(self) -> bool {
        matches!(self, Self::Report | Self::Remove)
    }

    /// The deeds whose effect is lost if this one follows them, as bits. No rule reads this.
    pub(super) fn could_undo(self) -> u8 {
        let undone: &[Self] = match self {
            Self::Report => &[Self::Report, Self::Remove],
            Self::Remove => &[Self::Report, Self::Set, Self::Retag, Self::Use],
            Self::Set | Self::Retag => &[Self::Set, Self::Retag],
            Self::Use => &[],
        };
        undone.iter().map(|it| it.bit()).sum()
    }

    fn parts(self) -> &'static [usize] {
        match self {
            Self::Report => &[MOTION],
            Self::Remove => &[MOTION, REST],
            Self::Set | Self::Retag | Self::Use => &[REST],
        }
    }
}

const MOTION: usize = 0;
const REST: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Writer {
    pub caller: u8,
    pub name: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Mark {
    tick: u8,
    /// A write that was not checked against the mark before it has none.
    writer: Option<Writer>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Marks([Mark; 2]);

impl Marks {
    pub fn all(tick: u8, writer: Option<Writer>) -> Self {
        Self([Mark { tick, writer }; 2])
    }

    /// W2.
    pub fn overtake(
        &self,
        deed: Deed,
        (writer, since): (Option<Writer>, u8),
        flaw: Option<Flaw>,
    ) -> bool {
        let parts: &[usize] = match deed {
            Deed::Use => &[],
            Deed::Remove if flaw == Some(Flaw::RemovalChecksOnePart) => &[MOTION],
            _ => deed.parts(),
        };
        let mut marks = parts.iter().map(|it| self.0[*it]);
        marks.any(|it| it.tick > since && (it.writer.is_none() || it.writer != writer))
    }

    /// W1. A bare write has no writer.
    pub fn leave(&mut self, deed: Deed, tick: u8, writer: Option<Writer>, flaw: Option<Flaw>) {
        let mark = match (deed, flaw) {
            (Deed::Use, Some(Flaw::UseLeavesNoMark)) => return,
            (Deed::Use, _) if flaw != Some(Flaw::UseSignsItsMark) => Mark { tick, writer: None },
            _ => Mark { tick, writer },
        };
        deed.parts().iter().for_each(|part| self.0[*part] = mark);
    }
}
