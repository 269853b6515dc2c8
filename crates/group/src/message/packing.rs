//! The packed forms of the messages that are frequent or large.

use std::sync::Arc;

use baton_protocol::*;

use super::{BlockOutline, CrewOutline, Envelope, Message, PackedDecided};

/// A message with no form of its own is packed in Borsh if it is at most this long, so that it does
/// not split the frame, and the multiproof, of those around it.
const PLAIN_BYTES_MAX: usize = 256;

// The shortest tags go to the commonest messages.
const VOTE: u64 = 0;
const CREW_SLICE: u64 = 1;
/// A proposal and its outline. The outline is packed first, since it gives the proposal's hash.
const PROPOSAL: u64 = 2;
const HEAD: u64 = 3;
const OUTLINE: u64 = 4;
const COMMANDS: u64 = 5;
const WANTED: u64 = 6;
const POLKA: u64 = 7;
const BLOCK: u64 = 8;
const FETCHED: u64 = 9;
const PAST: u64 = 10;
const PLAIN: u64 = 11;
const SLICE: u64 = 12;
const STRETCH: u64 = 13;
const SKETCH: u64 = 14;

/// What an envelope adds to its message in Borsh.
const ENVELOPE_BYTES: usize = 6;

impl Message {
    /// Whether it can be packed. One that holds inputs can be only if they are its header's, as
    /// in all that an honest replica sends.
    pub fn has_packed_form(&self) -> bool {
        match self {
            Self::Vote(_) | Self::Outline(_) | Self::Polka { .. } | Self::StreamSlice(_) => true,
            Self::Commands(_) | Self::Head { .. } | Self::Past(_) | Self::CrewSlice(_) => true,
            Self::Stretch(_) | Self::Sketch(_) => true,
            Self::Wanted(wanted) => wanted.commands.whole().is_some(),
            Self::Block { header, inputs } => inputs.unpack(header).is_ok(),
            Self::Fetched { blocks, .. } => {
                blocks.iter().all(|block| block.inputs.unpack(&block.commit.header).is_ok())
            }
            other => encoded_len(other) <= PLAIN_BYTES_MAX,
        }
    }
}

/// Packs envelopes whose messages each [have a packed form](Message::has_packed_form).
pub fn pack_envelopes<'a>(to: &mut Packer, envelopes: impl Iterator<Item = &'a Envelope>) {
    let mut envelopes = envelopes.peekable();
    while let Some(envelope) = envelopes.next() {
        to.flag(true);
        let outlines_it = |next: &&Envelope| {
            matches!((&envelope.message, &next.message), (Message::Vote(signed), Message::Outline(it))
                if signed.vote.value == Some(it.header.hash()) && next.region == envelope.region)
        };
        match (&envelope.message, envelopes.next_if(outlines_it).map(|next| &next.message)) {
            (Message::Vote(signed), Some(Message::Outline(proposed))) => {
                to.small(PROPOSAL);
                pack_outline(to, proposed);
                signed.pack(to);
            }
            _ => pack_message(to, envelope),
        }
        if !to.flag(Some(envelope.region) == usual_region(&envelope.message)) {
            to.region(envelope.region);
        }
    }
    to.flag(false);
}

/// Refuses more than `count_max` of them.
pub fn unpack_envelopes(from: &mut Unpacker, count_max: usize) -> Unpacked<Vec<Envelope>> {
    // Enough for the votes of a usual patch.
    let mut envelopes = Vec::with_capacity(24);
    while from.flag()? {
        from.charge(ENVELOPE_BYTES)?;
        let (outline, message) = match from.small()? {
            PROPOSAL => (Some(unpack_message(from, OUTLINE)?), unpack_message(from, VOTE)?),
            tag => (None, unpack_message(from, tag)?),
        };
        let region = match from.flag()? {
            true => usual_region(&message).ok_or(UnpackError::Malformed)?,
            false => from.region()?,
        };
        envelopes.push(Envelope { region, message });
        envelopes.extend(outline.map(|message| Envelope { region, message }));
        if envelopes.len() > count_max {
            return Err(UnpackError::TooLarge);
        }
    }
    Ok(envelopes)
}

/// The source, the receiver and the end of the first envelope's slice or stretch, if it has one.
pub fn peek_at_slice(from: &mut Unpacker) -> Option<(RegionId, RegionId, u64)> {
    (from.flag().ok()? && matches!(from.small().ok()?, SLICE | STRETCH))
        .then(|| from.stream_end().ok())?
}

/// The region that a message is nearly always for.
fn usual_region(message: &Message) -> Option<RegionId> {
    match message {
        Message::Vote(signed) => Some(signed.vote.region),
        Message::StreamSlice(slice) => Some(slice.to),
        Message::Stretch(stretch) => Some(stretch.to),
        _ => None,
    }
}

fn pack_outline(to: &mut Packer, proposed: &CrewOutline) {
    to.list(&proposed.parts, |to, part| to.outlined(&part.header, &part.outline));
    to.plain(&proposed.bytes);
}

fn unpack_outline(from: &mut Unpacker) -> Unpacked<CrewOutline> {
    let parts = from.list(Unpacker::outlined)?.into_iter();
    Ok(CrewOutline::new(
        parts.map(|(header, outline)| BlockOutline { header, outline }),
        from.plain()?,
    ))
}

