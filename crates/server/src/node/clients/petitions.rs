//! Amendments that wait for more signatures. Agencies leave them with the council's seats.
//!
//! They are kept in memory alone. Each agency has its own room, so one that floods us displaces only its own.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use baton_protocol::{AgencyId, BILL_BYTES_MAX, EditionId, Petition, encoded_len};

const OF_ONE_AGENCY_MAX: usize = 8;

#[derive(Default)]
pub(super) struct Petitions(BTreeMap<AgencyId, VecDeque<Kept>>);

/// It is measured once, so that a short petition costs no more beside a long one.
struct Kept {
    petition: Arc<Petition>,
    bytes: usize,
}

impl Petitions {
    pub fn keep(&mut self, from: AgencyId, petition: Arc<Petition>) {
        let last_step = |it: &Petition| it.last().map(|step| step.amendment.hash());
        let kept = self.0.entry(from).or_default();
        kept.retain(|it| last_step(&it.petition) != last_step(&petition));
        kept.push_front(Kept { bytes: encoded_len(&petition), petition });
        kept.truncate(OF_ONE_AGENCY_MAX);
        while kept.iter().map(|it| it.bytes).sum::<usize>() > BILL_BYTES_MAX {
            kept.pop_back();
        }
    }

    /// Those that have a step whose number is still free.
    pub fn open(&self, newest: EditionId) -> Vec<Arc<Petition>> {
        let is_open =
            |it: &&Arc<Petition>| it.last().is_some_and(|it| it.amendment.amends >= newest);
        self.0.values().flatten().map(|it| &it.petition).filter(is_open).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::{Act, Amendment, Clause, Hash, Hashed};

    use super::*;

    fn petition(n: u8, clauses: usize) -> Arc<Petition> {
        let (amends, follows, clauses) =
            (EditionId(3), Hash([n; 32]), vec![Clause::Crews; clauses]);
        let amendment = Hashed::new(Amendment { amends, follows, clauses });
        Arc::new(vec![Act { amendment, seals: Vec::new(), closings: Vec::new() }])
    }

    #[test]
    fn an_agency_that_floods_a_server_displaces_only_its_own_and_all_lapse_with_their_number() {
        let mut petitions = Petitions::default();
        (0..2).for_each(|_| petitions.keep(AgencyId(0), petition(0, 1)));
        for n in 1..50 {
            petitions.keep(AgencyId(1), petition(n, 1));
            petitions.keep(AgencyId(2), petition(n, BILL_BYTES_MAX / 2));
        }
        let open = petitions.open(EditionId(3));
        assert_eq!((open.len(), &open[0]), (1 + OF_ONE_AGENCY_MAX + 1, &petition(0, 1)));
        assert_eq!(petitions.open(EditionId(4)), []);
    }
}
