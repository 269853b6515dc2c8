//! The recorders that the agencies have named, as the council's entry lists them.
//!
//! - **R1, name.** Over two thirds of the agencies with seats name a recorder, at its own agency's request.
//!   As many can drop it, and so can its own agency.
//! - **R2, receipt.** Its agency signs how far it has synced each region. That never goes back.
//! - **R3, keep.** Servers keep each tick that no recorder of its region has, and each that one lacks
//!   until that is older than the recorder's hold.
//! - **R4, hold.** The lease ends where some region would be further than that beyond all its recorders.

mod filing;
mod progress;
mod terms;

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
pub use filing::{FILINGS_MAX, Filing, SignedFiling};
pub use progress::RecorderProgress;
pub use terms::{RecorderId, RecorderTerms, RegionSet};

use crate::{AgencyId, Edition, Height, RegionId, Tick, World, encoded_len};

/// The longest list of recorders, encoded, and the most that one agenda's filings take.
pub const RECORDERS_BYTES_MAX: usize = 128 << 10;
/// The part of that which only votes to drop may take, so that nobody keeps those out by filling the list.
const BYTES_FOR_DROPS: usize = RECORDERS_BYTES_MAX / 8;
/// How many of an agency's recorders may wait for consent at once.
pub const UNNAMED_RECORDERS_MAX: usize = 8;
/// Operators are warned once a recorder has used up one part in so many of its hold.
const WARNED_AT_ONE_IN: u32 = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recorders {
    listed: Vec<ListedRecorder>,
    /// The entry that last dropped one of each agency's. No request from before then counts.
    dropped_at: BTreeMap<AgencyId, Height>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListedRecorder {
    pub terms: RecorderTerms,
    /// The agencies that have consented to it, and those that would drop it.
    pub backers: BTreeSet<AgencyId>,
    pub opponents: BTreeSet<AgencyId>,
    /// The tick that the world had reached when enough had consented.
    pub named_at: Option<Tick>,
    pub progress: Option<RecorderProgress>,
}

impl Recorders {
    /// Those that wait for consent too.
    pub fn listed(&self) -> &[ListedRecorder] {
        &self.listed
    }

    pub fn named(&self) -> impl Iterator<Item = &ListedRecorder> {
        self.listed.iter().filter(|it| it.named_at.is_some())
    }

    pub fn find(&self, agency: AgencyId, name: &str) -> Option<&ListedRecorder> {
        self.listed.iter().find(|it| it.terms.agency == agency && it.terms.name == name)
    }

    /// R1: how many agencies with seats must agree.
    pub fn consents_needed(edition: &Edition) -> usize {
        2 * edition.seated_agencies().len() / 3 + 1
    }

    /// The list in the entry of this height. The filings' signatures must have been checked.
    pub(crate) fn next<'a>(
        &self,
        edition: &Edition,
        (height, reached): (Height, Tick),
        filings: impl IntoIterator<Item = &'a SignedFiling>,
    ) -> Self {
        let mut next = self.clone();
        next.listed.retain(|it| edition.is_member(it.terms.agency));
        for signed in filings {
            let mut tried = next.clone();
            tried.take(edition, (height, reached), signed);
            let room = match signed.filing {
                Filing::Drop(_) => RECORDERS_BYTES_MAX,
                _ => encoded_len(&next).max(RECORDERS_BYTES_MAX - BYTES_FOR_DROPS),
            };
            if encoded_len(&tried) <= room {
                next = tried;
            }
        }
        next
    }

    fn take(
        &mut self,
        edition: &Edition,
        (height, reached): (Height, Tick),
        signed: &SignedFiling,
    ) {
        let signers = BTreeSet::from_iter(signed.signers());
        if let Filing::Name(terms) = &signed.filing
            && signers.contains(&terms.agency)
            && edition.is_member(terms.agency)
            && self.has_room_for(terms, height)
        {
            let (backers, opponents, named_at, progress) = Default::default();
            let terms = terms.clone();
            self.listed.push(ListedRecorder { terms, backers, opponents, named_at, progress });
        }
        let id = signed.filing.recorder();
        let Some(index) = self.listed.iter().position(|it| it.terms.id() == id) else { return };
        let (listed, seated) = (&mut self.listed[index], edition.seated_agencies());
        let is_own = signers.contains(&listed.terms.agency);
        let are_enough = |agencies: &BTreeSet<AgencyId>| {
            agencies.intersection(&seated).count() >= Self::consents_needed(edition)
        };
        match &signed.filing {
            Filing::Name(_) => {
                listed.backers.extend(signers);
                listed.named_at =
                    listed.named_at.or(are_enough(&listed.backers).then_some(reached));
            }
            Filing::Drop(_) => {
                listed.opponents.extend(signers);
                if is_own || are_enough(&listed.opponents) {
                    self.dropped_at.insert(self.listed.remove(index).terms.agency, height);
                }
            }
            Filing::Receipt(_, progress)
                if is_own
                    && listed.named_at.is_some()
                    && progress.halted.keys().all(|it| listed.terms.regions.contains(*it)) =>
            {
                listed.progress = Some(listed.progress.as_ref().unwrap_or(progress).join(progress));
            }
            Filing::Receipt(..) => {}
        }
    }

    fn has_room_for(&self, terms: &RecorderTerms, height: Height) -> bool {
        let theirs = self.listed.iter().filter(|it| it.terms.agency == terms.agency);
        let dropped_at = self.dropped_at.get(&terms.agency).copied().unwrap_or_default();
        (dropped_at..height).contains(&terms.asked_at)
            && self.find(terms.agency, &terms.name).is_none()
            && theirs.filter(|it| it.named_at.is_none()).count() < UNNAMED_RECORDERS_MAX
    }

    fn of(&self, region: RegionId) -> impl Iterator<Item = &ListedRecorder> {
        self.named().filter(move |it| it.terms.regions.contains(region))
    }

    /// R3: servers keep the region's ticks after this one, when it has reached that one.
    pub fn kept_after(&self, world: &World, region: RegionId, reached: Tick) -> Option<Tick> {
        let has = |it: &ListedRecorder| Some(it.progress.as_ref()?.of(region));
        let recorded = self.of(region).filter_map(has).max();
        let recorded = recorded.or_else(|| self.of(region).filter_map(|it| it.named_at).min())?;
        let awaited = self.of(region).map(|it| {
            let oldest = reached.minus(it.terms.hold_ticks(world));
            has(it).or(it.named_at).map_or(oldest, |tick| tick.max(oldest))
        });
        Some(awaited.fold(recorded, Tick::min))
    }

    /// R4: the last tick that may be leased, if no hold is taken to be shorter than `least_ticks`.
    pub(crate) fn limit(&self, world: &World, least_ticks: u32) -> Option<Tick> {
        let allows =
            |it: &ListedRecorder| it.tick().plus(it.terms.hold_ticks(world).max(least_ticks));
        world.region_ids().filter_map(|region| self.of(region).map(allows).max()).min()
    }

    /// Whether some region has recorders, and all of them are [at risk](ListedRecorder::is_at_risk).
    pub(crate) fn will_hold(&self, world: &World, reached: Tick) -> bool {
        let is_at_risk = |it: &ListedRecorder| it.is_at_risk(world, reached);
        world.region_ids().any(|region| self.of(region).map(is_at_risk).min() == Some(true))
    }

    /// Whether a region that has played this tick is far beyond all its recorders. If they call it halted,
    /// the world is not held for them, and its servers keep ever more.
    pub(crate) fn have_missed(&self, world: &World, region: RegionId, played: Tick) -> bool {
        let has_missed = |it: &ListedRecorder| {
            let has = it.named_at.max(it.progress.as_ref().map(|it| it.of(region)));
            played.since(has.unwrap_or_default()) > it.terms.hold_ticks(world) / WARNED_AT_ONE_IN
        };
        self.of(region).map(has_missed).min() == Some(true)
    }
}

impl ListedRecorder {
    /// The tick from which its hold is counted. It is not behind in a region that has halted, or for
    /// the ticks from before it was named.
    pub fn tick(&self) -> Tick {
        self.named_at.max(self.progress.as_ref().map(|it| it.tick)).unwrap_or_default()
    }

    pub fn is_at_risk(&self, world: &World, reached: Tick) -> bool {
        let allowed = self.terms.hold_ticks(world) / WARNED_AT_ONE_IN;
        self.named_at.is_some() && reached.since(self.tick()) > allowed
    }
}
