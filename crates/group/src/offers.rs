//! The checkpoints that mates offer to a replica which cannot get the newest.
//!
//! Mates whose disks are slow write each checkpoint late, or leave it out, so the newest may never
//! be on any disk. Each therefore says which it has written last. The offers are tried in the
//! order in which their senders came. A liar can send its own slowly, so the next is tried beside it,
//! until f+1 mates' are under way or more than f mates serve one.

use std::{collections::VecDeque, iter, sync::Arc};

use baton_protocol::*;

use crate::member::Member;

/// A whole checkpoint, and the commit that vouches for it. Genesis needs no commit.
pub(crate) type Downloaded = (Option<Arc<Commit>>, Vec<u8>);

#[derive(Default)]
pub(crate) struct Offers {
    /// The newest of each mate's, as the commit that vouches for the checkpoint.
    waiting: VecDeque<(ServerId, Arc<Commit>)>,
    /// At most one of each mate's.
    taken: Vec<Taken>,
}

struct Taken {
    mate: ServerId,
    download: Download,
    proof: Arc<Commit>,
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
        self.taken.retain(|it| is_of_use(&it.proof.header));
    }

    /// Begins with the next offer, if all those under way may be served by liars alone.
    pub fn take_next(&mut self, me: &Member) {
        let f = me.world.f();
        let is_served = |it: &Taken| !it.download.is_starved(0);
        let served = || self.taken.iter().filter(|it| is_served(it));
        if served().count() > f || served().any(|it| !it.download.is_starved(f)) {
            return;
        }
        let next = self.waiting.iter().position(|(mate, _)| served().all(|it| it.mate != *mate));
        let Some((mate, proof)) = next.and_then(|next| self.waiting.remove(next)) else { return };
        let id = proof.header.checkpoint;
        if self.taken.iter().all(|it| it.download.id() != id) {
            let others = me.audience().into_iter().filter(|other| *other != mate);
            let download = Download::new(me.region, id, iter::once(mate).chain(others));
            self.taken.retain(is_served);
            self.taken.push(Taken { mate, download, proof });
        }
    }

    pub fn taken(&mut self) -> impl Iterator<Item = &mut Download> {
        self.taken.iter_mut().map(|it| &mut it.download)
    }

    /// Returns the checkpoint once it is whole. The other offers keep their turns.
    pub fn on_chunk(
        &mut self,
        now: Moment,
        from: ServerId,
        chunk: &Chunk,
    ) -> Result<Option<Downloaded>, FalseChunk> {
        let is_for = |it: &Taken| it.download.id().height == chunk.request.height;
        let Some(index) = self.taken.iter().position(is_for) else { return Ok(None) };
        let whole = self.taken[index].download.on_chunk(now, from, chunk)?;
        Ok(whole.map(|bytes| (Some(self.taken.remove(index).proof), bytes)))
    }
}
