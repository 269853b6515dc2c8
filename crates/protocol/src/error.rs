//! Why a charter or a proof is refused.

use crate::EditionId;

/// What is wrong with a charter. `key` is a path such as `region.3.servers`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{key}: {problem}")]
pub struct CharterError {
    pub key: String,
    pub problem: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("the world has no such region, group member or agency")]
    Stranger,
    #[error("it names epoch {0} of the world, which is not known here")]
    UnknownEdition(EditionId),
    #[error("its signers have been replaced since")]
    Retired,
    #[error("a signature is false")]
    BadSignature,
    #[error("{got} signers where {needed} are needed")]
    TooFewSigners { got: usize, needed: usize },
    #[error("a signer is repeated or out of order")]
    RepeatedSigner,
    #[error("the content is not what was signed")]
    WrongContent,
}
