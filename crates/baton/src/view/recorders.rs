//! The recorders that the council lists, and whether they will hold the world.

use std::fmt;

use baton_protocol::*;
use serde::Serialize;

use super::agency_name;
use crate::{output::listed, parse::RegionList};

#[derive(Clone, Serialize)]
pub struct RecorderView {
    #[serde(skip)]
    owner: AgencyId,
    #[serde(skip)]
    is_expelled: bool,
    /// Where it is to begin, if it has signed for nothing.
    #[serde(skip)]
    start: Option<Tick>,
    agency: String,
    name: String,
    /// Such as `0-7,12`.
    regions: String,
    hold_s: u32,
    named: bool,
    /// How many more agencies with seats must consent, and which have yet to.
    consents_lacking: usize,
    yet_to_consent: Vec<String>,
    would_drop: Vec<String>,
    /// The last tick that it has signed for, in all its regions that have not halted, or in all if all have.
    tick: Option<Tick>,
    halted_regions: Vec<RegionId>,
    /// One of those that is known to have played on.
    missed_region: Option<RegionId>,
    at_risk: bool,
    /// Whether the servers need no longer keep its next tick, since another recorder has that.
    lost: bool,
}

impl RecorderView {
    pub fn new(world: &World, entry: &ClockEntry, it: &ListedRecorder) -> Self {
        let (edition, named) = (world.edition(), it.named_at.is_some());
        let (seated, name) = (edition.seated_agencies(), |id: &AgencyId| agency_name(world, *id));
        let consents = seated.intersection(&it.backers).count();
        let holds = entry.holds(world);
        let is_lost = |region| {
            let kept_after = entry.annex.recorders.kept_after(holds, region, entry.reached);
            kept_after > Some(it.tick())
        };
        // With no region that runs, a receipt's own tick is only the one that was due.
        let reached = |signed: &RecorderProgress| {
            let running = it.terms.regions.iter().find(|it| !signed.halted.contains_key(it));
            running.map(|_| signed.tick).or(it.terms.regions.iter().map(|it| signed.of(it)).min())
        };
        let outrun_in = entry.annex.recorders.outrun_in(it, holds.of(&it.terms));
        Self {
            owner: it.terms.agency,
            is_expelled: !edition.is_member(it.terms.agency),
            start: it
                .terms
                .regions
                .iter()
                .filter_map(|it| entry.annex.recorders.recorded(it))
                .min(),
            agency: name(&it.terms.agency),
            name: it.terms.name.clone(),
            regions: RegionList::from_iter(it.terms.regions.iter()).to_string(),
            hold_s: it.terms.hold_s,
            named,
            consents_lacking: match named {
                true => 0,
                false => Recorders::consents_needed(edition).saturating_sub(consents).max(1),
            },
            yet_to_consent: seated.difference(&it.backers).filter(|_| !named).map(name).collect(),
            would_drop: it.opponents.iter().map(name).collect(),
            tick: it.progress.as_ref().and_then(reached),
            halted_regions: it.progress.iter().flat_map(|it| it.halted.keys().copied()).collect(),
            at_risk: entry.annex.recorders.is_at_risk(holds, it, entry.reached),
            missed_region: entry.annex.recorders.missed_by(holds, it),
            lost: named && (it.terms.regions.iter().any(is_lost) || outrun_in.is_some()),
        }
    }

    fn all(world: &World, entry: &ClockEntry) -> Vec<Self> {
        entry.annex.recorders.listed().iter().map(|it| Self::new(world, entry, it)).collect()
    }

    pub fn how_to_approve(&self) -> String {
        let Self { agency, name, consents_lacking, yet_to_consent, .. } = self;
        let others = listed(yet_to_consent);
        format!(
            "{consents_lacking} more of {others} must run `baton recorders approve {agency}/{name}`."
        )
    }

