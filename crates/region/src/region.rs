//! A region's chain of blocks: stage one, then commit it or stage another in its place.

use std::sync::Arc;

use baton_protocol::*;
use bytes::Bytes;

use crate::{
    Capture, InvalidBlock, RestoreError, Rules, Tip,
    border::Border,
    capture::{self, Unvouched},
    inputs::Check,
    restore::restore,
    state::State,
    tick::{Events, Execution},
};

/// What a block would do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Staged {
    pub header: Hashed<Header>,
    /// Encoded [`Changes`].
    pub changes: Bytes,
}

/// What a committed block leaves for the server to do.
#[derive(Debug)]
pub struct Committed {
    /// For each neighbour that the block sent batches to: where that stream ended before, and the
    /// new batches.
    pub sent: Vec<(RegionId, Cursor, Vec<Hashed<Batch>>)>,
    /// A checkpoint to encode and write, on another thread.
    pub checkpoint: Option<Arc<Capture>>,
}

pub struct Region {
    world: Arc<World>,
    rules: Arc<dyn Rules>,
    id: RegionId,
    state: State,
    tip: Tip,
    heads: Hashed<StreamHeads>,
    unvouched: Option<Unvouched>,
    /// The staged block's header, and the stream heads after it.
    staged: Option<(Hashed<Header>, Hashed<StreamHeads>)>,
    events: Events,
}

impl Region {
    /// Restores a region from an encoded [`Checkpoint`]. Genesis is checked against the world. Any
    /// other checkpoint is checked only for consistency, so the caller must know that it is
    /// certified.
    pub fn restore(
        world: Arc<World>,
        rules: Arc<dyn Rules>,
        region: RegionId,
        checkpoint: &[u8],
    ) -> Result<Self, RestoreError> {
        let (state, tip, id) = restore(&world, region, checkpoint)?;
        Ok(Self {
            world,
            rules,
            id: region,
            heads: state.borders.heads(),
            state,
            tip,
            unvouched: (tip.height > Height(0)).then_some(Unvouched::Known(id)),
            staged: None,
            events: Events::default(),
        })
    }

    pub fn id(&self) -> RegionId {
        self.id
    }

    pub fn tip(&self) -> Tip {
        self.tip
    }

    /// Whether these inputs can make the block after the tip. It costs little, whatever they hold.
    pub fn check(&self, leader: Seat, inputs: &Inputs) -> Result<(), InvalidBlock> {
        let (world, region, tick) = (&*self.world, self.id, self.tip.tick);
        let (borders, accounts) = (&self.state.borders, self.accounts());
        let edition = self.tip.edition_in(world);
        Check { world, edition, region, borders, accounts, tick }.block(leader, inputs)
    }

    /// Executes the block after the tip, in place of any that is staged. An invalid block changes
    /// nothing: even a block that was staged stays so.
    pub fn stage(&mut self, leader: Seat, inputs: &Inputs) -> Result<Staged, InvalidBlock> {
        let (world, region, tip) = (&*self.world, self.id, self.tip);
        self.check(leader, inputs)?;
        if self.staged.take().is_some() {
            self.state.undo(tip.tick);
        }

        let (edition, mut now) = (tip.edition_in(world), tip.tick);
        self.events.begin_block(inputs.ticks.len());
        for tick in &inputs.ticks {
            now = now.next();
            let (rules, bounds) = (&*self.rules, world.region(region).bounds);
            let (state, events) = (&mut self.state, &mut self.events);
            Execution { world, edition, rules, region, bounds, now, state, events }.run(tick);
        }
        let changes = self.events.end_block();

        let borders = &self.state.borders;
        let heads = if borders.any_sent() { borders.heads() } else { self.heads.clone() };
        let vouched = self.unvouched.as_ref().and_then(|next| next.due_by(world.limits(), now));
        let header = Hashed::new(Header {
            edition: tip.edition,
            region,
            height: tip.height.next(),
            parent: tip.hash,
            leader,
            first_tick: tip.tick.next(),
            last_tick: now,
            inputs: inputs.hash(),
            changes: Hash::of_bytes(Domain::Changes, &changes),
            streams: heads.hash(),
            checkpoint: vouched.unwrap_or(tip.checkpoint),
        });
        self.staged = Some((header.clone(), heads));
        Ok(Staged { header, changes })
    }

    /// Stages a block that another replica built. Its header is true if it equals the one returned.
    pub fn stage_proposed(
        &mut self,
        header: &Header,
        inputs: &Inputs,
    ) -> Result<Staged, InvalidBlock> {
        if header.edition != self.tip.edition {
            return Err(InvalidBlock::WrongEdition(header.edition));
        }
        self.stage(header.leader, inputs)
    }

    /// Makes the staged block final. Panics if there is none.
    pub fn commit(&mut self) -> Committed {
        let (header, heads) = self.staged.take().expect("a block is staged");
        assert_eq!(header.parent, self.tip.hash, "a staged block follows the tip");
        assert_eq!(header.first_tick, self.tip.tick.next(), "P4: no gap between ticks");
        let sent = self.state.commit();
        if header.checkpoint != self.tip.checkpoint {
            self.unvouched = None;
        }
        (self.tip, self.heads) = (Tip::after(&header), heads);

        let mut checkpoint = None;
        if let Some(unvouched) = &mut self.unvouched {
            unvouched.lighten();
        } else if capture::is_due(self.world.limits(), &header) {
            checkpoint = Some(Arc::new(Capture::of(&mut self.state, &header)));
            self.unvouched = checkpoint.clone().map(Unvouched::Captured);
        }
        Committed { sent, checkpoint }
    }

    /// What each agency has left to spend, as committed.
    pub fn accounts(&self) -> &[Account] {
        self.state.accounts.committed()
    }

    /// The committed end of the stream to every neighbour.
    pub fn heads(&self) -> &Hashed<StreamHeads> {
        &self.heads
    }

    /// As committed. `None` for a region that is not a neighbour.
    pub fn border(&self, neighbour: RegionId) -> Option<&BorderState> {
        self.state.borders.get(neighbour).map(Border::state)
    }

    /// The tick of the oldest release to this neighbour that is not settled, as committed.
    pub fn oldest_open(&self, neighbour: RegionId) -> Option<Tick> {
        self.state.borders.get(neighbour)?.oldest_open()
    }

    /// Whether the entity is live, released or retired here. A hint: it may reflect a staged block.
    pub fn locate(&self, id: EntityId) -> Option<Presence> {
        self.state.locate(id, self.tip.tick)
    }

    /// Live entities, riders included. A hint: it may reflect a staged block.
    pub fn entity_count(&self) -> u64 {
        self.state.population.count()
    }

    /// The budgets that are used up, in order of agency. A hint: it may reflect a staged block.
    pub fn throttled(&self) -> Vec<(AgencyId, Budget)> {
        self.state.accounts.exhausted().collect()
    }

    /// In order of neighbour. A hint: it may reflect a staged block.
    pub fn border_statuses(&self) -> Vec<BorderStatus> {
        let status = |border: &Border| {
            let BorderState { neighbour, severed, .. } = *border.state();
            let held = self.state.population.queues().held_count(neighbour);
            let overdue = border.is_overdue(self.world.limits(), self.tip.tick);
            BorderStatus { neighbour, open: border.open_count(), held, overdue, severed }
        };
        self.state.borders.iter().map(status).collect()
    }
}
