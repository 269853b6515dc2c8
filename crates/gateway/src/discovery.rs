//! How the user's own tools find a gateway's tokens and its certificate, and how the user finds its map.
//!
//! While a gateway runs, `~/.local/state/baton/gateways/IP:PORT` is a symbolic link to its folder of
//! tokens. The link gives nothing away, since the tokens' own permissions still apply.
//! `python/src/baton/tokens.py` follows it.

use std::{
    env, fs, io,
    net::SocketAddr,
    os::unix::fs::{DirBuilderExt, symlink},
    path::{Path, PathBuf},
};

use crate::{Role, Server, private_file};

/// Where the programs of one user leave word for each other.
fn state_folder() -> io::Result<PathBuf> {
    let state = env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
    let state = state.or_else(|| Some(env::home_dir()?.join(".local/state")));
    Ok(state.ok_or(io::Error::other("there is no home folder"))?.join("baton"))
}

/// Removes the link when it is dropped.
pub struct TokenLink(PathBuf);

impl TokenLink {
    /// Makes the link, or returns `None` if it cannot. A service often has no home folder, and its
    /// tools must then be given tokens.
    pub fn publish(address: SocketAddr, tokens: &Path) -> Option<Self> {
        let link = Self::create(address, tokens);
        link.inspect_err(|error| tracing::info!(%error, "local tools must be given a token")).ok()
    }

    fn create(address: SocketAddr, tokens: &Path) -> io::Result<Self> {
        let links = state_folder()?.join("gateways");
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&links)?;
        let link = links.join(address.to_string());
        // Remove any link for this address, and any whose folder is gone. A gateway that was killed
        // leaves its link behind.
        for old in fs::read_dir(&links)?.flatten().map(|entry| entry.path()) {
            if old == link || !old.exists() {
                _ = fs::remove_file(old);
            }
        }
        symlink(tokens.canonicalize()?, &link)?;
        Ok(Self(link))
    }
}

impl Drop for TokenLink {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.0);
    }
}

/// A private file with a link to the map for each role. It is removed when this is dropped.
pub struct MapLinks(PathBuf);

impl MapLinks {
    pub fn publish(server: &Server, tokens: &Path) -> io::Result<Self> {
        let path = tokens.join(format!("map-{}.links", server.address().port()));
        let lines = Role::ALL.map(|role| format!("{} {}\n", role.name(), server.map_link(role)));
        private_file::replace(&path, &lines.concat())?;
        Ok(Self(path))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }
}

impl Drop for MapLinks {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.0);
    }
}