    /// What to tell operators if it is at risk.
    fn warning(&self) -> String {
        let Self { agency, name, .. } = self;
        let tick = self.tick.or(self.start).unwrap_or_default();
        if let Some(region) = self.missed_region {
            let (state, kept) = match self.lost {
                true => ("LOST", "Another recording has those that the servers may have dropped"),
                false => ("AT RISK", "The servers keep them for now"),
            };
            return format!(
                "RECORDING {state}: {agency}'s does not get the ticks of region {region}. \
                 {kept}.\n  Check that it runs, and can reach that region's servers. Or name another recorder, \
                 and run `baton recorders drop {agency}/{name}`."
            );
        }
        let (state, advice) = match self.lost {
            true => {
                ("LOST", "Another recording has the ticks that the servers may have dropped since")
            }
            false => ("AT RISK", "The servers keep the next for now"),
        };
        let remedy = match self.is_expelled {
            true => "Its agency is expelled, so name another recorder",
            false => "Run its `baton record` again",
        };
        format!(
            "RECORDING {state}: {agency}'s stops at tick {tick}. {advice}.\n  {remedy} now. \
             If it is over, run `baton recorders drop {agency}/{name}`."
        )
    }
}

impl fmt::Display for RecorderView {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { agency, name, regions, hold_s, .. } = self;
        write!(f, "{agency}/{name} records regions {regions}, may be {hold_s} s behind, and ")?;
        match self.tick {
            Some(tick) => write!(f, "is named. It has reached tick {tick}.")?,
            None if self.named => write!(f, "is named. It has signed for nothing yet.")?,
            None => write!(f, "is not named yet. {}", self.how_to_approve())?,
        }
        if self.is_expelled {
            write!(f, " Its agency is expelled, and it is listed until its regions have another.")?;
        }
        if !self.halted_regions.is_empty() {
            write!(f, " It waits for regions {}.", baton_client::in_ranges(&self.halted_regions))?;
        }
        if !self.would_drop.is_empty() {
            write!(f, " It would be dropped by {}.", listed(&self.would_drop))?;
        }
        writeln!(f)
    }
}

#[derive(Serialize)]
pub struct RecordersView {
    recorders: Vec<RecorderView>,
    recorders_at_risk: Vec<RecorderView>,
    /// The tick at which the world is or will be held, if all the recorders of some region are at risk.
    held_at: Option<Tick>,
    held: bool,
}

impl RecordersView {
    pub fn new(world: &World, entry: &ClockEntry, tick_due: Tick) -> Self {
        let recorders = RecorderView::all(world, entry);
        let held_at = entry.held_at(world);
        Self {
            recorders_at_risk: recorders.iter().filter(|it| it.at_risk).cloned().collect(),
            recorders,
            held_at,
            held: held_at.is_some_and(|tick| tick <= tick_due),
        }
    }

    /// Whether this agency should act. Another's recorder is its own affair, until it would hold the world.
    pub fn concern(&self, agency: AgencyId) -> bool {
        self.held_at.is_some() || self.recorders_at_risk.iter().any(|it| it.owner == agency)
    }

    /// Nothing, unless some recorder is far behind.
    pub fn warnings(&self) -> String {
        let hold = self.held_at.map(|tick| match self.held {
            true => format!(
                "HELD: the world stands at tick {tick} until such a recorder catches up, or is dropped.\n  \
                 If it is still interrupted then, run `baton clock resume`."
            ),
            false => format!("WILL BE HELD: the world stops at tick {tick}, unless such a recorder catches up."),
        });
        let at_risk = self.recorders_at_risk.iter().map(RecorderView::warning);
        let lines = at_risk.chain(hold);
        lines.map(|line| format!("\n{line}\n")).collect()
    }
}

impl fmt::Display for RecordersView {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.recorders.is_empty() {
            writeln!(f, "No recorder is named, so the servers keep only recent ticks.")?;
        }
        self.recorders.iter().try_for_each(|it| write!(f, "{it}"))?;
        write!(f, "{}", self.warnings())
    }
}

#[test]
fn a_recorder_whose_regions_have_all_halted_has_reached_only_their_last_tick() {
    let (fixture, regions) = (testing::Fixture::grid(2, 1, 1), [0, 1].map(RegionId));
    let (world, terms) = (&fixture.world, testing::Fixture::recorder(0, &regions, 60));
    for (halted, reached) in [(1, 561), (2, 60)] {
        let halted = regions.into_iter().zip([70, 60].map(Tick)).take(halted).collect();
        let receipt = Filing::Receipt(terms.id(), RecorderProgress { tick: Tick(561), halted });
        let filings = [Filing::Name(terms.clone()), receipt];
        let filings = filings.map(|it| fixture.filed(it, &[0, 1, 2])).into();
        let entry = world.first_entry().next(world, &Agenda { filings, ..Agenda::default() });
        assert_eq!(RecorderView::all(world, &entry)[0].tick, Some(Tick(reached)));
    }
}
