//! A recording's entries, unpacked and checked on another thread while the last ones are replayed.

use std::{sync::mpsc, thread};

use baton_protocol::{BLOCK_TICKS_MAX, Tick};

use crate::{
    Entry, Recording, RecordingError,
    proofs::{Checked, Input},
    recording::Selection,
};

pub struct Batch {
    /// How far the reading has come.
    pub tick: Tick,
    pub checked: Vec<Checked>,
    pub others: Vec<Entry>,
}

impl Batch {
    /// Every region that goes on has come at least this far, since no block is longer.
    pub fn frontier(&self) -> Tick {
        self.tick.minus(BLOCK_TICKS_MAX)
    }
}

/// The thread ends when this is dropped.
pub type Batches = mpsc::IntoIter<Result<Batch, RecordingError>>;

/// The world must know the recording's amendments by now.
pub fn batches(recording: &Recording, selection: Selection) -> Batches {
    let (world, mut rounds) = (recording.world().clone(), recording.read(selection));
    let (sender, receiver) = mpsc::sync_channel(0);
    thread::spawn(move || {
        rounds.all(|round| {
            let batch = round.map(|round| {
                let (mut inputs, mut others) = (Vec::new(), Vec::new());
                for entry in round.entries {
                    Input::of(entry).map_or_else(|it| others.push(it), |it| inputs.push(it));
                }
                Batch { tick: round.tick, checked: Checked::all(&world, inputs, true), others }
            });
            sender.send(batch).is_ok()
        })
    });
    receiver.into_iter()
}
