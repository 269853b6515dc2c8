//! Long answers, which are encoded a part at a time, no faster than they are read.
//!
//! A few are made at once, straight from the mirror. One whose reader is slow gives up its turn and its
//! hold on the mirror, and keeps only its own list of the entities that it has yet to send.

use std::{sync::Arc, time::Duration};

use axum::body::Bytes;
use futures_util::{StreamExt, stream::BoxStream};
use tokio::{
    sync::{OwnedSemaphorePermit, mpsc::Sender},
    time::{Instant, sleep_until, timeout},
};

use crate::{
    api,
    budget::Budget,
    error::{Code, Result},
    mirror::Listing,
    seen::Seen,
    work::{Permits, blocking, produced},
};

const AT_ONCE: usize = 8;
/// About the most that one answer or view takes while it is made.
pub const ANSWER_BYTES: u64 = 100 << 20;
/// How long an answer may keep the mirror from forgetting its tick.
const TURN: Duration = Duration::from_secs(2);
/// A reader that takes nothing for this long gives its turn to one that is waiting.
const GRACE: Duration = Duration::from_millis(100);
/// A reader that takes nothing for this long is cut off.
pub const READER_TIME: Duration = Duration::from_secs(30);
/// However much memory there is, the answers that were made whole and are yet to be read take no more.
const WHOLE_BYTES_MAX: usize = 640_000_000;
/// What the parts that wait for a slow reader take.
const WAITING_BYTES: usize = 4 << 20;
/// A part that waits takes about so many times what it counts for in a message.
const WAITING_GROWTH: usize = 4;
/// It is passed on in parts of this size.
pub const PART_BYTES: usize = 64 << 10;
/// So many entities make about such a part as text.
const TEXT_PART_ENTITIES: usize = 128;

pub struct Answers {
    turns: Permits,
    budget: Budget,
    whole: Permits,
    /// It has a clone for each listing that has left the mirror.
    detached: Arc<()>,
}

/// The right to make an answer from the mirror.
pub struct Turn {
    answers: Arc<Answers>,
    permit: OwnedSemaphorePermit,
    /// The most entities in a part, which is also bounded as a message is.
    part_max: usize,
}

impl Answers {
    pub fn new(budget: Budget) -> Arc<Self> {
        Arc::new(Self {
            turns: Permits::new(AT_ONCE, "snapshots or exports").of_bytes(ANSWER_BYTES),
            budget,
            whole: Permits::new(WHOLE_BYTES_MAX, "bytes of answers that are read slowly"),
            detached: Arc::default(),
        })
    }

    pub async fn turn(self: &Arc<Self>, wait: Duration) -> Result<Turn> {
        Ok(Turn {
            permit: self.turns.take(1, wait).await?,
            answers: self.clone(),
            part_max: usize::MAX,
        })
    }

    /// An answer that was made whole, in parts. It is in the budget until it is read or cut off.
    pub fn deal_out(&self, whole: Bytes) -> Result<BoxStream<'static, Result<Bytes>>> {
        let mut share = self.budget.share();
        share.claim(whole.len())?;
        let permit = self.whole.take_many_now(whole.len().min(WHOLE_BYTES_MAX))?;
        Ok(produced(async move |reader| {
            let _held = (share, permit);
            for part in whole.chunks(PART_BYTES) {
                // A slice would keep all of it, for as long as the connection kept that.
                hand_over(&reader, Bytes::copy_from_slice(part)).await?;
            }
            Ok(())
        }))
    }

    /// An answer of `sent_bytes` whose parts are made as they are read, and which holds on to `held_bytes` meanwhile.
    pub fn deal_out_parts<T: Send + 'static>(
        &self,
        held_bytes: usize,
        sent_bytes: usize,
        mut parts: BoxStream<'static, T>,
    ) -> Result<BoxStream<'static, Result<T>>> {
        let mut share = self.budget.share();
        share.claim(held_bytes + WAITING_BYTES.min(WAITING_GROWTH * sent_bytes))?;
        Ok(produced(async move |reader| {
            let _share = share;
            while let Some(part) = parts.next().await
                && hand_over(&reader, part).await?
            {}
            Ok(())
        }))
    }
}

impl Turn {
    /// For text, whose reader cannot tell the parts apart. Two of them stay with a connection that was cut off for as
    /// long as that is open, outside the budget.
    pub fn in_small_parts(self) -> Self {
        Self { part_max: TEXT_PART_ENTITIES, ..self }
    }

