//! Fetching the history that this disk lacks, slowly and newest first, until it holds what an
//! unharmed one would. A replica needs none of it to vote. But without it, disks that are lost one
//! at a time would take with them ticks that clients may still ask for.

use std::{collections::BTreeMap, ops::Bound, time::Duration};

use baton_group::{Envelope, Message};
use baton_protocol::*;

use crate::store::{Gap, Store};

/// One answer's worth, and the pause after it: about a tenth of a core, and 12 MB/s at most.
const BLOCKS: usize = 32;
const BYTES: usize = 256 << 10;
const PAUSE: Duration = Duration::from_millis(20);
/// A block's changes can be of any length. A frame has room for this much, and a mate would take a
/// longer one for a lie, and ignore our votes for a while.
const BLOCK_BYTES_MAX: usize = BLOCK_INPUT_BYTES_MAX;
/// A mate is left for the next if it answers later than this, and given up on after this.
const PROMPT: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_millis(500);
/// Between looks for a gap, when there was none.
const REST: Duration = Duration::from_millis(250);

struct Asked {
    region: RegionId,
    mate: ServerId,
    gap: Gap,
    at: Moment,
    /// Of a checkpoint. One mate gives them all, so that a bad hash says who lied.
    bytes: Vec<u8>,
    is_answered: bool,
}

#[derive(Default)]
pub(crate) struct Backfill {
    asked: Option<Asked>,
    next: Moment,
    /// For each region, how many mates have been passed over.
    passed: BTreeMap<RegionId, usize>,
}

impl Backfill {
    /// When it next needs a turn. With no gap, any turn will do.
    pub fn alarm(&self) -> Moment {
        self.asked.as_ref().map_or(Moment::NEVER, |_| self.next)
    }

    /// The next question, if it is time for one. The regions that are `ready` take turns.
    pub fn ask(
        &mut self,
        now: Moment,
        (world, me): (&World, ServerId),
        store: &Store,
        ready: impl Fn(RegionId) -> bool,
    ) -> Option<(ServerId, Envelope)> {
        if now < self.next {
            return None;
        }
        let last = self.asked.take();
        let after = last.as_ref().map_or(Bound::Unbounded, |last| Bound::Excluded(last.region));
        let asked = match last {
            Some(last) if last.is_answered && !last.bytes.is_empty() => Some(last),
            last => {
                last.filter(|last| !last.is_answered).inspect(|last| self.pass_over(last.region));
                let mut gaps = store.gaps_after(after).chain(store.gaps_after(Bound::Unbounded));
                gaps.find(|(region, _)| ready(*region)).map(|(region, gap)| {
                    let mate = self.mate(world, me, region);
                    Asked { region, mate, gap, at: now, bytes: Vec::new(), is_answered: false }
                })
            }
        };
        self.next = now + if asked.is_some() { PATIENCE } else { REST };
        let asked = self.asked.insert(Asked { at: now, is_answered: false, ..asked? });
        let message = match &asked.gap {
            Gap::Below(height) => Message::FetchPast { below: *height },
            Gap::Checkpoint(vouched) => Message::FetchChunk(asked.chunk_of(vouched.id)),
        };
        Some((asked.mate, Envelope { region: asked.region, message }))
    }

    fn mate(&self, world: &World, me: ServerId, region: RegionId) -> ServerId {
        let mates = world.region(region).servers.iter().filter(|server| **server != me);
        let passed = self.passed.get(&region).copied().unwrap_or(0) + region.index();
        *mates.clone().nth(passed % mates.count()).expect("a group has four seats or more")
    }

    fn pass_over(&mut self, region: RegionId) {
        *self.passed.entry(region).or_default() += 1;
    }

    fn awaited(&mut self, region: RegionId, from: ServerId) -> Option<&mut Asked> {
        self.asked
            .as_mut()
            .filter(|it| (it.region, it.mate, it.is_answered) == (region, from, false))
    }

    fn on_answer(&mut self, now: Moment, was_full: bool) {
        let Some(asked) = &mut self.asked else { return };
        asked.is_answered = true;
        let (region, is_good) = (asked.region, was_full && now - asked.at <= PROMPT);
        self.next = now + if was_full { PAUSE } else { PROMPT };
        if !is_good && asked.bytes.is_empty() {
            self.pass_over(region);
        }
    }

