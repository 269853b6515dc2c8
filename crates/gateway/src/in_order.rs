//! Runs the calls of one HTTP/2 connection that write in the order of its frames.
//!
//! Hyper gives each call to an executor, and learns of a hang-up only when that call is polled. As tasks
//! of their own, calls would be polled in any order, so one that its caller has given up could still
//! start a write after that caller's next. So calls that write share the connection's task, which polls
//! them in the order in which they are woken. All others get a task, and so a core, of their own.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use futures_util::{StreamExt, future::BoxFuture, stream};
use tokio::sync::mpsc::{self, UnboundedSender};

/// One connection's executor.
#[derive(Clone)]
pub struct InOrder {
    /// HTTP/2's limit on a connection's streams bounds it.
    writes: UnboundedSender<BoxFuture<'static, ()>>,
    next_writes: Arc<AtomicBool>,
}

impl InOrder {
    /// The future runs the calls that write, and does not end while there is an executor.
    pub fn new() -> (Self, impl Future<Output = ()>) {
        let (writes, mut waiting) = mpsc::unbounded_channel();
        let calls = stream::poll_fn(move |context| waiting.poll_recv(context));
        (Self { writes, next_writes: Arc::default() }, calls.for_each_concurrent(None, |call| call))
    }

    /// Hyper shows each request to its service just before it has that call executed.
    pub fn on_request(&self, writes: bool) {
        self.next_writes.store(writes, Ordering::Relaxed);
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for InOrder {
    fn execute(&self, call: F) {
        if self.next_writes.swap(false, Ordering::Relaxed) {
            // It fails only if the connection has ended.
            _ = self.writes.send(Box::pin(call));
        } else {
            tokio::spawn(call);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{pin::pin, sync::Mutex};

    use futures_util::FutureExt;
    use hyper::rt::Executor;
    use tokio::sync::oneshot;

    use super::*;

    #[test]
    fn a_call_that_is_woken_by_a_hang_up_runs_before_one_that_came_after_that() {
        let ((executor, calls), ran) = (InOrder::new(), Arc::new(Mutex::new(Vec::new())));
        let execute = |name, wait: BoxFuture<'static, ()>| {
            let ran = ran.clone();
            executor.on_request(true);
            executor.execute(wait.map(move |()| ran.lock().unwrap().push(name)));
        };
        let (mut calls, (hang_up, hung_up)) = (pin!(calls), oneshot::channel::<()>());
        execute("old", hung_up.map(drop).boxed());
        calls.as_mut().now_or_never();
        drop(hang_up);
        execute("new", async {}.boxed());
        execute("newest", async {}.boxed());
        calls.as_mut().now_or_never();
        assert_eq!(*ran.lock().unwrap(), ["old", "new", "newest"]);
    }
}
