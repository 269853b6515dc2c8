//! The one budget of memory for all that outlives a request: watches, answers that are read slowly, and what the
//! client [keeps](crate::leftovers) of callers' writes.
//!
//! All shares together may hold as much as is still free, which is measured. So they get at most half of what the mirror
//! and the requests in hand leave, and an estimate that is too low leaves less for the next claim.
//!
//! Newcomers can overdraw that, and take memory that was free. So a share that runs is judged only beside those that are
//! older, and it is the young who end.

use std::{
    collections::BTreeMap,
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
/// For so long, memory that has been claimed may still be measured as free.
const GROWTH_LASTS: Duration = Duration::from_secs(1);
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
    /// What each share holds, by their numbers, which count up.
    shares: BTreeMap<u64, usize>,
    /// By how much those who run have lately grown, and since when.
    growth: Option<(usize, Instant)>,
    memory_left: fn() -> u64,
    /// How much was free, and when.
    reading: Option<(usize, Instant)>,
}

/// One holder's part of the budget, until it is dropped.
pub struct Share {
    budget: Budget,
    number: u64,
    bytes: usize,
    /// The most that it has had to cover since it last settled.
    peak: usize,
    /// While its holder is a newcomer, the room that has been [reserved](crate::headroom) for it.
    reserved: Option<usize>,
}

impl Default for Budget {
    fn default() -> Self {
        let (held, arriving, shares, growth, reading) = Default::default();
        let account =
            Account { held, arriving, shares, growth, memory_left: memory::left, reading };
        Self { account: Arc::new(Mutex::new(account)), refusals: Arc::default() }
    }
}

impl Budget {
    pub fn share(&self) -> Share {
        let shares = &mut self.account().shares;
        let number = shares.last_key_value().map_or(0, |(last, _)| last + 1);
        shares.insert(number, 0);
        Share { budget: self.clone(), number, bytes: 0, peak: 0, reserved: None }
    }

    /// The share of one for whom so much room has been reserved. It can count on that unless those who run need it.
    pub fn newcomer(&self, reserved: usize) -> Share {
        let mut share = self.share();
        share.reserved = Some(reserved);
        share
    }

    /// For a holder that waits for its caller. Returns once that has taken so long, and a claim has then not fitted.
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

    fn growth(&mut self) -> &mut usize {
        self.growth.take_if(|(_, since)| since.elapsed() > GROWTH_LASTS);
        &mut self.growth.get_or_insert_with(|| (0, Instant::now())).0
    }

    /// The most that a share may hold beside its elders. What the younger ones hold is no longer free anyway, unless
    /// they have only just claimed it.
    fn room_by_age(&mut self, number: u64) -> usize {
        let kept = *self.growth() + self.shares.range(..number).map(|it| it.1).sum::<usize>();
        self.room(kept)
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
            if self.reserved.is_some() || bytes > account.room_by_age(self.number) {
                let problem = format!("the gateway cannot spare {} KiB of memory", bytes >> 10);
                return Err(Code::Exhausted.because(problem + ": ask for less, or try again later"));
            }
        }
        account.held = account.held - self.bytes + bytes;
        account.shares.insert(self.number, bytes);
        if self.reserved.is_some() {
            account.arriving = account.arriving - self.bytes + bytes;
        } else if bytes > self.bytes {
            *account.growth() += bytes - self.bytes;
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
        let mut account = self.budget.account();
        account.held -= self.bytes;
        account.shares.remove(&self.number);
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
    use super::{Budget, Duration, Instant};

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
    fn once_newcomers_have_overdrawn_the_budget_only_the_old_can_grow() {
        let budget = Budget::default();
        budget.suppose_free::<10_000_000>();
        let mut old = budget.share();
        old.claim(1_000_000).unwrap();
        let mut rush = [(); 8].map(|()| budget.newcomer(4_000_000));
        rush.iter_mut().for_each(|it| it.claim(4_000_000).unwrap());
        assert!(old.claim(2_000_000).is_ok());
        rush.iter_mut().for_each(super::Share::arrive);
        assert!(old.claim(3_000_000).is_ok() && old.claim(10_000_001).is_err());
        assert!(rush[1..].iter_mut().all(|it| it.claim(4_000_001).is_err()));
    }

    #[test]
    fn shares_that_grow_at_once_take_no_more_than_is_free_though_the_youngest_are_first() {
        let budget = Budget::default();
        budget.suppose_free::<10_000_000>();
        let mut shares = [(); 8].map(|()| budget.share());
        // However slow this machine is, they count as growing at once.
        budget.account().growth = Some((0, Instant::now() + Duration::from_secs(3_600)));
        shares.iter_mut().rev().for_each(|it| _ = it.claim(4_000_000));
        assert_eq!(budget.held(), 8_000_000);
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
