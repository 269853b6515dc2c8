//! Fetching what the group decided without us: its blocks if a mate still has them, and otherwise
//! a checkpoint. Nothing is believed without a certificate, and a mate that stalls is passed over.

use std::{sync::Arc, time::Duration};

use baton_protocol::*;

use crate::{
    effect::Path,
    message::{Message, PackedDecided},
    tuning::{FETCH_BLOCKS, FETCH_BYTES, FETCH_INPUT_BYTES},
    turn::Turn,
};

#[derive(Default)]
pub(crate) struct CatchUp {
    /// The highest commit that a mate has shown, if it was above our own then.
    best: Option<Arc<Commit>>,
    /// A height that some mate seems to have committed, and when we first heard so. It is unproven,
    /// and may be a lie.
    rumour: Option<(Height, Moment)>,
    /// Selects the mate that we fetch from. It goes up by one whenever a mate is passed over.
    source: usize,
    /// When to give up on the answer that we are waiting for.
    deadline: Option<Moment>,
    asked: Moment,
    /// The checkpoint being downloaded, and the commit that vouches for it. Genesis needs no
    /// commit.
    download: Option<(Download, Option<Arc<Commit>>)>,
}

impl CatchUp {
    pub fn best(&self) -> Option<&Arc<Commit>> {
        self.best.as_ref()
    }

    pub fn proven_height(&self) -> Height {
        self.best.as_ref().map_or(Height(0), |best| best.header.height)
    }

    pub fn on_head(
        &mut self,
        turn: &mut Turn,
        ours: Height,
        head: Arc<Commit>,
    ) -> Result<(), ProofError> {
        let height = head.header.height;
        if head.header.region == turn.me.region && height > ours.max(self.proven_height()) {
            turn.verifier.commit(&head)?;
            self.best = Some(head);
            self.on_rumour(turn.now, height);
        }
        Ok(())
    }

    pub fn on_rumour(&mut self, now: Moment, committed: Height) {
        self.rumour.get_or_insert((committed, now));
    }

    fn source(&self, turn: &Turn) -> ServerId {
        // Regions start from different mates, to share out the work.
        turn.me.mates[(self.source + turn.me.region.index()) % turn.me.mates.len()]
    }

    pub fn awaits(&self, turn: &Turn, from: ServerId) -> bool {
        self.deadline.is_some() && from == self.source(turn)
    }

    /// `height` is the replica's own, if it has a state at all.
    pub fn advance(&mut self, turn: &mut Turn, height: Option<Height>) {
        self.rumour.take_if(|(rumoured, _)| height.is_some_and(|height| height >= *rumoured));
        self.download.take_if(|(download, _)| height >= Some(download.id().height));
        if self.advance_download(turn) {
            return;
        }
        let latest = self.asked + self.wait(turn);
        if let Some(deadline) = &mut self.deadline {
            // Bring the deadline forward if the timeout has shrunk since we asked.
            *deadline = latest.min(*deadline);
            if !turn.timer.wait_until(*deadline) {
                return;
            }
            self.pass_over();
        }
        // If we are only one height behind, wait a little before fetching. A mate is often a moment
        // ahead, and the votes that it saw are on their way to us.
        let behind = match (height, self.rumour) {
            (None, _) => true,
            (Some(height), _) if self.proven_height() > height.next() => true,
            (Some(_), Some((_, since))) => turn.timer.wait_until(since + turn.timeouts.step() / 2),
            (Some(height), None) => self.proven_height() > height,
        };
        if !behind {
            return;
        }
        let mates = turn.me.mates.len();
        for _ in 0..mates {
            self.source += usize::from(!turn.timeouts.is_reachable(self.source(turn)));
        }
        self.rumour = None;
        self.ask(turn, Message::Fetch { from: height.map_or(Height(0), Height::next) });
    }

