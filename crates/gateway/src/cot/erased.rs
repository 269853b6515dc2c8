//! The outlines that a feed has sent and that are gone. A phone keeps a drawing until it is deleted, and may
//! have missed that. So each reader is sent their deletions when it begins, and again from time to time.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Mutex,
};

/// The most that are remembered. Each deletion takes about 500 bytes.
const GONE_MAX: usize = 2_000;

/// All readers of a feed share it. By `uid`, it has when any of them last had the outline.
#[derive(Default)]
pub struct Erased(Mutex<BTreeMap<String, i64>>);

impl Erased {
    /// Notes the outlines that a reader has now, and returns the `uid` of each that is gone.
    pub fn beside<'a>(&self, shown: impl Iterator<Item = &'a str>, now_us: i64) -> Vec<String> {
        let (mut sent, shown) =
            (self.0.lock().expect("no holder panics"), BTreeSet::from_iter(shown));
        sent.extend(shown.iter().map(|uid| (uid.to_string(), now_us)));
        let gone = sent.iter().filter(|(uid, _)| !shown.contains(uid.as_str()));
        let mut gone = Vec::from_iter(gone.map(|(uid, last_us)| (*last_us, uid.clone())));
        gone.sort_unstable();
        gone.drain(..gone.len().saturating_sub(GONE_MAX))
            .for_each(|(_, uid)| _ = sent.remove(&uid));
        gone.into_iter().map(|(_, uid)| uid).collect()
    }
}
