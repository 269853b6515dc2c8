//! `baton amend`: draft a change of the members, sign it, and submit it.

mod drafting;
mod progress;
mod wording;

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use baton_client::{Client, Report};
use baton_console::OutcomeUnknown;
use baton_protocol::*;
use baton_setup::Draft;
use drafting::{Drafting, check_own_keys};
use progress::Progress;
use wording::Wording;

use crate::{
    connection::{Connection, agency_with},
    output::{Output, exit_code},
};

const GLANCE: Duration = Duration::from_millis(250);
/// A group that has a quorum commits a block well within this time.
const BLOCK_PATIENCE: Duration = Duration::from_secs(3);
/// A sound server on an ordinary link answers well within this time.
const BRIEF_SURVEY: Duration = Duration::from_secs(2);

/// Change the servers and their seats while the world runs
#[derive(clap::Args)]
#[command(after_help = "\
Example, in which fire replaces its server 7 and police agrees:
  baton amend draft new.toml replace 7 --address c.fire.example:7400 --world fire
  baton amend sign new.toml --world fire
  baton amend sign new.toml --world police
  baton amend submit new.toml --world fire

Only the file goes from agency to agency. docs/operating.md has each procedure.")]
pub struct Amend {
    #[command(subcommand)]
    step: Step,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Write a new amendment to a file
    Draft {
        file: PathBuf,
        #[command(subcommand)]
        what: Drafting,
    },
    /// Say what an amendment does, and who has still to sign it
    Show { file: PathBuf },
    /// Show an amendment, and add your agency's signature to its file
    Sign {
        file: PathBuf,
        // This lets an agency draft on one machine and sign on another, a gain that was not
        // measured. It is off because the check stops another agency from getting a second seat by
        // slipping its key into our draft. Turn it on only after comparing the key that is shown
        // with our own. See journal/bugs/M33-signing-for-a-strangers-key.md.
        /// Sign though it adds a server in your name whose key is not in your folder
        #[arg(long)]
        key_elsewhere: bool,
    },
    /// Have an amendment enacted, and wait until every group has made the change
    ///
    /// Exits with 2 if it is refused, and with 3 if it may yet be enacted, by this submission or
    /// by an earlier one from the same folder.
    Submit {
        /// The signed file, or several copies of it that different agencies have signed
        #[arg(required = true)]
        files: Vec<PathBuf>,
        // This saves the wait for every group to make the change, which was not measured. It is off
        // because success then no longer says that the groups are whole. Turn it on when they
        // cannot finish until you do something more, such as starting a server at its new address.
        // See journal/bugs/M111-submit-waits-for-a-silent-server.md.
        /// End as soon as it is enacted
        #[arg(long)]
        no_wait: bool,
    },
    /// Fetch the amendments into the world's folder, and say how far the groups have got with them
    ///
    /// Exits with 1 until every group has made every change.
    Status,
}

type Reports = [(ServerId, Option<Report>)];

impl Amend {
    pub fn run(self) -> Result<ExitCode> {
        match &self.step {
            Step::Draft { file, what } => {
                let client = self.connection.open()?;
                let reports = self.survey(&client)?;
                let (world, folder) = (client.world(), self.connection.folder()?);
                let draft = Draft::new(what.amendment(world, &folder, &reports)?);
                let wording = Wording::new(world, &draft)?;
                draft.create(file)?;
                self.output.show(&wording)?;
            }
            Step::Show { file } => {
                let (world, draft) = self.read(file)?;
                self.output.show(&Wording::new(&world, &draft)?)?;
            }
            Step::Sign { file, key_elsewhere } => self.sign(file, *key_elsewhere)?,
            Step::Submit { files, no_wait } => self.submit(files, *no_wait)?,
            Step::Status => {
                let client = self.connection.open()?;
                let progress = Progress::new(client.world(), &self.survey(&client)?);
                self.output.show(&progress)?;
                return Ok(exit_code(progress.is_whole));
            }
        }
        Ok(ExitCode::SUCCESS)
    }

    /// Asks every server how it is, and keeps any amendments that they tell of.
    fn survey(&self, client: &Client) -> Result<Vec<(ServerId, Option<Report>)>> {
        let reports = client.survey(self.connection.timeout)?;
        ensure!(reports.iter().any(|(_, report)| report.is_some()), "no server answers");
        self.connection.folder()?.write_amendments(client.world())?;
        Ok(reports)
    }

    /// The same, but it does not wait for a few silent servers if the amendment can do without them.
    fn survey_for(
        &self,
        client: &Client,
        amendment: &Amendment,
    ) -> Result<Vec<(ServerId, Option<Report>)>> {
        let (world, mut patience) = (client.world(), BRIEF_SURVEY);
        while 2 * patience < self.connection.timeout {
            let reports = client.survey(patience)?;
            if reports.iter().filter(|(_, report)| report.is_none()).count() <= world.f()
                && progress::check_quorums(world, amendment, &reports, |_| None).is_ok()
            {
                self.connection.folder()?.write_amendments(world)?;
                return Ok(reports);
            }
            patience *= 2;
        }
        self.survey(client)
    }

