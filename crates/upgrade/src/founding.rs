//! The file in which the agencies of a format-8 world agree on where it stood, and sign that.
//!
//! Two foundings would fork the clock, so a signature is hard to take back. So the file first goes round
//! unsigned, and each agency raises it to what its own disks hold.

use std::{collections::BTreeSet, path::Path, sync::Arc};

use baton_protocol::{
    Act, EditionId, Enacted, Founding, Frontier, Hash, ProofError, RegionId, ScheduleError,
    SecretKey, ServerId, SignedFounding, Verifier, World, decode, encode, format8,
};
use baton_setup::{FileError, NewFile, Readers, read_if_there};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Survey,
    attestation::{Attestations, Finding},
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FoundingFile {
    /// Files of formats 9 and 10 lack these, and are otherwise the same.
    attestations: Attestations,
    world: Hash,
    /// All of them up to the founding's edition, since an agency may have missed the last.
    amendments: Vec<Arc<Enacted>>,
    /// The proof of the founding's tick, so that no one agency can move the clock.
    frontier: Option<Frontier>,
    /// The proof of the amendment that the founding enacts, if any.
    locked: Option<format8::LockedBill>,
    /// The servers whose disks it has been raised to.
    surveyed: BTreeSet<ServerId>,
    pub signed: SignedFounding,
}

impl FoundingFile {
    /// For a world that has not moved.
    pub fn new(world: &World, lease_s: u32, unix_us: i64) -> Self {
        let founding = Founding {
            edition: EditionId::FIRST,
            follows: world.first_edition().hash(),
            act: None,
            schedule: None,
            reached: world.first_tick(),
            founded_us: unix_us,
            lease_s,
        };
        let (attestations, amendments, frontier, locked, surveyed) = Default::default();
        let signed = SignedFounding::unsigned(founding);
        Self { attestations, world: world.id(), amendments, frontier, locked, surveyed, signed }
    }

    /// The same for agencies that abandon every founding from before now.
    pub fn begun_again(world: &World, lease_s: u32, unix_us: i64) -> Self {
        let mut file = Self::new(world, lease_s, unix_us);
        file.attestations.begun_again_us = unix_us;
        file
    }

    /// When the agencies began again with it, or 0 if they did not.
    pub fn begun_again_us(&self) -> i64 {
        self.attestations.begun_again_us
    }

    /// Checks every proof in the file, and adds its amendments to the world. Its signatures may be too
    /// few. `None` if there is no such file.
    pub fn read(path: &Path, world: &Arc<World>) -> Result<Option<Self>, FileError> {
        let check = |bytes: Vec<u8>| {
            let as_older = |_| decode(&[&encode(&Attestations::default()), &bytes[..]].concat());
            let file: Self =
                decode(&bytes).or_else(as_older).map_err(|_| "is no founding, or is damaged")?;
            file.check(world).map(|()| file)
        };
        let read = read_if_there(path)?.map(check).transpose();
        read.map_err(|problem| FileError::new(path, problem))
    }

