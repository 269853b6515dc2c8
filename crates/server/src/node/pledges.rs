//! The second round of a change of the clock: pledges for a schedule that has its receipts, and holds
//! the replicas to them. `docs/clock.md` has the argument.

use std::{collections::BTreeSet, sync::Arc};

use baton_protocol::*;

use super::{Node, clock::is_member};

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

    /// Pledges in each of our groups that has not left the schedule behind. The first region of a group
    /// stands for it, but a mate that has yet to hear of an amendment may have `heard` pledges for
    /// another.
    pub(super) fn pledge_everywhere(
        &mut self,
        now: Moment,
        signed: Arc<SignedSchedule>,
        receipts: Receipts,
        heard: Pledges,
    ) {
        let (edition, mut groups) = (self.world.edition(), BTreeSet::new());
        let firsts = self.replicas.keys().filter(|region| groups.insert(edition.group(**region)));
        // Our mates in those would want to see the receipts.
        let firsts = firsts.filter(|_| receipts.count() >= self.world.quorum());
        let heard = Some(heard).filter(|it| it.count() > 0);
        let all = Vec::from_iter(heard.into_iter().chain(firsts.copied().map(Pledges::none)));
        let mut has_signed = false;
        for pledges in all {
            has_signed |= self.pledge(now, &signed, &receipts, pledges);
        }
        // Other groups need the receipts too.
        let rank = signed.schedule.rank();
        if rank > self.clock.rank() && (has_signed || self.clock.offered(rank).is_some()) {
            self.clock.offer(now, signed, receipts);
        }
    }

    /// Returns whether we have signed it just now.
    fn pledge(
        &mut self,
        now: Moment,
        signed: &Arc<SignedSchedule>,
        receipts: &Receipts,
        mut pledges: Pledges,
    ) -> bool {
        let key @ (rank, region) = (signed.schedule.rank(), pledges.region());
        if let Some(ours) = self.clock.pledged(key) {
            if pledges.count() > ours.pledges.count() {
                self.clock.keep_open(Pledged { pledges, ..ours.clone() });
            }
            return false;
        }
        // One that may have forgotten its votes does not know how far its region has got.
        let knows = self.replicas.get(&region).is_some_and(|it| it.replica.reach().is_some());
        if !knows || rank <= self.clock.rank() {
            return false;
        }
        self.add_our_pledge(rank, &mut pledges);
        let is_ahead =
            |steps: &u32| !self.has_passed(now, region, self.clock.horizon(signed, *steps));
        let Some(steps) = (1..=pledges.count() as u32).find(is_ahead) else { return false };
        let (signed, receipts) = (signed.clone(), receipts.clone());
        let pledged = Pledged { signed, receipts, pledges, horizon_steps: steps + 1 };
        self.clock.keep_quiet_until(self.store.keep_pledged(pledged.clone()));
        self.unsealed.must_flush = true;
        if pledged.pledges.count() >= self.world.quorum() {
            self.adopt(now, pledged.signed, pledged.pledges);
        } else {
            self.clock.keep_open(pledged);
            self.steer_replicas(now);
        }
        true
    }

    fn add_our_pledge(&mut self, rank: Rank, pledges: &mut Pledges) {
        let (id, region) = (rank.id(), pledges.region());
        let ours = Pledges::by(self.me, &self.key, &self.world, (id, region));
        let pledgers = self.pledgers(region);
        self.verifier.pledges(pledges, (id, &ours), |it| pledgers.contains(&it)).ok();
    }

    /// Ticks that are not yet due do not count, or a world that had run past a pause could never be resumed.
    fn has_passed(&self, now: Moment, region: RegionId, tick: Tick) -> bool {
        let Some(hosted) = self.replicas.get(&region) else { return true };
        let due = self.clock.in_force().tick_at(hosted.replica.unix_us(now));
        hosted.replica.tip().is_some_and(|tip| tip.tick.min(due) > tick)
    }

    fn horizon_of(&self, pledged: &Pledged) -> Tick {
        self.clock.horizon(&pledged.signed, pledged.horizon_steps)
    }

    /// Gives up the schedules that their regions have gone on without.
    pub(super) fn review_pledges(&mut self, now: Moment) {
        let is_left =
            |it: &&Pledged| self.has_passed(now, it.pledges.region(), self.horizon_of(it));
        let left = self.clock.open_pledges().filter(is_left);
        for (rank, region) in Vec::from_iter(left.map(Pledged::key)) {
            tracing::warn!(%region, "the region has gone on without a change of the clock, which is given up");
            self.clock.give_up((rank, region));
            self.steer_replicas(now);
        }
    }

    /// Forgets the pledges of servers that have left. If our schedule's are then too few, ours makes up
    /// for one, since mates that lack the schedule may need it for a quorum.
    pub(super) fn recount_pledges(&mut self) {
        for mut pledged in Vec::from_iter(self.clock.open_pledges().cloned()) {
            let pledgers = self.pledgers(pledged.pledges.region());
            pledged.pledges.retain(|it| pledgers.contains(&it));
            // We must not hold our region where our mates can no longer follow us.
            pledged.horizon_steps = pledged.horizon_steps.min(pledged.pledges.count() as u32 + 1);
            let (id, mut receipts) = (pledged.signed.schedule.id(), Receipts::default());
            self.gather_receipts(&mut receipts, (id, &pledged.receipts), true).ok();
            if self.came_in_time(&receipts, &pledged.pledges) {
                self.clock.keep_open(pledged);
            } else {
                self.clock.give_up(pledged.key());
            }
        }
        if self.clock.state().schedule.is_some() {
            let mut proof = self.clock.proof().clone();
            let pledgers = self.pledgers(proof.region());
            proof.retain(|it| pledgers.contains(&it));
            self.add_our_pledge(self.clock.rank(), &mut proof);
            self.clock.set_proof(proof);
        }
    }

    /// The servers whose pledges count for a region.
    pub(super) fn pledgers(&self, region: RegionId) -> BTreeSet<ServerId> {
        let servers = self.verifier.open_servers(region);
        servers
            .filter(|it| *it == self.me || is_member(self.world.edition(), &self.contacts, *it))
            .collect()
    }

    /// The schedule in force, which ends at the nearest horizon of the region's group.
    pub(super) fn schedule_for(&self, region: RegionId) -> Arc<Schedule> {
        let (edition, in_force) = (self.world.edition(), self.clock.in_force());
        let binds = |it: &&Pledged| edition.group(it.pledges.region()) == edition.group(region);
        let horizon = self.clock.open_pledges().filter(binds).map(|it| self.horizon_of(it)).min();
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
