//! Sends a world's entities, and the stops and starts of its clock.

use std::{io::ErrorKind, time::Duration};

use baton_client::Time;
use baton_gateway::{Beat, Present, Seen, Selection};
use baton_protocol::{Point, Velocity, World};
use baton_setup::{Projection, metres};
use tokio::{net::UdpSocket, time::sleep};

use super::{
    Identity, earth, encode,
    roster::{Roster, State},
    types,
};
use crate::metrics::Metrics;

const ROUND: Duration = Duration::from_millis(200);
/// A receiver's socket holds about 250 datagrams by default, so they leave in short bursts.
const BURST: usize = 32;
const BURST_GAP: Duration = Duration::from_millis(1);

pub struct Outlet {
    pub selection: Selection,
    pub socket: UdpSocket,
    pub identity: Identity,
    pub ground_m: f64,
    pub metrics: Metrics,
}

impl Outlet {
    pub async fn run(self) {
        let (vantage, us) = (self.selection.vantage(), self.identity);
        let (mut roster, mut was_running, mut requests) = (Roster::default(), None, 0);
        loop {
            sleep(ROUND).await;
            let present = self.selection.present().await;
            let Ok(present) = present.inspect_err(|error| tracing::warn!(%error, "no round"))
            else {
                continue;
            };
            let time = vantage.time();
            let beat = Beat::at(&vantage.schedule(), vantage.world().tick_hz(), time.unix_us);
            let is_running = time.phase.is_running();
            if was_running.replace(is_running) != Some(is_running) {
                requests += 1;
                let exercise_us =
                    i64::from(time.tick.0) * 1_000_000 / i64::from(vantage.world().tick_hz());
                let pdu = match is_running {
                    true => encode::start_resume(us, requests, exercise_us, time.unix_us),
                    false => encode::stop_freeze(us, requests, time.unix_us),
                };
                self.send([pdu]).await;
            }
            self.selection.log_sampling(&present, "the DIS feed");
            let live = present.entities.iter().filter(|seen| !seen.is_set_aside);
            let state = |seen| self.state(vantage.world(), beat, time, &present, seen);
            let news = roster.update(time.unix_us, live.map(|seen| (seen.entity.id, state(seen))));
            let pdu = |(number, it)| encode::entity_state(us, number, &it, vantage.time().unix_us);
            self.send(news.into_iter().map(pdu)).await;
        }
    }

    /// What cannot be sent is made up for by the next heartbeat.
    async fn send(&self, pdus: impl IntoIterator<Item = impl AsRef<[u8]>>) {
        for (count, pdu) in (1..).zip(pdus) {
            let sent = match self.socket.send(pdu.as_ref()).await {
                // That was said of an earlier PDU, and this one has not left.
                Err(error) if error.kind() == ErrorKind::ConnectionRefused => {
                    self.socket.send(pdu.as_ref()).await
                }
                sent => sent,
            };
            match sent {
                Ok(bytes) => self.metrics.sent_bytes.inc_by(bytes as u64),
                // Nobody is listening yet.
                Err(error) if error.kind() == ErrorKind::ConnectionRefused => {}
                Err(error) => return tracing::warn!(%error, "PDUs cannot be sent"),
            }
            if count % BURST == 0 {
                sleep(BURST_GAP).await;
            }
        }
    }

    fn state(
        &self,
        world: &World,
        beat: Beat,
        time: Time,
        present: &Present,
        seen: &Seen,
    ) -> State {
        let Seen { entity, position, velocity: Velocity { x: east, y: north }, .. } = seen;
        let mut regions = seen.crossing_to.into_iter().chain([seen.region]);
        let is_frozen =
            !time.phase.is_running() || regions.any(|it| present.is_behind(it, seen.tick));
        let speed = if is_frozen { 0.0 } else { beat.speed };
        let behind_s = f64::from(beat.tick.since(seen.tick)) / f64::from(world.tick_hz());
        let age_s = beat.age.as_secs_f64() + behind_s / beat.speed;
        let unix_us = time.unix_us - (age_s * 1e6) as i64;
        let height_m = seen.altitude.map_or(self.ground_m, metres);
        let on =
            Point { x: position.x.saturating_add(*east), y: position.y.saturating_add(*north) };
        let [at, on] = [*position, on].map(|it| Projection::new(world.origin()).lon_lat(it));
        let [location, on] = [at, on].map(|it| earth::geocentric(it, height_m));
        let course_deg = f64::from(*east).atan2(f64::from(*north)).to_degrees();
        let heading_deg = seen.reported_heading_deg().unwrap_or(course_deg);
        let term = entity.extras.label.r#type.as_deref().unwrap_or_default();
        State {
            unix_us,
            location,
            velocity: earth::moved(on, location, -1.0).map(|it| it * speed),
            orientation: earth::level(heading_deg, at),
            r#type: types::type_of(entity.kind, term),
            marking: entity.name().map(|name| name.to_string()).unwrap_or_default(),
            is_frozen,
            is_gone: false,
        }
    }
}
