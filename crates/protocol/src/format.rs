//! One number for the layout of everything that Baton sends, signs or stores.

use crate::Format;

/// The format that this build reads and writes. Raise it whenever a message, a header, a log
/// record or a recording changes its bytes or their meaning.
pub const FORMAT: Format = Format(8);

/// A world file, a link, a disk or a recording names a format that is not ours.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it uses format {theirs}, and this version of Baton uses format {ours}")]
pub struct AnotherFormat {
    pub theirs: Format,
    pub ours: Format,
}

impl Format {
    pub fn require_same(self, theirs: Format) -> Result<(), AnotherFormat> {
        if theirs == self { Ok(()) } else { Err(AnotherFormat { theirs, ours: self }) }
    }
}
