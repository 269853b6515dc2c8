//! Cursor-on-Target, as TAK reads it: one XML event after another, with nothing between them.
//!
//! Each round repeats every entity, because TAK forgets one that is not refreshed. That is also how
//! it comes to grey out an entity that has been retired, or whose region has stopped.

mod drawings;
mod erased;
mod events;
mod symbols;

use std::{
    collections::{BTreeMap, BTreeSet},
    future, io, mem,
    sync::Arc,
    time::Duration,
};

use baton_client::Time;
use baton_protocol::{AgencyId, World};
use baton_setup::metres;
use baton_shapes::{Choice, Drawn};
use drawings::{Drawings, deletion};
use erased::Erased;
pub use events::UID_PREFIX;
use futures_util::{Stream, StreamExt, stream};
pub use symbols::for_type;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    sync::Semaphore,
};
use tokio_rustls::TlsAcceptor;

use crate::{
    Gateway, Role, Seen, Selection,
    api::{self, outgoing},
    atlases::Kept,
    door::Door,
    error::Result,
    gateway::{Origin, Present},
    heartbeat::with_heartbeat,
    params::Params,
    vantage::Vantage,
    work::{blocking, heavy},
};

const ROUND: Duration = Duration::from_secs(2);
/// Deletions are sent again after so many rounds.
const DELETION_ROUNDS: u32 = 15;
/// A client that takes this long over a handshake or a round is dropped.
const CLIENT_TIME: Duration = Duration::from_secs(30);
/// The most clients at once where they need no certificate, and so may be anyone.
const UNCERTIFIED_MAX: usize = 64;

const PROLOGUE: &str = r#"<?xml version="1.0" encoding="UTF-8" standalone="yes"?>"#;

#[derive(Clone)]
pub struct Feed {
    selection: Selection,
    erased: Arc<Erased>,
}

impl From<Selection> for Feed {
    fn from(selection: Selection) -> Self {
        Self { selection, erased: Arc::default() }
    }
}

impl Feed {
    /// One that is read round after round. A recording is played at its own pace, unless another is given.
    pub(crate) fn stream(gateway: Arc<Gateway>, mut params: Params) -> Result<Self> {
        let speed =
            params.one("speed")?.or(matches!(gateway.origin, Origin::Replay(_)).then_some(1.0));
        Selection::new(gateway, params, speed).map(Self::from)
    }

    pub fn selection(&self) -> &Selection {
        &self.selection
    }

    /// One round as a whole document. It says what it lacks: the stale regions, since one that has
    /// never been heard from has no event to say so, and how many entities a sample leaves out.
    pub async fn document(&self) -> Result<String> {
        let (events, present) = self.round(&mut Drawings::default()).await?;
        let mut lacks = String::new();
        if !present.stale.is_empty() {
            let stale = Vec::from_iter(present.stale.iter().map(|it| it.region.to_string()));
            lacks += &format!(" stale=\"{}\"", stale.join(" "));
        }
        if present.passed > self.selection.limit {
            lacks += &format!(" left_out=\"{}\"", present.passed - present.entities.len());
        }
        Ok(format!("{PROLOGUE}\n<events{lacks}>{events}</events>\n"))
    }

    async fn round(&self, drawings: &mut Drawings) -> Result<(String, Present)> {
        let vantage = self.selection.vantage();
        let kept = self.selection.gateway.kept_for_a_feed(vantage).await;
        let (mut present, turn) = self.selection.present_in_turn().await?;
        let (schedule, time) = (vantage.schedule(), Time { tick: present.tick, ..vantage.time() });
        let commanders = commanders(vantage, &present.entities).await?;
        let event = |(seen, commander): (&Seen, AgencyId)| {
            let altitude_m = seen.altitude.map(metres);
            let entity = api::Entity {
                altitude_m,
                tick: present.vouched_at(seen).0,
                ..outgoing::entity(vantage.world(), seen)
            };
            events::entity(
                vantage.world(),
                &schedule,
                (&entity, present.is_stale(&entity)),
                commander,
                time,
            )
        };
        let markers = String::from_iter(present.entities.iter().zip(commanders).map(event));
        drop(turn);
        present.stale.extend(&kept.stale);
        present.stale.sort_by_key(|it| it.region);
        present.stale.dedup_by_key(|it| it.region);
        Ok((markers + &self.redraw(drawings, kept, time).await, present))
    }

    /// What the reader has yet to be told of the shapes in the feed's area.
    async fn redraw(&self, drawings: &mut Drawings, kept: Kept, time: Time) -> String {
        let Selection { gateway, question, .. } = &self.selection;
        let atlas = gateway.atlases.of(gateway.world(), &kept).await;
        let (world, area, mut sent) =
            (gateway.world().clone(), question.filter.area, mem::take(drawings));
        let events;
        (events, *drawings) = heavy(move || {
            let is_in_area =
                |it: &Drawn| it.bounds(&world, 0.0).is_some_and(|it| it.overlaps(&area));
            let all = atlas.choose(&Choice::default());
            (sent.update(&world, (all, &kept), is_in_area, time.unix_us), sent)
        })
        .await;
        events
    }

