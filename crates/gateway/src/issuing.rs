//! Keeps a batch or a table whose caller has given it up from being issued after that caller's next call.
//!
//! One is handed to the client on a thread, which nothing can stop. So whatever comes later waits for that.

use std::sync::Arc;

use tokio::{sync::Mutex, task::yield_now};

use crate::work::blocking;

/// One gateway's, since a caller that gives up over HTTP/1 goes on with another connection.
#[derive(Default)]
pub struct Issuing(Arc<Mutex<()>>);

impl Issuing {
    pub async fn in_turn<T: Send + 'static>(
        &self,
        issue: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let turn = self.0.clone().lock_owned().await;
        // A call that has been given up by now is dropped here.
        yield_now().await;
        blocking(move || {
            let _turn = turn;
            issue()
        })
        .await
    }

    /// Returns once all that have asked for their turn are issued, or dropped.
    pub async fn wait(&self) {
        drop(self.0.lock().await);
    }
}

#[cfg(test)]
mod tests {
    use std::{pin::pin, sync::mpsc, time::Duration};

    use futures_util::FutureExt;
    use tokio::{sync::oneshot, time::timeout};

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(60);

    #[tokio::test]
    async fn a_later_call_waits_for_a_batch_that_goes_on_without_its_caller() {
        let (issuing, (begins, has_begun)) = (Issuing::default(), oneshot::channel());
        let (finish, may_finish) = mpsc::channel();
        let old = issuing.in_turn(move || (begins.send(()), may_finish.recv_timeout(PATIENCE)));
        tokio::select! {
            _ = old => panic!("it was never let finish"),
            _ = has_begun => {}
        }
        let mut later = pin!(issuing.wait());
        assert_eq!(later.as_mut().now_or_never(), None);
        finish.send(()).unwrap();
        timeout(PATIENCE, later).await.unwrap();
    }
}
