//! Holds what a neighbouring chain's seats have sent ahead of its blocks, and puts the certificates together.
//!
//! Each seat has a room of its own, for `EARLY_BLOCKS_MAX` blocks and `EARLY_BYTES_MAX`, and what it sends
//! pushes out only its own oldest. So all that a liar can spoil is what it has sent itself. A batch is held
//! as it came, for `EARLY_BYTES_KEPT` at most: nothing here decodes one.

use std::collections::{BTreeMap, VecDeque};

use baton_protocol::{Hash, Moment, Quorum, Seal, Seat, ServerId, Stretch, Tick, Vote};

use crate::tuning::{EARLY_BLOCKS_MAX, EARLY_BYTES_KEPT, EARLY_BYTES_MAX, EARLY_STRETCHES_MAX};

/// A precommit with verified seals.
#[derive(Clone)]
pub(super) struct Sealed {
    pub precommit: Vote,
    pub seals: Vec<(Seat, Seal)>,
}

/// Each room has its newest block last.
#[derive(Default)]
pub(super) struct Collector(BTreeMap<Seat, VecDeque<Told>>);

/// All that one seat has sent of one block.
struct Told {
    block: Hash,
    sender: ServerId,
    /// The precommit that it has given notice of, and when.
    notice: Option<(Vote, Moment)>,
    /// Its own seal, or a whole certificate.
    sealed: Option<Sealed>,
    /// At most one for each border.
    stretches: Vec<Stretch>,
    /// The size of those, and when they are dropped.
    bytes: usize,
    expires: Moment,
    /// The block's, if it has sent any stretch.
    last_tick: Option<Tick>,
}

/// A seat, and the server that has it.
pub(super) type Sender = (Seat, ServerId);

impl Collector {
    fn told_by(&mut self, (seat, sender): Sender, block: Hash) -> &mut Told {
        let room = self.0.entry(seat).or_default();
        let index = room.iter().position(|it| (it.block, it.sender) == (block, sender));
        let index = index.unwrap_or_else(|| {
            if room.len() == EARLY_BLOCKS_MAX {
                room.pop_front();
            }
            let (notice, sealed, stretches, bytes, expires, last_tick) = Default::default();
            room.push_back(Told {
                block,
                sender,
                notice,
                sealed,
                stretches,
                bytes,
                expires,
                last_tick,
            });
            room.len() - 1
        });
        &mut room[index]
    }

    fn all_of(&self, block: Hash) -> impl Iterator<Item = &Told> + Clone {
        self.0.values().filter_map(move |room| room.iter().rfind(|it| it.block == block))
    }

    pub fn add_notice(&mut self, from: Sender, block: Hash, notice: (Vote, Moment)) {
        self.told_by(from, block).notice.get_or_insert(notice);
    }

    pub fn add_seals(&mut self, from: Sender, block: Hash, sealed: Sealed) {
        self.told_by(from, block).sealed = Some(sealed);
    }

    /// The stretch must belong to the block.
    pub fn add_stretch(&mut self, now: Moment, from: Sender, block: Hash, stretch: Stretch) {
        let told = self.told_by(from, block);
        told.last_tick = Some(stretch.header.last_tick);
        if told.stretches.len() < EARLY_STRETCHES_MAX
            && told.stretches.iter().all(|it| it.border() != stretch.border())
        {
            (told.bytes, told.expires) = (told.bytes + stretch.size(), now + EARLY_BYTES_KEPT);
            told.stretches.push(stretch);
        }
        let mut room = EARLY_BYTES_MAX;
        for told in self.0.entry(from.0).or_default().iter_mut().rev() {
            while told.bytes > room {
                told.bytes -= told.stretches.pop().expect("the bytes are its stretches'").size();
            }
            room -= told.bytes;
        }
    }

    /// Drops the stretches whose time is up, and returns when the next one's will be.
    pub fn expire(&mut self, now: Moment) -> Moment {
        let mut next = Moment::NEVER;
        for told in self.0.values_mut().flatten().filter(|it| it.bytes > 0) {
            match told.expires <= now {
                true => (told.stretches, told.bytes) = (Vec::new(), 0),
                false => next = next.min(told.expires),
            }
        }
        next
    }

    pub fn held_bytes(&self) -> usize {
        self.0.values().flatten().map(|it| it.bytes).sum()
    }

    /// When the first and the last of these many seats gave notice of the precommit, if all have.
    pub fn notices(&self, precommit: Vote, seats: usize) -> Option<(Moment, Moment)> {
        let notices = self.all_of(precommit.value?).filter_map(|it| it.notice);
        let times = notices.filter(|(vote, _)| *vote == precommit).map(|(_, at)| at);
        times.clone().min().zip(times.clone().max()).filter(|_| times.count() == seats)
    }

    pub fn certificate(&self, block: Hash, f: usize) -> Option<Sealed> {
        let all = self.all_of(block).filter_map(|it| it.sealed.as_ref());
        // It is asked at every notice and seal, and mostly too soon.
        if all.clone().map(|it| it.seals.len()).sum::<usize>() <= 2 * f {
            return None;
        }
        let with_alike = |Sealed { precommit, .. }: &Sealed| {
            let seals =
                all.clone().filter(|it| it.precommit == *precommit).flat_map(|it| &it.seals);
            let is_quorum = Quorum::count(f, seals.clone().map(|it| it.1.is_doubtful())).is_met();
            is_quorum.then(|| Sealed { precommit: *precommit, seals: seals.cloned().collect() })
        };
        let whole = all.clone().find(|it| it.seals.len() > 1).cloned();
        whole.or_else(|| all.clone().find_map(with_alike))
    }

    pub fn last_tick(&self, block: Hash) -> Option<Tick> {
        self.all_of(block).find_map(|it| it.last_tick)
    }

    /// The blocks of which some stretch is held, each once.
    pub fn blocks(&self) -> Vec<Hash> {
        let mut blocks = Vec::new();
        for told in self.0.values().flatten().filter(|it| !it.stretches.is_empty()) {
            blocks.extend((!blocks.contains(&told.block)).then_some(told.block));
        }
        blocks
    }

    pub fn stretches(&self, block: Hash) -> impl Iterator<Item = &Stretch> {
        self.all_of(block).flat_map(|it| &it.stretches)
    }

    /// Offers each of a block's stretches, with its sender, and holds on to those that are given back.
    pub fn hand_out(
        &mut self,
        block: Hash,
        mut take: impl FnMut(ServerId, Stretch) -> Option<Stretch>,
    ) {
        for told in self.0.values_mut().flatten().filter(|it| it.block == block) {
            let offered = std::mem::take(&mut told.stretches).into_iter();
            told.stretches = offered.filter_map(|it| take(told.sender, it)).collect();
            told.bytes = told.stretches.iter().map(Stretch::size).sum();
        }
    }
}
