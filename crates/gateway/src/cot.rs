//! Cursor-on-Target, as TAK reads it: one XML event after another, with nothing between them.
//!
//! Each round repeats every entity, because TAK forgets one that is not refreshed. That is also how
//! it comes to grey out an entity that has been retired, or whose region has stopped.

mod events;
mod symbols;

use std::{
    future, io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use baton_client::Time;
use futures_util::{Stream, StreamExt, stream};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    sync::Semaphore,
};
use tokio_rustls::TlsAcceptor;

use crate::{
    Gateway, api::outgoing, door::Door, error::Result, filter::Filter, gateway::Present,
    heartbeat::with_heartbeat, params::Params,
};

const ROUND: Duration = Duration::from_secs(2);
/// The default limit on entities. A phone slows down with more markers than this.
const LIMIT_DEFAULT: u32 = 2_000;
const LIMIT_MAX: u32 = 20_000;
/// A client that takes this long over a handshake or a round is dropped.
const CLIENT_TIME: Duration = Duration::from_secs(30);
/// The most clients at once where they need no certificate, and so may be anyone.
const UNCERTIFIED_MAX: usize = 64;

const PROLOGUE: &str = r#"<?xml version="1.0" encoding="UTF-8" standalone="yes"?>"#;

#[derive(Clone)]
pub struct Feed {
    gateway: Arc<Gateway>,
    filter: Filter,
    limit: usize,
    /// Whether the last round was a sample. A feed's clients share it, so the log tells of it once.
    is_sample: Arc<AtomicBool>,
}

impl Feed {
    pub fn new(gateway: Arc<Gateway>, mut params: Params) -> Result<Self> {
        let filter = Filter::new(gateway.world(), params.filter()?)?;
        let limit = params.count("limit", LIMIT_MAX)?.unwrap_or(LIMIT_DEFAULT) as usize;
        params.finish()?;
        Ok(Self { gateway, filter, limit, is_sample: Arc::default() })
    }

    /// One round as a whole document. It says what it lacks: the stale regions, since one that has
    /// never been heard from has no event to say so, and how many entities a sample leaves out.
    pub async fn document(&self) -> Result<String> {
        let (events, present) = self.round().await?;
        let mut lacks = String::new();
        if !present.stale.is_empty() {
            let stale = Vec::from_iter(present.stale.iter().map(|it| it.region.to_string()));
            lacks += &format!(" stale=\"{}\"", stale.join(" "));
        }
        if present.passed > self.limit {
            lacks += &format!(" left_out=\"{}\"", present.passed - present.entities.len());
        }
        Ok(format!("{PROLOGUE}\n<events{lacks}>{events}</events>\n"))
    }

    async fn round(&self) -> Result<(String, Present)> {
        let (present, _turn) = self.gateway.present(&self.filter, self.limit).await?;
        let client = &self.gateway.client;
        let (schedule, time) = (client.schedule(), Time { tick: present.tick, ..client.time() });
        let event = |seen| {
            let entity = outgoing::entity(client.world(), seen);
            events::entity(client.world(), &schedule, (&entity, present.is_stale(&entity)), time)
        };
        Ok((present.entities.iter().map(event).collect(), present))
    }

    /// A stream has nothing round its events, so a sample is marked by one more.
    async fn marked_round(&self) -> Result<String> {
        let (mut round, Present { entities, passed, .. }) = self.round().await?;
        let (client, limit, is_sample) = (&self.gateway.client, self.limit, passed > self.limit);
        match (self.is_sample.swap(is_sample, Ordering::Relaxed), is_sample) {
            (false, true) => {
                tracing::warn!(passed, limit, "a Cursor-on-Target feed is only a sample")
            }
            (true, false) => {
                tracing::info!(passed, limit, "a Cursor-on-Target feed is whole again")
            }
            _ => {}
        }
        if is_sample {
            let (counts, now_us) = ((entities.len(), passed), client.time().unix_us);
            round += &events::sample_notice(client.world(), self.filter.area, counts, now_us);
        }
        Ok(round)
    }

    /// Yields a round of events every `ROUND`, until the gateway stops. A slow reader gets fewer
    /// rounds, each of them current.
    pub fn rounds(self) -> impl Stream<Item = String> {
        let (stopping, client) = (self.gateway.stopping.clone(), self.gateway.client.clone());
        let rounds = stream::unfold((self, Duration::ZERO), async |(feed, pause)| {
            tokio::time::sleep(pause).await;
            let round = feed.marked_round().await;
            let round = round.inspect_err(|error| tracing::warn!(%error, "no round"));
            Some((round.unwrap_or_default(), (feed, ROUND)))
        });
        let rounds = rounds.filter(|round| future::ready(!round.is_empty()));
        let pong = move || events::pong(client.world(), client.time().unix_us);
        with_heartbeat(rounds, pong).take_until(stopping.cancelled_owned())
    }
}

pub async fn serve(mut door: Door, tls: Option<TlsAcceptor>, feed: Feed) {
    let uncertified = Arc::new(Semaphore::new(UNCERTIFIED_MAX));
    while let Some(visit) = feed.gateway.stopping.run_until_cancelled(door.next()).await {
        let (peer, tls, feed) = (visit.peer, tls.clone(), feed.clone());
        let uncertified = uncertified.clone();
        let serve = visit.serve(async move |socket, badge| match tls {
            Some(tls) => {
                let certified = in_time(tls.accept(socket)).await?;
                badge.show();
                stream_to(certified, feed).await
            }
            None => {
                let crowded =
                    |_| io::Error::other(format!("{UNCERTIFIED_MAX} are reading already"));
                let _place = uncertified.try_acquire().map_err(crowded)?;
                badge.show();
                stream_to(socket, feed).await
            }
        });
        tokio::spawn(async move {
            let ended = serve.await;
            tracing::info!(%peer, ?ended, "a Cursor-on-Target client has gone");
        });
    }
}

async fn stream_to(socket: impl AsyncRead + AsyncWrite, feed: Feed) -> io::Result<()> {
    let (mut from, mut to) = tokio::io::split(socket);
    let write = async {
        let mut rounds = std::pin::pin!(feed.rounds());
        while let Some(round) = rounds.next().await {
            in_time(async { to.write_all(round.as_bytes()).await.and(to.flush().await) }).await?;
        }
        to.shutdown().await
    };
    // Discard what TAK sends, which is its own position and pings, so that it does not fill the
    // socket. The heartbeat answers a ping before it is due.
    let mut nowhere = tokio::io::sink();
    tokio::select! {
        ended = write => ended,
        ended = tokio::io::copy(&mut from, &mut nowhere) => ended.map(drop),
    }
}

async fn in_time<T>(work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::time::timeout(CLIENT_TIME, work).await?
}
