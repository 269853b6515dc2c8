//! Recorders are named, start late, die, are dropped and are expelled in any order. Servers delete all that
//! they may, and the test knows which ticks each recording really has.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;

const REGIONS: [RegionId; 2] = [WEST, EAST];
/// The world plays in strides of so many ticks.
const STRIDE: u32 = 500;
/// The agencies after the four with seats, which can be expelled.
const GUESTS: std::ops::Range<u16> = 4..8;

struct Recording {
    terms: RecorderTerms,
    /// By region: the tick that it chose to begin after, and its last.
    ticks: [(u32, u32); 2],
    /// The furthest that it has seen each region to be recorded.
    seen: [Tick; 2],
    /// Whether nobody owed the ticks that it left out, when it was named.
    may_skip: [bool; 2],
    is_running: bool,
}

/// What is so, by region.
#[derive(Default)]
struct Truth {
    deleted: u32,
    /// Ticks up to this one were played while no recorder was named, or operators dropped the last one.
    waived: u32,
    has_recorder: bool,
    /// The last tick of each stride that some recording has.
    recorded: BTreeSet<u32>,
}

struct Story {
    log: Log,
    dice: StdRng,
    recordings: Vec<Recording>,
    truths: [Truth; 2],
}

impl Story {
    fn new(seed: u64) -> Self {
        let key = |guest: u16| SecretKey::from_seed([70 + guest as u8; 32]);
        let add_guests = |charter: &mut Charter| {
            let model = charter.agencies[0].clone();
            let guest =
                |it| Agency { name: format!("guest-{it}"), key: key(it).public(), ..model.clone() };
            charter.agencies.extend(GUESTS.map(guest));
            charter.limits.lease_s = 60;
        };
        let mut fixture = Fixture::with(2, 1, 1, |_, _| Vec::new(), add_guests);
        fixture.agency_keys.extend(GUESTS.map(key));
        let log = Log { entry: ClockEntry::clone(fixture.world.first_entry()), fixture };
        let (dice, truths) = (StdRng::seed_from_u64(seed), Default::default());
        Self { log, dice, recordings: Vec::new(), truths }
    }

    fn reached(&self) -> u32 {
        self.log.entry.reached.0
    }

    fn is_member(&self, agency: AgencyId) -> bool {
        self.log.fixture.world.edition().is_member(agency)
    }

    fn name(&mut self) {
        let agency = self.dice.random_range(0..GUESTS.end);
        if !self.is_member(AgencyId(agency)) {
            return;
        }
        let regions = [&REGIONS[..], &[WEST], &[EAST]].choose(&mut self.dice).copied().unwrap();
        let terms = RecorderTerms {
            name: self.recordings.len().to_string(),
            hold_s: *[10, 100, 3_600].choose(&mut self.dice).unwrap(),
            ..self.log.terms(agency, regions)
        };
        self.log.file(Filing::Name(terms.clone()), &[0, 1, 2, agency]);
        let from = if self.dice.random() { 0 } else { self.reached() / STRIDE * STRIDE };
        // The regions' checkpoints are staggered.
        let starts = REGIONS.map(|_| from.saturating_sub(self.dice.random_range(0..2) * STRIDE));
        let ticks = starts.map(|it| (it, it));
        let seen =
            REGIONS.map(|it| self.log.entry.annex.recorders.recorded(it).unwrap_or_default());
        let may_skip = REGIONS.map(|it| {
            let truth = &self.truths[it.index()];
            !truth.has_recorder || ticks[it.index()].0 <= seen[it.index()].0
        });
        self.recordings.push(Recording { terms, ticks, seen, may_skip, is_running: false });
        for region in regions {
            self.truths[region.index()].has_recorder = true;
        }
    }

    fn drop_one(&mut self) {
        let listed = self.log.entry.annex.recorders.listed();
        let Some(terms) = listed.choose(&mut self.dice).map(|it| it.terms.clone()) else { return };
        self.log.file(Filing::Drop(terms.id()), &[0, 1, 2]);
        for region in terms.regions.iter() {
            let mut named = self.log.entry.annex.recorders.named();
            self.truths[region.index()].has_recorder =
                named.any(|it| it.terms.regions.contains(region));
        }
    }

