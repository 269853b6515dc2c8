//! The one budget of memory for all that outlives a request: watches, answers that are read slowly, and what the
//! client [keeps](crate::leftovers) of callers' writes.
//!
//! All shares together may hold as much as is still free, which is measured. So they get at most half of what the mirror
//! and the requests in hand leave, and an estimate that is too low leaves less for the next claim.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use tokio::{sync::Notify, time::sleep};

use crate::{
    error::{Code, Error, Result},
    memory::{self, FLOOR_BYTES, READING_LASTS},
};

/// A share of up to this part of the free memory, within these bounds, fits whatever the others hold. So it is the dear
/// readers who are refused.
const SMALL_PARTS: usize = 256;
const SMALL_BYTES: [usize; 2] = [16 << 10, 1 << 20];
/// A newcomer leaves this part of what those who run hold, for them to grow into.
const SLACK_PARTS: usize = 8;
/// A share that settles keeps this part more than it needs.
const SPARE_PARTS: usize = 4;
/// What is taken to be free on a system that does not tell.
const UNTOLD_BYTES: u64 = 2 << 30;

#[derive(Clone)]
pub struct Budget {
    account: Arc<Mutex<Account>>,
    refusals: Arc<Notify>,
}

struct Account {
    held: usize,
    /// The part of that which newcomers hold.
    arriving: usize,
    memory_left: fn() -> u64,
    /// How much was free, and when.
    reading: Option<(usize, Instant)>,
}

/// One holder's part of the budget, until it is dropped.
pub struct Share {
    budget: Budget,
    bytes: usize,
    /// The most that it has had to cover since it last settled.
    peak: usize,
    /// While its holder is a newcomer, the room that has been [reserved](crate::headroom) for it.
    reserved: Option<usize>,
}

impl Default for Budget {
    fn default() -> Self {
        let account = Account { held: 0, arriving: 0, memory_left: memory::left, reading: None };
        Self { account: Arc::new(Mutex::new(account)), refusals: Arc::default() }
    }
}

impl Budget {
    pub fn share(&self) -> Share {
        Share { budget: self.clone(), bytes: 0, peak: 0, reserved: None }
    }

    /// The share of one for whom so much room has been reserved. It can count on that unless those who run need it.
    pub fn newcomer(&self, reserved: usize) -> Share {
        Share { budget: self.clone(), bytes: 0, peak: 0, reserved: Some(reserved) }
    }

    /// For a holder that waits for its caller. Returns once that has taken so long, and a claim has then been refused.
    pub async fn needed_after(&self, grace: Duration) -> Error {
        sleep(grace).await;
        self.refusals.notified().await;
        Code::Exhausted
            .because("this was not being read, and others needed its memory: read it faster")
    }

    fn account(&self) -> MutexGuard<'_, Account> {
        self.account.lock().expect("counting does not panic")
    }
}

impl Account {
    fn free(&mut self) -> usize {
        self.reading.take_if(|(_, at)| at.elapsed() > READING_LASTS);
        let read = || {
            let left = Some((self.memory_left)()).filter(|it| *it < u64::MAX);
            (left.unwrap_or(UNTOLD_BYTES).saturating_sub(FLOOR_BYTES) as usize, Instant::now())
        };
        self.reading.get_or_insert_with(read).0
    }

    /// The most that a share may hold, if so much is kept for the others.
    fn room(&mut self, others: usize) -> usize {
        let (free, [least, most]) = (self.free(), SMALL_BYTES);
        free.saturating_sub(others).max((free / SMALL_PARTS).clamp(least, most))
    }
}