    /// A stream has nothing round its events, so a sample is marked by one more.
    async fn marked_round(
        &self,
        (drawings, rounds_to_deletions): &mut (Drawings, u32),
    ) -> Result<String> {
        let (mut round, present) = self.round(drawings).await?;
        let now_us = self.selection.vantage().time().unix_us;
        let mut gone = self.erased.beside(drawings.uids(), now_us);
        *rounds_to_deletions = rounds_to_deletions.saturating_sub(1);
        // A shape may be missing only because its region is not heard from.
        if *rounds_to_deletions == 0 && present.stale.is_empty() {
            *rounds_to_deletions = DELETION_ROUNDS;
            drawings.retain_erased(self.selection.gateway.world(), &mut gone);
            round.extend(gone.iter().map(|uid| deletion(uid, now_us)));
        }
        self.selection.log_sampling(&present, "a Cursor-on-Target feed");
        if present.passed > self.selection.limit {
            let (vantage, area) = (self.selection.vantage(), self.selection.question.filter.area);
            let counts = (present.entities.len(), present.passed);
            round += &events::sample_notice(vantage.world(), area, counts, now_us);
        }
        Ok(round)
    }

    /// The stream for a client, which answers its pings before they are due.
    pub fn rounds(self) -> impl Stream<Item = String> {
        self.kept_alive(self.clone().bare_rounds(), events::pong)
    }

    /// The stream for a server, which pings it between the rounds, since only a ping is answered.
    pub fn for_a_server(self, has_rounds: bool) -> impl Stream<Item = String> {
        let rounds = stream::iter(has_rounds.then(|| self.clone().bare_rounds())).flatten();
        let stopped = self.selection.gateway.stopping.clone().cancelled_owned();
        stream::select(rounds.take_until(stopped), self.kept_alive(stream::pending(), events::ping))
    }

    /// It ends when the gateway stops.
    fn kept_alive<S: Stream<Item = String> + Send + 'static>(
        &self,
        rounds: S,
        beat: fn(&World, i64) -> String,
    ) -> impl Stream<Item = String> + use<S> {
        let vantage = self.selection.vantage().clone();
        let stopped = self.selection.gateway.stopping.clone().cancelled_owned();
        let beat = move || beat(vantage.world(), vantage.time().unix_us);
        with_heartbeat(rounds, beat).take_until(stopped)
    }

    /// Yields a round of events every `ROUND`. A slow reader gets fewer rounds, each of them current.
    fn bare_rounds(self) -> impl Stream<Item = String> {
        let rounds = stream::unfold(
            (self, Default::default(), Duration::ZERO),
            async |(feed, mut drawings, pause)| {
                tokio::time::sleep(pause).await;
                let round = feed.marked_round(&mut drawings).await;
                let round = round.inspect_err(|error| tracing::warn!(%error, "no round"));
                Some((round.unwrap_or_default(), (feed, drawings, ROUND)))
            },
        );
        rounds.filter(|round| future::ready(!round.is_empty()))
    }
}

/// The agency that commands each, at the tick at which it was seen.
async fn commanders(vantage: &Vantage, entities: &[Seen]) -> Result<Vec<AgencyId>> {
    let (newest, stay) =
        (vantage.world().edition(), |it: &Seen| (it.region, it.tick, it.entity.keeper()));
    let mut then = BTreeMap::new();
    if let Vantage::Replayed(playhead) = vantage {
        // A replay's members are its last, and an heir among them may not have been one yet.
        let inherited =
            entities.iter().map(stay).filter(|(.., it)| newest.commander_of(*it) != *it);
        let (replay, inherited) = (playhead.replay.clone(), BTreeSet::from_iter(inherited));
        let look_up = move |stay @ (region, tick, keeper)| {
            replay.editions_at(region, tick).map(|[_, terms]| (stay, terms.commander_of(keeper)))
        };
        then =
            blocking(move || inherited.into_iter().map(look_up).collect::<Result<_, _>>()).await?;
    }
    let commander =
        |stay @ (_, _, keeper)| then.get(&stay).copied().unwrap_or(newest.commander_of(keeper));
    Ok(entities.iter().map(stay).map(commander).collect())
}

pub async fn serve(mut door: Door, tls: Option<TlsAcceptor>, feed: Feed) {
    let uncertified = Arc::new(Semaphore::new(UNCERTIFIED_MAX));
    let stopping = feed.selection.gateway.stopping.clone();
    while let Some(visit) = stopping.run_until_cancelled(door.next()).await {
        let (peer, tls, feed) = (visit.peer, tls.clone(), feed.clone());
        let uncertified = uncertified.clone();
        let serve = visit.serve(async move |socket, badge| match tls {
            Some(tls) => {
                let certified = in_time(tls.accept(socket)).await?;
                badge.show(Role::View);
                stream_to(certified, feed).await
            }
            None => {
                let crowded =
                    |_| io::Error::other(format!("{UNCERTIFIED_MAX} are reading already"));
                let _place = uncertified.try_acquire().map_err(crowded)?;
                badge.show(Role::View);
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