    /// The listing in parts, each made by `encode`. There is at least one.
    pub fn stream<T: Send + 'static>(
        self,
        listing: Listing,
        encode: impl Fn(&[Seen]) -> T + Send + Sync + 'static,
    ) -> BoxStream<'static, Result<T>> {
        produced(move |reader| self.send(listing, Arc::new(encode), reader))
    }

    async fn send<T: Send + 'static>(
        self,
        mut listing: Listing,
        encode: Arc<impl Fn(&[Seen]) -> T + Send + Sync + 'static>,
        reader: Sender<Result<T>>,
    ) -> Result<()> {
        let (answers, mut turn, ends) = (self.answers, Some(self.permit), Instant::now() + TURN);
        let (mut share, mut detached, part_max) = (answers.budget.share(), None, self.part_max);
        loop {
            let encode = encode.clone();
            let (rest, part, is_last) = blocking(move || {
                let part = api::take_part(&mut listing.by_ref().take(part_max), Seen::extra_bytes);
                let part = encode(&part);
                let is_last = listing.is_empty();
                (listing, part, is_last)
            })
            .await;
            listing = rest;
            if turn.is_some() && !answers.is_read_in_turn(&reader, ends).await {
                let unsent;
                (unsent, listing) = blocking(move || (listing.detach(), listing)).await;
                turn = None;
                // Entities that change stay as they were for each listing. The mirror has room to do so for one.
                let is_alone = Arc::strong_count(detached.insert(answers.detached.clone())) == 2;
                let each = if is_alone { size_of::<Seen>() } else { Seen::KEPT_BYTES };
                share.claim(unsent * each + WAITING_BYTES)?;
            }
            if !hand_over(&reader, part).await? || is_last {
                return Ok(());
            }
        }
    }
}

impl Answers {
    /// Waits until the reader has room for a part. Returns false if its turn is over first.
    async fn is_read_in_turn<T>(&self, reader: &Sender<T>, ends: Instant) -> bool {
        tokio::select! {
            biased;
            () = sleep_until(ends) => false,
            _ = reader.reserve() => true,
            () = self.turns.needed_after(GRACE) => false,
        }
    }
}

/// Returns whether the reader is still there.
async fn hand_over<T>(reader: &Sender<Result<T>>, part: T) -> Result<bool> {
    let sent = timeout(READER_TIME, reader.send(Ok(part))).await;
    let problem = || format!("nothing was read for {READER_TIME:?}: read it faster");
    sent.map(|sent| sent.is_ok()).map_err(|_| Code::Exhausted.because(problem()))
}

#[cfg(test)]
mod tests {
    use baton_protocol::{AgencyId, Entity, Kind, Point, RegionId, Tick, Velocity};
    use futures_util::TryStreamExt;

    use super::*;

    #[tokio::test]
    async fn a_short_list_is_not_refused_while_others_hold_the_budget() {
        let budget = Budget::default();
        budget.suppose_free::<256_000_000>();
        let (answers, mut others) = (Answers::new(budget.clone()), budget.share());
        others.claim(256_000_000).unwrap();
        let list = |sent| {
            answers.deal_out_parts(0, sent, futures_util::stream::iter([()]).boxed()).is_ok()
        };
        assert!(list(0) && list(100_000) && !list(10_000_000));
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue G3804")]
    async fn a_part_that_is_left_unread_is_in_the_budget() {
        let (budget, parts) = (Budget::default(), futures_util::stream::repeat(()).boxed());
        let mut unread = Answers::new(budget.clone()).deal_out_parts(0, 1 << 30, parts).unwrap();
        tokio::time::sleep(2 * READER_TIME).await;
        let held = budget.held();
        assert!(held > 0 || unread.next().await.unwrap().is_err(), "known issue G3804");
    }

    #[tokio::test(start_paused = true)]
    async fn text_that_is_cut_off_leaves_only_a_small_part_behind() {
        let entity = Entity::still(Kind::Vehicle, AgencyId(0), Point { x: 0, y: 0 });
        let seen = Seen {
            entity: entity.into(),
            region: RegionId(0),
            tick: Tick(0),
            position: Point { x: 0, y: 0 },
            velocity: Velocity::default(),
            altitude: None,
            crossing_to: None,
            is_set_aside: false,
        };
        let turn = Answers::new(Budget::default()).turn(TURN).await.unwrap().in_small_parts();
        let unread = turn.stream(vec![seen; 100_000].into(), <[Seen]>::len);
        tokio::time::sleep(2 * READER_TIME).await;
        let left = unread.map_err(|it| it.code).collect::<Vec<_>>().await;
        assert_eq!(left, [Ok(TEXT_PART_ENTITIES), Err(Code::Exhausted)]);
    }

    #[tokio::test(start_paused = true)]
    async fn whole_answers_that_are_not_read_fill_a_budget_until_they_are_cut_off() {
        let (answers, whole) = (Answers::new(Budget::default()), Bytes::from(vec![7; 16_000_000]));
        let mut unread =
            Vec::from_iter((0..100).map_while(|_| answers.deal_out(whole.clone()).ok()));
        assert_eq!(unread.len(), 40);
        tokio::time::sleep(2 * READER_TIME).await;
        let read: Vec<_> = answers.deal_out(whole.clone()).unwrap().try_collect().await.unwrap();
        assert!(read.concat() == whole);
        let cut_off = unread.remove(0).try_collect::<Vec<_>>().await;
        assert_eq!(cut_off.unwrap_err().code, Code::Exhausted);
    }
}
