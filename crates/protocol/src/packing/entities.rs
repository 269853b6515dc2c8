//! Entities, their ids and their motions.

use super::{Field, Packer, Unpacked, Unpacker, guesses::Likeness};
use crate::*;

/// In Borsh: an entity without its invitation, plan, motion, status or attributes.
const ENTITY_BYTES: usize = 23;
/// A coordinate this near an edge of its region is given from that edge. Crossings are all there.
const EDGE_MM: i32 = 2_048;

/// Most entities have invited nobody and are free, which takes one bit. Spelt out, it says instead
/// that extras follow, and then the true standing. Format 8 never spelt it out.
const USUAL_STANDING: (Option<AgencyId>, Status) = (None, Status::Free);

/// How many bits tell apart the coordinates from `min` to `max`.
fn width(min: i32, max: i32) -> u32 {
    u32::BITS - max.abs_diff(min).leading_zeros()
}

/// How fast northward or southward an entity goes, given its speed and its velocity eastward.
fn remaining_speed(speed: u32, x: i32) -> i64 {
    square_root(u64::from(speed).pow(2).saturating_sub(u64::from(x.unsigned_abs()).pow(2))) as i64
}

impl Packer<'_> {
    /// Ids tend to come in rising order, and to have been born nearby.
    pub(super) fn id(&mut self, id: EntityId) {
        let (id, last) = (id.0, std::mem::replace(&mut self.guess.id, id).0);
        if self.flag(id >= last && id >> 32 == last >> 32) {
            if !self.flag(id == last) {
                self.out.number(Field::IdStep, id - last);
            }
        } else {
            self.out.near(Field::Birthplace, (id >> 32) as u32, self.guess.region.0.into());
            self.out.number(Field::Serial, id as u32);
        }
    }

    fn coordinate(&mut self, value: i32, min: i32, max: i32) {
        let inland = min.saturating_add(EDGE_MM)..max.saturating_sub(EDGE_MM);
        if self.flag(inland.contains(&value)) {
            self.out.bits(value.abs_diff(min).into(), width(min, max));
        } else {
            let edge = if self.flag(value > min.midpoint(max)) { max } else { min };
            self.out.offset(Field::Edge, value, edge);
        }
    }

    pub(super) fn point(&mut self, point: Point) {
        let [min, max] = self.guess.corners;
        self.coordinate(point.x, min.x, max.x);
        self.coordinate(point.y, min.y, max.y);
    }

    pub(super) fn motion(&mut self, motion: &Motion, speed: Option<u32>) {
        let Motion { from, velocity, since, until, leg } = *motion;
        let tick = self.guess.tick;
        self.point(from);
        self.out.near(Field::Velocity, velocity.x, 0);
        match speed.filter(|_| velocity.x != 0) {
            Some(speed) => {
                self.flag(velocity.y < 0);
                let guess = remaining_speed(speed, velocity.x);
                self.out.near(Field::Residue, i64::from(velocity.y).abs(), guess);
            }
            None => self.out.near(Field::Velocity, velocity.y, 0),
        }
        self.out.near(Field::Since, since.0, tick.0);
        if !self.flag(until == Tick::NEVER) {
            self.out.number(Field::Until, until.0.wrapping_sub(tick.0));
        }
        self.out.near(Field::Small, leg, 0);
    }

    pub(super) fn attributes(&mut self, attributes: &Attributes, usual_bytes: usize) {
        self.out.near(Field::Attributes, attributes.len(), usual_bytes);
        self.out.bytes(attributes);
    }

    pub(super) fn entity(&mut self, entity: &Entity) {
        let Entity {
            id,
            kind,
            agency,
            invited,
            born,
            hops,
            speed,
            plan,
            motion,
            status,
            attributes,
            extras,
        } = entity;
        self.id(*id);
        self.out.bits(*kind as u64, 2);
        self.out.number(Field::Agency, agency.0);
        if !extras.is_empty() {
            self.flag(false);
            self.plain(&USUAL_STANDING);
            self.plain(extras);
        }
        if !self.flag((*invited, *status) == USUAL_STANDING) {
            self.plain(&(invited, status));
        }
        self.out.near(Field::Born, born.0, 0);
        self.out.number(Field::Hops, *hops);
        self.out.number(Field::Speed, *speed);
        let like = &self.guess.likenesses[*kind as usize];
        let usual_bytes = like.attribute_bytes;
        if !self.out.flag(*plan == like.plan) {
            self.plan(plan);
        }
        self.motion(motion, Some(*speed));
        self.attributes(attributes, usual_bytes);
        self.guess.likenesses[*kind as usize] =
            Likeness { plan: plan.clone(), attribute_bytes: attributes.len() };
    }

    fn plan(&mut self, plan: &Plan) {
        self.flag(matches!(plan, Plan::Wander { .. }));
        match plan {
            Plan::Wander { turn_ticks } => self.out.number(Field::TurnTicks, *turn_ticks),
            other => self.plain(other),
        }
    }
}

