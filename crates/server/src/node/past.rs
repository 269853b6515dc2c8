//! Sends and receives the backfill's messages. They pass between stores, and concern no replica.

use baton_group::{Envelope, Message, Path};
use baton_protocol::*;

use super::{crews::Crews, services::Services};
use crate::backfill::{Backfill, blocks_below};

#[derive(Default)]
pub(super) struct Past {
    backfill: Backfill,
}

impl Past {
    pub fn alarm(&self) -> Moment {
        self.backfill.alarm()
    }

    /// Our mates may be others now, so every inquiry begins again.
    pub fn regroup(&mut self) {
        self.backfill = Backfill::default();
    }

    pub fn ask(&mut self, now: Moment, services: &mut Services, crews: &Crews) {
        let standing = |region| Some(crews.replica(region)?.standing());
        let votes = |region| standing(region).is_some_and(Standing::votes);
        if let Some((mate, envelope)) =
            self.backfill.ask(now, (&services.world, services.me), &services.store, votes)
        {
            services.sender.add([mate], envelope);
        }
    }

    pub fn review(&mut self, now: Moment, services: &mut Services, crews: &Crews) {
        let hears_all = |region| crews.of(region).is_some_and(|crew| crew.unheard().is_empty());
        self.backfill.review(now, (&services.world, services.me), &mut services.store, hears_all);
    }

    /// Handles a message if it is for the backfill, and otherwise returns it for the replica. Both
    /// get a chunk, since either may be downloading.
    pub fn on_message(
        &mut self,
        now: Moment,
        services: &mut Services,
        sender @ (region, from): (RegionId, ServerId),
        message: Message,
    ) -> Result<Option<Message>, ProofError> {
        match message {
            Message::FetchPast { below } => {
                let message = blocks_below(&services.store, region, below);
                answer(services, sender, message);
            }
            Message::Past(blocks) => {
                let Services { store, verifier, .. } = services;
                if self.backfill.on_blocks(now, sender, blocks, store, verifier)? > 0 {
                    services.count(Path::PastFetched);
                }
            }
            Message::FetchPiece { height, offset } => {
                let message =
                    self.backfill.piece_of(now, &services.store, sender, (height, offset));
                answer(services, sender, message);
            }
            Message::Piece(piece) => {
                let Services { store, verifier, .. } = services;
                if self.backfill.on_piece(now, sender, &piece, store, verifier)? {
                    services.count(Path::PastFetched);
                }
            }
            message => {
                match &message {
                    Message::Chunk(chunk) => {
                        self.backfill.on_chunk(now, from, chunk, &mut services.store);
                    }
                    Message::NoCheckpoint(height) => {
                        self.backfill.on_no_checkpoint(now, sender, *height);
                    }
                    Message::FetchChunk(ChunkRequest { height, .. })
                        if !services.store.history().has_checkpoint(region, *height) =>
                    {
                        let message = Message::NoCheckpoint(*height);
                        services.sender.add([from], Envelope { region, message });
                    }
                    Message::FetchChunk(request) => {
                        services.store.claim(Party::Server(from), region, request.height)
                    }
                    _ => {}
                }
                return Ok(Some(message));
            }
        }
        Ok(None)
    }
}

/// A mate gives up a block that enough of us say we lack. So we keep silent while it may be in our backlog.
fn answer(services: &mut Services, (region, to): (RegionId, ServerId), message: Message) {
    let is_refusal = matches!(&message, Message::Past(blocks) if blocks.is_empty());
    if !(is_refusal && services.store.history().is_partial(region)) {
        services.sender.add([to], Envelope { region, message });
    }
}
