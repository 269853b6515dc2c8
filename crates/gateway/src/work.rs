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
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch},
    time::{sleep, timeout},
};

use crate::{
    error::{Code, Error, Result},
    threads,
};

/// A reader that takes nothing for this long is cut off, so that it cannot keep its permit.
const READER_TIME: Duration = Duration::from_secs(30);
const GLANCE: Duration = Duration::from_millis(50);
/// Well under the ten seconds after which Tokio ends an idle thread.
const THREAD_NUDGE: Duration = Duration::from_secs(4);

/// So much of something, to be shared among the requests in hand.
pub struct Permits {
    free: Arc<Semaphore>,
    all: usize,
    /// It has a receiver for each request that is waiting.
    queue: watch::Sender<()>,
    /// What they are counted in, for the error.
    unit: &'static str,
}

/// The right to read the world, for a snapshot, a search or an export.
pub struct ReadPermit {
    _permit: OwnedSemaphorePermit,
}

impl Permits {
    pub fn new(all: usize, unit: &'static str) -> Self {
        Self { free: Arc::new(Semaphore::new(all)), all, queue: watch::Sender::new(()), unit }
    }

    pub fn take_now(&self) -> Result<OwnedSemaphorePermit> {
        self.free.clone().try_acquire_owned().map_err(|_| self.exhausted())
    }

    pub async fn take(&self, count: usize, wait: Duration) -> Result<OwnedSemaphorePermit> {
        if let Ok(permit) = self.free.clone().try_acquire_many_owned(count as u32) {
            return Ok(permit);
        }
        let _waiting = self.queue.subscribe();
        let permit = timeout(wait, self.free.clone().acquire_many_owned(count as u32));
        permit.await.ok().and_then(Result::ok).ok_or_else(|| self.exhausted())
    }

    /// Returns once `grace` has passed and somebody is waiting for a permit. A holder that is itself
    /// waiting for its caller then gives way, so that a slow caller suffers only when it holds up others.
    pub async fn needed_after(&self, grace: Duration) {
        sleep(grace).await;
        while self.queue.receiver_count() == 0 {
            sleep(GLANCE).await;
        }
    }

    fn exhausted(&self) -> Error {
        Code::Exhausted.because(format!("{} {} are in hand: try again later", self.all, self.unit))
    }
}

pub struct ReadPermits(Permits);

impl ReadPermits {
    /// Each large read may hold a copy of much of the world. Others wait for a permit.
    const AT_ONCE: usize = 8;

    pub fn new() -> Self {
        Self(Permits::new(Self::AT_ONCE, "snapshots or searches"))
    }

    pub async fn take(&self, wait: Duration) -> Result<ReadPermit> {
        Ok(ReadPermit { _permit: self.0.take(1, wait).await? })
    }
}

impl ReadPermit {
    /// Runs `produce` on a thread, and streams the parts that it hands over. The callback returns
    /// false once the reader has gone or is too slow.
    pub fn stream<T: Send + 'static>(
        self,
        produce: impl FnOnce(&mut dyn FnMut(T) -> bool) + Send + 'static,
    ) -> Result<BoxStream<'static, Result<T>>> {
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
) -> Result<BoxStream<'static, T>> {
    let (sender, mut receiver) = mpsc::channel(2);
    threads::start(move || produce(sender)).map_err(|error| {
        tracing::warn!(%error, "cannot start a thread");
        Code::Exhausted.because(format!("the gateway cannot start a thread: {error}"))
    })?;
    Ok(stream::poll_fn(move |context| receiver.poll_recv(context)).boxed())
}

/// Keeps a thread for [`blocking`] from ending as idle. Work that comes while no new thread can be
/// started then waits for that one, and not for ever.
pub async fn keep_a_thread() {
    loop {
        blocking(|| ()).await;
        sleep(THREAD_NUDGE).await;
    }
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
