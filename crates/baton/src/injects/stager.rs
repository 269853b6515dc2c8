//! The rows that draw or erase shapes.
//!
//! Such a row's parts change nothing, so they are not in the journal, and are sent anew after a crash.
//! Its commit is then the row's one command. The parts go by a client of their own, since the journal
//! must know every number that its client has used.

use std::{
    collections::BTreeMap,
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::Result;
use baton_client::{Client, Error};
use baton_protocol::{Order, Rejection};
use baton_shapes::{Revision, WriteError, Writer};

const PATIENCE: Duration = Duration::from_secs(30);

pub enum Staging {
    UnderWay,
    Ready(Order),
    Refused(WriteError),
}

pub struct Stager {
    writer: Writer,
    /// By the row's place in the list.
    under_way: BTreeMap<usize, JoinHandle<Result<Order, WriteError>>>,
    /// It holds one request, since one sweep does for all the revisions before it.
    sweeps: mpsc::SyncSender<()>,
    sweeper: JoinHandle<()>,
}

impl Stager {
    pub fn new(client: Client) -> Result<Self> {
        let writer = Writer { client: client.into(), timeout: PATIENCE };
        let ((sweeps, requests), for_thread) = (mpsc::sync_channel(1), writer.clone());
        let sweep = move || requests.iter().for_each(|()| for_thread.read_and_sweep());
        let sweeper = thread::Builder::new().spawn(sweep)?;
        Ok(Self { writer, under_way: BTreeMap::new(), sweeps, sweeper })
    }

    pub fn places(&self) -> impl ExactSizeIterator<Item = usize> {
        self.under_way.keys().copied()
    }

    /// Begins to send a row's parts, or says how that stands. What may succeed later is tried again.
    pub fn poll(&mut self, place: usize, revision: &Arc<Revision>) -> Result<Staging> {
        let staging = match self.under_way.remove(&place) {
            Some(staging) => staging,
            None => {
                let (writer, revision) = (self.writer.clone(), revision.clone());
                let stage = move || writer.check(&revision).and_then(|()| writer.stage(&revision));
                thread::Builder::new().spawn(stage)?
            }
        };
        if !staging.is_finished() {
            self.under_way.insert(place, staging);
            return Ok(Staging::UnderWay);
        }
        Ok(match staging.join().expect("staging does not panic") {
            Ok(commit) => Staging::Ready(commit),
            Err(WriteError::Unsent(lasting @ (Error::KeyRetired | Error::Stopped))) => {
                return Err(lasting.into());
            }
            Err(WriteError::Unsent(_) | WriteError::Rejected(Rejection::Expired)) => {
                Staging::UnderWay
            }
            Err(why) => Staging::Refused(why),
        })
    }

    pub fn sweep_soon(&self) {
        _ = self.sweeps.try_send(());
    }

    /// Waits for the last sweep.
    pub fn finish(self) {
        drop(self.sweeps);
        self.sweeper.join().expect("sweeping does not panic");
    }
}
