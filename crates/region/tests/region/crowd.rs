//! A crowd, and a link of finite size between A and B.

use baton_protocol::{Kind::*, *};

use crate::land::*;

/// A border's first allowance, in people a tick. A person holds 80 bytes.
pub const FIRST_PEOPLE: u32 = 100;
/// How long a batch takes each way on an empty link, as between agencies 30 ms apart.
pub const ONE_WAY_TICKS: u32 = 2;
pub const QUEUE_TICKS: u32 = 5;
pub const TARGET_TICKS: u32 = 2 * ONE_WAY_TICKS + QUEUE_TICKS;

/// People of all four agencies, so many reaching the border in each tick from tick 2 on.
pub fn stampede(per_tick: u32, ticks: u32) -> Vec<Entity> {
    let person = |n: u32| {
        let entity = at_speed(Person, Point { x: 99_850, y: 50_000 }, 2_000, Plan::Coast(EAST));
        let motion = entity.motion.delayed(n / per_tick);
        Entity { agency: AgencyId(n as u16 % 4), motion, ..entity }
    };
    (0..per_tick * ticks).map(person).collect()
}

pub struct Crossing {
    pub land: Land,
    /// How many bytes of the batch at the head of the link have been carried.
    carried: u64,
    pub one_way_ticks: u32,
    /// A source that is late sends and settles only once in so many ticks.
    pub source_block_ticks: u32,
    /// What one person counts for in the format that the world began in.
    person: u32,
}

impl Crossing {
    pub fn new(entities: &[Entity]) -> Self {
        Self::in_format(FORMAT, entities)
    }

    pub fn in_format(format: Format, entities: &[Entity]) -> Self {
        let person = if format >= Format(11) { 80 - PACE_PACKED_BYTES as u32 } else { 80 };
        let mut land = Land::with(entities, |charter| {
            charter.format = format;
            charter.limits.border_bytes_per_s = FIRST_PEOPLE * person * HZ;
            charter.limits.queue_ticks = QUEUE_TICKS;
            charter.agencies.iter_mut().for_each(|agency| agency.quotas = Quotas::LIFTED);
        });
        land.cut.extend([(A, B), (B, A)]);
        Self { land, carried: 0, one_way_ticks: ONE_WAY_TICKS, source_block_ticks: 1, person }
    }

    /// Runs with a link that carries so many people a tick, and verdicts that are `late`.
    pub fn run(&mut self, ticks: u32, people: u64, late: u32) {
        for _ in 0..ticks {
            let (now, mut room) = (self.land.now.next(), people * 80);
            let (carried, one_way_ticks) = (&mut self.carried, self.one_way_ticks);
            let block = self.source_block_ticks;
            self.land.pass(A, B, |batch| {
                if now.since(Tick(batch.tick.0.next_multiple_of(block))) < one_way_ticks {
                    return false;
                }
                let left = batch.releases.iter().map(Release::held_bytes).sum::<u64>() - *carried;
                let passes = left <= room;
                *carried = if passes { 0 } else { *carried + room };
                room = room.saturating_sub(left);
                passes
            });
            let settles = (now.0 - 1) % block == 0;
            self.land.pass(B, A, |batch| settles && now.since(batch.tick) >= one_way_ticks + late);
            self.land.run(1);
        }
    }

    pub fn status(&self) -> BorderStatus {
        self.land.regions[0].border_statuses()[0]
    }

    pub fn allowance_in_people(&self) -> u32 {
        self.land.regions[0].border(B).unwrap().pace.unwrap().allowance / self.person
    }

    pub fn arrived(&self) -> u64 {
        self.land.regions[1].entity_count()
    }

    pub fn holds(&self) -> Vec<(u32, EntityId)> {
        self.land.seen(A, |event| match event {
            Event::Waiting { id, .. } => Some(*id),
            _ => None,
        })
    }
}
