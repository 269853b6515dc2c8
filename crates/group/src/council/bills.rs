//! The bills for the next amendment, as a seat puts them together and checks them.
//!
//! An entry holds a bill without its closings' certificates. So a seat prevotes only one that it has
//! checked whole, and sends its colleagues the one that it would propose. Each sender has one place.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::{Act, Amendment, Bill, Hashed, Moment, Party, ProofError, is_witnessed};

use super::Chamber;
use crate::tuning::council::{ABSENCE_LASTS_US, SUCCESSORS_AWAITED};

#[derive(Default)]
pub(super) struct Bills {
    /// Those whose last parts have yet to come.
    coming: BTreeMap<Party, Bill>,
    checked: BTreeMap<Party, Arc<Act>>,
    /// The first that was checked, with its parts.
    pub first: Option<(Arc<Act>, Vec<Arc<Bill>>)>,
    /// The council's own, which upgrades an older world, and since when it has been due.
    upgrade: Option<(Arc<Act>, Moment)>,
}

impl Bills {
    /// Takes one of a bill's parts, and returns whether that makes new business.
    pub fn add(
        &mut self,
        chamber: &mut Chamber,
        from: Party,
        part: Arc<Bill>,
    ) -> Result<bool, ProofError> {
        self.review(chamber);
        if !is_next(chamber, &part.amendment) {
            return Ok(false);
        }
        chamber.verifier.bill_part(&part)?;
        let mut bill = Arc::unwrap_or_clone(part);
        if let Some(begun) = self.coming.remove(&from).filter(|begun| continues(begun, &bill)) {
            bill.closings.splice(..0, begun.closings);
        }
        let needed = bill.amendment.closings_needed(bill.amendment.predecessor(chamber.world)?);
        if bill.closings.len() < needed.len() {
            self.coming.insert(from, bill);
            return Ok(false);
        }
        let act = Arc::new(bill.act());
        if !self.has_checked(&act) {
            chamber.verifier.act(&act)?;
            act.amendment.check_is_as_shown(chamber.world)?;
        }
        let is_first = self.first.is_none();
        self.first.get_or_insert_with(|| (act.clone(), bill.parts()));
        self.checked.insert(from, act);
        Ok(is_first)
    }

    /// The one to propose, unless it must wait until the council sits in its new seats.
    pub fn to_enact(&self, chamber: &Chamber) -> Option<&Arc<Act>> {
        self.first
            .as_ref()
            .map(|(act, _)| act)
            .filter(|act| chamber.entry.may_enact(&act.amendment))
    }

    pub fn has_checked(&self, act: &Arc<Act>) -> bool {
        let first = self.first.iter().map(|(first, _)| first);
        let upgrade = self.upgrade.iter().map(|(upgrade, _)| upgrade);
        self.checked.values().chain(first).chain(upgrade).any(|it| it == act)
    }

    /// Drops them all once the first can no longer be enacted, and adds any that is the council's own.
    pub fn review(&mut self, chamber: &Chamber) {
        if self.first.as_ref().is_some_and(|(act, _)| !is_next(chamber, &act.amendment)) {
            *self = Self::default();
        }
        self.checked.retain(|_, act| !has_lapsed(chamber, &act.amendment));
        let own = Amendment::upgrading(chamber.world, chamber.world.edition());
        let since = self.upgrade.take().map_or(chamber.now, |(_, since)| since);
        if let Some(own) = own.filter(|it| chamber.entry.may_enact(it)) {
            let act = Act { amendment: Hashed::new(own), seals: Vec::new(), closings: Vec::new() };
            let (act, _) = self.upgrade.insert((Arc::new(act), since));
            // A replacement that is under way ends first, in the epoch that its operators expect.
            let is_replacing = chamber.world.edition().promises().next().is_some();
            if !is_replacing || chamber.now >= since + SUCCESSORS_AWAITED {
                self.first = Some((act.clone(), Vec::new()));
            }
        }
    }
}

/// Whether this council may enact it, or the one that is about to sit.
fn is_next(chamber: &Chamber, amendment: &Amendment) -> bool {
    (chamber.entry.may_enact(amendment) || amendment.amends == chamber.world.edition().id())
        && !has_lapsed(chamber, amendment)
}

/// A takeover needs fresh witnesses, or a thief could save up their word until the server is back.
fn has_lapsed(chamber: &Chamber, amendment: &Amendment) -> bool {
    let Some((takeover, edition)) =
        amendment.takeover().zip(chamber.world.edition_named(amendment.amends))
    else {
        return false;
    };
    !is_witnessed(chamber.world, edition, takeover.subject, |witness| {
        let said = takeover.absences.get(&witness);
        said.is_some_and(|it| it.unix_us.abs_diff(chamber.unix_us) <= ABSENCE_LASTS_US)
    })
}

/// A sender that repeats a bill begins again at its first region.
fn continues(begun: &Bill, part: &Bill) -> bool {
    let ends = begun.closings.last().zip(part.closings.first());
    begun.amendment == part.amendment
        && ends.is_some_and(|(last, next)| last.header.region < next.header.region)
}

#[cfg(test)]
mod tests {
    use baton_protocol::{testing::Fixture, *};

    use super::*;

    #[test]
    fn an_upgrade_waits_for_a_successor_but_not_for_ever_and_any_seat_may_vote_for_it() {
        let mut fixture = Fixture::with(2, 1, 1, |_, _| Vec::new(), |it| it.format = Format(11));
        let mut promising = fixture.replacement(ServerId(3), 50);
        for clause in &mut promising.clauses {
            if let Clause::Reseat { region, seat, server } = *clause {
                *clause = Clause::Promise { region, seat, server };
            }
        }
        let (world, mut bills) = (fixture.world.clone(), Bills::default());
        let mut verifier = Verifier::new(world.clone());
        verifier.learn(fixture.enact(fixture.bill(promising, &[0, 1, 2, 3]))).unwrap();
        let (enacted, next_edition) = (EditionId(1), EditionId(1));
        let entry =
            &Hashed::new(ClockEntry { enacted, next_edition, ..(**world.first_entry()).clone() });
        let is_proposed = |now| {
            let chamber = Chamber {
                world: &world,
                now,
                unix_us: 0,
                entry,
                frontier: None,
                unrecorded: None,
                overruns: &Default::default(),
                sightings: &Default::default(),
                charges: &[],
                verifier: &mut verifier,
                effects: &mut Vec::new(),
            };
            bills.review(&chamber);
            assert!(bills.has_checked(&bills.upgrade.as_ref().unwrap().0));
            bills.to_enact(&chamber).is_some()
        };
        let times = [0, 1, 2].map(|halves| Moment(7) + SUCCESSORS_AWAITED * halves / 2);
        assert_eq!(times.map(is_proposed), [false, false, true]);
    }
}
