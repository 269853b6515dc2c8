//! What the sieges send: things that break no rule, and are made to cost their receiver as much as
//! they can.

use std::sync::Arc;

use baton_group::{BlockOutline, CrewOutline, Lacking, Message, PackedDecided, Want};
use baton_protocol::*;

use super::{signer::command, strategy::Scene};

/// The most padding that leaves a list of one command within [`COMMANDS_BYTES_MAX`].
pub(super) const LIST_BYTES_MAX: usize = COMMANDS_BYTES_MAX - 256;
/// A little under the most fields that a server will decode in one message.
const FIELDS_MAX: usize = 120_000;
/// The most envelopes that a packed frame may hold, and a little under the most bytes.
const PACKED_ENVELOPES_MAX: usize = 4_096;
const UNPACKED_BYTES_MAX: usize = 900 << 10;

/// Makes lists of the liar's own agency's commands, each different from the last. Every command has
/// expired, so that no entity is touched, but the list may still enter a block.
#[derive(Default)]
pub(super) struct Lists {
    made: u64,
}

impl Lists {
    fn next(&mut self, scene: &Scene, region: RegionId, tick: Tick, action: Action) -> Commands {
        self.made += 1;
        let mut commands = command(region, scene.signer.agency, tick, self.made, action);
        (commands.list[0].valid_from, commands.list[0].valid_until) = (Tick(0), Tick(0));
        commands
    }

    /// One command, padded with so many bytes.
    pub fn long(
        &mut self,
        scene: &Scene,
        region: RegionId,
        tick: Tick,
        bytes: usize,
    ) -> SignedCommands {
        let action = Action::Set(vec![0; bytes][..].into());
        scene.signer.sign_commands(self.next(scene, region, tick, action))
    }

    /// As many of the shortest commands as fit in so many bytes.
    pub fn dense(
        &mut self,
        scene: &Scene,
        region: RegionId,
        tick: Tick,
        bytes: usize,
    ) -> SignedCommands {
        let mut commands = self.next(scene, region, tick, Action::Alight);
        let count = bytes.min(LIST_BYTES_MAX) / encoded_len(&commands.list[0]);
        commands.list = vec![commands.list[0].clone(); count.max(1)];
        scene.signer.sign_commands(commands)
    }
}

fn hashes(count: usize) -> Vec<Hash> {
    (0..count as u32).map(|n| Hash::of(Domain::Commands, &n)).collect()
}

/// A sound outline that names as many commands as fit in so many bytes. Nobody has any of them.
pub(super) fn long_outline(bytes: usize) -> Outline {
    let commands = hashes((bytes / size_of::<Hash>()).min(BLOCK_INPUTS_MAX));
    Outline {
        ticks: vec![TickOutline { commands, ..TickOutline::default() }],
        rejoins: Vec::new(),
        amending: None,
    }
}

/// An outline that takes six times its length in memory, and is far too long to be any block's.
pub(super) fn empty_ticks(bytes: usize) -> Outline {
    let count = bytes / encoded_len(&TickOutline::default());
    Outline { ticks: vec![TickOutline::default(); count], rejoins: Vec::new(), amending: None }
}

pub(super) fn outline_at(region: RegionId, height: Height, outline: &Hashed<Outline>) -> Message {
    let header =
        Hashed::new(Header { region, height, inputs: outline.hash(), ..Header::default() });
    let part = BlockOutline { header, outline: Outline::clone(outline) };
    Message::Outline(Arc::new(CrewOutline::new([part], u32::MAX)))
}

/// It is addressed to no region, and so is ignored without blame once it has been decoded.
fn stray_slice(model: &Arc<Commit>, batches: Vec<Packed<Batch>>) -> Message {
    Message::StreamSlice(StreamSlice {
        commit: model.clone(),
        heads: Hashed::new(StreamHeads::default()),
        to: RegionId(u16::MAX),
        start: Cursor::default(),
        batches,
        rest: Vec::new(),
    })
}

fn batch(verdicts: usize) -> Packed<Batch> {
    let verdicts = vec![Verdict::Accept; verdicts];
    Hashed::new(Batch { verdicts, ..Batch::default() }).into()
}

