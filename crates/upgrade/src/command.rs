//! One run of `baton upgrade`: our part in the founding, and then our disks.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use baton_console::output::{listed, remark, say};
use baton_protocol::{
    AgencyId, CertifiedEntry, Enacted, FORMAT, Hashable, Party, ScheduleError, ServerId, Verifier,
    World,
};
use baton_setup::{WorldFolder, wall_time};
use baton_transport::now;

use crate::{
    FoundingFile,
    disks::{Disks, OwnDisk, server_name},
    marks::{BEGIN_AGAIN, Marks},
    signing,
};

#[derive(clap::Args)]
pub struct Conversion {
    /// Say what would be done, and change nothing
    #[arg(long)]
    pub check: bool,
    /// The file in which the agencies agree on where the world stood. The first of them makes it
    #[arg(long, value_name = "FILE")]
    founding: Option<PathBuf>,
    /// Sign that file. An agency signs only one, unless all begin again
    #[arg(long, requires = "founding")]
    sign: bool,
    /// Abandon every earlier founding, once all agree that no disk has been upgraded. Give it in the first round, with a new file
    #[arg(long, requires = "founding", conflicts_with = "sign")]
    begin_again: bool,
    #[command(flatten)]
    terms: signing::Terms,
    /// Only this server, by its number in the world file [default: all whose keys are here]
    #[arg(long, value_name = "N")]
    server: Option<ServerId>,
    /// Where its disk is [default: data/server-N in the world's folder]
    #[arg(long, value_name = "FOLDER", requires = "server")]
    data: Option<PathBuf>,
}

/// What is in the folder.
struct Ours {
    world: Arc<World>,
    folder: WorldFolder,
    disks: Disks,
}

impl Conversion {
    /// The world must be one that was made in format 8.
    pub fn run(&self, world: Arc<World>, folder: WorldFolder) -> Result<()> {
        // These come before the disks, since they may have an amendment that adds one of our servers.
        let kept = FoundingFile::read(&folder.founding_file(), &world)?;
        let passed = self.founding.as_deref().map(|path| FoundingFile::read(path, &world));
        let passed = passed.transpose()?.flatten();
        let disks = Disks::survey(&world, &folder, self.server, self.data.as_deref())?;
        for server in &self.terms.give_up {
            let is_known = server.index() < world.edition().servers().len();
            ensure!(is_known, "the world has no server {server} to give up");
        }
        let ours = Ours { world, folder, disks };

        let file = match (kept.filter(|it| it.signed.check(&ours.world).is_ok()), passed) {
            (Some(kept), passed) => {
                ensure!(
                    !self.begin_again && passed.is_none_or(|it| it.founding() == kept.founding()),
                    "the world has another founding already, {:.16}. Send {} to the other agencies, which give \
                     it to --founding without --sign",
                    kept.founding().hash(),
                    ours.folder.founding_file().display()
                );
                kept
            }
            (None, passed) => match &self.founding {
                Some(path) => self.pass_on(&ours, passed, path)?,
                None => self.found_alone(&ours)?,
            },
        };
        if self.describe(&ours, &file)? {
            self.upgrade(&ours, &file)?;
        }
        if self.check {
            say("Nothing was changed.")?;
        }
        Ok(())
    }

    /// The folder has enough keys to sign by itself.
    fn found_alone(&self, ours: &Ours) -> Result<FoundingFile> {
        let (agencies, needed) = (ours.signers(), ours.world.edition().council().quorum());
        ensure!(
            agencies.len() >= needed,
            "{needed} agencies must sign where the world stood, and {} has the keys of {}. Pass a file \
             round with --founding: see `baton upgrade --help`",
            ours.folder.keys_folder().display(),
            agencies.len()
        );
        // A run that was cut short may have signed already.
        let mut signed = None;
        for agency in &agencies {
            signed = signed.or(ours.marks().signed(*agency)?);
        }
        let mut file = signed.unwrap_or_else(|| self.new_file(&ours.world));
        self.add_disks(ours, &mut file)?;
        self.sign(ours, &mut file).context("nothing was signed")?;
        Ok(file)
    }

