//! Work that takes a thread, and the bounds on how much of it is in hand.

use std::{
    future::ready,
    io,
    num::NonZero,
    sync::{self, Arc, Weak},
    thread,
    time::Duration,
};

use futures_util::{
    StreamExt,
    stream::{self, BoxStream},
};
use rustix::process::{getpriority_process, setpriority_process};
use tokio::{
    runtime::{self, Builder, Handle, Runtime},
    sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc, watch},
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    error::{Code, Error, Result},
    memory::{self, SPARE_BYTES},
};

const HEAVY_THREADS_MAX: usize = 8;
/// A request that takes no more never waits for memory, since some is kept spare for it.
const SMALL_BYTES: u64 = 16 << 10;
pub const GLANCE: Duration = Duration::from_millis(50);
/// Well under the ten seconds after which Tokio ends an idle thread.
const THREAD_NUDGE: Duration = Duration::from_secs(4);

/// A thread that is so much nicer gets a third as much of a core that both want.
const GIVING_WAY: i32 = 5;

/// So much of something, to be shared among the requests in hand.
pub struct Permits {
    free: Arc<Semaphore>,
    all: usize,
    /// It has a receiver for each request that is waiting.
    queue: watch::Sender<()>,
    /// What they are counted in, for the error.
    unit: &'static str,
    /// The memory that each may come to take.
    bytes_each: u64,
    /// Its holder is the next to be served.
    front: Mutex<()>,
}

impl Permits {
    pub fn new(all: usize, unit: &'static str) -> Self {
        Self {
            free: Arc::new(Semaphore::new(all)),
            all,
            queue: watch::Sender::new(()),
            unit,
            bytes_each: 0,
            front: Mutex::default(),
        }
    }

    /// Has a request also wait while those in hand may need the memory that is left.
    pub fn of_bytes(self, bytes_each: u64) -> Self {
        Self { bytes_each, ..self }
    }

    fn has_memory_for(&self, count: usize) -> bool {
        self.bytes_each == 0 || memory::left() >= SPARE_BYTES + count as u64 * self.bytes_each
    }

    pub fn taken(&self) -> usize {
        self.all - self.free.available_permits()
    }

    pub fn take_now(&self) -> Result<OwnedSemaphorePermit> {
        self.take_many_now(1)
    }

    pub fn take_many_now(&self, count: usize) -> Result<OwnedSemaphorePermit> {
        self.free.clone().try_acquire_many_owned(count as u32).map_err(|_| self.exhausted())
    }

    pub async fn take(&self, count: usize, wait: Duration) -> Result<OwnedSemaphorePermit> {
        let bytes = |count: usize| count as u64 * self.bytes_each;
        let is_small =
            bytes(count) <= SMALL_BYTES || bytes(self.taken() + count) <= SPARE_BYTES / 8;
        if (is_small || self.has_memory_for(self.all))
            && let Ok(permit) = self.free.clone().try_acquire_many_owned(count as u32)
        {
            return Ok(permit);
        }
        let _waiting = self.queue.subscribe();
        let permit = timeout(wait, async {
            let _front =
                if self.has_memory_for(self.all) { None } else { Some(self.front.lock().await) };
            while self.taken() > 0 && !self.has_memory_for(self.all.min(self.taken() + count)) {
                sleep(GLANCE).await;
            }
            self.free.clone().acquire_many_owned(count as u32).await
        });
        permit.await.ok().and_then(Result::ok).ok_or_else(|| self.exhausted())
    }

    /// Returns once `grace` has passed and somebody is waiting for a permit. A holder that is itself
    /// waiting for its caller then gives way, so that a slow caller suffers only when it holds up others.
    pub async fn needed_after(&self, grace: Duration) {
        sleep(grace).await;
        while self.waiting() == 0 {
            sleep(GLANCE).await;
        }
    }

    /// How many requests are waiting for a permit.
    pub fn waiting(&self) -> usize {
        self.queue.receiver_count()
    }

    fn exhausted(&self) -> Error {
        Code::Exhausted.because(format!("{} {} are in hand: try again later", self.all, self.unit))
    }
}

