//! The bills for the next amendment, as a seat puts them together and checks them.
//!
//! An entry holds a bill without its closings' certificates. So a seat prevotes only one that it has
//! checked whole, and sends its colleagues the one that it would propose. Each sender has one place.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::{Act, Amendment, Bill, Hashed, Party, ProofError, is_witnessed};

use super::Chamber;
use crate::tuning::council::ABSENCE_LASTS_US;

#[derive(Default)]
pub(super) struct Bills {
    /// Those whose last parts have yet to come.
    coming: BTreeMap<Party, Bill>,
    checked: BTreeMap<Party, Arc<Act>>,
    /// The first that was checked, with its parts.
    pub first: Option<(Arc<Act>, Vec<Arc<Bill>>)>,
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
        self.checked.values().chain(self.first.iter().map(|(first, _)| first)).any(|it| it == act)
    }

    /// Drops them all once the first can no longer be enacted, and adds any that is the council's own.
    pub fn review(&mut self, chamber: &Chamber) {
        if self.first.as_ref().is_some_and(|(act, _)| !is_next(chamber, &act.amendment)) {
            *self = Self::default();
        }
        self.checked.retain(|_, act| !has_lapsed(chamber, &act.amendment));
        let own = Amendment::upgrading(chamber.world, chamber.world.edition());
        if let Some(own) = own.filter(|it| chamber.entry.may_enact(it)) {
            let act = Act { amendment: Hashed::new(own), seals: Vec::new(), closings: Vec::new() };
            self.first = Some((Arc::new(act), Vec::new()));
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
