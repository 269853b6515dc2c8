//! The clock's log, put together from every entry that an honest server has held or a client has taken,
//! and the promises about it. It does not use [`ClockEntry::next`].

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_protocol::{
    ClockChange, ClockEntry, ClockMotion, Decision, Hash, Hashable, Hashed, Height, Moment,
    RegionId, Tick, World,
};

use super::{Failure, clock::CLOCK_ERROR, require};
use crate::{Tally, clock::unix_us, dice::ms, tally::Seen};

/// How far a proposer's time may be from that of an honest seat, in any round.
const TIME_TOLERANCE: Duration = ms(5_000);
/// How late a healthy council may renew the lease, with all its liars proposing first.
const RENEWAL_LATE_MAX: Duration = ms(3_000);

/// How long an entry may take to reach every honest server of a calm world.
const SPREADS_WITHIN: Duration = ms(200);

pub struct Ledger {
    world: Arc<World>,
    /// Each with when it was first seen.
    entries: BTreeMap<Height, (Hashed<ClockEntry>, Moment)>,
    decisions: BTreeMap<u64, Decision>,
    /// Those that enough agencies have signed.
    motions: BTreeMap<Hash, ClockMotion>,
    /// Motions of which a client was told, and whether as carried.
    told: Vec<(ClockMotion, bool)>,
    /// The first tick that a client took for the final one of a pause, by the number of motions decided.
    final_ticks: BTreeMap<u64, Tick>,
    /// The most by which any server's clock has been wrong so far.
    pub skew: Duration,
    /// A change of a running clock came too late for every region to hear of it in time.
    pub has_late_change: bool,
    pub tally: Tally,
}

impl Ledger {
    pub fn new(world: Arc<World>) -> Self {
        let entries = BTreeMap::from([(Height(0), (world.first_entry().clone(), Moment(0)))]);
        let (decisions, motions, told, final_ticks, skew, tally) = Default::default();
        Self {
            world,
            entries,
            decisions,
            motions,
            told,
            final_ticks,
            skew,
            has_late_change: false,
            tally,
        }
    }

    pub fn newest(&self) -> &ClockEntry {
        &self.entries.values().next_back().expect("the charter gives one").0
    }

    pub fn note_signed(&mut self, motion: ClockMotion) {
        self.motions.insert(motion.hash(), motion);
    }

    pub fn has_signed(&self, number: u64) -> bool {
        self.motions.values().any(|it| it.number == number)
    }

    pub fn note_told(&mut self, motion: ClockMotion, is_carried: bool) {
        self.told.push((motion, is_carried));
    }

    /// A client holds this entry, and names no region that may move the clock.
    pub fn note_final(&mut self, entry: &ClockEntry) {
        if let Some(tick) = entry.schedule.last_tick()
            && !self.final_ticks.contains_key(&entry.motions)
        {
            self.final_ticks.insert(entry.motions, tick);
            self.tally.saw(Seen::PausesCalledFinal, tick < entry.level_max);
        }
    }

    pub fn on_entry(&mut self, now: Moment, entry: &Hashed<ClockEntry>) -> Result<(), Failure> {
        let height = entry.height;
        if let Some((known, _)) = self.entries.get(&height) {
            require!(known == entry, "the clock has two entries at height {height}");
            return Ok(());
        }
        tracing::debug!(entry = ?**entry);
        self.check_time(now, entry)?;
        self.check_decision(entry)?;
        let is_new = self.newest().motions < entry.motions;
        let decided = entry.decision.filter(|_| is_new).map(|it| self.motions[&it.motion]);
        self.has_late_change |= decided.is_some_and(|it| {
            matches!(it.change, ClockChange::Pause | ClockChange::Speed(_))
                && it.at_us < unix_us(now + SPREADS_WITHIN)
        });
        let (before, _) = self.entries.range(..height).next_back().expect("the first is known").1;
        self.check_step(before, entry)?;
        if let Some((_, (after, _))) = self.entries.range(height..).next() {
            self.check_step(entry, after)?;
        }
        self.tally.saw(Seen::ClockLevelled, leaps(entry) > leaps(before));
        self.tally
            .saw(Seen::CouncilsChanged, before.council(&self.world) != entry.council(&self.world));
        self.entries.insert(height, (entry.clone(), now));
        Ok(())
    }

