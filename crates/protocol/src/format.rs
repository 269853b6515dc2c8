//! One number for the layout of everything that Baton sends, signs or stores.

use crate::Format;

/// The format that this build writes, and speaks on links. Raise it after a release, as soon as a
/// message, a header, a log record or a recording changes its bytes or their meaning.
pub const FORMAT: Format = Format(12);

/// The first format that was released. Each later one only adds to what is stored or signed, so this
/// build reads all that was written since. `tests/stored` has worlds that show it.
pub const OLDEST_FORMAT: Format = Format(8);

/// A world file, a link, a disk or a recording names a format that is not ours.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it uses format {theirs}, and this version of Baton uses format {ours}")]
pub struct AnotherFormat {
    pub theirs: Format,
    pub ours: Format,
}

impl Format {
    /// Whether this build can read what was stored in this format.
    pub fn require_readable(self) -> Result<(), AnotherFormat> {
        if (OLDEST_FORMAT..=FORMAT).contains(&self) { Ok(()) } else { FORMAT.require_same(self) }
    }

    pub fn require_same(self, theirs: Format) -> Result<(), AnotherFormat> {
        if theirs == self { Ok(()) } else { Err(AnotherFormat { theirs, ours: self }) }
    }
}
