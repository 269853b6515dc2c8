//! Hashes and signs again what has been changed, as far as one server's key can. Without this nearly every
//! change would fail the first check. It tells no lie of its own.

use std::{collections::BTreeMap, sync::Arc};

use baton_group::{BlockOutline, CouncilMessage, CrewOutline, Message};
use baton_protocol::*;

use super::{
    habits::Post,
    letters::{Channel, Letter},
};

/// How many changed blocks and entries it goes on voting for.
const SWAPS_MAX: usize = 1 << 10;
/// An agenda that is dated further off than this is not hashed. No seat would look at its hash.
const AGENDA_WITHIN_US: u64 = 86_400_000_000;

pub struct Forger {
    world: Arc<World>,
    me: ServerId,
    key: SecretKey,
    /// The node's newest sequence number. Shown a higher one, the node would take its disk for old.
    sequence: u64,
    /// For each receiver, the hashes of the blocks and entries that it was told in place of true ones.
    swaps: BTreeMap<(Link, Hash), Hash>,
}

impl Forger {
    pub fn new(world: Arc<World>, me: ServerId, key: SecretKey) -> Self {
        Self { world, me, key, sequence: 0, swaps: BTreeMap::new() }
    }

    /// `last` is the clock's newest entry. A vote may be ahead of its block, so all are hashed before any is signed.
    pub fn mend(&mut self, posts: &mut [Post], last: &ClockEntry) {
        if self.swaps.len() > SWAPS_MAX {
            self.swaps.clear();
        }
        let mut opened = Vec::new();
        for post in posts {
            if let Some((mut message, region)) = open(&post.letter) {
                if let Some((model, _)) = post.model.as_ref().and_then(open) {
                    let swap = self.hash(&mut message, &model, last);
                    self.swaps.extend(swap.map(|(old, new)| ((post.to, old), new)));
                }
                opened.push((post, message, region));
            } else if post.model.is_some()
                && post.letter.channel == Channel::Client
                && let Ok(Response::Precommit(mut signed)) = decode(&post.letter.bytes)
            {
                self.sign(&mut signed);
                post.letter.bytes = encode(&Response::Precommit(signed)).into();
            }
        }
        for (post, mut message, region) in opened {
            let mut is_changed = post.model.is_some();
            if let Message::Vote(signed) | Message::Council(CouncilMessage::Vote(signed, _)) =
                &mut message
            {
                let is_ours = self.seat_for(&signed.vote) == Some(signed.seat);
                if is_ours && !is_changed {
                    self.sequence = self.sequence.max(signed.seal.sequence);
                }
                let swapped = signed.vote.value.and_then(|it| self.swaps.get(&(post.to, it)));
                if let Some(value) = swapped.filter(|_| is_ours || is_changed) {
                    (signed.vote.value, is_changed) = (Some(*value), true);
                }
                if is_changed {
                    self.sign(signed);
                }
            }
            if is_changed {
                post.letter = Letter::to_peer(&message, region);
            }
        }
    }

    /// Makes the message agree with itself. If it is voted on, returns its model's hash and its own.
    fn hash(
        &self,
        message: &mut Message,
        model: &Message,
        last: &ClockEntry,
    ) -> Option<(Hash, Hash)> {
        match (message, model) {
            (Message::Outline(new), Message::Outline(old)) => {
                *new = rehashed(new);
                return Some((old.header().hash(), new.header().hash()));
            }
            (Message::Sketch(new), _) => *new = rehashed(new),
            (Message::Council(CouncilMessage::Vote(signed, Some(agenda))), _) => {
                let is_near = agenda.time_us.abs_diff(last.time_us) < AGENDA_WITHIN_US;
                let entry = is_near.then(|| Hashed::new(last.next(&self.world, agenda)))?;
                return Some((signed.vote.value?, entry.hash()));
            }
            (Message::Stretch(stretch), _) => rehash(stretch),
            (Message::CrewSlice(slice), _) if slice.is_early() => {
                slice.stretches.iter_mut().for_each(rehash);
                let block = slice.stretches.first().and_then(Stretch::block);
                slice.precommit.value = block.or(slice.precommit.value);
                slice
                    .seals
                    .iter_mut()
                    .for_each(|(_, seal)| *seal = self.seal(&slice.precommit, seal));
            }
            (Message::Clock(news), _) => {
                self.testify(&mut news.overruns);
                self.testify(&mut news.sightings);
            }
            _ => {}
        }
        None
    }

    fn seat_for(&self, vote: &Vote) -> Option<Seat> {
        let edition = self.world.edition_named(vote.edition)?;
        if vote.region == COUNCIL {
            return edition.council().seat_of(self.me);
        }
        self.world.has_region(vote.region).then(|| edition.seat_of(vote.region, self.me))?
    }

    fn sign(&self, signed: &mut SignedVote) {
        signed.seat = self.seat_for(&signed.vote).unwrap_or(signed.seat);
        signed.seal = self.seal(&signed.vote, &signed.seal);
    }

    fn seal(&self, vote: &Vote, old: &Seal) -> Seal {
        let leaves = [(vote.hash(), old.is_doubtful())];
        Seal::all_marked(&self.key, self.world.id(), self.sequence, &leaves).remove(0)
    }

    fn testify<T: Attested>(&self, words: &mut Testimony<T>) {
        if let Some((figure, _)) = words.0.get(&self.me) {
            words.0.extend(Testimony::signed(&self.world, self.me, &self.key, *figure).0);
        }
    }
}

fn open(letter: &Letter) -> Option<(Message, RegionId)> {
    (letter.channel == Channel::Peer).then(|| decode(&letter.bytes).ok())?
}

fn rehashed(block: &CrewOutline) -> Arc<CrewOutline> {
    let part = |part: &Arc<BlockOutline>| BlockOutline {
        header: Hashed::new(Header { inputs: part.outline.hash(), ..Header::clone(&part.header) }),
        outline: part.outline.clone(),
    };
    Arc::new(CrewOutline::new(block.parts().iter().map(part), block.bytes))
}

fn rehash(stretch: &mut Stretch) {
    // No stream is so long that counting its batches overflows.
    stretch.start.count = stretch.start.count.min(u64::MAX / 2);
    let (end, mut heads) = (stretch.end(), StreamHeads::clone(&stretch.heads));
    heads.0.iter_mut().filter(|(to, _)| *to == stretch.to).for_each(|(_, head)| *head = end);
    stretch.heads = Hashed::new(heads);
    let streams = stretch.heads.hash();
    stretch.header = Hashed::new(Header { streams, ..Header::clone(&stretch.header) });
}