    /// An entry may be certified long after it was proposed, but not before the one that it follows.
    fn check_time(&self, now: Moment, entry: &ClockEntry) -> Result<(), Failure> {
        let leeway = TIME_TOLERANCE + self.skew + CLOCK_ERROR;
        let earlier = self.entries.range(..entry.height.minus(1)).next_back();
        let earliest_us = unix_us(earlier.map_or(Moment(0), |(_, (_, seen))| *seen));
        let sound = earliest_us - leeway.as_micros() as i64..=unix_us(now + leeway);
        require!(sound.contains(&entry.time_us), "entry {} has a false time", entry.height);
        Ok(())
    }

    fn check_decision(&mut self, entry: &ClockEntry) -> Result<(), Failure> {
        let (number, Some(decision)) = (entry.motions, entry.decision) else { return Ok(()) };
        require!(
            self.motions.get(&decision.motion).is_some_and(|motion| motion.number == number),
            "the council has decided a motion {number} that f+1 agencies never signed"
        );
        let earlier = self.decisions.insert(number, decision);
        require!(earlier.is_none_or(|it| it == decision), "motion {number} is decided twice");
        self.tally.saw(Seen::MotionsRefused, earlier.is_none() && decision.refusal.is_some());
        Ok(())
    }

    /// `next` is later than `last`, though an entry between them may be unknown.
    fn check_step(&self, last: &ClockEntry, next: &ClockEntry) -> Result<(), Failure> {
        let (height, old, new) = (next.height, &last.schedule, &next.schedule);
        require!(
            next.rank() > last.rank()
                && next.motions >= last.motions
                && new.number() >= old.number(),
            "entry {height} undoes a decision"
        );
        if height != last.height.next() {
            return Ok(());
        }
        let decided = next.decision.filter(|_| next.motions > last.motions);
        let carried = decided.filter(|it| it.refusal.is_none()).map(|it| self.motions[&it.motion]);
        require!(
            next.motions - last.motions == u64::from(decided.is_some())
                && new.number() - old.number() == u64::from(carried.is_some()),
            "entry {height} does not change the clock just as its motion was decided"
        );
        // Without a motion the clock may only leap, and no further than a region may have played.
        let (due, is_due) = (old.tick_at(next.time_us), new.tick_at(next.time_us));
        let has_leapt = due < is_due && is_due <= self.leased_before(height);
        require!(
            carried.is_some()
                || (next.catch_up_us == last.catch_up_us && (old == new || has_leapt)),
            "entry {height} changes the clock, and carries no motion"
        );
        let outage_us = i64::from(self.world.limits().outage_s) * 1_000_000;
        let gives_up = carried.is_some_and(|motion| motion.follows_outage)
            && next.time_us - old.due_us(is_due.next()) > outage_us;
        let kept = if gives_up { is_due.max(last.reached.min(due)) } else { due };
        let retimed = (1..=kept.0).map(Tick).find(|tick| old.due_us(*tick) != new.due_us(*tick));
        require!(
            retimed.is_none(),
            "entry {height} gives another time to {retimed:?}, which was due"
        );
        let lease_us = i64::from(self.world.limits().lease_s) * 4_000_000 / 3;
        let most = new.tick_at(next.time_us + lease_us).max(last.leased).max(last.reached);
        require!(next.leased <= most, "entry {height} leases ticks up to {}", next.leased);
        Ok(())
    }

    fn leased_before(&self, height: Height) -> Tick {
        self.entries.range(..height).map(|(_, (entry, _))| entry.leased).max().unwrap_or_default()
    }

    /// Some entry must have made a committed tick due, and have leased it.
    pub fn check_played(&self, now: Moment, region: RegionId, tick: Tick) -> Result<(), Failure> {
        let latest_us = unix_us(now + self.skew + CLOCK_ERROR);
        let mut entries = self.entries.values().rev().map(|(entry, _)| entry);
        require!(
            entries.any(|it| tick <= it.leased && it.schedule.due_us(tick) <= latest_us),
            "region {region} has played tick {tick}, which no entry has both made due and leased"
        );
        Ok(())
    }

    pub fn check_renewed(&self, now: Moment) -> Result<(), Failure> {
        let (height, (entry, seen)) = self.entries.last_key_value().expect("the charter gives one");
        require!(
            now - *seen <= entry.renewal_period(&self.world) + RENEWAL_LATE_MAX,
            "the council has made no entry after {height}"
        );
        Ok(())
    }

    /// A leap would make due what a region has played too early, and so hide that.
    pub fn check_never_leapt(&self) -> Result<(), Failure> {
        require!(leaps(self.newest()) == 0, "the clock of a calm world has leapt");
        Ok(())
    }