    fn check(&self, world: &Arc<World>) -> Result<(), &'static str> {
        (self.world == world.id()).then_some(()).ok_or("is the founding of another world")?;
        let (mut verifier, founding) = (Verifier::new(world.clone()), self.founding());
        let is_sound = self.amendments.iter().all(|it| verifier.learn(it.clone()).is_ok())
            && matches!(self.signed.check(world), Ok(()) | Err(ScheduleError::Unsigned { .. }))
            && self.locked.iter().all(|locked| locked.is_true(&mut verifier))
            && founding.founded_us >= self.begun_again_us()
            && founding.act == self.act(founding.edition)
            && founding.schedule.iter().all(|held| held.check(world).is_ok())
            && self.frontier.iter().all(|frontier| match frontier.verify(&mut verifier) {
                // Its roster was open when the agencies signed, and may have been changed since.
                Err(ProofError::Retired) => self.signed.check(world).is_ok(),
                proven => proven.is_ok(),
            })
            && self.frontier.as_ref().map_or(world.first_tick(), Frontier::tick)
                == founding.reached;
        is_sound.then_some(()).ok_or("has a false proof: it is damaged or forged")
    }

    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        NewFile::holding(path, Readers::Anyone, &encode(self))?.replace()
    }

    pub fn founding(&self) -> &Founding {
        &self.signed.founding
    }

    /// Whether a schedule would have replaced the founding's.
    pub fn lacks_schedule(&self, held: &format8::SignedSchedule) -> bool {
        self.founding().schedule.as_ref().is_none_or(|ours| ours.rank() < held.rank())
    }

    /// Whether the clerk may have enacted this bill, and the founding would not.
    pub fn lacks_bill(&self, locked: &format8::LockedBill) -> bool {
        let Founding { edition, act, .. } = self.founding();
        locked.bill.amendment.amends >= *edition
            && act.as_deref() != Some(&locked.bill.act())
            && self.locked.as_ref().is_none_or(|ours| ours.rank() < locked.rank())
    }

    /// Our locked bill, unless its number has been taken.
    fn act(&self, newest: EditionId) -> Option<Arc<Act>> {
        let locked = self.locked.as_ref().filter(|it| it.bill.amendment.amends == newest);
        locked.map(|it| Arc::new(it.bill.act()))
    }

    /// Takes in the world's amendments and what a server's disk holds. It must not be signed yet.
    pub fn raise(&mut self, world: &World, server: ServerId, survey: &Survey, unix_us: i64) {
        assert!(self.signed.signatures.count() == 0, "a signed founding is never changed");
        let before = self.founding().clone();
        let schedule = survey.schedule.as_ref().filter(|held| self.lacks_schedule(held));
        let frontier = survey.frontier.as_ref().filter(|it| it.tick() > before.reached);
        self.surveyed.insert(server);
        self.amendments = world.amendments_after(EditionId::FIRST).cloned().collect();
        self.frontier = frontier.cloned().or(self.frontier.take());
        self.locked = self.locked.iter().chain(&survey.locked).max_by_key(|it| it.rank()).cloned();
        let raised = Founding {
            act: self.act(world.edition().id()),
            edition: world.edition().id(),
            follows: world.edition().hash(),
            schedule: schedule.or(before.schedule.as_ref()).cloned(),
            reached: frontier.map_or(before.reached, Frontier::tick),
            ..before
        };
        if raised != *self.founding() {
            self.signed.founding =
                Founding { founded_us: unix_us.max(self.begun_again_us()), ..raised };
        }
    }

    /// Adds a server's word on what its disk holds. That changes nothing which agencies sign.
    pub fn attest(&mut self, world: &World, server: ServerId, key: &SecretKey, survey: &Survey) {
        let finding = if survey.is_empty() { Finding::Lost } else { Finding::of(survey) };
        self.attestations.add(world, server, key, finding);
    }

    pub fn attest_never_started(&mut self, world: &World, server: ServerId, key: &SecretKey) {
        self.attestations.add(world, server, key, Finding::NeverStarted);
    }

    /// The servers whose disks may hold a later change of the clock.
    pub fn awaited(&self, world: &World) -> BTreeSet<ServerId> {
        let played = self.frontier.as_ref().map_or(EditionId::FIRST, |it| match it {
            Frontier::Committed(commit) => commit.header.edition,
            Frontier::Locked(header, _) => header.edition,
        });
        self.attestations.awaited(world, self.founding(), played)
    }

    pub fn has_surveyed(&self, server: ServerId) -> bool {
        self.surveyed.contains(&server)
    }

    /// The first region of which more than f disks have yet to be read, with their servers. Those
    /// could be all that hold its last tick.
    pub fn unsurveyed(&self, world: &World) -> Option<(RegionId, Vec<ServerId>)> {
        let missing = |region| {
            let group = world.edition().group(region).iter().copied();
            (region, Vec::from_iter(group.filter(|server| !self.surveyed.contains(server))))
        };
        world.region_ids().map(missing).find(|(_, servers)| servers.len() > world.f())
    }
}
