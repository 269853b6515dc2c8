//! From what the council's seats keep to the drafts that are open for signatures.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::Arc,
};

use baton_protocol::{Petition, World, encode};
use baton_setup::Draft;

use crate::{review, why_void};

/// Each draft that a member has signed and that could still be enacted, or that a takeover has voided, with the
/// true signatures of all its copies. Steps that are enacted already are left out.
pub fn open_petitions(world: &Arc<World>, petitions: &[Arc<Petition>]) -> Vec<Draft> {
    let (mut drafts, mut seen) = (BTreeMap::<_, Draft>::new(), BTreeSet::new());
    for petition in petitions.iter().filter(|it| seen.insert(encode(it))) {
        let rest = petition.iter().skip_while(|it| it.amendment.taker(world).is_some());
        let Some(mut copy) = Draft::from_petition(&rest.cloned().collect()) else { continue };
        copy.keep_true_seals(world);
        let is_of_note = || review(world, &copy).is_ok() || why_void(world, &copy).is_some();
        if copy.steps().all(|step| !step.seals.is_empty()) && is_of_note() {
            match drafts.entry(copy.id()) {
                Entry::Occupied(mut draft) => draft.get_mut().merge(copy),
                Entry::Vacant(place) => _ = place.insert(copy),
            }
        }
    }
    drafts.into_values().collect()
}

#[cfg(test)]
mod tests {
    use baton_protocol::{AgencyId, Amendment, Clause, RegionId, Verifier, testing::Fixture};

    use super::*;

    #[test]
    fn signatures_are_gathered_from_all_copies_and_forged_or_outdated_ones_are_left_out() {
        let fixture = Fixture::grid(1, 1, 1);
        let bill = |steward, signers: &[u16]| {
            let clause = Clause::Steward { region: RegionId(0), agency: AgencyId(steward) };
            fixture.bill(Amendment::to(fixture.world.edition(), vec![clause]), signers)
        };
        let mut bills = [bill(1, &[0, 2]), bill(1, &[1]), bill(1, &[1]), bill(2, &[2])];
        (bills[0].seals[1].0, bills[3].seals[0].0) = (AgencyId(3), AgencyId(3));
        let petitions = bills.map(|bill| Arc::new(vec![bill.act()]));
        let open = open_petitions(&fixture.world, &petitions);
        assert_eq!(
            Vec::from_iter(open.iter().map(Draft::to_petition)),
            [vec![bill(1, &[0, 1]).act()]]
        );
        Verifier::new(fixture.world.clone()).learn(fixture.enact(bill(3, &[0, 1, 2]))).unwrap();
        assert!(open_petitions(&fixture.world, &petitions).is_empty());
    }
}
