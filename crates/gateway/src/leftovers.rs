//! The share of the [budget](crate::budget) for what the client keeps of writes that have been answered: commands that
//! were `unknown`, and the keys of reports.

use std::{sync::Arc, time::Duration};

use baton_client::Client;
use tokio::time::sleep;

use crate::{budget::Share, work::blocking};

const REVIEW: Duration = Duration::from_millis(100);

/// Has the client let go of what does not fit, for ever.
pub async fn keep_within(mut share: Share, client: Arc<Client>) {
    loop {
        sleep(REVIEW).await;
        // Nobody waits for these, so they always leave room for a new reader, and then make way for the next.
        let (room, client) = (share.room() / 4 * 3, client.clone());
        let kept = blocking(move || client.keep_within(room)).await;
        // If a reader has taken the room meanwhile, the next review finds less.
        _ = share.claim(kept.min(room));
    }
}