    /// It needs the servers only if the folder lacks the edition that the draft amends.
    fn read(&self, file: &Path) -> Result<(Arc<World>, Draft)> {
        let (mut draft, mut world) = (Draft::read(file)?, self.connection.identity.world()?.0);
        if draft.amendment.amends > world.edition().id() {
            let client = self.connection.open()?;
            self.survey(&client)?;
            world = client.world().clone();
        }
        draft.keep_true_seals(&world);
        Ok((world, draft))
    }

    fn sign(&self, file: &Path, is_key_elsewhere: bool) -> Result<()> {
        let (world, mut draft) = self.read(file)?;
        let (_, key) = self.connection.credentials()?;
        let agency = agency_with(&world, &key)?;
        draft.seals.insert(agency, draft.amendment.seal(&world, &key));
        let wording = Wording::new(&world, &draft)?;
        if !is_key_elsewhere {
            check_own_keys(&world, &self.connection.folder()?, &draft.amendment, agency)?;
        }
        draft.rewrite(file)?;
        self.output.show(&wording)?;
        Ok(())
    }

    fn submit(&self, files: &[PathBuf], no_wait: bool) -> Result<()> {
        let (_, mut draft) = self.read(&files[0])?;
        for file in &files[1..] {
            let (_, copy) = self.read(file)?;
            ensure!(copy.amendment == draft.amendment, "{} is another amendment", file.display());
            draft.seals.extend(copy.seals);
        }
        let (client, amendment) = (self.connection.open()?, draft.amendment.clone());
        let (world, folder) = (client.world(), self.connection.folder()?);
        let made = || world.edition_named(amendment.number()).map(Edition::hash);
        let send = || {
            let reports = self.survey_for(&client, &amendment)?;
            if made().is_none() {
                let bill = self.bill(&client, draft, &reports).context(REFUSED)?;
                Verifier::new(world.clone()).bill(&bill).context(REFUSED)?;
                folder.mark_submitted(&amendment)?;
                client.submit_bill(Arc::new(bill)).context(REFUSED)?;
            }
            anyhow::Ok(())
        };
        // Once an amendment has its number, as another agency may have seen to, that is the answer.
        if let (Err(error), None) = (send(), made()) {
            let doubt = "it was submitted before, and may yet be enacted, but is not sent again";
            let was_submitted = folder.was_submitted(&amendment)?;
            return Err(if was_submitted {
                error.context(OutcomeUnknown(doubt.into()))
            } else {
                error
            });
        }
        let deadline = Instant::now() + self.connection.timeout;
        while made().is_none() {
            ensure!(
                Instant::now() < deadline,
                OutcomeUnknown(
                    "the council has not enacted it yet, as it cannot without a quorum, or while it waits \
                     for the last one's newcomer. It still may: see `baton amend status`, and submit it again"
                        .into()
                )
            );
            thread::sleep(GLANCE / 10);
        }
        ensure!(
            made() == Some(amendment.hash()),
            "another amendment was enacted first, so this one must be drafted and signed again"
        );
        let doubt =
            || OutcomeUnknown("it is enacted: see `baton amend status` for the rest".into());
        self.follow(&client, no_wait).with_context(doubt)
    }

    /// Keeps an enacted amendment, and shows how far the groups have got with it.
    fn follow(&self, client: &Client, no_wait: bool) -> Result<()> {
        let world = client.world();
        self.connection.folder()?.write_amendments(world)?;
        let (mut shown, timeout) = (None, self.connection.timeout);
        let timeout = if no_wait { timeout.min(BRIEF_SURVEY) } else { timeout };
        loop {
            // It is enacted, so we wait on even if no server answers for now.
            let progress = Progress::new(world, &client.survey(timeout)?);
            if shown.as_ref() != Some(&progress) {
                self.output.show(&progress)?;
            }
            if progress.is_whole || no_wait {
                return Ok(());
            }
            shown = Some(progress);
            thread::sleep(GLANCE);
        }
    }

    /// Checks that the groups can make the change now, and fetches the proofs that the council needs.
    fn bill(&self, client: &Client, draft: Draft, reports: &Reports) -> Result<Bill> {
        let (world, amendment) = (client.world(), &draft.amendment);
        amendment.check_signers(world, &draft.seals.keys().copied().collect())?;
        let commits = |region| {
            let blocks = client.subscribe(region, None).ok()?;
            // The first block of a stream may be the last before a halt.
            blocks.next(BLOCK_PATIENCE).ok()?;
            Some(blocks.next(BLOCK_PATIENCE).ok()?.header().edition)
        };
        progress::check_quorums(world, amendment, reports, commits)?;
        let closing = |region| {
            let block = client.subscribe(region, None)?.next(self.connection.timeout)?;
            Ok(block.certified.commit.clone())
        };
        let closings = amendment.closings_needed(world.edition()).into_iter().map(closing);
        Ok(draft.clone().into_bill(closings.collect::<Result<_>>()?))
    }
}

const REFUSED: &str = "the amendment is refused";
