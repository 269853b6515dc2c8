//! Frames an honest server with two of its true votes, from different regions or rounds, passed off
//! as one slot's. Only the signature says where a vote belongs.

use std::collections::VecDeque;

use baton_group::{Envelope, Message};
use baton_protocol::*;

use super::strategy::{Scene, Strategy};

const VOTES_KEPT: usize = 128;

#[derive(Default)]
pub(super) struct Transplant {
    votes: VecDeque<(ServerId, SignedVote)>,
    frame_ups: [Option<Evidence>; 2],
}

impl Strategy for Transplant {
    fn hear(&mut self, scene: &mut Scene, envelope: &Envelope) {
        let Message::Vote(signed @ SignedVote { vote, seat, .. }) = &envelope.message else {
            return;
        };
        let signer = scene.signer.world.edition().server_at(vote.region, *seat);
        let Some(signer) = signer.filter(|_| !scene.is_accomplice(vote.region, *seat)) else {
            return;
        };
        for (_, other) in self.votes.iter().filter(|(server, _)| *server == signer) {
            let moved = [
                Vote { region: vote.region, ..other.vote },
                Vote { round: vote.round, ..other.vote },
            ];
            for (moved, frame_up) in moved.into_iter().zip(&mut self.frame_ups) {
                if moved.shares_slot_with(vote) && moved != *vote {
                    let second = SignedVote { vote: moved, seat: *seat, seal: other.seal.clone() };
                    *frame_up = Some(Evidence::Equivocation([signed.clone(), second].into()));
                }
            }
        }
        self.votes.truncate(VOTES_KEPT - 1);
        self.votes.push_front((signer, signed.clone()));
    }

    fn beat(&mut self, scene: &mut Scene, beat: u64) {
        if scene.dares(beat + 75, 150)
            && let Some(evidence) = self.frame_ups[scene.roll(2) as usize].take()
        {
            scene.tell_group(evidence.region(), &Message::Evidence(evidence));
        }
    }
}
