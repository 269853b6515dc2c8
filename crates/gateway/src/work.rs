//! Work that takes a thread, and the bounds on how much of it is in hand.

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use futures_util::{
    StreamExt,
    stream::{self, BoxStream},
};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    time::timeout,
};

use crate::error::{Code, Result};

/// The most large reads at once, since each may hold a copy of much of the world. Others wait for a
/// permit.
const READS_MAX: usize = 8;
/// A reader that takes nothing for this long is cut off, so that it cannot keep its permit.
const READER_TIME: Duration = Duration::from_secs(30);

pub struct ReadPermits(Arc<Semaphore>);

/// The right to read the world, for a snapshot, a search or an export.
pub struct ReadPermit {
    _permit: OwnedSemaphorePermit,
}

impl ReadPermits {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(READS_MAX)))
    }

    pub async fn take(&self, wait: Duration) -> Result<ReadPermit> {
        let permit = timeout(wait, self.0.clone().acquire_owned()).await.ok().and_then(Result::ok);
        let busy = || format!("{READS_MAX} snapshots or searches are in hand: try again later");
        permit.map(|_permit| ReadPermit { _permit }).ok_or_else(|| Code::Exhausted.because(busy()))
    }
}

impl ReadPermit {
    /// Runs `produce` on a thread, and streams the parts that it hands over. The callback returns
    /// false once the reader has gone or is too slow.
    pub fn stream<T: Send + 'static>(
        self,
        produce: impl FnOnce(&mut dyn FnMut(T) -> bool) + Send + 'static,
    ) -> BoxStream<'static, Result<T>> {
        produced(move |reader| {
            let mut is_read = true;
            produce(&mut |part| {
                let began = Instant::now();
                while reader.capacity() == 0 && !reader.is_closed() && began.elapsed() < READER_TIME
                {
                    thread::sleep(Duration::from_millis(1));
                }
                is_read = is_read && reader.try_send(Ok(part)).is_ok();
                is_read
            });
            drop(self);
            if !is_read {
                let problem = format!("nothing was read for {READER_TIME:?}: read it faster");
                _ = reader.blocking_send(Err(Code::Exhausted.because(problem)));
            }
        })
    }
}

/// Runs `produce` on a thread of its own, and streams what it sends, no faster than that is read.
pub fn produced<T: Send + 'static>(
    produce: impl FnOnce(mpsc::Sender<T>) + Send + 'static,
) -> BoxStream<'static, T> {
    let (sender, mut receiver) = mpsc::channel(2);
    thread::spawn(move || produce(sender));
    stream::poll_fn(move |context| receiver.poll_recv(context)).boxed()
}

/// Runs work on a blocking thread, so that it does not hold up other requests.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is ending, and this task with it.
        Err(Err(_)) => std::future::pending().await,
    }
}
