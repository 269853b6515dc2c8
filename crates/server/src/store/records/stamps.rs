//! The newest stamp that each mate has been seen to make, which can expose that mate's old disk.

use std::collections::BTreeMap;

use baton_protocol::{ServerId, Stamp};

use crate::store::log::{Log, entry::Entry};

#[derive(Default)]
pub(crate) struct Stamps(BTreeMap<ServerId, Stamp>);

impl Stamps {
    pub fn iter(&self) -> impl Iterator<Item = (ServerId, Stamp)> {
        self.0.iter().map(|(mate, stamp)| (*mate, *stamp))
    }

    /// Keeps a mate's checked stamp, if it is newer than the one that the log has.
    pub fn keep(&mut self, log: &mut Log, mate: ServerId, stamp: Stamp) {
        if self.0.get(&mate).is_none_or(|kept| kept.sequence < stamp.sequence) {
            log.append(&Entry::Stamp(mate, stamp));
            self.0.insert(mate, stamp);
        }
    }

    pub fn recall(&mut self, mate: ServerId, stamp: Stamp) {
        self.0.insert(mate, stamp);
    }

    pub fn restate(&self, log: &mut Log) {
        self.iter().for_each(|(mate, stamp)| _ = log.append(&Entry::Stamp(mate, stamp)));
    }
}