impl Unpacker<'_> {
    pub(super) fn id(&mut self) -> Unpacked<EntityId> {
        self.guess.id.0 = if self.flag()? {
            let step = if self.flag()? { 0 } else { self.input.number(Field::IdStep)? };
            self.guess.id.0.wrapping_add(step)
        } else {
            let birthplace = self.input.near(Field::Birthplace, u32::from(self.guess.region.0))?;
            u64::from(birthplace) << 32 | u64::from(self.input.number::<u32>(Field::Serial)?)
        };
        Ok(self.guess.id)
    }

    fn coordinate(&mut self, min: i32, max: i32) -> Unpacked<i32> {
        if self.flag()? {
            return Ok(min.wrapping_add(self.input.bits(width(min, max))? as i32));
        }
        let edge = if self.flag()? { max } else { min };
        self.input.offset(Field::Edge, edge)
    }

    pub(super) fn point(&mut self) -> Unpacked<Point> {
        let [min, max] = self.guess.corners;
        Ok(Point { x: self.coordinate(min.x, max.x)?, y: self.coordinate(min.y, max.y)? })
    }

    pub(super) fn motion(&mut self, speed: Option<u32>) -> Unpacked<Motion> {
        self.charge(Motion::BYTES)?;
        let (from, tick) = (self.point()?, self.guess.tick);
        let x = self.input.near(Field::Velocity, 0)?;
        let y = match speed.filter(|_| x != 0) {
            Some(speed) => {
                let sign = if self.flag()? { -1 } else { 1 };
                let size = self.input.near(Field::Residue, remaining_speed(speed, x))?;
                size.wrapping_mul(sign) as i32
            }
            None => self.input.near(Field::Velocity, 0)?,
        };
        let since = Tick(self.input.near(Field::Since, tick.0)?);
        let until = match self.flag()? {
            true => Tick::NEVER,
            false => Tick(tick.0.wrapping_add(self.input.number(Field::Until)?)),
        };
        let leg = self.input.near(Field::Small, 0)?;
        Ok(Motion { from, velocity: Velocity { x, y }, since, until, leg })
    }

    pub(super) fn attributes(&mut self, usual_bytes: usize) -> Unpacked<Attributes> {
        let length = self.input.near(Field::Attributes, usual_bytes)?;
        if length > Attributes::DECODED_MAX {
            return Err(UnpackError::TooLarge);
        }
        self.charge(size_of::<u32>() + length)?;
        self.input.bytes(length).map(Attributes::from)
    }

    pub(super) fn entity(&mut self) -> Unpacked<Entity> {
        self.charge(ENTITY_BYTES)?;
        let id = self.id()?;
        let kind = Kind::ALL[self.input.bits(2)? as usize];
        let agency = AgencyId(self.input.number(Field::Agency)?);
        let (extras, standing) = match self.spelt_standing()? {
            Some(USUAL_STANDING) => (self.plain()?, self.spelt_standing()?),
            standing => (Extras::default(), standing),
        };
        let (invited, status) = standing.unwrap_or(USUAL_STANDING);
        let born = Tick(self.input.near(Field::Born, 0)?);
        let hops = self.input.number(Field::Hops)?;
        let speed = self.input.number(Field::Speed)?;
        let like = &self.guess.likenesses[kind as usize];
        let usual_bytes = like.attribute_bytes;
        let plan = if self.input.flag()? {
            self.input.charge(encoded_len(&like.plan))?;
            like.plan.clone()
        } else {
            self.plan()?
        };
        let motion = self.motion(Some(speed))?;
        let attributes = self.attributes(usual_bytes)?;
        self.guess.likenesses[kind as usize] =
            Likeness { plan: plan.clone(), attribute_bytes: attributes.len() };
        Ok(Entity {
            id,
            kind,
            agency,
            invited,
            born,
            hops,
            speed,
            plan,
            motion,
            status,
            attributes,
            extras,
        })
    }

    fn spelt_standing(&mut self) -> Unpacked<Option<(Option<AgencyId>, Status)>> {
        if self.flag()? { Ok(None) } else { self.plain().map(Some) }
    }

    fn plan(&mut self) -> Unpacked<Plan> {
        match self.flag()? {
            true => Ok(Plan::Wander { turn_ticks: self.input.number(Field::TurnTicks)? }),
            false => self.plain(),
        }
    }
}
