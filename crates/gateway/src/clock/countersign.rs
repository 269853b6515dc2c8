//! Signing a director's changes of the clock without asking anyone.
//!
//! That lends the director our vote, so it is lent no further than the buttons need, and it ends
//! when the gateway does. `journal/countersigning.md` lists the abuses that the limits are for.

use std::{
    collections::BTreeMap,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use baton_client::{Client, Error};
use baton_protocol::*;
use tokio_util::sync::CancellationToken;

const GLANCE: Duration = Duration::from_millis(50);
/// Every server syncs each decision to its disk.
const SIGNATURES_APART: Duration = Duration::from_secs(1);
const CATCH_UP_WITHIN_US: u64 = 10_000_000;
const SUBMIT_TIME: Duration = Duration::from_secs(2);

pub struct Countersigner {
    client: Arc<Client>,
    director: AgencyId,
    /// The last that we signed, with the signatures that it has gathered, and when.
    signed: Option<(SignedMotion, Instant)>,
    /// The last that we refused, so that the log tells of it once.
    refused: Option<ClockMotion>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
enum Refusal {
    #[error("the director has not signed it")]
    NotTheDirectors,
    #[error("it agrees to catch up at another time than now")]
    CatchUpNotNow,
    #[error(transparent)]
    Unsound(#[from] Error),
}

impl Countersigner {
    pub fn new(client: Arc<Client>, director: AgencyId) -> Result<Self, Error> {
        if !client.world().edition().seated_agencies().contains(&client.agency()) {
            return Err(ScheduleError::NoSeat.into());
        }
        Ok(Self { client, director, signed: None, refused: None })
    }

    pub fn run(mut self, stopping: &CancellationToken) {
        while !stopping.is_cancelled() {
            let drafts = self.client.take_drafts();
            if let Some(draft) = drafts.get(&self.director) {
                self.consider(draft);
            }
            self.gather(&drafts);
            thread::sleep(GLANCE);
        }
    }

    /// A draft that is passed over is considered again for as long as the servers show it.
    fn consider(&mut self, draft: &SignedMotion) {
        let is_too_soon = |(ours, at): &(SignedMotion, Instant)| {
            ours.motion == draft.motion || at.elapsed() < SIGNATURES_APART
        };
        if self.signed.as_ref().is_some_and(is_too_soon) || !self.client.time().is_confirmed() {
            return;
        }
        let number = draft.motion.number;
        match self.sign(draft.clone()) {
            Ok(signed) => {
                tracing::info!(number, "countersigned the director's change of the clock");
                self.pass_on(signed.clone());
                self.signed = Some((signed, Instant::now()));
            }
            Err(why) if self.refused.replace(draft.motion) != Some(draft.motion) => {
                tracing::warn!(number, %why, "refused to countersign a change of the clock");
            }
            Err(_) => {}
        }
    }

    fn sign(&self, mut draft: SignedMotion) -> Result<SignedMotion, Refusal> {
        let times_us = [self.client.time().unix_us, self.client.council_time_us()];
        judge(self.client.world(), self.director, &draft, times_us)?;
        self.client.preview(&draft.motion)?;
        self.client.sign(&mut draft)?;
        Ok(draft)
    }

    /// With f above 1, adds the signatures of the other agencies that countersign.
    fn gather(&mut self, drafts: &BTreeMap<AgencyId, Arc<SignedMotion>>) {
        let world = self.client.world();
        let Some((ours, _)) = &mut self.signed else { return };
        if ours.signatures.count() > world.f() {
            return;
        }
        let motion = ours.motion;
        for theirs in drafts.values().filter(|it| it.motion == motion && is_sound(world, it)) {
            ours.signatures.merge(&theirs.signatures);
        }
        if ours.signatures.count() > world.f() {
            let complete = ours.clone();
            self.pass_on(complete);
        }
    }

    /// We submit it ourselves, so that the director cannot keep a complete motion for later.
    fn pass_on(&self, signed: SignedMotion) {
        if signed.signatures.count() <= self.client.world().f() {
            self.client.post_draft(signed);
        } else if let Err(why) = self.client.submit(signed, SUBMIT_TIME).wait() {
            tracing::warn!(%why, "a countersigned change of the clock was not taken");
        }
    }
}

/// Whether it has no false signature, though it may have too few.
fn is_sound(world: &World, signed: &SignedMotion) -> bool {
    matches!(signed.check(world), Ok(()) | Err(ScheduleError::Unsigned { .. }))
}

/// What we ask beyond what any signer must check. "Now" is by the groups' clocks, or by the council's.
fn judge(
    world: &World,
    director: AgencyId,
    draft: &SignedMotion,
    times_us: [i64; 2],
) -> Result<(), Refusal> {
    let ClockMotion { change, at_us, .. } = draft.motion;
    let is_now = times_us.iter().any(|now_us| at_us.abs_diff(*now_us) <= CATCH_UP_WITHIN_US);
    if !is_sound(world, draft) || !draft.signatures.signers().any(|signer| signer == director) {
        Err(Refusal::NotTheDirectors)
    } else if change == ClockChange::CatchUp && !is_now {
        Err(Refusal::CatchUpNotNow)
    } else {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::{ClockChange::*, testing::Fixture};

    use super::*;

    const NOW_US: i64 = 2_000_000_000;
    const COUNCILS_US: i64 = NOW_US + 30_000_000;
    const SOON_US: i64 = NOW_US + 2_000_000;
    const LATER_US: i64 = NOW_US + 3_600_000_000;

    fn verdict(
        (change, at_us): (ClockChange, i64),
        spoil: fn(&mut SignedMotion),
    ) -> Result<(), Refusal> {
        let Fixture { world, agency_keys, .. } = Fixture::grid(1, 1, 1);
        let mut draft =
            SignedMotion::unsigned(ClockMotion { number: 1, change, at_us, follows_outage: false });
        draft.sign(&world, &agency_keys[0]).unwrap();
        spoil(&mut draft);
        judge(&world, AgencyId(0), &draft, [NOW_US, COUNCILS_US])
    }

    #[test]
    fn only_what_one_button_could_ask_is_signed() {
        let faster = Speed(baton_protocol::Speed::FASTEST);
        for change in [(Pause, SOON_US), (Pause, LATER_US), (faster, SOON_US), (CatchUp, SOON_US)] {
            assert_eq!(verdict(change, |_| {}), Ok(()));
        }
        assert_eq!(verdict((CatchUp, LATER_US), |_| {}), Err(Refusal::CatchUpNotNow));
    }

    #[test]
    fn a_catch_up_is_signed_if_it_is_dated_by_a_council_whose_clocks_are_fast() {
        assert_eq!(verdict((CatchUp, COUNCILS_US + 2_000_000), |_| {}), Ok(()));
        assert_eq!(
            verdict((CatchUp, COUNCILS_US + 11_000_000), |_| {}),
            Err(Refusal::CatchUpNotNow)
        );
    }

    #[test]
    fn the_directors_own_signature_is_needed() {
        let forged = |draft: &mut SignedMotion| draft.signatures.0[0].1.0[0] ^= 1;
        let anothers = |draft: &mut SignedMotion| {
            let Fixture { world, agency_keys, .. } = Fixture::grid(1, 1, 1);
            draft.signatures.0.clear();
            draft.sign(&world, &agency_keys[1]).unwrap();
        };
        for spoil in [forged, anothers] {
            assert_eq!(verdict((Pause, SOON_US), spoil), Err(Refusal::NotTheDirectors));
        }
    }
}
