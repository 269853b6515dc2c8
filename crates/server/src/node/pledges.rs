//! The second round of a change of the clock: pledges for a schedule that has its receipts, and holds
//! the replicas to them. `docs/clock.md` has the argument.

use std::{collections::BTreeSet, sync::Arc};

use baton_protocol::*;

use super::Node;
use crate::clock::pledges::{horizon, step_at};

impl Node {
    /// Whether it has pledged for a schedule that is neither in force nor given up.
    pub fn has_open_pledge(&self) -> bool {
        self.clock.open_pledges().next().is_some()
    }

    /// Ours for a schedule and the region of `offered`, with those of `offered` that count.
    pub(super) fn gather_pledges(
        &mut self,
        rank: Rank,
        offered: &Pledges,
    ) -> Result<Pledges, ProofError> {
        let region = offered.region();
        if !self.world.has_region(region) {
            return Err(ProofError::WrongContent);
        }
        let ours = self.clock.pledged((rank, region)).map(|it| it.pledges.clone());
        let (mut pledges, pledgers) =
            (ours.unwrap_or(Pledges::none(region)), self.pledgers(region));
        self.verifier.pledges(&mut pledges, (rank.id(), offered), |it| pledgers.contains(&it))?;
        Ok(pledges)
    }

    /// The step for which a quorum has pledged, which puts the schedule in force.
    pub(super) fn agreed_step(&self, pledges: &Pledges) -> Option<u32> {
        let mut rosters = self.open_rosters(pledges.region()).into_iter();
        rosters.find_map(|roster| pledges.agreed_step(&self.world, roster))
    }

    fn allowed_step(&self, pledges: &Pledges) -> u32 {
        let [older, newer] =
            self.open_rosters(pledges.region()).map(|it| pledges.allowed_step(&self.world, it));
        older.max(newer)
    }

    /// Whether these, once they are checked, show that the schedule came to this very group in time.
    /// Others' receipts would not do, since a group that was off has not gone on, however late it is.
    fn came_in_time(&self, receipts: &Receipts, pledges: &Pledges) -> bool {
        // Mates must follow a pledge even if signers have left since. Those and the liars are no quorum.
        let has_receipts = |it: &&[ServerId]| receipts.has_quorum_of(&self.world, it);
        // One of f+1 who have pledged is honest, and has seen the receipts.
        let has_pledges = |roster: &&[ServerId]| {
            roster.iter().filter_map(|it| pledges.last_step(*it)).count() > self.world.f()
        };
        self.recent_rosters(pledges.region()).iter().any(has_receipts)
            || self.open_rosters(pledges.region()).iter().any(has_pledges)
    }

    /// Pledges in each of our groups that had the schedule in time, and has not left it behind. The first
    /// region of a group stands for it, but a mate that has yet to hear of an amendment may have `heard`
    /// pledges for another.
    pub(super) fn pledge_everywhere(
        &mut self,
        now: Moment,
        signed: &Arc<SignedSchedule>,
        receipts: &Receipts,
        heard: Pledges,
    ) {
        let (edition, mut groups) = (self.world.edition(), BTreeSet::new());
        let firsts = self.replicas.keys().filter(|region| groups.insert(edition.group(**region)));
        let heard = Some(heard).filter(|it| it.count() > 0);
        let rank = signed.schedule.rank();
        let firsts = firsts.filter(|region| self.clock.pledged((rank, **region)).is_none());
        let firsts = Vec::from_iter(firsts.copied().map(Pledges::none));
        for pledges in heard.into_iter().chain(firsts) {
            self.pledge(now, signed, receipts, pledges);
        }
    }

    /// Pledges for the step after the one that the region is in, unless we have, or that is too late.
    fn pledge(
        &mut self,
        now: Moment,
        signed: &Arc<SignedSchedule>,
        receipts: &Receipts,
        pledges: Pledges,
    ) {
        let key @ (rank, region) = (signed.schedule.rank(), pledges.region());
        // One that may have forgotten its votes does not know how far its region has got.
        let knows = self.replicas.get(&region).is_some_and(|it| it.replica.reach().is_some());
        let ours = self.clock.pledged(key).cloned();
        if !knows || rank <= self.clock.rank() {
            return;
        }
        let step = self.step_of(now, region, signed).saturating_add(1);
        let is_new = ours.as_ref().is_none_or(|it| !it.pledges.has(self.me, step));
        let mut pledged = match ours {
            Some(ours) if pledges.count() == 0 => ours,
            Some(ours) => Pledged { pledges, ..ours },
            None if self.came_in_time(receipts, &pledges) => {
                let (signed, mut receipts) = (signed.clone(), receipts.clone());
                receipts.retain(|it| self.recent_rosters(region).iter().any(|r| r.contains(&it)));
                Pledged { signed, receipts, pledges, step, last_step: step }
            }
            None => return,
        };
        let with_ours = is_new.then(|| {
            let one = Pledges::for_step(self.me, &self.key, &self.world, (rank.id(), region), step);
            self.with_pledge(rank, pledged.pledges.clone(), &one)
        });
        match with_ours.filter(|it| self.allowed_step(it) >= step) {
            Some(pledges) => self.bind(now, step, Pledged { pledges, ..pledged }),
            None if self.clock.pledged(key).is_some() => {
                pledged.pledges.trim(step);
                self.clock.keep_open(pledged);
            }
            None => {}
        }
    }

