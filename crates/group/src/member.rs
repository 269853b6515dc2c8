//! Who a replica is, and whom it talks to.

use std::sync::Arc;

use baton_protocol::*;
use baton_region::{InvalidBlock, Region, Rules, Staged};
use smallvec::SmallVec;

pub type Recipients = SmallVec<[ServerId; 8]>;

/// How a proposer makes its block from the waiting inputs. It is [`Region::stage`], except where
/// the lab substitutes a liar's builder.
pub type Builder =
    Arc<dyn Fn(&mut Region, Seat, &mut Inputs) -> Result<Staged, InvalidBlock> + Send + Sync>;

pub struct Member {
    pub(crate) world: Arc<World>,
    pub(crate) schedule: Arc<Schedule>,
    pub(crate) rules: Arc<dyn Rules>,
    pub(crate) builder: Builder,
    pub(crate) region: RegionId,
    pub(crate) server: ServerId,
    pub(crate) seat: Seat,
    /// The rest of the group.
    pub(crate) mates: Recipients,
    /// Seeds the command pool's hash table, whose keys clients choose. It affects no result.
    pub(crate) salt: u64,
}

impl Member {
    /// `None` if the server has no seat in the region. `salt` must be random and secret.
    pub fn new(
        world: Arc<World>,
        rules: Arc<dyn Rules>,
        region: RegionId,
        server: ServerId,
        salt: u64,
    ) -> Option<Self> {
        let seat = world.edition().seat_of(region, server)?;
        let mates =
            world.edition().group(region).iter().copied().filter(|s| *s != server).collect();
        let builder: Builder = Arc::new(|region, seat, inputs| region.stage(seat, inputs));
        let schedule = world.first_schedule().clone();
        Some(Self { world, schedule, rules, builder, region, server, seat, mates, salt })
    }

    pub(crate) fn server_at(&self, seat: Seat) -> ServerId {
        self.world.edition().group(self.region)[seat.index()]
    }

    pub(crate) fn neighbours(&self) -> &[RegionId] {
        self.world.neighbours(self.region)
    }

    /// The leader keeps round 0 of every height, and later rounds try the other seats in turn.
    /// Which of them comes first depends on the region, so a server that fails leaves its regions to
    /// all its mates and not to one.
    pub(crate) fn proposer(&self, leader: Seat, round: Round) -> Seat {
        let seats = self.world.group_size() as u32;
        let steps = match round.0 % seats {
            0 => 0,
            place => 1 + (place - 1 + u32::from(self.region.0)) % (seats - 1),
        };
        Seat(((u32::from(leader.0) + steps) % seats) as u8)
    }

    /// The servers of a neighbour to which this replica delivers stream slices.
    ///
    /// Each of the neighbour's replicas hears from f+1 of ours, and so from an honest one, whoever
    /// leads either group. The exception is a replica whose server also hosts this region: it hears
    /// only from that server's own replica.
    pub(crate) fn relayers_to(&self, neighbour: RegionId) -> Recipients {
        let theirs = self.world.edition().group(neighbour);
        let paired =
            (0..=self.world.f()).map(|step| theirs[(self.seat.index() + step) % theirs.len()]);
        let remote =
            paired.filter(|server| self.world.edition().seat_of(self.region, *server).is_none());
        remote.chain(theirs.contains(&self.server).then_some(self.server)).collect()
    }
}
