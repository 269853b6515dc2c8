//! Events on their way from the link to the inlet. They are judged by the servers' time, so they
//! wait here until that is known, whatever becomes of their link.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::{LEFTOVER_GRACE, decode::decode_unread, format10::Tombstones};
use crate::{Act, Dropped, Heard, Stamp, inlet::Inlet, stalls::Wait};

/// Over 100,000 positions. Beyond that, events wait in the socket.
const WAITING_BYTES_MAX: usize = 128 << 20;

pub struct Intake {
    queue: mpsc::UnboundedSender<Arrival>,
    room: Arc<Semaphore>,
}

struct Arrival {
    /// `None` for the making of a link, whose server may have nothing to say.
    event: Option<Result<Vec<u8>, Dropped>>,
    linked: Instant,
    came: Instant,
    _room: OwnedSemaphorePermit,
}

impl Intake {
    pub fn open(
        inlet: Arc<Inlet>,
        tombstones: impl Future<Output = Tombstones> + Send + 'static,
    ) -> Self {
        let (queue, arrivals) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            inlet.confirmed_time().await;
            pass_on(arrivals, &inlet, tombstones.await).await;
        });
        Self { queue, room: Arc::new(Semaphore::new(WAITING_BYTES_MAX)) }
    }

    /// `linked` is when the event's link was made. With no event, that was just now.
    pub async fn push(&self, event: Option<Result<Vec<u8>, Dropped>>, linked: Instant) {
        let came = Instant::now();
        let bytes = size_of::<Arrival>() + event.iter().flatten().map(Vec::len).sum::<usize>();
        let room = self.room.clone().acquire_many_owned(bytes as u32).await;
        let _room = room.expect("it is never closed");
        // This fails only as the bridge stops.
        _ = self.queue.send(Arrival { event, linked, came, _room });
    }
}

async fn pass_on(
    mut arrivals: mpsc::UnboundedReceiver<Arrival>,
    inlet: &Inlet,
    tombstones: Tombstones,
) {
    let known = Instant::now();
    let (mut linked_us, mut first_came) = (0, None);
    while let Some(Arrival { event, linked, came, .. }) = arrivals.recv().await {
        let Some(event) = event else {
            linked_us = inlet.unix_us(linked);
            inlet.note_link();
            continue;
        };
        // Nothing ages while the clock stands still.
        let aged = if came < known { inlet.run_since(came) } else { Duration::ZERO };
        let came_us = inlet.unix_us(came);
        let (stall, now_us) = (inlet.stall_before(came), came_us + aged.as_micros() as i64);
        let since_us = stall.as_ref().map_or(now_us, |it| inlet.unix_us(it.start));
        let mut heard = event.and_then(|event| decode_unread(&event, since_us, now_us));
        if let Ok(Heard { id, stamp: Stamp::Utc(stamp), sighting }) = &mut heard {
            (stamp.came_us, stamp.linked_us) = (came_us, linked_us);
            let may_be_greeting = came < *first_came.get_or_insert(came) + LEFTOVER_GRACE;
            if may_be_greeting
                && inlet.key_of(id).is_ok_and(|key| tombstones.has(&key, stamp.digest))
            {
                (stamp.act, *sighting) = (Act::Removal, None);
            }
            if let Some(seen) = sighting {
                seen.age = aged;
            }
        }
        inlet.hear(heard, stall.map(Wait::Within));
    }
}
