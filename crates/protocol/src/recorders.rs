//! The recorders that the agencies have named, as the council's entry lists them.
//!
//! - **R1, name.** Over two thirds of the agencies with seats name a recorder, at its own agency's request.
//!   As many can drop it, and so can its own agency.
//! - **R2, receipt.** Its agency signs how far it has synced each region. That never goes back.
//! - **R3, keep.** Servers keep each tick that no recorder of its region has, and each that one lacks
//!   until that is older than the recorder's hold.
//! - **R4, hold.** The lease ends where some region would be further than that beyond all its recorders.
//! - **R5, halt.** A recorder that calls a region halted counts as being as far behind the clock as the
//!   region's own header shows it to be behind the region.
//! - **R6, bequest.** What has been recorded stays known when a recorder leaves, and a recorder signs only for
//!   ticks that join on to it. An expelled agency's recorder leaves once each of its regions has another.

mod bequests;
mod filing;
mod progress;
mod terms;

use std::collections::{BTreeMap, BTreeSet};

use bequests::Bequest;
use borsh::{BorshDeserialize, BorshSerialize};
pub use filing::{FILINGS_MAX, Filing, SignedFiling};
pub use progress::RecorderProgress;
pub use terms::{Holds, RecorderId, RecorderTerms, RegionSet};

use crate::{AgencyId, Edition, Height, RegionId, Tick, World, encoded_len};

/// The longest list of recorders, encoded, and the most that one agenda's filings take.
pub const RECORDERS_BYTES_MAX: usize = 128 << 10;
/// The part of that which only votes to drop may take, so that nobody keeps those out by filling the list.
const BYTES_FOR_DROPS: usize = RECORDERS_BYTES_MAX / 8;
/// How many of an agency's recorders may wait for consent at once.
pub const UNNAMED_RECORDERS_MAX: usize = 8;
/// Operators are warned once a recorder has used up one part in so many of its hold.
const WARNED_AT_ONE_IN: u32 = 4;
/// A region's header is news to the council once for each of so many parts of the hold.
const HOLD_PARTS: u64 = 32;
/// The time that the next worst region's header has to come in, when a receipt has eased the worst.
const HEADER_AWAITED_US: u64 = 2_000_000;

