//! What agencies have filed about recorders, until an entry has taken it in.

use std::{collections::VecDeque, mem::discriminant, sync::Arc};

use baton_protocol::{
    AgencyId, EditionId, FILINGS_MAX, Filing, Height, RECORDERS_BYTES_MAX, SignedFiling,
    encoded_len,
};

use super::Chamber;

#[derive(Default)]
pub(super) struct Filings {
    /// Each with the agency that sent it, the oldest first. So none is crowded out for good.
    waiting: VecDeque<(AgencyId, Arc<SignedFiling>)>,
    /// The entry and the edition by which those were last reviewed.
    reviewed: Option<((EditionId, Height), EditionId)>,
}

impl Filings {
    /// A filing takes the place of the one that it repeats or follows.
    pub fn add(&mut self, chamber: &mut Chamber, from: AgencyId, signed: Arc<SignedFiling>) {
        let is_true = chamber.verifier.filing(&signed).is_ok();
        if !is_true || !chamber.entry.is_changed_by(chamber.world, &signed) {
            return;
        }
        let mut theirs = Vec::from_iter(self.waiting.iter_mut().filter(|it| it.0 == from));
        let has_room = theirs.len() < FILINGS_MAX;
        match theirs.iter_mut().find(|it| are_alike(&it.1, &signed)) {
            Some(earlier) => earlier.1 = signed,
            None if has_room => self.waiting.push_back((from, signed)),
            None => {}
        }
    }

    /// Drops what an entry has taken in, and what a retired key has signed.
    pub fn review(&mut self, chamber: &Chamber) {
        let now = (chamber.entry.rank(), chamber.world.edition().id());
        let Some((_, edition)) = self.reviewed.replace(now).filter(|last| *last != now) else {
            return;
        };
        let is_retired = |agency| chamber.world.edition().has_changed_key(agency, edition);
        self.waiting.retain(|(_, it)| {
            !it.signers().any(is_retired) && chamber.entry.is_changed_by(chamber.world, it)
        });
    }

    pub fn for_agenda(&self) -> Vec<Arc<SignedFiling>> {
        let mut bytes = encoded_len(&Vec::<SignedFiling>::new());
        let oldest = self.waiting.iter().map(|(_, it)| it.clone()).take(FILINGS_MAX);
        let fits = |it: &Arc<SignedFiling>| {
            bytes += encoded_len(it);
            bytes <= RECORDERS_BYTES_MAX
        };
        oldest.take_while(fits).collect()
    }

    /// Whether a proposer may bring these.
    pub fn are_sound(chamber: &mut Chamber, filings: &Vec<Arc<SignedFiling>>) -> bool {
        filings.len() <= FILINGS_MAX
            && encoded_len(filings) <= RECORDERS_BYTES_MAX
            && filings.iter().all(|it| chamber.verifier.filing(it).is_ok())
    }
}

fn are_alike(a: &SignedFiling, b: &SignedFiling) -> bool {
    let is_same_subject = match (&a.filing, &b.filing) {
        (Filing::Name(a), Filing::Name(b)) => (a.agency, &a.name) == (b.agency, &b.name),
        (a, b) => discriminant(a) == discriminant(b) && a.recorder() == b.recorder(),
    };
    is_same_subject && a.signers().eq(b.signers())
}