fn pack_head(to: &mut Packer, head: &Option<Arc<Commit>>) {
    to.flag(head.is_some());
    head.iter().for_each(|head| head.pack(to));
}

fn unpack_head(from: &mut Unpacker) -> Unpacked<Option<Arc<Commit>>> {
    from.flag()?.then(|| Pack::unpack(from)).transpose()
}

fn pack_message(to: &mut Packer, Envelope { region, message }: &Envelope) {
    const CHECKED: &str = "the message has a packed form";
    match message {
        Message::Vote(signed) => {
            to.small(VOTE);
            signed.pack(to);
        }
        Message::StreamSlice(slice) => {
            to.small(SLICE);
            slice.pack(to);
        }
        Message::CrewSlice(slice) => {
            to.small(CREW_SLICE);
            slice.pack(to);
        }
        Message::Stretch(stretch) => {
            to.small(STRETCH);
            stretch.pack(to);
        }
        Message::Head { commit, ask } => {
            to.small(HEAD);
            pack_head(to, commit);
            to.flag(*ask);
        }
        Message::Outline(proposed) => {
            to.small(OUTLINE);
            pack_outline(to, proposed);
        }
        Message::Sketch(outline) => {
            to.small(SKETCH);
            pack_outline(to, outline);
        }
        Message::Commands(signed) => {
            to.small(COMMANDS);
            signed.pack(to);
        }
        Message::Wanted(PackedCommands { commands, seal }) => {
            to.small(WANTED);
            let commands = commands.whole().expect(CHECKED).clone();
            SignedCommands { commands, seal: seal.clone() }.pack(to);
        }
        Message::Polka { edition, height, value, certificate } => {
            to.small(POLKA);
            let (edition, height, value) = (*edition, *height, Some(*value));
            let (round, kind) = (certificate.round, VoteKind::Prevote);
            let prevote = Vote { edition, region: *region, height, round, kind, value };
            prevote.pack(to);
            to.certificate(certificate, |_| prevote);
        }
        Message::Block { header, inputs } => {
            to.small(BLOCK);
            to.filled(header, &inputs.unpack(header).expect(CHECKED));
        }
        Message::Fetched { blocks, head } => {
            to.small(FETCHED);
            to.list(blocks, |to, PackedDecided { commit, inputs }| {
                to.filled(&commit.header, &inputs.unpack(&commit.header).expect(CHECKED));
                to.certificate_of(commit);
            });
            pack_head(to, head);
        }
        Message::Past(blocks) => {
            to.small(PAST);
            blocks.pack(to);
        }
        other => {
            to.small(PLAIN);
            to.plain(other);
        }
    }
}

fn unpack_message(from: &mut Unpacker, tag: u64) -> Unpacked<Message> {
    Ok(match tag {
        VOTE => Message::Vote(Pack::unpack(from)?),
        SLICE => Message::StreamSlice(Pack::unpack(from)?),
        CREW_SLICE => Message::CrewSlice(Pack::unpack(from)?),
        STRETCH => Message::Stretch(Pack::unpack(from)?),
        HEAD => Message::Head { commit: unpack_head(from)?, ask: from.flag()? },
        OUTLINE => Message::Outline(Arc::new(unpack_outline(from)?)),
        SKETCH => Message::Sketch(Arc::new(unpack_outline(from)?)),
        COMMANDS => Message::Commands(Pack::unpack(from)?),
        WANTED => Message::Wanted(SignedCommands::unpack(from)?.into()),
        POLKA => {
            let prevote = Vote::unpack(from)?;
            let (height, value) = (prevote.height, prevote.value.ok_or(UnpackError::Malformed)?);
            Message::Polka {
                edition: prevote.edition,
                height,
                value,
                certificate: from.certificate(|_| prevote)?,
            }
        }
        BLOCK => Message::whole(&Block::unpack(from)?),
        FETCHED => {
            let blocks = from.list(|from| {
                let (header, inputs) = from.filled()?;
                Ok(PackedDecided {
                    commit: from.commit_of(header)?.into(),
                    inputs: (&inputs).into(),
                })
            })?;
            Message::Fetched { blocks, head: unpack_head(from)? }
        }
        PAST => Message::Past(Pack::unpack(from)?),
        PLAIN => from.plain_within(PLAIN_BYTES_MAX)?,
        _ => return Err(UnpackError::Malformed),
    })
}

impl Envelope {
    /// See [`Pack::each_seal`].
    pub fn each_seal(&mut self, visit: &mut dyn FnMut(&mut Seal)) {
        match &mut self.message {
            Message::Vote(signed) => signed.each_seal(visit),
            Message::StreamSlice(slice) => slice.each_seal(visit),
            Message::CrewSlice(slice) => slice.each_seal(visit),
            Message::Head { commit: Some(commit), .. } | Message::Offer(commit) => {
                commit.each_seal(visit)
            }
            Message::Commands(signed) => signed.each_seal(visit),
            Message::Wanted(wanted) => visit(&mut wanted.seal),
            Message::Polka { certificate, .. } => certificate.each_seal(visit),
            Message::Fetched { blocks, head } => {
                let commits = blocks.iter_mut().map(|block| &mut block.commit).chain(head);
                commits.for_each(|commit| commit.each_seal(visit));
            }
            Message::Past(blocks) => blocks.each_seal(visit),
            _ => {}
        }
    }
}
