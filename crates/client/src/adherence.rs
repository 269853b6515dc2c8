//! Whether each group keeps to the last change of the clock.
//!
//! It is not enough that a server holds a pause, since it may have heard of it too late. So it also says
//! how far it had voted. With a liar's help, one server's vote can be enough to level the clock.

use baton_protocol::{ClockEntry, Now, RegionId, ServerId};

use crate::{present::RollCall, servers::Servers};

pub(crate) struct Adherence<'a> {
    unix_us: i64,
    entry: &'a ClockEntry,
    servers: &'a Servers,
    roll_call: &'a RollCall,
}

impl<'a> Adherence<'a> {
    pub fn new(now: Now, servers: &'a Servers, roll_call: &'a RollCall) -> Self {
        Self { unix_us: now.unix_us, entry: servers.clock.agreement.entry(), servers, roll_call }
    }

    /// The regions of which no quorum is known to keep to the clock, or any server says that it has not.
    pub fn unreached(&self) -> impl Iterator<Item = RegionId> {
        let world = self.servers.world();
        world.region_ids().filter(|region| {
            let owns_up = |server: &ServerId| {
                self.has_answered(*server)
                    && self.roll_call.reached(*region, *server).is_some()
                    && self.may_overrun(*region, *server)
            };
            !self.has_quorum_in_time(*region) || world.edition().group(*region).iter().any(owns_up)
        })
    }

    /// Whether a group that has heard of the change has said that it went too far. The council is then
    /// about to level the clock. No f liars can make it seem so while their mates answer.
    pub fn awaits_levelling(&self) -> bool {
        self.servers.world().region_ids().any(|region| {
            !self.has_quorum_in_time(region) && self.is_quorum(region, |it| self.has_answered(it))
        })
    }

    fn has_quorum_in_time(&self, region: RegionId) -> bool {
        self.is_quorum(region, |it| self.holds(it) && !self.may_overrun(region, it))
    }

    fn has_answered(&self, server: ServerId) -> bool {
        self.roll_call.has_answered_after(server, self.entry.motions)
    }

    fn holds(&self, server: ServerId) -> bool {
        let held = self.servers.clock.agreement.held_by(server);
        held.is_some_and(|it| it.schedule.number() == self.entry.schedule.number())
    }

    fn may_overrun(&self, region: RegionId, server: ServerId) -> bool {
        let voted = self.roll_call.voted(region, server, self.entry.motions);
        self.entry.stop(self.unix_us).is_some_and(|stop| voted > stop)
    }

    fn is_quorum(&self, region: RegionId, is_it: impl Fn(ServerId) -> bool) -> bool {
        let (world, edition) = (self.servers.world(), self.servers.world().edition());
        [edition.group(region), edition.former_group(region)]
            .into_iter()
            .any(|group| group.iter().filter(|it| is_it(**it)).count() >= world.quorum())
    }
}
