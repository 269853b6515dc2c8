//! Cursor-on-Target, as TAK reads it: one XML event after another, with nothing between them.
//!
//! Each round repeats every entity, because TAK forgets one that is not refreshed. That is also how
//! it comes to grey out an entity that has been retired, or whose region has stopped.

use std::{io, sync::Arc, time::Duration};

use baton_client::Time;
use baton_protocol::{Schedule, Tick, World};
use baton_setup::{ExerciseTime, wall_time};
use futures_util::{Stream, StreamExt, stream};
use quick_xml::escape::escape;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    sync::Semaphore,
};
use tokio_rustls::TlsAcceptor;

use crate::{Gateway, api, door::Door, error::Result, filter::Filter, params::Params};

const ROUND: Duration = Duration::from_secs(2);
const STALE_US: i64 = 10_000_000;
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
}

impl Feed {
    pub fn new(gateway: Arc<Gateway>, mut params: Params) -> Result<Self> {
        let filter = Filter::new(gateway.world(), params.filter()?)?;
        let limit = params.count("limit", LIMIT_MAX)?.unwrap_or(LIMIT_DEFAULT) as usize;
        params.finish()?;
        Ok(Self { gateway, filter, limit })
    }

    /// One round as a whole document. It names the stale regions, since one that has never been heard
    /// from has no event to say so.
    pub async fn document(&self) -> Result<String> {
        let (events, stale) = self.round().await?;
        let stale = Vec::from_iter(stale.iter().map(|it| it.region.to_string())).join(" ");
        let stale = if stale.is_empty() { stale } else { format!(" stale=\"{stale}\"") };
        Ok(format!("{PROLOGUE}\n<events{stale}>{events}</events>\n"))
    }

    async fn round(&self) -> Result<(String, Vec<api::Stale>)> {
        let (present, _turn) = self.gateway.present(&self.filter, self.limit).await?;
        let client = &self.gateway.client;
        let (schedule, time) = (client.schedule(), Time { tick: present.tick, ..client.time() });
        let event = |it| event(client.world(), &schedule, (it, present.is_stale(it)), time);
        Ok((present.entities.iter().map(event).collect(), present.stale))
    }

    /// Yields a round of events every `ROUND`, until the gateway stops. A slow reader gets fewer
    /// rounds, each of them current.
    pub fn rounds(self) -> impl Stream<Item = String> {
        let stopping = self.gateway.stopping.clone().cancelled_owned();
        let rounds = stream::unfold((self, Duration::ZERO), async |(feed, pause)| {
            tokio::time::sleep(pause).await;
            let round = feed.round().await.inspect_err(|error| tracing::warn!(%error, "no round"));
            Some((round.unwrap_or_default().0, (feed, ROUND)))
        });
        rounds.take_until(stopping)
    }
}

fn event(
    world: &World,
    schedule: &Schedule,
    (entity, is_stale): (&api::Entity, bool),
    now: Time,
) -> String {
    let api::Entity { id, region, lat, lon, vx_mps, vy_mps, .. } = entity;
    let (kind, cot_type) = match entity.kind() {
        api::Kind::Person => ("person", "a-n-G"),
        api::Kind::Vehicle => ("vehicle", "a-f-G-E-V-C"),
        api::Kind::Aircraft => ("aircraft", "a-f-A-C"),
        api::Kind::Fire | api::Kind::Unspecified => ("fire", "a-h-X-i-f-w"),
    };
    let tick = Tick(entity.tick);
    // TAK goes by the wall clock. While the world stands still its newest tick is still the truth,
    // so markers must not expire.
    let stands = !now.phase.is_running() && !is_stale;
    let start_us = if stands { now.unix_us } else { schedule.due_us(tick).min(now.unix_us) };
    let (start, stale) = (wall_time(start_us), wall_time(start_us + STALE_US));
    let callsign = escape(entity.name().map_or_else(|| format!("{kind} {id}"), str::to_owned));
    let (course, speed) =
        (vx_mps.atan2(*vy_mps).to_degrees().rem_euclid(360.0), vx_mps.hypot(*vy_mps));
    let speed = if stands { 0.0 } else { speed };

    let mut remarks = format!("Commanded by {}. Owned by region {region}.", escape(&entity.agency));
    if let Some(to) = entity.to {
        let state = entity.state().as_str_name().trim_start_matches("STATE_").to_lowercase();
        remarks += &format!(" At the border with region {to}: {state}.");
    }
    let mut uid = format!("baton.{:.8}.{id}", world.id());
    if entity.state() == api::State::SetAside {
        uid += &format!(".set-aside.{region}");
        remarks += " Set aside: another entity has its id.";
    }
    remarks += &format!(" Exercise time {}, {}.", ExerciseTime::of(world, tick), now.phase);
    if is_stale {
        remarks += " STALE: its region is not being heard from.";
    }
    // 9999999 is "unknown", and how="m-s" is "simulated".
    format!(
        "<event version=\"2.0\" uid=\"{uid}\" type=\"{cot_type}\" how=\"m-s\" \
         time=\"{start}\" start=\"{start}\" stale=\"{stale}\">\
         <point lat=\"{lat:.7}\" lon=\"{lon:.7}\" hae=\"9999999.0\" ce=\"1.0\" le=\"9999999.0\"/>\
         <detail><contact callsign=\"{callsign}\"/>\
         <track course=\"{course:.1}\" speed=\"{speed:.2}\"/>\
         <remarks>{remarks}</remarks></detail></event>"
    )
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
    // socket.
    let mut nowhere = tokio::io::sink();
    tokio::select! {
        ended = write => ended,
        ended = tokio::io::copy(&mut from, &mut nowhere) => ended.map(drop),
    }
}

async fn in_time<T>(work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::time::timeout(CLIENT_TIME, work).await?
}
