//! Bulletins, and the events that their reports cause.

use std::sync::Arc;

use super::{Field, Packer, Unpacked, Unpacker};
use crate::{
    Bulletin, COAST_SECONDS, Course, EntityId, Fix, KeyStep, Motion, PositionReport, Renewal,
    Reported, Tick, Velocity,
};

/// In Borsh: an id with its report, which has no altitude or heading.
pub(crate) const REPORT_BYTES: usize = 30;
/// In Borsh: a renewal as a step, and the first of those bytes.
pub(crate) const RENEWAL_BYTES: usize = 17;
const RENEW: u8 = 8;

impl Packer<'_> {
    pub(super) fn bulletin(&mut self, bulletin: &Bulletin) {
        self.list(&bulletin.steps, |to, step| match *step {
            KeyStep::Renew(Renewal { id, tick, course }) => {
                to.plain(&RENEW);
                to.renewed(id, tick);
                to.out.bits(course.0.into(), u32::BITS);
            }
            _ => to.plain(step),
        });
        self.list(&bulletin.reports, |to, (id, report)| {
            to.id(*id);
            to.report(report);
        });
    }

    pub(super) fn renewed(&mut self, id: EntityId, tick: Tick) {
        self.id(id);
        let last = std::mem::replace(&mut self.guess.fix.tick, tick);
        self.out.near(Field::Tick, tick.0, last.0);
    }

    pub(super) fn reported(&mut self, &Reported { id, motion, fix, waits }: &Reported) {
        let Motion { from, velocity, since, until, leg } = motion;
        self.id(id);
        self.report(&PositionReport { at: from, velocity, fix });
        let rest = (since, until, leg, waits);
        if !self.flag(rest == usual_rest(self.guess.tick, fix, self.world.tick_hz())) {
            self.plain(&rest);
        }
    }

    /// A simulator's reports are all from one tick, and have the same parts.
    fn report(&mut self, &PositionReport { at, velocity, fix }: &PositionReport) {
        self.point(at);
        if !self.flag(velocity == Velocity::default()) {
            self.out.offset(Field::ReportedVelocity, velocity.x, 0);
            self.out.offset(Field::ReportedVelocity, velocity.y, 0);
        }
        let last = std::mem::replace(&mut self.guess.fix, fix);
        if !self.flag(shape(fix) == shape(last)) {
            self.out.offset(Field::Tick, fix.tick.0, self.guess.tick.0);
            self.flag(fix.altitude.is_some());
            self.flag(fix.heading.is_some());
        }
        if let Some(altitude) = fix.altitude {
            self.out.near(Field::Altitude, altitude, last.altitude.unwrap_or(0));
        }
        if let Some(heading) = fix.heading {
            self.out.bits(heading.into(), u16::BITS);
        }
    }
}

impl Unpacker<'_> {
    pub(super) fn bulletin(&mut self) -> Unpacked<Arc<Bulletin>> {
        let steps = self.list(Self::step)?;
        let reports = self.list(|from| Ok((from.id()?, from.report()?)))?;
        Ok(Arc::new(Bulletin { steps, reports }))
    }

    fn step(&mut self) -> Unpacked<KeyStep> {
        if self.input.next_byte() != Some(RENEW) {
            return self.plain();
        }
        self.input.bytes(1)?;
        let ((id, tick), course) = (self.renewed()?, Course(self.input.bits(u32::BITS)? as u32));
        self.charge(RENEWAL_BYTES).map(|()| KeyStep::Renew(Renewal { id, tick, course }))
    }

    pub(super) fn renewed(&mut self) -> Unpacked<(EntityId, Tick)> {
        let id = self.id()?;
        self.guess.fix.tick.0 = self.input.near(Field::Tick, self.guess.fix.tick.0)?;
        Ok((id, self.guess.fix.tick))
    }

    pub(super) fn reported(&mut self) -> Unpacked<Reported> {
        let (id, PositionReport { at: from, velocity, fix }) = (self.id()?, self.report()?);
        let (since, until, leg, waits) = match self.flag()? {
            true => usual_rest(self.guess.tick, fix, self.world.tick_hz()),
            false => self.plain()?,
        };
        Ok(Reported { id, motion: Motion { from, velocity, since, until, leg }, fix, waits })
    }

    fn report(&mut self) -> Unpacked<PositionReport> {
        let (at, mut velocity) = (self.point()?, Velocity::default());
        if !self.flag()? {
            velocity.x = self.input.offset(Field::ReportedVelocity, 0)?;
            velocity.y = self.input.offset(Field::ReportedVelocity, 0)?;
        }
        let last = self.guess.fix;
        let (tick, has_altitude, has_heading) = match self.flag()? {
            true => shape(last),
            false => {
                let tick = Tick(self.input.offset(Field::Tick, self.guess.tick.0)?);
                (tick, self.flag()?, self.flag()?)
            }
        };
        let mut fix = Fix::at(tick);
        if has_altitude {
            self.charge(size_of::<i32>())?;
            fix.altitude = Some(self.input.near(Field::Altitude, last.altitude.unwrap_or(0))?);
        }
        if has_heading {
            self.charge(size_of::<u16>())?;
            fix.heading = Some(self.input.bits(u16::BITS)? as u16);
        }
        self.guess.fix = fix;
        self.charge(REPORT_BYTES).map(|()| PositionReport { at, velocity, fix })
    }
}

fn shape(fix: Fix) -> (Tick, bool, bool) {
    (fix.tick, fix.altitude.is_some(), fix.heading.is_some())
}

/// The `since`, `until` and `leg` of most reported motions, and that the entity does not wait.
fn usual_rest(now: Tick, fix: Fix, tick_hz: u32) -> (Tick, Tick, u16, bool) {
    (now, fix.tick.plus(COAST_SECONDS * tick_hz), 0, false)
}
