//! The record by which the agencies give a council to a world of format 8, which had none.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Act, ClockEntry, Domain, Edition, EditionId, Hash, Hashable, Height, Lease, Schedule,
    ScheduleError, SecretKey, Signatures, Tick, World, format8,
};

/// Where the world stood when its servers stopped. An agency signs only one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Founding {
    /// The newest edition, and its hash.
    pub edition: EditionId,
    pub follows: Hash,
    /// An amendment to that edition which the clerk had locked, and so may have enacted. This enacts it.
    pub act: Option<Arc<Act>>,
    /// `None` if the charter's own schedule was in force.
    pub schedule: Option<Arc<format8::SignedSchedule>>,
    /// The furthest tick that was found on a disk, committed or locked.
    pub reached: Tick,
    pub founded_us: i64,
    pub lease_s: u32,
}

impl Hashable for Founding {
    const DOMAIN: Domain = Domain::Founding;
}

impl Founding {
    /// The schedule that was in force.
    pub fn agreed<'a>(&'a self, world: &'a World) -> &'a Schedule {
        self.schedule.as_deref().map_or(world.first_schedule(), |held| &held.schedule)
    }

    /// The newest edition once the world is founded.
    pub fn enacted(&self) -> EditionId {
        self.act.as_ref().map_or(self.edition, |act| act.amendment.number())
    }

    /// A disk that comes late may be a lease further on.
    pub fn level_max(&self, world: &World) -> Tick {
        self.reached.plus(self.lease_s.saturating_mul(world.tick_hz()))
    }

    /// A region that had run past a pause is levelled.
    pub(super) fn entry(&self, world: &World) -> ClockEntry {
        let (held, schedule) = (self.schedule.as_deref(), self.agreed(world));
        let leased = self.level_max(world);
        ClockEntry {
            edition: self.edition,
            next_edition: self.edition,
            enacted: self.enacted(),
            act: self.act.clone(),
            height: Height(1),
            time_us: self.founded_us,
            schedule: schedule.levelled(self.reached, self.founded_us),
            signers: held.iter().flat_map(|it| it.signatures.signers()).collect(),
            catch_up_us: held.map_or(0, |it| it.catch_up_us),
            furthest: self.reached,
            reached: self.reached,
            leased,
            level_max: leased,
            lease: Lease { seconds: self.lease_s, is_withheld: false },
            ..ClockEntry::clone(world.first_entry())
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedFounding {
    pub founding: Founding,
    pub signatures: Signatures,
}

impl SignedFounding {
    pub fn unsigned(founding: Founding) -> Self {
        Self { founding, signatures: Signatures::default() }
    }

    /// Adds an agency's signature, in place of any that it had.
    pub fn sign(&mut self, world: &World, key: &SecretKey) -> Result<(), ScheduleError> {
        self.signatures.add(self.edition(world)?, key, self.statement(world))
    }

    /// Checks that it is sound, and that as many agencies have signed it as make a quorum of the council.
    pub fn check(&self, world: &World) -> Result<(), ScheduleError> {
        let edition = self.edition(world)?;
        self.signatures.check(edition, self.statement(world), edition.council().quorum())
    }

    /// The edition that it names, if all else in it is sound.
    fn edition<'a>(&self, world: &'a World) -> Result<&'a Edition, ScheduleError> {
        let Founding { edition, follows, schedule, founded_us, .. } = &self.founding;
        schedule.iter().try_for_each(|held| held.schedule.check(world))?;
        let is_sound = world.is_older_than_its_council()
            && Schedule::is_time(*founded_us)
            && self.founding.entry(world).is_sound(world);
        let edition = world.edition_named(*edition).filter(|it| is_sound && it.hash() == *follows);
        edition.ok_or(ScheduleError::Malformed)
    }

    fn statement(&self, world: &World) -> Hash {
        Hash::of(Domain::ScheduleSigned, &(world.id(), self.founding.hash()))
    }
}