    /// Keeps those that are the next parents of the blocks that we have.
    pub fn on_blocks(
        &mut self,
        now: Moment,
        (region, from): (RegionId, ServerId),
        blocks: Vec<CertifiedBlock>,
        store: &mut Store,
        verifier: &mut Verifier,
    ) -> Result<usize, ProofError> {
        let Some(Asked { gap: Gap::Below(_), .. }) = self.awaited(region, from) else {
            return Ok(0);
        };
        let (mut kept, mut bytes) = (0, 0);
        for block in blocks.into_iter().take(BLOCKS) {
            if bytes >= BYTES || store.missing_parent(region) != Some(block.header().hash()) {
                break;
            }
            (kept, bytes) = (kept + 1, bytes + block.changes.len());
            // Clients will check the certificate, and hold a bad one against us.
            store.append_past(verifier.block(block)?.into_inner());
        }
        self.on_answer(now, kept == BLOCKS || bytes >= BYTES);
        Ok(kept)
    }

    /// Takes the chunk if it is the one that was asked for.
    pub fn on_chunk(&mut self, now: Moment, from: ServerId, chunk: &Chunk, store: &mut Store) {
        let Some(asked) = self.awaited(chunk.request.region, from) else { return };
        let Gap::Checkpoint(vouched) = asked.gap.clone() else { return };
        let request = asked.chunk_of(vouched.id);
        let len = (vouched.id.size - request.offset).min(CHUNK_BYTES_MAX as u64);
        if chunk.request != request || chunk.bytes.len() as u64 != len {
            return;
        }
        asked.bytes.extend_from_slice(&chunk.bytes);
        let mut is_good = true;
        if asked.bytes.len() as u64 == vouched.id.size {
            let bytes = std::mem::take(&mut asked.bytes);
            is_good = vouched.id.names(&bytes);
            if is_good {
                store.install(request.region, vouched.proof, bytes);
            }
        }
        self.on_answer(now, is_good);
    }
}

impl Asked {
    fn chunk_of(&self, id: CheckpointId) -> ChunkRequest {
        ChunkRequest { region: self.region, height: id.height, offset: self.bytes.len() as u64 }
    }
}

/// The answer to a mate's `FetchPast`.
pub(crate) fn blocks_below(store: &Store, region: RegionId, below: Height) -> Message {
    let mut bytes = 0;
    let blocks = (1..=BLOCKS as u32).map_while(|step| {
        let height = below.minus(step);
        let fits = bytes < BYTES && store.logged_bytes(region, height)? <= BLOCK_BYTES_MAX;
        let block = fits.then(|| store.block(region, height))??;
        bytes += block.changes.len();
        Some(block)
    });
    Message::Past(blocks.collect())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use baton_protocol::testing::Fixture;

    use super::*;
    use crate::{PeerFrame, SEGMENT_BYTES, testing::MemoryDisk};

    #[test]
    fn an_answer_stops_short_of_a_block_that_no_mate_would_take() {
        let (fixture, region) = (Fixture::grid(1, 1, 1), RegionId(0));
        let (world, disk) = (fixture.world.clone(), Arc::new(MemoryDisk::default()));
        let (mut store, _) =
            Store::open(world, &fixture.server_keys[0], disk, SEGMENT_BYTES).unwrap();
        for (height, bytes) in [(1, BLOCK_COMMANDED_BYTES_MAX), (2, 100)] {
            let header = Header { height: Height(height), ..Header::default() };
            let (commit, changes) = (fixture.certify(header).into(), vec![0; bytes].into());
            store.append_past(CertifiedBlock { commit, changes });
        }
        let message = blocks_below(&store, region, Height(3));
        let envelopes = vec![Envelope { region, message }];
        let frame = PeerFrame { pulse: None, envelopes };
        assert!(PeerFrame::open(&encode(&frame)).is_ok(), "its sender would be ignored for it");
        assert!(matches!(&frame.envelopes[0].message, Message::Past(blocks) if blocks.len() == 1));
    }
}