    /// Does our part in the file that goes round.
    fn pass_on(
        &self,
        ours: &Ours,
        passed: Option<FoundingFile>,
        path: &Path,
    ) -> Result<FoundingFile> {
        let mut file = passed.clone().unwrap_or_else(|| self.new_file(&ours.world));
        ensure!(
            !self.begin_again || file.begun_again_us() > 0,
            "{} is from before: to begin again, name a new file",
            path.display()
        );
        if file.signed.check(&ours.world).is_err() {
            self.add_disks(ours, &mut file)?;
        }
        if self.sign {
            let is_as_compared = passed.as_ref().is_some_and(|it| it.founding() == file.founding());
            ensure!(
                is_as_compared,
                "{} lacks what our disks hold. Run this without --sign, and pass the file round again",
                path.display()
            );
            self.sign(ours, &mut file).context("nothing was signed")?;
        }
        if !self.check && passed.as_ref() != Some(&file) {
            file.write(path)?;
        }
        Ok(file)
    }

    fn new_file(&self, world: &World) -> FoundingFile {
        let new = if self.begin_again { FoundingFile::begun_again } else { FoundingFile::new };
        new(world, self.terms.lease_s, now().unix_us)
    }

    /// Raises a file that nobody has signed to what our disks hold, and has each of our servers attest that.
    fn add_disks(&self, ours: &Ours, file: &mut FoundingFile) -> Result<()> {
        let Ours { world, disks, .. } = ours;
        self.join_new_beginning(ours, file.begun_again_us())?;
        for (id, key) in &disks.never_started {
            file.attest_never_started(world, *id, key);
        }
        // An empty folder may be a disk that is not mounted.
        let counts = |it: &&OwnDisk| !it.survey.is_empty() || self.terms.give_up.contains(&it.id);
        let unix_us = now().unix_us;
        for OwnDisk { id, key, survey, .. } in disks.read.iter().filter(counts) {
            if file.signed.signatures.count() == 0 {
                file.raise(world, *id, survey, unix_us);
            }
            file.attest(world, *id, key, survey);
        }
        Ok(())
    }

    /// The promise is on the disk before any attestation that rests on it.
    fn join_new_beginning(&self, ours: &Ours, begun_again_us: i64) -> Result<()> {
        if begun_again_us <= ours.marks().promised_us()? {
            return Ok(());
        }
        ensure!(
            !ours.disks.is_any_founded(),
            "our disks have been upgraded, so nobody may begin again"
        );
        ensure!(self.begin_again, "this file abandons every earlier founding. {BEGIN_AGAIN}");
        ensure!(
            begun_again_us <= now().unix_us + signing::SKEW_US_MAX,
            "this file is dated {}: begin again with a new one",
            wall_time(begun_again_us)
        );
        if self.check { Ok(()) } else { ours.marks().promise(begun_again_us) }
    }

    fn sign(&self, ours: &Ours, file: &mut FoundingFile) -> Result<()> {
        let (Ours { world, folder, disks }, agencies) = (ours, ours.signers());
        let keys = folder.keys_folder();
        ensure!(!agencies.is_empty(), "{} has the key of no voting agency", keys.display());
        ours.marks().require_not_abandoned(file)?;
        for agency in &agencies {
            ours.marks().require_free_to_sign(*agency, file, disks.is_any_founded())?;
        }
        let is_fixed = file.signed.signatures.count() > 0;
        signing::check(world, file, disks, &self.terms).map_err(|why| match is_fixed {
            true => anyhow::anyhow!(
                "{why}.\nThe founding has a signature, so it can no longer be changed. If it must be, do this. {BEGIN_AGAIN}"
            ),
            false => why,
        })?;
        for agency in &agencies {
            file.signed.sign(world, &folder.read_key(world, Party::Agency(*agency))?)?;
        }
        // The marks are on the disk before any signature is.
        let mut agencies = agencies.into_iter().filter(|_| !self.check);
        agencies.try_for_each(|agency| ours.marks().note_signed(agency, file))
    }

