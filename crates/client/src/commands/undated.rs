//! The commands that were issued while the clock was not known to run. None is sent until the servers
//! have confirmed the time. They are then dated by it, or refused if it stands still.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use baton_protocol::{CommandId, Edition, Moment, Now, RegionId, ServerId, Verifier};

use crate::{
    Error,
    present::{Query, RollCall},
    servers::Servers,
    tuning::{ROLL_CALL_AGAIN, ROLL_CALL_PATIENCE},
};

/// Each with when it was issued, the oldest first.
#[derive(Default)]
pub(super) struct Undated(VecDeque<(CommandId, Now)>);

impl Undated {
    pub fn add(&mut self, id: CommandId, now: Now) {
        self.0.push_back((id, now));
    }

    pub fn take_all(&mut self) -> VecDeque<(CommandId, Now)> {
        std::mem::take(&mut self.0)
    }

    /// Refuses the undated commands, since the clock seems to stand still. Each first waits a while
    /// for every group to confirm that. Says when to call again, if some still wait.
    pub fn refuse(
        &mut self,
        now: Now,
        why: &Error,
        roll_call: &mut RollCall,
        servers: &mut Servers,
        mut refuse: impl FnMut(CommandId, Error),
    ) -> Option<Moment> {
        let newest = self.0.back()?.1.steady;
        let world = servers.world().clone();
        let learners = learners(servers.verifier(), roll_call);
        let voters = |region| {
            let newest = world.edition().group(region).iter().copied();
            let seated = newest.filter(|server| !learners.contains(&(region, *server))).collect();
            [seated, roll_call.former_voters(region, servers.peek_verifier())]
        };
        let standstill = servers.clock.standstill(now, voters);
        // After an outage the links come up one by one, so those that are still down may be next.
        let are_returning =
            servers.last_return.is_some_and(|at| now.steady < at + ROLL_CALL_PATIENCE);
        let is_out_of_reach = |region: &RegionId| {
            let is_lost = |edition: &Edition| {
                let group = edition.group(*region).iter();
                group.filter(|it| servers.is_lost(now, **it)).count() > world.f()
            };
            let rosters = [world.edition(), servers.peek_verifier().oldest_open(*region)];
            !are_returning && rosters.into_iter().all(is_lost)
        };
        while let Some(&(id, issued_at)) = self.0.front() {
            let doubts = standstill.doubts(issued_at.steady);
            let deadline = issued_at.steady + ROLL_CALL_PATIENCE;
            if !doubts.is_empty() && now.steady < deadline && !doubts.iter().any(is_out_of_reach) {
                // A server that was about to stop when it answered must be asked again.
                let since = (newest - Duration::from_micros(1)).max(now.steady - ROLL_CALL_AGAIN);
                // While a newcomer has yet to take its seat, the roster that it joins still votes.
                let open =
                    |(region, _): &(RegionId, _)| servers.peek_verifier().open_servers(*region);
                let changing = BTreeSet::from_iter(learners.iter().flat_map(open));
                for &server in world.edition().seated_servers().union(&changing) {
                    servers.want(now, server);
                    servers.has_read(now, server, since);
                }
                for server in &changing {
                    roll_call.ask(now, *server, Query::default(), servers);
                }
                return Some(deadline.min(now.steady + ROLL_CALL_AGAIN));
            }
            let why = if doubts.is_empty() { why.clone() } else { Error::MayBeRunning(doubts) };
            self.0.pop_front();
            refuse(id, why);
        }
        None
    }
}

/// The newcomers that may have yet to take their seats. Their regions can commit without them.
fn learners(verifier: &Verifier, roll_call: &RollCall) -> BTreeSet<(RegionId, ServerId)> {
    let world = verifier.world();
    let seats = |region| world.edition().group(region).iter().map(move |it| (region, *it));
    let is_learner = |(region, server): &(RegionId, ServerId)| {
        verifier.oldest_open(*region).seat_of(*region, *server).is_none()
            && !roll_call.is_in_newest_roster(*region, *server, world)
    };
    world.region_ids().flat_map(seats).filter(is_learner).collect()
}
