//! Converts a stopped world of format 8, which had no council. The agencies found one, by signing where
//! the world stood.
//!
//! - **U1.** Nobody signs until every server that may hold a later change of the clock has attested what
//!   its disk holds, or has been given up by name.
//! - **U2.** An agency signs one founding. It signs another only in a draft that was begun again after the
//!   first one's date, and a server that has attested such a draft is never upgraded by an earlier founding.
//!
//! `survey` reads a disk, `founding` is the file that goes round, `attestation` is U1, `marks` is U2, and
//! `signing` has an agency's checks.
//!
//! When format 8 is no longer converted, this crate goes whole, and with it [`baton_server::StoppedStore`].

mod attestation;
mod command;
mod disks;
mod founding;
mod marks;
mod signing;
mod survey;

pub use command::Conversion;
pub use founding::FoundingFile;
pub use survey::{Survey, survey_disk};
