//! `baton upgrade`. `disks` reads and upgrades the disks, and `signing` has an agency's checks.

mod disks;
mod signing;

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use baton_protocol::{
    AgencyId, CertifiedEntry, Enacted, FORMAT, Hashable, ScheduleError, ServerId, Verifier, World,
};
use baton_setup::{FoundingFile, WorldFolder};
use baton_transport::now;
use disks::OwnDisk;

use crate::{
    output::{listed, remark, say},
    recording_path::tighten,
    view::utc,
    world_path::open_world,
};

/// Bring a stopped world of an older Baton up to this version, in place
#[derive(clap::Args)]
#[command(after_help = "\
With every key and disk in the folder:
  baton upgrade town --check
  baton upgrade town

Among agencies, one file goes round three times:
  baton upgrade ours --founding founding.bin           each adds what its disks hold
  baton upgrade ours --founding founding.bin --sign    each compares its id with the others, and signs
  baton upgrade ours --founding founding.bin           once enough have signed, each upgrades its disks

The world keeps its id, keys, ticks and entities, and its recordings are read as they are. A run that
was cut short is finished by the next. The older Baton cannot use a disk afterwards.")]
pub struct Upgrade {
    /// The world's folder
    #[arg(default_value = ".")]
    world: PathBuf,
    /// Say what would be done, and change nothing
    #[arg(long)]
    check: bool,
    /// The file in which the agencies agree on where the world stood. The first of them makes it
    #[arg(long, value_name = "FILE")]
    founding: Option<PathBuf>,
    /// Sign that file. An agency signs only one, ever
    #[arg(long, requires = "founding")]
    sign: bool,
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
    disks: Vec<OwnDisk>,
}

impl Upgrade {
    pub fn run(self) -> Result<ExitCode> {
        let (world, folder) = open_world(&self.world)?;
        if !self.check {
            // The folder may be a recording, or hold some.
            let inside = std::fs::read_dir(&self.world).into_iter().flatten().flatten();
            inside.map(|it| it.path()).chain([self.world.clone()]).for_each(|it| tighten(&it));
        }
        if !world.is_older_than_its_council() {
            let format = world.first_edition().format();
            say(format!("{} was made in format {format}, and needs no upgrade", world.name()))?;
            return Ok(ExitCode::SUCCESS);
        }
        // These come before the disks, since they may have an amendment that adds one of our servers.
        let kept = FoundingFile::read(&folder.founding_file(), &world)?;
        let passed = self.founding.as_deref().map(|path| FoundingFile::read(path, &world));
        let passed = passed.transpose()?.flatten();
        let disks = disks::survey_all(&world, &folder, self.server, self.data.as_deref())?;
        let ours = Ours { world, folder, disks };

        let file = match (kept.filter(|it| it.signed.check(&ours.world).is_ok()), passed) {
            (Some(kept), passed) => {
                let is_same = passed.is_none_or(|it| it.founding() == kept.founding());
                ensure!(
                    is_same,
                    "the world has another founding already, {:.16}",
                    kept.founding().hash()
                );
                kept
            }
            (None, passed) => match &self.founding {
                Some(path) => self.pass_on(&ours, passed, path)?,
                None => self.found_alone(&ours)?,
            },
        };
        let is_signed = describe(&ours.world, &file)?;
        if is_signed {
            self.upgrade(&ours, &file)?;
        }
        if self.check {
            say("Nothing was changed.")?;
        }
        Ok(ExitCode::SUCCESS)
    }

    /// The folder has enough keys to sign by itself.
    fn found_alone(&self, ours: &Ours) -> Result<FoundingFile> {
        let Ours { world, folder, .. } = ours;
        let (agencies, needed) = (ours.signers(), world.edition().council().quorum());
        ensure!(
            agencies.len() >= needed,
            "{needed} agencies must sign where the world stood, and {} has the keys of {}. Pass a file \
             round with --founding: see `baton upgrade --help`",
            self.world.display(),
            agencies.len()
        );
        // A run that was cut short may have signed already.
        let mut signed = None;
        for agency in &agencies {
            signed = signed.or(FoundingFile::read(&folder.founding_mark(world, *agency), world)?);
        }
        let mut file = signed.unwrap_or_else(|| self.raised(ours, None));
        self.sign(ours, &mut file)?;
        Ok(file)
    }

