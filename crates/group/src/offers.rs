//! The checkpoints that mates offer to a replica which cannot get the newest.
//!
//! Mates whose disks are slow write each checkpoint late, or leave it out, so the newest may never
//! be on any disk. Each therefore says which it has written last. The offers are tried in the
//! order in which their senders came. A liar can send its own slowly, so the next is tried beside it,
//! until f+1 different mates serve those that are under way.

use std::{collections::VecDeque, iter, sync::Arc};

use baton_protocol::*;

use crate::member::Member;

/// A whole checkpoint, and the commit that vouches for it. Genesis needs no commit.
pub(crate) type Downloaded = (Option<Arc<Commit>>, Vec<u8>);

#[derive(Default)]
pub(crate) struct Offers {
    /// The newest of each mate's, as the commit that vouches for the checkpoint.
    waiting: VecDeque<(ServerId, Arc<Commit>)>,
    /// At most f+1.
    taken: Vec<Taken>,
}

struct Taken {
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
        let (f, servers) = (me.world.f(), self.one_server_each());
        let is_well_served = self.taken.iter().any(|it| !it.download.is_starved(f));
        if is_well_served || servers.iter().flatten().count() > f {
            return;
        }
        let next = self.waiting.iter().position(|(mate, _)| !servers.contains(&Some(*mate)));
        let Some((mate, proof)) = next.and_then(|next| self.waiting.remove(next)) else { return };
        let id = proof.header.checkpoint;
        if self.taken.iter().all(|it| it.download.id() != id) {
            let others = me.audience().into_iter().filter(|other| *other != mate);
            let download = Download::new(me.region, id, iter::once(mate).chain(others));
            let served = self.taken.drain(..).zip(servers).filter(|(_, server)| server.is_some());
            self.taken = served.map(|(taken, _)| taken).collect();
            self.taken.push(Taken { download, proof });
        }
    }

    /// For each download, a mate that serves it and is not counted for an earlier one. That need not be
    /// the mate that offered it, which may have deleted it since.
    fn one_server_each(&self) -> Vec<Option<ServerId>> {
        let mut servers = Vec::new();
        for taken in &self.taken {
            servers.push(taken.download.sound_sources().find(|it| !servers.contains(&Some(*it))));
        }
        servers
    }

    /// The size of the largest checkpoint that some mate serves.
    pub fn arriving(&self) -> Option<u64> {
        let served = self.taken.iter().filter(|it| !it.download.is_starved(0));
        served.map(|it| it.download.id().size).max()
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
