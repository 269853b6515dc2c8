//! Motions that wait for more signatures. Agencies' gateways cannot reach each other, so they
//! leave them here.
//!
//! Each agency has one place, and nothing is sent on until somebody asks. So an agency that floods
//! us holds one motion's memory, and spends nobody else's share.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::*;

#[derive(Default)]
pub(crate) struct Drafts(BTreeMap<AgencyId, (Moment, Arc<SignedMotion>)>);

impl Drafts {
    pub fn keep(&mut self, now: Moment, world: &World, from: AgencyId, draft: Arc<SignedMotion>) {
        if draft.signatures.count() <= world.f() {
            self.0.insert(from, (now + DRAFT_LIFETIME, draft));
        }
    }

    pub fn fresh(&self, now: Moment) -> Vec<(AgencyId, Arc<SignedMotion>)> {
        let fresh = self.0.iter().filter(|(_, (until, _))| now < *until);
        fresh.map(|(from, (_, draft))| (*from, draft.clone())).collect()
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::testing::Fixture;

    use super::*;

    #[test]
    fn each_agency_has_one_small_draft_for_a_short_while() {
        let Fixture { world, agency_keys, .. } = Fixture::grid(1, 1, 1);
        let draft = |at_us, signers: usize| {
            let mut signed = SignedMotion::unsigned(ClockMotion {
                number: 1,
                change: ClockChange::Pause,
                follows_outage: false,
                at_us,
            });
            agency_keys[..signers].iter().for_each(|key| signed.sign(&world, key).unwrap());
            Arc::new(signed)
        };
        let (mut drafts, now) = (Drafts::default(), Moment(0));
        let [first, second] = [draft(2_000_000_000, 1), draft(3_000_000_000, 1)];
        drafts.keep(now, &world, AgencyId(0), first.clone());
        drafts.keep(now, &world, AgencyId(1), first.clone());
        drafts.keep(now, &world, AgencyId(1), second.clone());
        drafts.keep(now, &world, AgencyId(2), draft(2_000_000_000, 2));
        assert_eq!(drafts.fresh(now), [(AgencyId(0), first), (AgencyId(1), second)]);
        assert_eq!(drafts.fresh(now + DRAFT_LIFETIME), []);
    }
}
