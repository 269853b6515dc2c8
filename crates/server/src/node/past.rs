//! Sends and receives the backfill's messages. They pass between stores, and concern no replica.

use baton_group::{Envelope, Message, Path};
use baton_protocol::*;

use super::Node;
use crate::backfill::blocks_below;

impl Node {
    pub(super) fn ask_for_past(&mut self, now: Moment) {
        let standing = |region| Some(self.crews.replica(region)?.standing());
        let votes = |region| standing(region).is_some_and(Standing::votes);
        if let Some((mate, envelope)) =
            self.backfill.ask(now, (&self.world, self.me), &self.store, votes)
        {
            self.sender.add([mate], envelope);
        }
    }

    pub(super) fn review_past(&mut self, now: Moment) {
        let hears_all =
            |region| self.crews.of(region).is_some_and(|crew| crew.unheard().is_empty());
        self.backfill.review(now, (&self.world, self.me), &mut self.store, hears_all);
        self.hearsay.age(now);
    }

    pub(super) fn tell_of_recorders(&mut self) {
        for (region, stopped) in self.store.stopped_recorders() {
            let group = self.world.edition().group(region);
            if group.contains(&self.me) {
                let mates = group.iter().copied().filter(|it| *it != self.me);
                self.sender.add(mates, Envelope { region, message: Message::Recorders(stopped) });
            }
        }
    }

    /// Handles a message if it is for the backfill, and otherwise returns it for the replica. Both
    /// get a chunk, since either may be downloading.
    pub(super) fn on_past_message(
        &mut self,
        now: Moment,
        sender @ (region, from): (RegionId, ServerId),
        message: Message,
    ) -> Result<Option<Message>, ProofError> {
        match message {
            Message::FetchPast { below } => {
                let answer = Envelope { region, message: blocks_below(&self.store, region, below) };
                self.sender.add([from], answer);
            }
            Message::Past(blocks) => {
                let Self { backfill, store, verifier, .. } = self;
                if backfill.on_blocks(now, sender, blocks, store, verifier)? > 0 {
                    *self.paths.entry(Path::PastFetched).or_default() += 1;
                }
            }
            Message::FetchPiece { height, offset } => {
                let message = self.backfill.piece_of(now, &self.store, sender, (height, offset));
                self.sender.add([from], Envelope { region, message });
            }
            Message::Piece(piece) => {
                let Self { backfill, store, verifier, .. } = self;
                if backfill.on_piece(now, sender, &piece, store, verifier)? {
                    *self.paths.entry(Path::PastFetched).or_default() += 1;
                }
            }
            Message::Recorders(stopped) => {
                self.world.edition().seat_of(region, from).ok_or(ProofError::Stranger)?;
                let attested = self.hearsay.hear(now, sender, stopped, self.world.f());
                self.store.learn_of_recorders(region, &attested);
            }
            message => {
                match &message {
                    Message::Chunk(chunk) => {
                        self.backfill.on_chunk(now, from, chunk, &mut self.store);
                    }
                    Message::NoCheckpoint(height) => {
                        self.backfill.on_no_checkpoint(now, sender, *height);
                    }
                    Message::FetchChunk(ChunkRequest { height, .. })
                        if !self.store.history().has_checkpoint(region, *height) =>
                    {
                        let message = Message::NoCheckpoint(*height);
                        self.sender.add([from], Envelope { region, message });
                    }
                    Message::FetchChunk(request) => {
                        self.store.claim(Party::Server(from), region, request.height)
                    }
                    _ => {}
                }
                return Ok(Some(message));
            }
        }
        Ok(None)
    }
}