/// A stream slice of about this length. It has few fields, but its batch has one for each byte.
pub(super) fn bulk(model: &Arc<Commit>, bytes: usize) -> Message {
    stray_slice(model, vec![batch(bytes)])
}

/// A stream slice of about this length that is all empty batches.
pub(super) fn empty_batches(model: &Arc<Commit>, bytes: usize) -> Message {
    stray_slice(model, vec![batch(0); bytes / encoded_len(&batch(0))])
}

/// For each of a receiver's rate limits, messages of at most this length with as many fields as it
/// will decode. None is blamed on its sender.
pub(super) fn slow_to_decode(model: &Arc<Commit>, bytes: usize) -> Vec<Message> {
    let (seat, seal) = model.certificate.seals[0].clone();
    let seal = (seat, Seal { path: Vec::new(), ..seal });
    let seals = vec![seal.clone(); bytes.min(60 << 10) / encoded_len(&seal)];
    let certificate = Certificate::new(Round(0), seals);
    // An empty tick has three fields in twelve bytes, and a packed batch two in twenty-four.
    let outline = empty_ticks(bytes.min(4 * FIELDS_MAX));
    let inputs = PackedInputs { outline, batches: Vec::new(), commands: Vec::new() };
    let decided = PackedDecided { commit: model.clone(), inputs: inputs.clone() };
    let commands = hashes((bytes / size_of::<Hash>()).min(BLOCK_INPUTS_MAX));
    vec![
        Message::Polka {
            height: Height(0),
            value: Hash::ZERO,
            certificate,
            edition: EditionId::FIRST,
        },
        Message::Block { header: Hashed::new(Header::default()), inputs },
        Message::Want(Want::Inputs(Lacking { commands, ..Lacking::default() })),
        Message::Fetched { blocks: vec![decided], head: None },
        empty_batches(model, bytes.min(12 * FIELDS_MAX)),
    ]
}

/// The contents of packed frames that are short, and unpack to nearly the most that is allowed: in
/// envelopes, in seals, in verdicts and in commands. `bytes` scales them. None is blamed on its sender.
pub(super) fn slow_to_unpack(
    model: &Arc<Commit>,
    bytes: usize,
    dense: SignedCommands,
) -> Vec<Vec<Message>> {
    let bytes = bytes.saturating_mul(8).min(UNPACKED_BYTES_MAX);
    let filled_with = |message: Message| {
        let count = (bytes / (encoded_len(&message) + 32)).clamp(1, PACKED_ENVELOPES_MAX);
        vec![message; count]
    };
    let heads = [None, Some(model.clone())].map(|commit| Message::Head { commit, ask: false });
    let long = [bulk(model, bytes / 4), Message::Commands(dense)];
    heads.into_iter().chain(long).map(filled_with).collect()
}

#[cfg(test)]
mod tests {
    use baton_protocol::testing::Fixture;
    use baton_server::PeerFrame;

    use super::{super::wire::packed_frame_of, *};

    #[test]
    fn what_is_slow_to_unpack_is_taken_and_is_near_a_limit() {
        let (fixture, region) = (Fixture::grid(1, 1, 1), RegionId(0));
        let model = fixture.certify(Header::default()).into();
        let mut commands = command(region, AgencyId(0), Tick(1), 1, Action::Alight);
        commands.list = vec![commands.list[0].clone(); 4_000];
        let seal = Seal { sequence: 1, signature: Signature([0; 64]), path: Vec::new() };
        let dense = SignedCommands { commands: Hashed::new(commands), seal };
        for messages in slow_to_unpack(&model, PEER_FRAME_BYTES_MAX, dense) {
            let frame = packed_frame_of(&fixture.world, region, messages);
            let read = PeerFrame::read_packed(&fixture.world, &mut Default::default(), &frame);
            let read = read.0.unwrap().unwrap();
            let (count, bytes) = (read.envelopes.len(), encoded_len(&read));
            assert!(count == PACKED_ENVELOPES_MAX || bytes > 600 << 10, "{count}, {bytes}");
        }
    }
}
