//! The checkpoints that mates offer to a replica which cannot get the newest.
//!
//! Mates whose disks are slow write each checkpoint late, or leave it out, so the newest may never
//! be on any disk. Each therefore says which it has written last. The offers are tried one at a
//! time, in the order in which their senders came. So a liar's is tried at most once before an
//! honest mate's, and it lasts only for as long as chunks keep coming.

use std::{collections::VecDeque, iter, sync::Arc};

use baton_protocol::*;

use crate::member::Member;

/// A whole checkpoint, and the commit that vouches for it. Genesis needs no commit.
pub(crate) type Downloaded = (Option<Arc<Commit>>, Vec<u8>);

#[derive(Default)]
pub(crate) struct Offers {
    /// The newest of each mate's, as the commit that vouches for the checkpoint.
    waiting: VecDeque<(ServerId, Arc<Commit>)>,
    taken: Option<(Download, Arc<Commit>)>,
}

impl Offers {
    /// `proof` must have been verified.
    pub fn add(&mut self, from: ServerId, proof: Arc<Commit>) {
        match self.waiting.iter_mut().find(|(mate, _)| *mate == from) {
            Some((_, older)) => *older = proof,
            None => self.waiting.push_back((from, proof)),
        }
    }

    pub fn retain(&mut self, is_of_use: impl Fn(&Header) -> bool) {
        self.waiting.retain(|(_, proof)| is_of_use(&proof.header));
        self.taken.take_if(|(_, proof)| !is_of_use(&proof.header));
    }

    /// The download to go on with. It is the next offer's once nobody serves the last.
    pub fn download(&mut self, me: &Member) -> Option<&mut Download> {
        let is_unserved = self.taken.as_ref().is_none_or(|(download, _)| download.is_starved(0));
        if is_unserved && let Some((mate, proof)) = self.waiting.pop_front() {
            let id = proof.header.checkpoint;
            if self.taken.as_ref().is_none_or(|(download, _)| download.id() != id) {
                let others = me.audience().into_iter().filter(|other| *other != mate);
                let download = Download::new(me.region, id, iter::once(mate).chain(others));
                self.taken = Some((download, proof));
            }
        }
        self.taken()
    }

    pub fn taken(&mut self) -> Option<&mut Download> {
        self.taken.as_mut().map(|(download, _)| download)
    }

    /// Returns the checkpoint once it is whole. The other offers keep their turns.
    pub fn on_chunk(
        &mut self,
        now: Moment,
        from: ServerId,
        chunk: &Chunk,
    ) -> Result<Option<Downloaded>, FalseChunk> {
        let Some((download, proof)) = &mut self.taken else { return Ok(None) };
        let whole = download.on_chunk(now, from, chunk)?.map(|bytes| (Some(proof.clone()), bytes));
        if whole.is_some() {
            self.taken = None;
        }
        Ok(whole)
    }
}
