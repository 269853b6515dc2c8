//! The caller's ends of the client's requests. Each serves threads and async tasks alike.

use std::{marker::PhantomData, pin::Pin, sync::Arc, time::Duration};

use baton_protocol::RegionId;
use flume::{Receiver, RecvTimeoutError};

use crate::{Error, Failure, News, Patience, VerifiedBlock};

/// One result to come: [`wait`](Self::wait) for it, or `.await` it. A read fails with an [`Error`],
/// and a request that would change the world with a [`Failure`].
#[must_use]
pub struct Reply<T, E = Error> {
    news: Result<Receiver<News>, Error>,
    pick: fn(News) -> Option<T>,
    fails_with: PhantomData<fn() -> E>,
}

impl<T, E: From<Failure>> Reply<T, E> {
    pub(super) fn new(news: Result<Receiver<News>, Error>, pick: fn(News) -> Option<T>) -> Self {
        Self { news, pick, fails_with: PhantomData }
    }

    /// Blocks until the request ends. A request that was given a timeout always ends.
    pub fn wait(self) -> Result<T, E> {
        self.open(self.news()?.recv().map_err(|_| Error::Stopped))
    }

    /// Blocks for at most `timeout`. The request itself goes on, so this can be tried again.
    pub fn wait_for(&self, timeout: Duration) -> Result<T, E> {
        self.open(receive(self.news()?, timeout, &[]))
    }

    /// Awaits the result. If that is cancelled the request goes on, so this can be tried again.
    pub async fn recv(&self) -> Result<T, E> {
        self.open(self.news()?.recv_async().await.map_err(|_| Error::Stopped))
    }

    fn news(&self) -> Result<&Receiver<News>, Failure> {
        self.news.as_ref().map_err(|refusal| Failure::NoEffect(refusal.clone()))
    }

    fn open(&self, received: Result<News, Error>) -> Result<T, E> {
        open(received.map_err(Failure::Unknown)?, self.pick)
    }

    /// Whether a wait would end at once.
    pub fn has_ended(&self) -> bool {
        !self.news.as_ref().is_ok_and(|news| news.is_empty() && !news.is_disconnected())
    }
}

impl<T> Reply<T> {
    /// As [`wait`](Self::wait), for a request whose timeout is what was left of `patience`. Such a
    /// request says itself what it was still waiting for.
    pub(super) fn wait_unless_cancelled(self, patience: &Patience) -> Result<T, Error> {
        let news = self.news?;
        let ended = patience.wait(|glance| unless_late(receive(&news, glance, &[])));
        open(ended.ok_or(Error::TimedOut(Vec::new()))??, self.pick)
    }

    /// As [`wait_for`](Self::wait_for), for a request that has no timeout of its own.
    pub(super) fn wait_within(self, patience: &Patience) -> Result<T, Error> {
        open(receive_within(&self.news?, patience, &[])?, self.pick)
    }
}

impl<T: 'static, E: From<Failure> + 'static> IntoFuture for Reply<T, E> {
    type Output = Result<T, E>;
    type IntoFuture = Pin<Box<dyn Future<Output = Self::Output> + Send>>;

    fn into_future(self) -> Self::IntoFuture {
        Box::pin(async move { self.recv().await })
    }
}

/// A region's blocks, in order and with no gaps. Dropping it ends the stream.
pub struct Blocks {
    region: RegionId,
    news: Receiver<News>,
}

impl Blocks {
    pub(super) fn new(region: RegionId, news: Receiver<News>) -> Self {
        Self { region, news }
    }

    /// Waits for the next block. The stream goes on after [`Error::TimedOut`], and after no other
    /// error.
    pub fn next(&self, timeout: Duration) -> Result<Arc<VerifiedBlock>, Error> {
        open(receive(&self.news, timeout, &[self.region])?, block_in)
    }

    pub(super) fn next_within(&self, patience: &Patience) -> Result<Arc<VerifiedBlock>, Error> {
        open(receive_within(&self.news, patience, &[self.region])?, block_in)
    }

    pub async fn next_async(&self) -> Result<Arc<VerifiedBlock>, Error> {
        open(self.news.recv_async().await.map_err(|_| Error::Stopped)?, block_in)
    }
}

fn block_in(news: News) -> Option<Arc<VerifiedBlock>> {
    if let News::Block(_, block) = news { Some(block) } else { None }
}

fn receive(news: &Receiver<News>, timeout: Duration, from: &[RegionId]) -> Result<News, Error> {
    news.recv_timeout(timeout).map_err(|error| match error {
        RecvTimeoutError::Timeout => Error::TimedOut(from.to_vec()),
        RecvTimeoutError::Disconnected => Error::Stopped,
    })
}

fn receive_within(
    news: &Receiver<News>,
    patience: &Patience,
    from: &[RegionId],
) -> Result<News, Error> {
    let ended = patience.wait(|glance| match patience.left() {
        left if left <= glance => Some(receive(news, left, from)),
        _ => unless_late(receive(news, glance, from)),
    });
    ended.unwrap_or_else(|| Err(Error::TimedOut(from.to_vec())))
}

fn unless_late(received: Result<News, Error>) -> Option<Result<News, Error>> {
    Some(received).filter(|it| !matches!(it, Err(Error::TimedOut(_))))
}

fn open<T, E: From<Failure>>(news: News, pick: fn(News) -> Option<T>) -> Result<T, E> {
    match news {
        News::Unsent(_, why) | News::Failed(_, why @ Error::Schedule(_)) => {
            Err(Failure::NoEffect(why).into())
        }
        News::Unknown(_, why) | News::Failed(_, why) => Err(Failure::Unknown(why).into()),
        news => Ok(pick(news).expect("a request gets news of its own kind")),
    }
}