/// Its encoding is beside its bequests.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Recorders {
    bequests: Vec<Bequest>,
    listed: Vec<ListedRecorder>,
    /// The entry that last dropped one of each agency's. No request from before then counts.
    dropped_at: BTreeMap<AgencyId, Height>,
    /// R5: the region that is proven to be furthest beyond its recorders, and the tick that it has played.
    /// Only the worst region ends the lease, so one is enough. It takes the same room when there is none.
    unrecorded: (RegionId, Tick),
    /// When a receipt last made that less bad, and where the lease ended before it. The time is 0 once the
    /// next worst header has had time to come.
    eased: (i64, Tick),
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
        while let Some(index) = next.listed.iter().position(|it| next.must_leave(edition, it)) {
            next.strike(edition, index);
        }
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

    /// R6: only a drop lets servers give up ticks that no recording has, so an expulsion does not.
    fn must_leave(&self, edition: &Edition, it: &ListedRecorder) -> bool {
        let is_members = |it: &ListedRecorder| edition.is_member(it.terms.agency);
        let is_relieved = || it.terms.regions.iter().all(|region| self.of(region).any(is_members));
        !is_members(it) && (it.named_at.is_none() || !edition.plays_format12() || is_relieved())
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
                    let agency = self.strike(edition, index).terms.agency;
                    self.dropped_at.insert(agency, height);
                }
            }
            Filing::Receipt(_, progress)
                if is_own
                    && listed.named_at.is_some()
                    && progress.halted.keys().all(|it| listed.terms.regions.contains(*it)) =>
            {
                listed.progress = Some(listed.progress.as_ref().unwrap_or(progress).join(progress));
                self.drop_spent_bequests();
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
    pub fn kept_after(&self, holds: Holds, region: RegionId, reached: Tick) -> Option<Tick> {
        let has = |it: &ListedRecorder| Some(it.progress.as_ref()?.of(region));
        let awaited = self.of(region).map(|it| {
            let oldest = reached.minus(holds.of(&it.terms));
            has(it).or(it.named_at).map_or(oldest, |tick| tick.max(oldest))
        });
        Some(awaited.fold(self.recorded(region)?, Tick::min))
    }

    /// R5: how many [parts](HOLD_PARTS) of its hold the best recorder lacks of a region that has played
    /// this tick. It is 0 unless one calls the region halted, since the clock shows as much otherwise.
    pub(crate) fn parts_unrecorded(&self, holds: Holds, (region, played): (RegionId, Tick)) -> u64 {
        let parts = |it: &ListedRecorder| {
            let hold = holds.of(&it.terms).max(1);
            HOLD_PARTS * u64::from(played.since(it.tick_in(region))) / u64::from(hold)
        };
        let is_called_halted = self.of(region).any(|it| it.tick_in(region) < it.tick());
        self.of(region).filter(|_| is_called_halted).map(parts).min().unwrap_or(0)
    }

    pub(crate) fn unrecorded(&self) -> (RegionId, Tick) {
        self.unrecorded
    }

    /// R5: keeps the worst of what these regions are proven to have played, and what was proven before.
    pub(crate) fn note_played(
        &mut self,
        holds: Holds,
        played: impl Iterator<Item = (RegionId, Tick)>,
    ) {
        let parts = |it: &(RegionId, Tick)| self.parts_unrecorded(holds, *it);
        let all = played.chain([self.unrecorded]).filter(|it| parts(it) > 0);
        self.unrecorded = all.max_by_key(|it| (parts(it), it.1)).unwrap_or_default();
    }

    /// R5: only the worst region's header is brought. So when a receipt eases that region, another that is
    /// called halted may be just as bad, and the old limit stands until its header has had time to come.
    pub(crate) fn note_easing(
        &mut self,
        world: &World,
        holds: Holds,
        last: &Self,
        (reached, time_us): (Tick, i64),
    ) {
        let worst = |it: &Self| it.parts_unrecorded(holds, it.unrecorded);
        let halted = || self.named().flat_map(|it| &it.progress).flat_map(|it| it.halted.keys());
        let is_another_halted = halted().any(|region| *region != last.unrecorded.0);
        if is_another_halted && worst(self) < worst(last) {
            let limit = last.proven_limit(world, holds, reached);
            self.eased = (time_us, limit.unwrap_or(Tick::NEVER));
        } else if self.eased.0.abs_diff(time_us) >= HEADER_AWAITED_US {
            self.eased = Default::default();
        }
    }

    pub fn awaits_header(&self) -> bool {
        self.eased.0 != 0
    }

    /// The tick from which a recorder's hold is counted in this region.
    fn counted_from(&self, it: &ListedRecorder, region: RegionId, reached: Tick) -> Tick {
        let (unrecorded, played) = self.unrecorded;
        match played.min(reached).since(it.tick_in(region)) {
            lacking @ 1.. if region == unrecorded => it.tick().min(reached.minus(lacking)),
            _ => it.tick(),
        }
    }

    /// R4: the last tick that may be leased.
    pub(crate) fn limit(&self, world: &World, holds: Holds, reached: Tick) -> Option<Tick> {
        let limit = self.proven_limit(world, holds, reached)?;
        Some(if self.awaits_header() { limit.min(self.eased.1) } else { limit })
    }

    /// The same by the receipts and the header that the entry has.
    fn proven_limit(&self, world: &World, holds: Holds, reached: Tick) -> Option<Tick> {
        let allows = |it: &ListedRecorder, region| {
            self.counted_from(it, region, reached).plus(holds.of(&it.terms))
        };
        let best = |region| self.of(region).map(|it| allows(it, region)).max();
        world.region_ids().filter_map(best).min()
    }

    /// Whether some region has recorders, and all of them are at risk in it.
    pub(crate) fn will_hold(&self, world: &World, holds: Holds, reached: Tick) -> bool {
        world.region_ids().any(|region| {
            let is_at_risk = |it| self.is_at_risk_in(holds, it, region, reached);
            self.of(region).map(is_at_risk).min() == Some(true)
        })
    }

    /// Whether operators should be warned of this recorder.
    pub fn is_at_risk(&self, holds: Holds, it: &ListedRecorder, reached: Tick) -> bool {
        let mut regions = it.terms.regions.iter();
        it.named_at.is_some()
            && (regions.any(|at| self.is_at_risk_in(holds, it, at, reached))
                || self.outrun_in(it, holds.of(&it.terms) / WARNED_AT_ONE_IN).is_some())
    }

    /// A region that this recorder calls halted, though another has signed for over so many more of its
    /// ticks. No header shows that, since the world need not wait. It is the other's word, so it only warns.
    pub fn outrun_in(&self, it: &ListedRecorder, ticks: u32) -> Option<RegionId> {
        it.progress.as_ref()?.halted.keys().copied().find(|region| {
            let mut receipts = self.of(*region).filter_map(|other| other.progress.as_ref());
            receipts.any(|other| other.of(*region).since(it.tick_in(*region)) > ticks)
        })
    }

    /// The region that this recorder calls halted, though it is known to have played on.
    pub fn missed_by(&self, holds: Holds, it: &ListedRecorder) -> Option<RegionId> {
        let (region, played) = self.unrecorded;
        let proven = (it.tick_in(region) < played.min(it.tick())).then_some(region);
        proven.or_else(|| self.outrun_in(it, holds.of(&it.terms) / WARNED_AT_ONE_IN))
    }

    fn is_at_risk_in(
        &self,
        holds: Holds,
        it: &ListedRecorder,
        region: RegionId,
        reached: Tick,
    ) -> bool {
        reached.since(self.counted_from(it, region, reached))
            > holds.of(&it.terms) / WARNED_AT_ONE_IN
    }
}

impl ListedRecorder {
    /// How far it has got in the regions that it does not call halted. It is not behind for the ticks from
    /// before it was named.
    pub fn tick(&self) -> Tick {
        self.named_at.max(self.progress.as_ref().map(|it| it.tick)).unwrap_or_default()
    }

    /// How far it has got in this region, halted or not.
    pub fn tick_in(&self, region: RegionId) -> Tick {
        self.named_at.max(self.progress.as_ref().map(|it| it.of(region))).unwrap_or_default()
    }
}
