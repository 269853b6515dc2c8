//! Why a gateway could not start.

use std::{
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
};

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(
        "{0} is not loopback, so other machines must know it by its name: give its TLS certificate"
    )]
    Exposed(SocketAddr),
    #[error("{0} is not loopback: give TLS, and the authority of TAK's client certificates")]
    CotExposed(SocketAddr),
    #[error("client certificates need TLS: give a certificate and its key")]
    NoTls,
    #[error("the {role} token {problem}")]
    BadToken { role: &'static str, problem: String },
    #[error("the Cursor-on-Target filter: {0}")]
    CotFilter(String),
    #[error("{}: {problem}", path.display())]
    File { path: PathBuf, problem: String },
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    #[error(
        "another program has {0}, and would be sent the requests of those who ask for `localhost`: \
         have it ended, or choose another port"
    )]
    LocalhostTaken(SocketAddr),
    #[error("cannot start: {0}")]
    Io(#[from] io::Error),
}

impl StartError {
    pub(crate) fn about<E: ToString>(path: &Path) -> impl FnOnce(E) -> Self {
        move |error| Self::File { path: path.into(), problem: error.to_string() }
    }
}
