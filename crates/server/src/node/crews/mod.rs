//! A server's replicas, gathered into crews by the chains that decide their next blocks.

mod postdated;

use std::{collections::BTreeMap, sync::Arc};

use baton_group::{Builder, Context, Crew, LoggedVotes, Member, Replica};
use baton_protocol::*;
use baton_region::Rules;
use postdated::Postdated;

use super::services::Services;

struct Hosted {
    crew: Crew,
    /// When the crew next needs a turn.
    alarm: Moment,
}

pub(super) struct Crews {
    rules: Arc<dyn Rules>,
    builder: Option<Builder>,
    sketch_bytes: Option<usize>,
    salt: u64,
    hosted: Vec<Hosted>,
    /// Where each region's crew is in `hosted`.
    places: BTreeMap<RegionId, usize>,
    postdated: Postdated,
}

impl Crews {
    pub fn new(world: &World, rules: Arc<dyn Rules>, salt: u64) -> Self {
        let (hosted, places) = Default::default();
        let postdated = Postdated::new(world.limits());
        Self { rules, builder: None, sketch_bytes: None, salt, hosted, places, postdated }
    }

    pub fn build_blocks_with(&mut self, builder: Builder) {
        self.wake_each(|crew| crew.build_blocks_with(builder.clone()));
        self.builder = Some(builder);
    }

    pub fn sketch_from(&mut self, bytes: usize) {
        self.wake_each(|crew| crew.sketch_from(bytes));
        self.sketch_bytes = Some(bytes);
    }

