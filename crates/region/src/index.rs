//! The region's side of its [index](baton_protocol::IndexRoots): the roots for each header, and what proves them.
//!
//! Each block has an [`Index`] of its own, which shares nearly all of its parent's. So there is nothing to
//! undo, and a server can answer for a block that is no longer the newest.

mod names;
mod recent;

use std::sync::Arc;

use baton_protocol::*;
use names::NameTrie;
pub use recent::Indexes;

use crate::state::State;

/// How many more entities have a key, or fewer.
pub(crate) type KeyChange = (NameKey, i32);

#[derive(Default)]
pub struct Index {
    names: NameTrie,
    counts: Option<Arc<SquareCounts>>,
    /// Those that left in the block. It still lists them, and the next does not.
    left: Vec<KeyChange>,
}

impl Index {
    /// What the first block after a checkpoint builds on.
    pub(crate) fn of(state: &State) -> Self {
        let open = state.borders.iter().flat_map(|border| border.state().open());
        let others =
            open.flat_map(|(.., release)| release.residents()).chain(state.set_aside.iter());
        let mut keys = Vec::new();
        let mut hold = |entity| keys.extend(NameKey::of_entity(entity).map(|key| (key, 1)));
        others.for_each(|it| hold(&it.entity));
        state.population.visit(hold);
        Self { names: NameTrie::default().with(keys), ..Self::default() }
    }

    pub(crate) fn roots(&self) -> IndexRoots {
        IndexRoots { names: self.names.root(), counts: self.counts.as_ref().map(|it| it.hash()) }
    }
}

/// What a block's ticks have done to the index so far.
#[derive(Default)]
pub(crate) struct Draft {
    came: Vec<KeyChange>,
    left: Vec<KeyChange>,
    pub counts: Option<SquareCounts>,
}

impl Draft {
    /// Takes one tick's changes. Most cancel out, as when an entity is released and so is still held.
    pub fn take(&mut self, changes: &mut Vec<KeyChange>) {
        net(changes);
        for change @ (_, by) in changes.drain(..) {
            if by > 0 { &mut self.came } else { &mut self.left }.push(change);
        }
    }

    pub fn after(mut self, parent: &Index) -> Index {
        self.came.extend(&parent.left);
        Index {
            names: parent.names.with(self.came),
            counts: self.counts.map(Arc::new),
            left: self.left,
        }
    }
}

/// Leaves one change for each key, in order, and none that is zero.
fn net(changes: &mut Vec<KeyChange>) {
    changes.sort_unstable_by_key(|(key, _)| *key);
    changes.dedup_by(|(key, by), (kept, sum)| {
        *sum += if key == kept { *by } else { 0 };
        key == kept
    });
    changes.retain(|(_, by)| *by != 0);
}
