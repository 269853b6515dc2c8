//! Events on their way from the link to the inlet. They are judged by the servers' time, so they
//! wait here until that is known, whatever becomes of their link.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::decode::decode;
use crate::{Dropped, Heard, Stamp, inlet::Inlet};

/// Over 100,000 positions. Beyond that, events wait in the socket.
const WAITING_BYTES_MAX: usize = 128 << 20;

pub struct Intake {
    queue: mpsc::UnboundedSender<Arrival>,
    room: Arc<Semaphore>,
}

struct Arrival {
    event: Result<Vec<u8>, Dropped>,
    linked: Instant,
    came: Instant,
    _room: OwnedSemaphorePermit,
}

impl Intake {
    pub fn open(inlet: Arc<Inlet>) -> Self {
        let (queue, arrivals) = mpsc::unbounded_channel();
        tokio::spawn(pass_on(arrivals, inlet));
        Self { queue, room: Arc::new(Semaphore::new(WAITING_BYTES_MAX)) }
    }

    /// `linked` is when the event's link was made.
    pub async fn push(&self, event: Result<Vec<u8>, Dropped>, linked: Instant) {
        let came = Instant::now();
        let bytes = size_of::<Arrival>() + event.as_ref().map_or(0, Vec::len);
        let room = self.room.clone().acquire_many_owned(bytes as u32).await;
        let _room = room.expect("it is never closed");
        // This fails only as the bridge stops.
        _ = self.queue.send(Arrival { event, linked, came, _room });
    }
}

async fn pass_on(mut arrivals: mpsc::UnboundedReceiver<Arrival>, inlet: Arc<Inlet>) {
    inlet.confirmed_time().await;
    let known = Instant::now();
    while let Some(Arrival { event, linked, came, .. }) = arrivals.recv().await {
        // Nothing ages while the clock stands still.
        let aged = if came < known { inlet.run_since(came) } else { Duration::ZERO };
        let now_us = inlet.unix_us(came) + aged.as_micros() as i64;
        let heard = event.and_then(|event| decode(&event, now_us));
        inlet.hear(heard.map(|it| with_age(it, inlet.unix_us(linked.max(known)))));
    }
}

/// An event from before `live_us` has waited, here or at the server, and its thing has moved on
/// since. Any other is taken as from now, since its sender's clock may be slow.
fn with_age(mut heard: Heard, live_us: i64) -> Heard {
    if let (Stamp::Utc { sent_us, came_us, .. }, Some(seen)) = (heard.stamp, &mut heard.sighting)
        && sent_us < live_us
    {
        seen.age = Duration::from_micros((came_us - sent_us).try_into().unwrap_or_default());
    }
    heard
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "known issue B745")]
    fn a_slow_phones_live_event_long_after_the_greeting_is_not_aged() {
        let event = br#"<event version="2.0" uid="plane" type="a-f-A" how="m-g"
            time="1970-01-01T00:00:58Z" start="1970-01-01T00:00:58Z" stale="1970-01-01T00:05:00Z">
            <point lat="-33.5" lon="150.1" hae="0" ce="1" le="1"/></event>"#;
        let heard = with_age(decode(event, 68_000_000).unwrap(), 60_000_000);
        assert_eq!(heard.sighting.unwrap().age, Duration::ZERO, "known issue B745");
    }
}
