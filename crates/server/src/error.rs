//! Why a server will not start, or must stop.

use std::io;

use baton_protocol::{AnotherFormat, Format, Hash, PublicKey, RegionId, ServerId};

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error("no server of this world has the key {0}")]
    WrongKey(PublicKey),
    #[error("the data folder belongs to another world, whose id is {0:.16}")]
    AnotherWorld(Hash),
    #[error("the data folder was left as it is, because {0}")]
    AnotherFormat(AnotherFormat),
    #[error(
        "the data folder has format {0}, and was left as it is: stop the world's servers, and run `baton upgrade` on its folder"
    )]
    NotUpgraded(Format),
    #[error("the data folder belongs to server {0}")]
    AnotherServer(ServerId),
    #[error("the log was written by a version of Baton that this one cannot read")]
    AnotherVersion,
    #[error(
        "the data folder has been initialised already; a server that has lost its disk starts on an empty one"
    )]
    Initialised,
    #[error("the genesis of region {0} is not the one that the world file names")]
    WrongGenesis(RegionId),
    #[error(
        "it has no forgotten votes in region {0}: it votes there already, or is not in that group"
    )]
    NotForgotten(RegionId),
    #[error("this server has forgotten no vote in the control plane, so there is nothing to trust")]
    NotForgottenInCouncil,
    #[error("the second store cannot be kept in {0}")]
    SecondStore(io::Error),
    /// After a failed write or sync nothing is known of what the disk holds, so there is no retry.
    #[error("the disk failed, so the server stops rather than promise what it cannot keep: {0}")]
    Disk(io::Error),
}

// This is written by hand because `#[from]` would make the cause a source as well as part of the
// message, and it would be printed twice.
impl From<io::Error> for ServerError {
    fn from(error: io::Error) -> Self {
        Self::Disk(error)
    }
}