    /// Makes a replica that has yet to be given its checkpoint, if we have a seat in the region.
    pub fn make_replica(
        &self,
        services: &mut Services,
        schedule: &Arc<Schedule>,
        region: RegionId,
        votes: LoggedVotes,
    ) -> Option<Replica> {
        let Services { world, me, store, signer, .. } = services;
        let member = Member::new(world.clone(), self.rules.clone(), region, *me, self.salt)?;
        let member =
            member.with(schedule.clone(), self.builder.clone()).sketching_from(self.sketch_bytes);
        Some(Replica::new(member, store.votes.fence(region), votes, signer.fresh_nonce()))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Crew> + Clone {
        self.hosted.iter().map(|hosted| &hosted.crew)
    }

    /// One region of each crew, with the crew's alarm.
    pub fn alarms(&self) -> impl Iterator<Item = (RegionId, Moment)> {
        self.hosted.iter().filter_map(|it| Some((it.crew.replicas().next()?.region(), it.alarm)))
    }

    pub fn of(&self, region: RegionId) -> Option<&Crew> {
        Some(&self.hosted[*self.places.get(&region)?].crew)
    }

    pub fn regions(&self) -> impl ExactSizeIterator<Item = RegionId> {
        self.places.keys().copied()
    }

    pub fn replica(&self, region: RegionId) -> Option<&Replica> {
        self.of(region)?.replica(region)
    }

    pub fn replicas(&self) -> impl Iterator<Item = &Replica> {
        self.iter().flat_map(Crew::replicas)
    }

    /// The replica of a region, if it has caught up and so may answer.
    pub fn serving(&self, region: RegionId) -> Result<&Replica, Unavailable> {
        let replica = self.replica(region).ok_or(Unavailable::NotHosted)?;
        (replica.standing() != Standing::CatchingUp)
            .then_some(replica)
            .ok_or(Unavailable::CatchingUp)
    }

    /// The time by one of our groups. Any that is heard will do, since its time already leaves
    /// out its f most extreme clocks.
    pub fn unix_us(&self, now: Moment) -> Option<i64> {
        Crew::unix_us_by_any(self.iter(), now)
    }

    /// The last tick that a replica has committed or locked on, or that it may reach by a vote of ours.
    pub fn last_tick(&self) -> Option<Tick> {
        let kept = |replica: &Replica| replica.tip().map(|tip| tip.tick).max(replica.locked_tick());
        let voted = self.iter().flat_map(|crew| crew.reaches()).map(|reach| reach.voted);
        self.replicas().filter_map(kept).chain(voted).max()
    }

    /// The memory taken by what others have sent and no quorum has yet accepted.
    pub fn held_bytes(&self) -> usize {
        self.iter().map(Crew::held_bytes).sum::<usize>() + self.postdated.held_bytes()
    }

    /// How much of [`Crews::held_bytes`] the longest list of commands takes, in each of an agency's rooms.
    pub fn longest_lists(&self, agency: AgencyId) -> impl Iterator<Item = usize> {
        let replicas = self.iter().flat_map(move |it| it.longest_lists(agency));
        replicas.chain(self.postdated.longest_list(agency))
    }

    fn hosted_mut(&mut self, region: RegionId) -> Option<&mut Hosted> {
        Some(&mut self.hosted[*self.places.get(&region)?])
    }

    /// Gives each a turn in the next step.
    pub fn wake_each(&mut self, mut call: impl FnMut(&mut Crew)) {
        for hosted in &mut self.hosted {
            call(&mut hosted.crew);
            hosted.alarm = Moment(0);
        }
    }

    /// Gives a region's crew a turn in the next step, and returns it.
    pub fn wake(&mut self, region: RegionId) -> Option<&mut Crew> {
        let hosted = self.hosted_mut(region)?;
        hosted.alarm = Moment(0);
        Some(&mut hosted.crew)
    }

    pub fn advance(&mut self, context: Context, region: RegionId) {
        if let Some(hosted) = self.hosted_mut(region) {
            hosted.alarm = hosted.crew.advance(context);
        }
    }

    /// When the oldest of the heavy blocks that are being executed was begun.
    pub fn sketching_since(&self) -> Option<Moment> {
        self.iter().filter_map(Crew::sketching_since).min()
    }

    /// Executes some more of that one.
    pub fn play_slice(&mut self) {
        let sketching =
            self.hosted.iter_mut().filter_map(|it| Some((it.crew.sketching_since()?, it)));
        if let Some((_, hosted)) = sketching.min_by_key(|(since, _)| *since) {
            hosted.crew.play_slice();
            if hosted.crew.sketching_since().is_none() {
                hosted.alarm = Moment(0);
            }
        }
    }

    pub fn follow(&mut self, schedule: &Arc<Schedule>, now: Moment) {
        self.postdated.release();
        self.wake_each(|crew| crew.follow(schedule.clone(), now));
    }

    /// Offers commands to their region's replica.
    pub fn on_commands(
        &mut self,
        context: Context,
        agency: AgencyId,
        signed: SignedCommands,
    ) -> Result<(), ProofError> {
        let Some(hosted) = self.hosted_mut(signed.commands.region) else { return Ok(()) };
        if hosted.crew.awaits_commands() {
            hosted.alarm = Moment(0);
        }
        match hosted.crew.on_commands(context, signed) {
            Ok(Some((until, signed))) => self.postdated.keep(until, agency, signed),
            // Its client cannot know just when the region takes up a new key.
            Ok(None) | Err(ProofError::Retired) => {}
            Err(why) => return Err(why),
        }
        Ok(())
    }

    /// Commands that came early, and whose time it now is.
    pub fn take_postdated(&mut self, now: Moment) -> Option<(AgencyId, SignedCommands)> {
        self.postdated.take_due(now)
    }

    pub fn next_postdated(&self) -> Moment {
        self.postdated.next_due()
    }

    /// Puts each replica with its siblings. A crew that gains one begins afresh, as after a restart.
    pub fn add(&mut self, mut replicas: Vec<Replica>, now: Now) {
        let gains = |crew: &Crew| replicas.iter().any(|it| it.siblings() == crew.siblings());
        let mut siblings = self.disband(gains);
        replicas.append(&mut siblings);
        let mut chains = BTreeMap::<Vec<RegionId>, Vec<Replica>>::new();
        for replica in replicas {
            chains.entry(replica.siblings().to_vec()).or_default().push(replica);
        }
        let host = |replicas| Hosted { crew: Crew::new(replicas, now), alarm: now.steady };
        self.hosted.extend(chains.into_values().map(host));
        self.hosted.sort_by(|a, b| a.crew.siblings().cmp(b.crew.siblings()));
        let places = self.hosted.iter().enumerate().flat_map(|(place, hosted)| {
            hosted.crew.replicas().map(move |replica| (replica.region(), place))
        });
        self.places = places.collect();
    }

    /// Drops these regions' replicas.
    pub fn remove(&mut self, regions: &[RegionId], now: Now) {
        let is_lost = |replica: &Replica| regions.contains(&replica.region());
        let mut rest = self.disband(|crew| crew.replicas().any(is_lost));
        rest.retain(|replica| !is_lost(replica));
        self.add(rest, now);
    }

    /// Makes new crews of those that an amendment has outdated, and returns whether there were any.
    pub fn renew(&mut self, now: Now) -> bool {
        let replicas = self.disband(Crew::is_outdated);
        let is_any = !replicas.is_empty();
        if is_any {
            self.add(replicas, now);
        }
        is_any
    }

    /// The caller must then call [`Crews::add`], if there are any.
    fn disband(&mut self, is_it: impl Fn(&Crew) -> bool) -> Vec<Replica> {
        let disbanded = self.hosted.extract_if(.., |hosted| is_it(&hosted.crew));
        disbanded.flat_map(|hosted| hosted.crew.into_replicas()).collect()
    }
}
