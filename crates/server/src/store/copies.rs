//! Noticing that the data folder is a copy, which may be an old one.
//!
//! Every start writes a new file, the *anchor*, that holds its own time of birth. A copy of that file
//! is born later than it says. Inodes are reused and devices renumbered, so neither is looked at.

use std::io;

use baton_group::{Fence, LogRecord};
use baton_protocol::*;

use super::{
    Store,
    files::{read, remove_if_there},
    identity::IDENTITY,
};

const ANCHOR: &str = "anchor";
const NEXT_ANCHOR: &str = "anchor-next";

impl Store {
    /// Returns whether the folder is a copy, and if so puts every replica's votes in doubt.
    pub fn doubt_if_copied(&mut self) -> io::Result<bool> {
        let is_copy = self.is_copy()?;
        self.replace_fences(|fence| match fence {
            Fence::Above(height) | Fence::Doubted(height) if is_copy => Fence::Copied(height),
            Fence::Trusted(_) if is_copy => Fence::Forgotten,
            other => other,
        });
        Ok(is_copy)
    }

    fn is_copy(&self) -> io::Result<bool> {
        match self.disk.birth(ANCHOR) {
            Ok(Some(birth)) => Ok(read(&*self.disk, ANCHOR, 0, 1 << 10)? != encode(&birth)),
            // A folder that no server has started on may be handed out freely.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            other => other.map(|_| false),
        }
    }

    /// Makes this folder the original. Any doubt must be durable first.
    ///
    /// The anchor is new each time, so that even a copy which is written over the same files is
    /// noticed, unless it was made since the last start.
    pub fn drop_anchor(&self) -> io::Result<()> {
        if self.disk.birth(IDENTITY)?.is_none() {
            return Ok(());
        }
        remove_if_there(&*self.disk, NEXT_ANCHOR)?;
        self.disk.write_at(NEXT_ANCHOR, 0, &[])?;
        let birth = self.disk.birth(NEXT_ANCHOR)?.unwrap_or_default();
        self.disk.write_at(NEXT_ANCHOR, 0, &encode(&birth))?;
        self.disk.sync(NEXT_ANCHOR)?;
        self.disk.rename(NEXT_ANCHOR, ANCHOR)
    }

    /// Appends each fence that `replace` changes, and returns whether there was any.
    pub(super) fn replace_fences(&mut self, replace: impl Fn(Fence) -> Fence) -> bool {
        let groups = self.regions().chain([COUNCIL]);
        let changed = groups.filter(|it| replace(self.fence(*it)) != self.fence(*it));
        let changed = Vec::from_iter(changed);
        for region in &changed {
            self.append(*region, &LogRecord::Fence(replace(self.fence(*region))));
        }
        !changed.is_empty()
    }
}
