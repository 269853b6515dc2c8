//! The execution of one block's ticks, which can stop between any two of them.

use baton_protocol::*;
use bytes::Bytes;

use crate::{
    Index, InvalidBlock, Rules, Tip,
    state::State,
    tick::{Events, Execution},
};

/// What a block is played on.
pub(crate) struct Ground<'a> {
    pub world: &'a World,
    pub rules: &'a dyn Rules,
    pub region: RegionId,
    pub base: Tip,
    /// The terms as of the end of the last tick.
    pub played_terms: EditionId,
    pub state: &'a mut State,
}

pub(crate) struct Play {
    /// The hash of the inputs. Every call must be given the same.
    pub inputs: Hash,
    ticks_done: usize,
    /// It is held only from the first tick to the last, since all regions share its buffer.
    events: Option<Events>,
    pub index: Option<Index>,
    /// The encoded changes and their hash, after the last tick.
    pub changes: Option<(Bytes, Hash)>,
}

impl Play {
    pub fn new(inputs: Hash, index: Option<Index>) -> Self {
        Self { inputs, ticks_done: 0, events: None, index, changes: None }
    }

    /// Executes the next tick, and returns the length of its events. After an error the state must be undone.
    pub fn advance(&mut self, ground: Ground, inputs: &Inputs) -> Result<usize, InvalidBlock> {
        let Ground { world, rules, region, base, played_terms, state } = ground;
        let mut events =
            self.events.take().unwrap_or_else(|| Events::begin_block(inputs.ticks.len()));
        let before = events.bytes();
        if before >= BLOCK_EVENT_BYTES_FULL {
            return Err(InvalidBlock::FullAfter(self.ticks_done));
        }
        let tick = inputs.ticks.get(self.ticks_done);
        self.ticks_done += 1;
        let is_last = self.ticks_done >= inputs.ticks.len();
        let has_new_terms = match inputs.amending {
            Some(AmendingStep::TakeTerms(_)) => true,
            Some(AmendingStep::Adopt(_)) => base.terms() == base.edition,
            Some(AmendingStep::Enact(_)) | None => false,
        };
        let next = world.edition_named(base.terms().next()).filter(|_| has_new_terms && is_last);
        let (edition, bounds) = (base.terms_in(world), world.region(region).bounds);
        let now = base.tick.plus(self.ticks_done as u32);
        let index = &mut self.index;
        let played = if self.ticks_done == 1 { played_terms } else { edition.id() };
        match tick {
            Some(tick) => {
                let events = &mut events;
                Execution { world, edition, rules, region, bounds, now, state, events, index }
                    .run(tick, played, next)
            }
            None => next.into_iter().for_each(|next| state.take_up_terms([edition, next])),
        }
        let bytes = events.bytes() - before;
        match is_last {
            true => self.changes = Some(events.end_block()),
            false => self.events = Some(events),
        }
        Ok(bytes)
    }
}
