//! Whether each group keeps to the last change of the clock.
//!
//! It is not enough that a server holds a pause, since it may have heard of it too late. So it also says
//! how far it may have voted. A pause is final once too few are left for a polka beyond it.

use baton_protocol::{ClockEntry, Edition, Now, Reach, RegionId, ServerId, Tick};

use crate::{present::RollCall, servers::Servers};

pub(crate) struct Adherence<'a> {
    entry: &'a ClockEntry,
    /// Where the clock stands or will stand still, if a region could go further.
    stop: Option<Tick>,
    servers: &'a Servers,
    roll_call: &'a RollCall,
}

/// Asks every server how far it has voted. Returns whether all that can be reached have said so since
/// they heard of the last motion. A standby has no vote, and never hears of one.
pub(crate) fn canvass(now: Now, servers: &mut Servers, roll_call: &mut RollCall) -> bool {
    let (world, motions) = (servers.world().clone(), servers.clock.agreement.entry().motions);
    let (query, mut is_complete) = (roll_call.begin_lately(now), true);
    for server in world.edition().active_servers().filter(|it| !world.edition().is_standby(*it)) {
        roll_call.ask(now, server, query, servers);
        is_complete &=
            has_heard(servers, roll_call, server, motions) || servers.is_lost(now, server);
    }
    is_complete
}

/// Whether it has answered since it heard of so many motions. It tells of an entry only once a restart
/// cannot lose it.
fn has_heard(servers: &Servers, roll_call: &RollCall, server: ServerId, motions: u64) -> bool {
    roll_call.has_answered_after(server, motions)
        && servers.clock.agreement.held_by(server).is_some_and(|it| it.motions >= motions)
}

impl<'a> Adherence<'a> {
    pub fn new(now: Now, servers: &'a Servers, roll_call: &'a RollCall) -> Self {
        let entry: &ClockEntry = servers.clock.agreement.entry();
        // No earlier lease reaches a pause that is planned for much later.
        let planned = entry.schedule.last_tick().filter(|stop| *stop < entry.level_max);
        let stop = entry.stop(now.unix_us).filter(|_| entry.schedule.number() > 0).or(planned);
        Self { entry, stop, servers, roll_call }
    }

    /// The regions that may yet move the clock.
    pub fn unreached(&self) -> impl Iterator<Item = RegionId> {
        let world = self.servers.world();
        world.region_ids().filter(|region| match self.stop {
            Some(stop) => !self.rules_out(*region, stop),
            None => !self.has_quorum_heard(*region),
        })
    }

    /// Whether no roster can have a polka beyond this tick. One that is yet to sit may do so before the
    /// pause, so it needs a quorum too. There a newcomer counts without a word on its votes, since it has cast none.
    fn rules_out(&self, region: RegionId, stop: Tick) -> bool {
        let (world, [newest, oldest]) = (self.servers.world(), self.servers.open_rosters(region));
        let count = |roster| self.count_in(region, roster, |it| !it.may_pass(stop));
        let is_waiting = |server: &&ServerId| {
            oldest.seat_of(region, **server).is_none()
                && self.has_heard(**server)
                && self.roll_call.reaches(region, newest, world).all(|(it, _)| it != **server)
        };
        let waiting = match count(oldest) >= world.quorum() {
            true => newest.group(region).iter().filter(is_waiting).count(),
            false => 0,
        };
        count(newest) + waiting >= world.quorum()
    }

    /// Whether a group that has heard of the change has said that it went too far. The council is then
    /// about to level the clock. No f liars can make it seem so while their mates answer.
    pub fn awaits_levelling(&self) -> bool {
        let (world, stop) = (self.servers.world(), self.stop.unwrap_or(Tick::NEVER));
        world.region_ids().any(|region| {
            self.count(region, |it| it.voted <= stop) < world.quorum()
                && self.count(region, |_| true) >= world.quorum()
        })
    }

    /// The most of any open roster that have said such a thing since they heard of the change.
    fn count(&self, region: RegionId, is_such: impl Fn(&Reach) -> bool) -> usize {
        let rosters = self.servers.open_rosters(region).into_iter();
        rosters.map(|roster| self.count_in(region, roster, &is_such)).fold(0, usize::max)
    }

    fn count_in(
        &self,
        region: RegionId,
        roster: &Edition,
        is_such: impl Fn(&Reach) -> bool,
    ) -> usize {
        let reaches = self.roll_call.reaches(region, roster, self.servers.world());
        reaches.filter(|(server, reach)| self.has_heard(*server) && is_such(reach)).count()
    }

    fn has_heard(&self, server: ServerId) -> bool {
        has_heard(self.servers, self.roll_call, server, self.entry.motions)
    }

    fn has_quorum_heard(&self, region: RegionId) -> bool {
        let (world, edition) = (self.servers.world(), self.servers.world().edition());
        let holds = |server: &&ServerId| {
            let held = self.servers.clock.agreement.held_by(**server);
            held.is_some_and(|it| it.schedule.number() == self.entry.schedule.number())
        };
        [edition.group(region), edition.former_group(region)]
            .into_iter()
            .any(|group| group.iter().filter(holds).count() >= world.quorum())
    }
}
