//! `baton amend`: draft a change of the members, sign it, and have it enacted.

mod drafting;
mod keys;
mod progress;
mod proposals;
mod wording;

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use baton_amend::{
    Change, Conditions, Progress, REFUSED, Reviewed, Submitter, check_addresses, check_allowances,
    fit_allowances, open_petitions, review,
};
use baton_client::{Client, Report};
use baton_console::OutcomeUnknown;
use baton_protocol::*;
use baton_setup::{Card, Draft};
use drafting::Drafting;
use progress::ProgressView;
use proposals::Proposal;
use wording::Wording;

use crate::{
    connection::{Connection, agency_with},
    output::{Output, exit_code, remark},
};

/// Change the agencies, their quotas, the servers or the groups while the world runs
#[derive(clap::Args)]
#[command(after_help = "\
Example, in which three of four agencies agree to let a fifth join:
  baton amend propose admit parks.card.toml --world fire
  baton amend approve --world police
  baton amend approve --world health

To sign on a machine that cannot reach the servers, pass a file with draft, sign and submit.
docs/amending.md has each procedure.")]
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
    /// Draft a change, sign it, and leave it with the control plane for the others to approve
    Propose {
        #[command(subcommand)]
        what: Drafting,
    },
    /// Say what each proposal does, and who has still to sign it
    List,
    /// Show a proposal, and sign it. The signature that completes it also submits it
    Approve {
        /// Sign this one, and do not ask
        id: Option<String>,
        #[command(flatten)]
        signing: Signing,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// Write a new reconfiguration to a file
    Draft {
        file: PathBuf,
        #[command(subcommand)]
        what: Drafting,
    },
    /// Say what a reconfiguration does, and who has still to sign it
    Show { file: PathBuf },
    /// Show a reconfiguration, and add your agency's signature to its file
    Sign {
        file: PathBuf,
        #[command(flatten)]
        signing: Signing,
    },
    /// Have a reconfiguration enacted, and wait until every group has made the change
    ///
    /// Exits with 2 if it is refused, and with 3 if it may yet be enacted, by this submission or
    /// by an earlier one from the same folder.
    Submit {
        /// The signed file, or several copies of it that different agencies have signed
        #[arg(required = true)]
        files: Vec<PathBuf>,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// Fetch the reconfigurations into the world's folder, and say how far the groups have got with them
    ///
    /// Exits with 1 until every group has made every change.
    Status,
}

#[derive(clap::Args)]
struct Signing {
    // This lets an agency draft on one machine and sign on another, a gain that was not
    // measured. It is off because the check stops another agency from getting a second seat by
    // slipping its key into our draft. Turn it on only after comparing the key that is shown
    // with our own. See journal/bugs/M33-signing-for-a-strangers-key.md.
    /// Sign though it gives you, or a server in your name, a key that is not in your folder
    #[arg(long)]
    key_elsewhere: bool,
}

#[derive(clap::Args)]
struct Waiting {
    // This saves the wait for every group to make the change, which was not measured. It is off
    // because success then no longer says that the groups are whole. Turn it on when they
    // cannot finish until you do something more, such as starting a server at its new address.
    // See journal/bugs/M111-submit-waits-for-a-silent-server.md.
    /// End as soon as it is enacted
    #[arg(long)]
    no_wait: bool,
}

impl Amend {
    pub fn run(self) -> Result<ExitCode> {
        match &self.step {
            Step::Propose { what } => {
                let client = self.connection.open()?;
                let mut draft = self.draft(&client, what)?;
                self.sign(client.world(), &mut draft, &Signing { key_elsewhere: false })?;
                self.leave(&client, draft)?;
                remark("Each other agency signs it with `baton amend approve`.");
            }
            Step::List => {
                let client = self.connection.open()?;
                let open = proposals::standing(client.world(), self.proposals(&client, None)?);
                if open.is_empty() {
                    remark("No proposal waits for signatures.");
                }
                for draft in open {
                    self.output.show(&Proposal::new(client.world(), &draft)?)?;
                }
            }
            Step::Approve { id, signing, waiting } => {
                self.approve(id.as_deref(), signing, waiting)?
            }
            Step::Draft { file, what } => {
                let client = self.connection.open()?;
                let draft = self.draft(&client, what)?;
                let wording = Wording::new(client.world(), &draft)?;
                draft.create(file)?;
                self.output.show(&wording)?;
            }
            Step::Show { file } => {
                let (world, draft) = self.read(file)?;
                self.output.show(&Wording::new(&world, &draft)?)?;
            }
            Step::Sign { file, signing } => {
                let (world, mut draft) = self.read(file)?;
                self.sign(&world, &mut draft, signing)?;
                draft.rewrite(file)?;
                self.output.show(&Wording::new(&world, &draft)?)?;
            }
            Step::Submit { files, waiting } => {
                let (_, mut draft) = self.read(&files[0])?;
                for file in &files[1..] {
                    let (_, copy) = self.read(file)?;
                    ensure!(
                        copy.id() == draft.id(),
                        "{} is another reconfiguration",
                        file.display()
                    );
                    draft.merge(copy);
                }
                self.submit(&self.connection.open()?, &draft, waiting)?;
            }
            Step::Status => {
                let client = self.connection.open()?;
                let progress = Progress::of(&client, &self.survey(&client)?);
                self.output.show(&ProgressView::new(client.world(), progress.clone()))?;
                return Ok(exit_code(progress.is_whole));
            }
        }
        Ok(ExitCode::SUCCESS)
    }

    /// Asks every server how it is, and keeps any amendments that they tell of.
    fn survey(&self, client: &Client) -> Result<Vec<(ServerId, Option<Report>)>> {
        let reports =
            Submitter { client, folder: None, timeout: self.connection.timeout }.survey()?;
        self.connection.folder()?.write_amendments(client.world())?;
        Ok(reports)
    }

    fn draft(&self, client: &Client, what: &Drafting) -> Result<Draft> {
        let (world, reports) = (client.world(), self.survey(client)?);
        let change = what.change(world, &self.connection.folder()?)?;
        let conditions = Conditions::new(world, client.clock().entry(world), &reports);
        let mut draft = change.draft(world, &conditions)?;
        if matches!(change, Change::Expel { .. }) {
            draft = fit_allowances(world, &draft.amendment, || self.cards())?;
        }
        check_addresses(world, &draft, &reports).context(REFUSED)?;
        self.check_links(world, &draft)?;
        Ok(draft)
    }

    /// By the cards in our folder, since links are no part of the world.
    fn check_links(&self, world: &World, draft: &Draft) -> Result<()> {
        let check =
            |it: &Reviewed| check_allowances(world, (&it.before, &it.after), || self.cards());
        review(world, draft)?.iter().try_for_each(check).context(REFUSED)
    }

    fn cards(&self) -> Result<Vec<Card>> {
        let files = self.connection.folder()?.card_files()?;
        Ok(files.iter().map(|path| Card::read(path)).collect::<Result<_, _>>()?)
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

    fn sign(&self, world: &World, draft: &mut Draft, signing: &Signing) -> Result<()> {
        let ((known, key), folder) = (self.connection.credentials()?, self.connection.folder()?);
        let agency = agency_with(&known, &key)?;
        for step in review(world, draft)?.iter().filter(|_| !signing.key_elsewhere) {
            keys::check_own_keys(world, &folder, step, agency)?;
        }
        ensure!(
            !known.edition().has_changed_key(agency, draft.amendment.amends),
            "it is older than our key, so it is enacted or must be drafted again"
        );
        self.check_links(world, draft)?;
        draft.sign(world, agency, &key);
        Ok(())
    }

    fn proposals(&self, client: &Client, to_leave: Option<&Draft>) -> Result<Vec<Draft>> {
        // A proposal can be judged only by the edition that it amends.
        client
            .confirm_time(&Vec::from_iter(client.world().region_ids()), self.connection.timeout)
            .wait()?;
        let to_leave = to_leave.map(|draft| Arc::new(draft.to_petition()));
        Ok(open_petitions(
            client.world(),
            &client.petitions(to_leave, self.connection.timeout).wait()?,
        ))
    }

    /// Leaves a draft with the council. If it is then complete, with what others have signed meanwhile,
    /// it is returned.
    fn leave(&self, client: &Client, mut draft: Draft) -> Result<Option<Draft>> {
        let mut leave = || -> Result<bool> {
            let (open, id) = (self.proposals(client, Some(&draft))?, draft.id());
            open.into_iter().filter(|it| it.id() == id).for_each(|copy| draft.merge(copy));
            let proposal = Proposal::new(client.world(), &draft)?;
            if proposal.wording.is_carried() {
                // Any agency can now have it enacted, whatever becomes of our own try.
                self.connection.folder()?.mark_submitted(&draft.amendment)?;
            }
            self.output.show(&proposal)?;
            Ok(proposal.wording.is_carried())
        };
        let doubt = OutcomeUnknown("our signature may have reached the control plane".into());
        Ok(leave().context(doubt)?.then_some(draft))
    }

    fn approve(&self, id: Option<&str>, signing: &Signing, waiting: &Waiting) -> Result<()> {
        let client = self.connection.open()?;
        let open = self.proposals(&client, None)?;
        let mut draft = match id {
            Some(id) => proposals::with_id(open, id)?,
            None => proposals::by_asking(client.world(), open)?,
        };
        self.sign(client.world(), &mut draft, signing)?;
        self.leave(&client, draft)?.map_or(Ok(()), |draft| self.submit(&client, &draft, waiting))
    }

    fn submit(&self, client: &Client, draft: &Draft, waiting: &Waiting) -> Result<()> {
        let (world, folder) = (client.world(), self.connection.folder()?);
        if draft.sequel.is_some() {
            review(world, draft)?
                .into_iter()
                .find_map(|it| it.lack)
                .map_or(Ok(()), Err)
                .context(REFUSED)?;
        }
        let submitter =
            Submitter { client, folder: Some(&folder), timeout: self.connection.timeout };
        let mut shown = None;
        let mut show = |progress: &Progress| {
            if shown.replace(progress.clone()).as_ref() != Some(progress) {
                self.output.show(&ProgressView::new(world, progress.clone()))?;
            }
            Ok(())
        };
        submitter.enact(draft, &mut show)?;
        let mut follow = || {
            folder.write_amendments(world)?;
            if waiting.no_wait {
                return show(&submitter.glance(draft)?);
            }
            submitter.follow(draft, &mut show)?;
            // Each new server's claim is a further amendment.
            Ok(folder.write_amendments(world)?)
        };
        follow()
            .context(OutcomeUnknown("it is enacted: see `baton amend status` for the rest".into()))
    }
}