    /// What clients were told of their motions must be what the log says in the end.
    pub fn check_told(&self) -> Result<(), Failure> {
        for (motion, as_carried) in &self.told {
            let decision = self.decisions.get(&motion.number);
            let is_carried = decision.map(|it| it.motion == motion.hash() && it.refusal.is_none());
            require!(is_carried == Some(*as_carried), "a client is misled about {motion:?}");
        }
        for (height, (entry, _)) in &self.entries {
            let told = self.final_ticks.get(&entry.motions);
            require!(
                told.is_none_or(|told| entry.schedule.last_tick() <= Some(*told)),
                "entry {height} moves a pause that was called final at {told:?}"
            );
        }
        Ok(())
    }
}

fn leaps(entry: &ClockEntry) -> usize {
    entry.schedule.spans().iter().filter(|span| span.is_leap()).count()
}

#[cfg(test)]
mod tests {
    use baton_protocol::{Agenda, Charter, ScheduleError, testing::Fixture};

    use super::*;

    const NOW: Moment = Moment(10_000_000);

    /// A ledger that has seen nothing, and a true first entry that carries a pause.
    fn pausing() -> (Ledger, ClockMotion, ClockEntry) {
        let start_ms = unix_us(Moment(0)) as u64 / 1_000;
        let adjust = |charter: &mut Charter| charter.start_unix_ms = Some(start_ms);
        let fixture = Fixture::with(1, 1, 1, |_, _| Vec::new(), adjust);
        let (first, time_us) = (fixture.world.first_entry(), unix_us(NOW));
        let (change, at_us) = (ClockChange::Pause, time_us + 1_000_000);
        let motion = ClockMotion { number: 1, change, at_us, follows_outage: false };
        let agenda = Agenda {
            time_us,
            next_edition: first.next_edition,
            frontier: None,
            motion: Some(fixture.agree(motion)),
            ..Agenda::default()
        };
        let mut ledger = Ledger::new(fixture.world.clone());
        ledger.note_signed(motion);
        (ledger, motion, first.next(&fixture.world, &agenda))
    }

    #[test]
    fn a_pause_that_was_called_final_must_stay() {
        let (mut ledger, _, entry) = pausing();
        let earlier =
            ClockEntry { schedule: entry.schedule.stopped_at(Tick(100)), ..entry.clone() };
        ledger.on_entry(NOW, &Hashed::new(entry)).unwrap();
        assert!(ledger.check_told().is_ok());
        ledger.note_final(&earlier);
        assert!(ledger.check_told().unwrap_err().to_string().contains("called final"));
    }

    #[test]
    fn an_entry_that_is_false_in_one_way_is_refused_for_that() {
        let verdict = |falsify: fn(&mut ClockEntry)| {
            let (mut ledger, _, mut entry) = pausing();
            falsify(&mut entry);
            ledger.on_entry(NOW, &Hashed::new(entry)).err().map(|why| why.to_string())
        };
        assert_eq!(verdict(|_| {}), None);
        let says = |falsify, words: &str| {
            let why = verdict(falsify).unwrap_or_default();
            assert!(why.contains(words), "{why:?} lacks {words:?}");
        };
        says(|it| it.height = Height(0), "two entries");
        says(|it| it.time_us += 6_000_000, "false time");
        says(|it| it.decision.as_mut().unwrap().motion = Hash([1; 32]), "never signed");
        says(|it| it.decision.as_mut().unwrap().refusal = Some(ScheduleError::Paused), "just as");
        says(|it| it.schedule = it.schedule.stopped_at(Tick(100)), "another time");
        says(|it| it.leased = Tick::NEVER, "leases");
    }

    #[test]
    fn what_clients_are_told_and_what_regions_play_is_held_against_the_log() {
        let (mut ledger, motion, entry) = pausing();
        ledger.on_entry(NOW, &Hashed::new(entry)).unwrap();
        ledger.note_told(motion, true);
        assert_eq!(ledger.check_told(), Ok(()));
        ledger.note_told(motion, false);
        assert!(ledger.check_told().is_err());
        let may_play = |(second, tick): (u32, u32)| {
            ledger.check_played(Moment(0) + second * ms(1_000), RegionId(0), Tick(tick)).is_ok()
        };
        let plays = [(10, 200), (10, 201), (700, 12_000), (700, 12_001)];
        assert_eq!(plays.map(may_play), [true, false, true, false]);
    }
}
