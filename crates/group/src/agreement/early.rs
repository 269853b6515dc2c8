//! Messages for heights that this replica has yet to reach, within a quota per sender.

use std::collections::{BTreeMap, VecDeque};

use baton_protocol::*;

use crate::{Message, turn::Turn};

const HEIGHTS_AHEAD: u32 = 16;
/// Four messages a height from a leader, and room for one full block.
const MESSAGES_MAX: usize = 4 * HEIGHTS_AHEAD as usize;
const BYTES_MAX: usize = BLOCK_INPUT_BYTES_MAX + (1 << 20);

struct Waiting {
    height: Height,
    bytes: usize,
    arrived: Moment,
    message: Message,
}

#[derive(Default)]
pub(crate) struct Early(BTreeMap<ServerId, VecDeque<Waiting>>);

impl Early {
    pub fn keep(
        &mut self,
        turn: &mut Turn,
        from: ServerId,
        current: Height,
        message: Message,
    ) -> Result<(), ProofError> {
        let Some(height) = message.height().filter(|height| height.since(current) <= HEIGHTS_AHEAD)
        else {
            return Ok(());
        };
        let queue = self.0.entry(from).or_default();
        let bytes = encoded_len(&message);
        if queue.len() < MESSAGES_MAX
            && bytes + queue.iter().map(|held| held.bytes).sum::<usize>() <= BYTES_MAX
        {
            check_signatures(turn, &message)?;
            queue.push_back(Waiting { height, bytes, arrived: turn.now, message });
        }
        Ok(())
    }

    /// The next message that is no longer early.
    pub fn take(&mut self, current: Height) -> Option<(Moment, Message)> {
        let waiting = self.0.values_mut().find_map(|queue| {
            let index = queue.iter().position(|held| held.height <= current)?;
            queue.remove(index)
        })?;
        Some((waiting.arrived, waiting.message))
    }
}

/// Now, while the sender can be charged for it. The verifier remembers them for the ballot.
fn check_signatures(turn: &mut Turn, message: &Message) -> Result<(), ProofError> {
    match message {
        Message::Claim(signed) => turn.verifier.claim(signed),
        Message::Polka { height, value, certificate: Certificate { round, seals } } => {
            let (region, kind) = (turn.me.region, ClaimKind::Prevote);
            let claim = Claim { region, height: *height, round: *round, kind, value: Some(*value) };
            turn.verifier.seals(&claim, seals, turn.me.world.quorum())
        }
        _ => Ok(()),
    }
}
