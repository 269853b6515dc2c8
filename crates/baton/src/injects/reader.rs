//! Reading a recording once for all the rows that wait for it.
//!
//! A reading takes a thread and megabytes, and thousands of rows may want one at the same moment.

use std::{iter, slice, sync::mpsc, thread};

use anyhow::{Context, Result};
use tokio::sync::oneshot;

/// Its thread ends when it is dropped.
pub struct Reader<T> {
    requests: mpsc::Sender<(T, oneshot::Sender<Consulted<T>>)>,
}

/// How a reading ended, and the inquiry. What was read for it counts even if the reading then failed.
type Consulted<T> = (Result<()>, T);

impl<T: Send + 'static> Reader<T> {
    pub fn start(mut read: impl FnMut(&mut [T]) -> Result<()> + Send + 'static) -> Result<Self> {
        let (requests, queue) = mpsc::channel::<(T, oneshot::Sender<_>)>();
        thread::Builder::new().spawn(move || {
            while let Ok(first) = queue.recv() {
                let waiting = iter::once(first).chain(queue.try_iter());
                let (mut inquiries, replies): (Vec<_>, Vec<_>) =
                    waiting.filter(|(_, reply)| !reply.is_closed()).unzip();
                let has_failed = !inquiries.is_empty() && read(&mut inquiries).is_err();
                for (mut inquiry, reply) in iter::zip(inquiries, replies) {
                    // The fault may be in a block that only another inquiry wants.
                    let is_retried = has_failed && !reply.is_closed();
                    let end = if is_retried { read(slice::from_mut(&mut inquiry)) } else { Ok(()) };
                    _ = reply.send((end, inquiry));
                }
            }
        })?;
        Ok(Self { requests })
    }

    /// It joins the next reading, unless it is dropped before that begins.
    pub async fn consult(&self, inquiry: T) -> Result<Consulted<T>> {
        let (reply, consulted) = oneshot::channel();
        _ = self.requests.send((inquiry, reply));
        consulted.await.context("the recording's reader has stopped")
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, time::Duration};

    use anyhow::ensure;
    use futures_util::{FutureExt, future::join_all};
    use tokio::{runtime::Builder, time::timeout};

    use super::Reader;

    const PATIENCE: Duration = Duration::from_secs(60);

    #[test]
    fn rows_that_wait_share_one_reading_and_a_fault_fails_only_its_own_row() {
        let ((begun, readings), (open, gate)) = (mpsc::channel(), mpsc::channel::<()>());
        let reader = Reader::start(move |rows: &mut [u32]| {
            begun.send(rows.to_vec())?;
            _ = gate.recv();
            ensure!(!rows.contains(&3), "a rotten block");
            Ok(())
        })
        .unwrap();
        let ask = |row| {
            let mut asked = Box::pin(reader.consult(row));
            assert!(asked.as_mut().now_or_never().is_none());
            asked
        };
        let first = ask(0);
        assert_eq!(readings.recv_timeout(PATIENCE).unwrap(), [0]);
        let [second, dropped, rotten, last] = [1, 2, 3, 4].map(ask);
        drop(dropped);
        drop(open);
        let runtime = Builder::new_current_thread().enable_time().build().unwrap();
        let all = async { timeout(PATIENCE, join_all([first, second, rotten, last])).await };
        let ends = runtime.block_on(all).unwrap().into_iter().map(Result::unwrap);
        let ends = Vec::from_iter(ends.map(|(end, row)| (row, end.is_ok())));
        assert_eq!(ends, [(0, true), (1, true), (3, false), (4, true)]);
        assert_eq!(readings.try_recv().unwrap(), [1, 3, 4]);
    }
}