impl Share {
    /// Holds so many bytes from now on. Only growth can fail, and the share then stays as it was.
    pub fn claim(&mut self, bytes: usize) -> Result<()> {
        let mut account = self.budget.account();
        let others = account.held - self.bytes;
        let running = account.held - account.arriving;
        let slack = running / SLACK_PARTS;
        let room = match self.reserved {
            Some(reserved) if running + slack <= account.free() => {
                account.room(others + slack).max(reserved)
            }
            Some(_) => account.room(others + slack),
            None => account.room(others),
        };
        if bytes > self.bytes.max(room) {
            self.budget.refusals.notify_waiters();
            let problem = format!("the gateway cannot spare {} KiB of memory", bytes >> 10);
            return Err(Code::Exhausted.because(problem + ": ask for less, or try again later"));
        }
        account.held = account.held - self.bytes + bytes;
        if self.reserved.is_some() {
            account.arriving = account.arriving - self.bytes + bytes;
        }
        self.bytes = bytes;
        Ok(())
    }

    /// Holds at least so many bytes until it [settles](Self::settle), and `copies` more for entities that it shares with
    /// the mirror until they change.
    pub fn cover(&mut self, bytes: usize, copies: usize) -> Result<()> {
        // The mirror has room for one holder's copies, which is the one that takes more than all others together.
        let is_chief = bytes > self.budget.account().held - self.bytes;
        let bytes = if is_chief { bytes } else { bytes + copies };
        self.claim(bytes.max(self.bytes))?;
        self.peak = self.peak.max(bytes);
        Ok(())
    }

    /// Gives back all but what it has just needed, and some to spare. So steady work asks for nothing, and cannot be refused.
    pub fn settle(&mut self) {
        let needed = std::mem::take(&mut self.peak);
        self.claim(self.bytes.min(needed + needed / SPARE_PARTS)).expect("only growth can fail");
    }

    /// The same after work that will not come again, and that has left so many bytes.
    pub fn settle_at(&mut self, bytes: usize) {
        self.peak = bytes;
        self.settle();
        self.arrive();
    }

    /// Its holder is no longer a newcomer.
    pub fn arrive(&mut self) {
        if self.reserved.take().is_some() {
            self.budget.account().arriving -= self.bytes;
        }
    }

    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    /// The most that it could grow to now.
    pub fn room(&self) -> usize {
        let mut account = self.budget.account();
        let others = account.held - self.bytes;
        account.room(others)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.arrive();
        self.budget.account().held -= self.bytes;
    }
}

#[cfg(test)]
impl Budget {
    /// Takes it that so many bytes are free from now on.
    pub fn suppose_free<const BYTES: u64>(&self) {
        let mut account = self.account();
        (account.memory_left, account.reading) = (|| FLOOR_BYTES + BYTES, None);
    }

    pub fn held(&self) -> usize {
        self.account().held
    }
}

#[cfg(test)]
mod tests {
    use super::Budget;

    #[test]
    fn a_share_grows_only_into_what_is_free_unless_it_is_small() {
        let budget = Budget::default();
        budget.suppose_free::<25_600_000>();
        let [mut large, mut other, mut small] = [(); 3].map(|()| budget.share());
        assert!(large.claim(25_600_001).is_err() && large.claim(20_000_000).is_ok());
        assert!(other.claim(5_600_001).is_err() && other.claim(5_600_000).is_ok());
        assert!(small.claim(100_001).is_err() && small.claim(100_000).is_ok());
        assert_eq!(budget.held(), 25_700_000);

        budget.suppose_free::<0>();
        assert!(large.claim(1_000_000).is_ok() && large.claim(1_000_001).is_err());
        assert!(budget.share().claim(1_000).is_ok());
        drop((large, other, small));
        assert_eq!(budget.held(), 0);
    }

    #[test]
    fn only_a_share_that_outweighs_all_others_is_not_charged_for_copies() {
        let budget = Budget::default();
        budget.suppose_free::<10_000_000>();
        let [mut lone, mut other] = [(); 2].map(|()| budget.share());
        assert!(lone.cover(6_000_000, 9_000_000).is_ok());
        assert!(other.cover(2_000_000, 3_000_000).is_err());
        assert!(other.cover(1_000_000, 2_000_000).is_ok());
        assert_eq!(budget.held(), 9_000_000);
    }
}
