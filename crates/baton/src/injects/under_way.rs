//! The rows that have been sent and have not ended.
//!
//! Each waits in a task, and not on a thread. So their number needs no limit, which the rows for one halted
//! region would use up.

use std::{collections::BTreeMap, sync::mpsc, time::Duration};

use anyhow::Result;
use baton_protocol::{Command, Order};
use tokio::runtime::{Builder, Runtime};

use super::ending::Ending;

/// For searches, each of which ends by itself.
const BLOCKING_THREADS_MAX: usize = 256;

pub struct UnderWay {
    /// By its command's number, each row's place in the list, and its order.
    rows: BTreeMap<u64, (usize, Order)>,
    endings: (mpsc::Sender<Ended>, mpsc::Receiver<Ended>),
    /// It is `None` only while this is dropped.
    runtime: Option<Runtime>,
}

/// A command's number, and how it has ended. An error says why that cannot be known.
type Ended = (u64, Result<Ending>);

impl UnderWay {
    pub fn new() -> Result<Self> {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).max_blocking_threads(BLOCKING_THREADS_MAX).enable_time();
        Ok(Self {
            rows: BTreeMap::new(),
            endings: mpsc::channel(),
            runtime: Some(builder.build()?),
        })
    }

    pub fn add(
        &mut self,
        place: usize,
        command: &Command,
        ending: impl Future<Output = Result<Ending>> + Send + 'static,
    ) {
        self.rows.insert(command.number, (place, command.order.clone()));
        let (number, endings) = (command.number, self.endings.0.clone());
        if let Some(runtime) = &self.runtime {
            runtime.spawn(async move { _ = endings.send((number, ending.await)) });
        }
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn place_of(&self, command: u64) -> Option<usize> {
        self.rows.get(&command).map(|(place, _)| *place)
    }

    pub fn iter(&self) -> impl Iterator<Item = &(usize, Order)> {
        self.rows.values()
    }

    /// Takes the rows that have ended, each with its place. It waits this long for the first.
    pub fn take_ended(&mut self, patience: Duration) -> Vec<(usize, Result<Ending>)> {
        let first = self.endings.1.recv_timeout(patience);
        let ended = first.into_iter().chain(self.endings.1.try_iter());
        ended
            .map(|(number, ending)| (self.rows.remove(&number).expect("a row ends once").0, ending))
            .collect()
    }
}

impl Drop for UnderWay {
    /// A player that is stopped does not wait for its searches.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