    fn expel(&mut self) {
        let (agency, fixture) = (AgencyId(self.dice.random_range(GUESTS)), &self.log.fixture);
        if self.is_member(agency) {
            let clauses = vec![Clause::Expel { agency, heir: AgencyId(0) }];
            let bill = fixture.bill(Amendment::to(fixture.world.edition(), clauses), &[0, 1, 2]);
            Verifier::new(fixture.world.clone()).learn(fixture.enact(bill)).unwrap();
            self.log.entry.next_edition = fixture.world.edition().id();
        }
    }

    /// Each running recorder fetches a few strides of each region, and signs for what joins on.
    fn record(&mut self, seed: u64) -> Vec<Arc<SignedFiling>> {
        let (Log { fixture, entry }, mut receipts) = (&self.log, Vec::new());
        let is_at_work = |it: &&mut Recording| {
            it.is_running && fixture.world.edition().is_member(it.terms.agency)
        };
        for Recording { terms, ticks, seen, may_skip, .. } in
            self.recordings.iter_mut().filter(is_at_work)
        {
            let mut fetch = |region: RegionId| {
                // Its group is down, and may have given no checkpoint yet.
                if self.dice.random_bool(0.2) {
                    return (region, Tick(0));
                }
                let (truth, (start, end)) =
                    (&mut self.truths[region.index()], &mut ticks[region.index()]);
                *end = truth.deleted.max(*end);
                for _ in 0..self.dice.random_range(0..4) {
                    if *end + STRIDE <= entry.reached.0 {
                        *end += STRIDE;
                        truth.recorded.insert(*end);
                    }
                }
                let (recorders, seen) = (&entry.annex.recorders, &mut seen[region.index()]);
                *seen = recorders.recorded(region).unwrap_or(entry.reached).max(*seen);
                let signed = recorders.joined(region, (Tick(*start), Tick(*end)), *seen);
                let is_wedged = may_skip[region.index()] && signed < Tick(*end);
                assert!(
                    !is_wedged,
                    "seed {seed}: it signs for {signed} of region {region}, and has {end}"
                );
                (region, signed)
            };
            let halted = terms.regions.iter().map(&mut fetch).collect();
            let receipt =
                Filing::Receipt(terms.id(), RecorderProgress { tick: entry.reached, halted });
            receipts.push(fixture.filed(receipt, &[terms.agency.0]));
        }
        receipts
    }

    fn trim(&mut self, seed: u64) {
        let reached = self.reached();
        for (region, truth) in REGIONS.into_iter().zip(&mut self.truths) {
            if !truth.has_recorder {
                truth.waived = reached;
            }
            let kept_after = self.log.kept_after(region).unwrap_or(reached).min(reached);
            truth.deleted = truth.deleted.max(kept_after / STRIDE * STRIDE);
            let mut strides = (0..=truth.deleted).step_by(STRIDE as usize);
            let lost = strides.find(|it| *it > truth.waived && !truth.recorded.contains(it));
            assert_eq!(lost, None, "seed {seed}: region {region} has deleted an unrecorded tick");
        }
    }
}

#[test]
fn no_tick_is_deleted_that_no_recording_has_unless_operators_dropped_the_last_recorder() {
    let mut recorded_and_deleted = 0;
    for seed in 0..150 {
        let mut story = Story::new(seed);
        for _ in 0..80 {
            match story.dice.random_range(0..16) {
                0 | 1 => story.name(),
                2 => story.drop_one(),
                3 => story.expel(),
                4..=7 if !story.recordings.is_empty() => {
                    let index = story.dice.random_range(0..story.recordings.len());
                    story.recordings[index].is_running ^= true;
                }
                _ => {
                    let receipts = story.record(seed);
                    story.log.enter(story.reached() + STRIDE, receipts);
                }
            }
            story.trim(seed);
            let recorders = &story.log.entry.annex.recorders;
            assert_eq!(&decode::<Recorders>(&encode(recorders)).unwrap(), recorders);
        }
        recorded_and_deleted += story.truths.iter().filter(|it| it.deleted > it.waived).count();
    }
    assert!(recorded_and_deleted > 100, "only {recorded_and_deleted} regions got anywhere");
}
