//! Filling a stream's silences, for which a proxy or a phone would hang up.

use std::time::Duration;

use futures_util::{Stream, StreamExt, stream};
use tokio::time::timeout;

/// TAK pings after 15 s of silence and hangs up after 25. nginx waits for 60.
const SILENCE_MAX: Duration = Duration::from_secs(5);

pub fn with_heartbeat(
    parts: impl Stream<Item = String> + Send + 'static,
    beat: impl Fn() -> String + Send + 'static,
) -> impl Stream<Item = String> {
    stream::unfold((parts.boxed(), beat), async |(mut parts, beat)| {
        let part = timeout(SILENCE_MAX, parts.next()).await.unwrap_or_else(|_| Some(beat()));
        Some((part?, (parts, beat)))
    })
}