    /// Says what a founding holds and what it lacks. Returns whether enough agencies have signed it.
    fn describe(&self, Ours { world, .. }: &Ours, file: &FoundingFile) -> Result<bool> {
        let (founding, signed) = (file.founding(), file.signed.signatures.count());
        say(format!(
            "founding {:.16} of {}: tick {}, {} changes of the clock, {} reconfigurations, a lease of {} s",
            founding.hash(),
            wall_time(founding.founded_us),
            founding.reached,
            founding.agreed(world).number(),
            founding.enacted(),
            founding.lease_s
        ))?;
        let Err(ScheduleError::Unsigned { needed, .. }) = file.signed.check(world) else {
            return Ok(true);
        };
        let awaited = self.terms.awaited(world, file);
        say(if signed == 0 && !awaited.is_empty() {
            let names = awaited.iter().map(|it| server_name(world, *it));
            format!("Pass it on: it waits for the disks of {}.", listed(names))
        } else if let Some((region, servers)) = file.unsurveyed(world) {
            format!(
                "Pass it on: region {region} still needs the disks of some of servers {}.",
                listed(servers)
            )
        } else {
            format!("{signed} of {needed} agencies have signed it. Pass it on, for --sign.")
        })?;
        Ok(false)
    }

    fn upgrade(&self, ours: &Ours, file: &FoundingFile) -> Result<()> {
        let (Ours { world, folder, .. }, disks) = (ours, &ours.disks.read);
        ours.marks().require_not_abandoned(file)?;
        let stood = world.edition_named(file.founding().edition).unwrap_or(world.edition());
        let founded = Arc::new(CertifiedEntry::founded(world, file.signed.clone())?);
        disks.iter().try_for_each(|disk| {
            disk.require_no_other(&founded).and(disk.require_within(world, file))
        })?;
        if let Some(enacted) = Enacted::by_council(&founded) {
            Verifier::new(world.clone()).learn(enacted)?;
        }
        if !self.check {
            folder.write_amendments(world)?;
            file.write(&folder.founding_file())?;
        }
        for disk in disks {
            let name = &disk.name;
            if disk.has_later_schedule(file) {
                remark(format!(
                    "warning: {name} has a later change of the clock, which the founding undoes"
                ));
            }
            if disk.is_upgraded() {
                say(format!("{name} has been upgraded already"))?;
            } else if self.check {
                say(format!("{name} can be upgraded to format {FORMAT}"))?;
            } else {
                disk.upgrade(world, &founded)?;
                say(format!("{name} has been upgraded to format {FORMAT}"))?;
            }
        }
        let late =
            Vec::from_iter(stood.seated_servers().into_iter().filter(|it| !file.has_surveyed(*it)));
        if !late.is_empty() {
            say(format!(
                "The founding was made without the disks of servers {}. If a group stays halted without \
                 them, its other servers need `baton trust-disk --moved`: see docs/upgrading.md.",
                listed(late)
            ))?;
        }
        if disks.is_empty() {
            say("No disk was found. Name one that is elsewhere with --server and --data.")?;
        }
        Ok(())
    }
}

impl Ours {
    fn marks(&self) -> Marks<'_> {
        Marks { world: &self.world, folder: &self.folder }
    }

    /// The agencies whose keys are here, and that may sign.
    fn signers(&self) -> Vec<AgencyId> {
        let (mut own, seated) =
            (self.folder.own_agencies(&self.world), self.world.edition().seated_agencies());
        own.retain(|agency| seated.contains(agency));
        own
    }
}