    /// We have just signed for this step.
    fn bind(&mut self, now: Moment, step: u32, mut pledged: Pledged) {
        (pledged.step, pledged.last_step) = (pledged.step.min(step), pledged.last_step.max(step));
        pledged.pledges.trim(step);
        self.clock.keep_quiet_until(self.store.keep_pledged(pledged.clone()));
        self.unsealed.must_flush = true;
        if self.agreed_step(&pledged.pledges).is_some() {
            self.adopt(now, pledged.signed, pledged.pledges);
        } else {
            self.clock.announce(pledged);
            self.steer_replicas(now);
        }
    }

    fn with_pledge(&mut self, rank: Rank, mut pledges: Pledges, ours: &Pledges) -> Pledges {
        let pledgers = self.pledgers(pledges.region());
        self.verifier.pledges(&mut pledges, (rank.id(), ours), |it| pledgers.contains(&it)).ok();
        pledges
    }

    /// The step of this schedule that a region is in. Ticks that are not yet due do not count, or a world
    /// that had run past a pause could never be resumed.
    fn step_of(&self, now: Moment, region: RegionId, signed: &SignedSchedule) -> u32 {
        let Some(hosted) = self.replicas.get(&region) else { return u32::MAX };
        let due = self.clock.in_force().tick_at(hosted.replica.unix_us(now));
        let reached = hosted.replica.tip().map_or(Tick(0), |tip| tip.tick.min(due));
        step_at(&signed.schedule, reached)
    }

    /// Lets go of the steps that their regions have passed without us, and gives up a schedule with the last.
    pub(super) fn review_pledges(&mut self, now: Moment) {
        let passed = self.clock.open_pledges().filter_map(|it| {
            let step = self.step_of(now, it.pledges.region(), &it.signed);
            (step > it.step).then(|| Pledged { step, ..it.clone() })
        });
        for pledged in Vec::from_iter(passed) {
            if pledged.step <= pledged.last_step {
                self.clock.keep_open(pledged);
            } else {
                let key @ (_, region) = pledged.key();
                tracing::warn!(%region, "the region has gone on without a change of the clock, which is given up");
                self.clock.give_up(key);
            }
            self.steer_replicas(now);
        }
    }

    /// Forgets the pledges that no longer count. If our schedule's are then too few, ours makes up
    /// for one, since mates that lack the schedule may need it for a quorum.
    pub(super) fn recount_pledges(&mut self) {
        for mut pledged in Vec::from_iter(self.clock.open_pledges().cloned()) {
            let pledgers = self.pledgers(pledged.pledges.region());
            pledged.pledges.retain(|it| pledgers.contains(&it));
            // We must not hold our region where our mates can no longer follow us.
            let roster = self.world.edition().group(pledged.pledges.region());
            let followed = pledged.pledges.followed_step(&self.world, roster);
            pledged.last_step = pledged.last_step.min(followed);
            pledged.step = pledged.step.min(pledged.last_step);
            if self.came_in_time(&pledged.receipts, &pledged.pledges) {
                self.clock.keep_open(pledged);
            } else {
                self.clock.give_up(pledged.key());
            }
        }
        if self.clock.state().schedule.is_some() {
            let (mut proof, rank) = (self.clock.proof().clone(), self.clock.rank());
            let pledgers = self.pledgers(proof.region());
            proof.retain(|it| pledgers.contains(&it));
            let ours = Pledges::by(self.me, &self.key, &self.world, (rank.id(), proof.region()));
            let proof = self.with_pledge(rank, proof, &ours);
            self.clock.set_proof(proof);
        }
    }

    /// The rosters that may still vote in a region. They are the same unless its seats are changing hands.
    fn open_rosters(&self, region: RegionId) -> [&[ServerId]; 2] {
        [self.verifier.oldest_open(region).group(region), self.world.edition().group(region)]
    }

    pub(super) fn recent_rosters(&self, region: RegionId) -> [&[ServerId]; 2] {
        [self.world.edition().former_group(region), self.world.edition().group(region)]
    }

    /// The servers whose pledges count for a region. A leaver's do for as long as it may vote.
    /// Within the group they stay stairs until seats change again, since a horizon may rest on them.
    fn pledgers(&self, region: RegionId) -> BTreeSet<ServerId> {
        let has_seat = |it| self.world.edition().hosted_by(it).next().is_some();
        let servers = self.verifier.open_servers(region);
        let servers =
            servers.filter(|it| *it == self.me || self.contacts.contains(it) || has_seat(*it));
        let [former, present] = self.recent_rosters(region);
        servers.chain(former.iter().copied().filter(|_| present.contains(&self.me))).collect()
    }

    /// The schedule in force, which ends at the nearest horizon of the region's group.
    pub(super) fn schedule_for(&self, region: RegionId) -> Arc<Schedule> {
        let (edition, in_force) = (self.world.edition(), self.clock.in_force());
        let binds = |it: &&Pledged| edition.group(it.pledges.region()) == edition.group(region);
        let horizon = self.clock.open_pledges().filter(binds).map(horizon).min();
        horizon.map_or_else(|| in_force.clone(), |tick| Arc::new(in_force.stopped_at(tick)))
    }

    /// Has each replica go by its [`Node::schedule_for`].
    pub(super) fn steer_replicas(&mut self, now: Moment) {
        let schedules = Vec::from_iter(self.replicas.keys().map(|it| self.schedule_for(*it)));
        let mut pairs = self.replicas.values().zip(&schedules);
        if pairs.any(|(hosted, schedule)| hosted.replica.is_retimed_by(schedule)) {
            self.peers.note_new_schedule(now, true);
        }
        self.postdated.release();
        for (hosted, schedule) in self.replicas.values_mut().zip(schedules) {
            hosted.replica.follow(schedule, now);
            hosted.alarm = Moment(0);
        }
    }
}