    /// Asks for chunks, and returns whether a download is under way and being served. If it is
    /// starved, the caller goes on asking for blocks too. That is how we learn of a newer
    /// checkpoint when the honest mates have deleted this one.
    fn advance_download(&mut self, turn: &mut Turn) -> bool {
        let timeout = self.wait(turn);
        let Some((download, _)) = &mut self.download else { return false };
        while let Some((mate, request)) =
            download.next_request(turn.now, timeout, |mate| turn.timeouts.is_reachable(mate))
        {
            turn.outbox.tell(mate, Message::FetchChunk(request));
        }
        turn.timer.wake_at(download.alarm(turn.now, timeout));
        !download.is_starved(turn.me.world.f())
    }

    /// How long an answer may take.
    fn wait(&self, turn: &Turn) -> Duration {
        turn.timeouts.retry() * 2
    }

    fn ask(&mut self, turn: &mut Turn, request: Message) {
        let deadline = turn.now + self.wait(turn);
        (self.asked, self.deadline) = (turn.now, Some(deadline));
        turn.timer.wake_at(deadline);
        turn.outbox.tell(self.source(turn), request);
    }

    fn pass_over(&mut self) {
        (self.source, self.deadline) = (self.source + 1, None);
    }

    /// Decides what to do after the source has answered a fetch. Its blocks advanced us by `gained`
    /// heights, to `height`. If they gained nothing and a newer checkpoint exists, we download
    /// that.
    pub fn on_fetched(&mut self, turn: &mut Turn, height: Option<Height>, gained: u32) {
        let id = self
            .best
            .as_ref()
            .map_or(turn.me.world.region(turn.me.region).genesis, |best| best.header.checkpoint);
        let coming = self.download.as_ref().map(|(download, _)| download.id().height);
        if gained == 0 && Some(id.height) > height.max(coming) {
            let mut mates = turn.me.mates.clone();
            let first = (self.source + turn.me.region.index()) % mates.len();
            mates.rotate_left(first);
            self.download = Some((Download::new(turn.me.region, id, mates), self.best.clone()));
            // Ask another mate next, since this one may be lying or as far behind as we are. If we
            // asked it again after the download, its empty answer could start another download, and
            // so on for ever.
            self.pass_over();
        } else if gained == 0 {
            // Wait one step before asking the next mate, so that two replicas cannot keep each
            // other busy with empty answers. The deadline never moves later, so a liar cannot hold
            // us by repeating its empty answer.
            self.deadline = self.deadline.map(|at| at.min(turn.now + turn.timeouts.step()));
        } else if gained < FETCH_BLOCKS
            && height.is_some_and(|height| height < self.proven_height())
        {
            self.pass_over();
        } else {
            self.deadline = None;
        }
    }

    /// Returns the checkpoint, with its proof, once it is whole.
    pub fn on_chunk(
        &mut self,
        turn: &mut Turn,
        from: ServerId,
        chunk: &Chunk,
    ) -> Option<(Option<Arc<Commit>>, Vec<u8>)> {
        let (download, _) = self.download.as_mut()?;
        let taken = download.on_chunk(turn.now, from, chunk);
        let bytes = taken.inspect_err(|_| turn.outbox.took(Path::CheckpointRejected)).ok()??;
        self.deadline = None;
        self.download.take().map(|(_, proof)| (proof, bytes))
    }
}

pub(crate) fn answer_fetch(turn: &mut Turn, to: ServerId, from: Height, head: Option<Arc<Commit>>) {
    let mut bytes = 0;
    let kept = (0..FETCH_BLOCKS).map_while(|step| {
        let decided = (bytes < FETCH_BYTES)
            .then(|| turn.history.decided(turn.me.region, from.plus(step)))??;
        let packed = PackedDecided::from(&decided);
        let inputs = packed.inputs.batches.len() + packed.inputs.commands.len();
        bytes += encoded_len(&packed.inputs) + inputs * FETCH_INPUT_BYTES;
        Some(packed)
    });
    let blocks = kept.collect();
    turn.outbox.tell(to, Message::Fetched { blocks, head });
}