/// Runs `produce` as a task, and streams what it sends, no faster than that is read, and then its error if
/// it fails. The task ends when the reader goes.
pub fn produced<T: Send + 'static, F: Future<Output = Result<()>> + Send + 'static>(
    produce: impl FnOnce(mpsc::Sender<Result<T>>) -> F,
) -> BoxStream<'static, Result<T>> {
    let (sender, mut receiver) = mpsc::channel(1);
    let producing = produce(sender.clone());
    let task = AbortOnDropHandle::new(tokio::spawn(async move {
        if let Err(error) = producing.await {
            _ = sender.send(Err(error)).await;
        }
    }));
    let parts = stream::poll_fn(move |context| receiver.poll_recv(context));
    // An answer that a panic has cut short must not pass for a whole one.
    let panicked = |_| Err(Code::Unavailable.because("the gateway has failed: see its log"));
    parts
        .chain(stream::once(task).filter_map(move |ended| ready(ended.err().map(panicked))))
        .boxed()
}

pub fn cores() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get)
}

/// [`blocking`], for work that thousands may ask for at once. It takes only a few threads.
pub async fn heavy<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    static THREADS: Threads = Threads::at_most(HEAVY_THREADS_MAX);
    blocking_among(&THREADS, work).await
}

/// How many of a runtime's blocking threads one sort of work may take. No runtime waits for another's threads.
pub struct Threads {
    count: usize,
    /// A runtime's semaphore lasts for as long as somebody has a turn or waits for one.
    turns: sync::Mutex<Vec<(runtime::Id, Weak<Semaphore>)>>,
}

impl Threads {
    pub const fn at_most(count: usize) -> Self {
        Self { count, turns: sync::Mutex::new(Vec::new()) }
    }

    pub async fn turn(&self) -> OwnedSemaphorePermit {
        self.of(Handle::current().id()).acquire_owned().await.expect("it is never closed")
    }

    fn of(&self, runtime: runtime::Id) -> Arc<Semaphore> {
        let mut turns = self.turns.lock().expect("nothing panics while it is held");
        turns.retain(|(_, it)| it.strong_count() > 0);
        let found = turns.iter().filter(|(id, _)| *id == runtime).find_map(|(_, it)| it.upgrade());
        found.unwrap_or_else(|| {
            let new = Arc::new(Semaphore::new(self.count));
            turns.push((runtime, Arc::downgrade(&new)));
            new
        })
    }
}

/// [`blocking`], on one of so many threads.
pub async fn blocking_among<T: Send + 'static>(
    threads: &Threads,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    let thread = threads.turn().await;
    blocking(move || {
        let _thread = thread;
        work()
    })
    .await
}

/// Threads for work that can wait, which give way to all our others.
pub fn start_nice_runtime(name: &str) -> io::Result<Runtime> {
    let nice = getpriority_process(None)? + GIVING_WAY;
    let runtime = Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name(name)
        // On Linux it is the thread's own. If it is refused, the work is only less polite.
        .on_thread_start(move || _ = setpriority_process(None, nice))
        .enable_time()
        .build()?;
    runtime.spawn(keep_a_thread());
    Ok(runtime)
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
    blocking_on(&Handle::current(), work).await
}

/// [`blocking`], on a thread of that runtime.
pub async fn blocking_on<T: Send + 'static>(
    threads: &Handle,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    match threads.spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is ending, and this task with it.
        Err(Err(_)) => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn work_waits_for_its_own_runtimes_threads_and_for_no_others() {
        let threads = Threads::at_most(2);
        let [one, other] = [(); 2].map(|()| Builder::new_current_thread().build().unwrap());
        let turn = |runtime: &Runtime| runtime.block_on(async { threads.turn().now_or_never() });
        let (first, _second) = (turn(&one).unwrap(), turn(&one).unwrap());
        assert!(turn(&one).is_none() && turn(&other).is_some());
        drop(first);
        assert!(turn(&one).is_some());
    }

    #[test]
    fn only_a_nice_runtimes_own_threads_give_way() {
        let niceness = || getpriority_process(None).unwrap();
        let (before, runtime) = (niceness(), start_nice_runtime("nice").unwrap());
        let theirs = runtime.block_on(blocking_on(runtime.handle(), niceness));
        assert_eq!((theirs, niceness()), ((before + GIVING_WAY).min(19), before));
    }
}