    /// Does our part in the file that goes round.
    fn pass_on(
        &self,
        ours: &Ours,
        passed: Option<FoundingFile>,
        path: &Path,
    ) -> Result<FoundingFile> {
        let mut file = match passed.clone() {
            Some(file) if file.signed.signatures.count() > 0 => file,
            unsigned => self.raised(ours, unsigned),
        };
        if self.sign {
            let is_as_compared = passed.as_ref().is_some_and(|it| it.founding() == file.founding());
            ensure!(
                is_as_compared,
                "{} lacks what our disks hold. Run this without --sign, and pass the file round again",
                path.display()
            );
            self.sign(ours, &mut file)?;
        }
        if !self.check && passed.as_ref() != Some(&file) {
            file.write(path)?;
        }
        Ok(file)
    }

    fn raised(&self, Ours { world, disks, .. }: &Ours, file: Option<FoundingFile>) -> FoundingFile {
        let unix_us = now().unix_us;
        let mut file =
            file.unwrap_or_else(|| FoundingFile::new(world, self.terms.lease_s, unix_us));
        for OwnDisk { server, survey } in disks {
            file.raise(
                world,
                server.id,
                survey.schedule.as_ref(),
                survey.frontier.as_ref(),
                survey.locked.as_ref(),
                unix_us,
            );
        }
        file
    }

    fn sign(&self, ours: &Ours, file: &mut FoundingFile) -> Result<()> {
        let (Ours { world, folder, disks }, agencies) = (ours, ours.signers());
        ensure!(
            !agencies.is_empty(),
            "{} has the key of no agency that holds seats",
            self.world.display()
        );
        let is_founded = disks.iter().any(|disk| disk.survey.entry.is_some());
        for agency in &agencies {
            signing::sign(world, folder, *agency, file, is_founded)?;
        }
        signing::check(world, file, disks, &self.terms).context("nothing was signed")?;
        // The marks are on the disk before any signature is.
        for agency in agencies.into_iter().filter(|_| !self.check) {
            file.write(&folder.founding_mark(world, agency))?;
        }
        Ok(())
    }

    fn upgrade(&self, Ours { world, folder, disks }: &Ours, file: &FoundingFile) -> Result<()> {
        let stood = world.edition_named(file.founding().edition).unwrap_or(world.edition());
        let founded = Arc::new(CertifiedEntry::founded(world, file.signed.clone())?);
        disks
            .iter()
            .try_for_each(|disk| disk.require_no_other(&founded).and(disk.require_within(file)))?;
        if let Some(enacted) = Enacted::by_council(&founded) {
            Verifier::new(world.clone()).learn(enacted)?;
        }
        if !self.check {
            folder.write_amendments(world)?;
            file.write(&folder.founding_file())?;
        }
        for disk in disks {
            let name = disk.server.name();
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
                disk.upgrade(&founded)?;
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
    /// The agencies whose keys are here, and that may sign.
    fn signers(&self) -> Vec<AgencyId> {
        let (mut own, seated) =
            (self.folder.own_agencies(&self.world), self.world.edition().seated_agencies());
        own.retain(|agency| seated.contains(agency));
        own
    }
}

/// Says what a founding holds and what it lacks. Returns whether enough agencies have signed it.
fn describe(world: &World, file: &FoundingFile) -> Result<bool> {
    let (founding, signatures) = (file.founding(), &file.signed.signatures);
    say(format!(
        "founding {:.16} of {}: tick {}, {} changes of the clock, {} amendments, a lease of {} s",
        founding.hash(),
        utc(founding.founded_us),
        founding.reached,
        founding.agreed(world).number(),
        founding.enacted(),
        founding.lease_s
    ))?;
    let Err(ScheduleError::Unsigned { needed, .. }) = file.signed.check(world) else {
        return Ok(true);
    };
    say(match file.unsurveyed(world) {
        Some((region, servers)) => {
            format!(
                "Pass it on: region {region} still needs the disks of some of servers {}.",
                listed(servers)
            )
        }
        None => format!(
            "{} of {needed} agencies have signed it. Pass it on, for --sign.",
            signatures.count()
        ),
    })?;
    Ok(false)
}
