//! Keeps a call that its caller has given up from being issued after that caller's next.
//!
//! Each call of an HTTP/2 connection has a task of its own, and those run in any order. Hyper looks
//! whether a call has been reset only while its handler waits, and then drops that.

use std::sync::Arc;

use tokio::{sync::Mutex, task::yield_now};

/// One connection's.
#[derive(Clone, Default)]
pub struct Turnstile(Arc<Mutex<()>>);

impl Turnstile {
    /// A reset is read before any call that was sent after it. So if such a call has gone through
    /// already, this one is dropped at the yield, and none can go through between that and `issue`.
    pub async fn pass<T>(&self, issue: impl FnOnce() -> T) -> T {
        let _turn = self.0.lock().await;
        yield_now().await;
        issue()
    }
}
