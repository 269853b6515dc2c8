//! `baton recorders`: list the named recorders, consent to one, or drop one.

use std::{
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use baton_client::Client;
use baton_console::OutcomeUnknown;
use baton_protocol::{Filing, ListedRecorder, Recorders};

use super::record::HOLD_S;
use crate::{
    connection::{Connection, agency_named},
    output::{Output, remark},
    view::RecordersView,
};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// List the recorders for which the servers keep ticks, consent to one, or drop one
#[derive(clap::Args)]
#[command(after_help = "\
Example, in which three of four agencies name the fire service's recorder:
  baton record kept --world fire      # asks for the name fire/kept, and ends
  baton recorders approve fire/kept --world police
  baton recorders approve fire/kept --world health
  baton record kept --world fire

The servers keep every tick until a named recorder of its region has it. If none of some region's
keeps up, the world is held. So name the recorders of more than one agency.")]
pub struct RecordersCommand {
    #[command(subcommand)]
    step: Option<Step>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Consent to a recorder. It is named once over two thirds of the voting agencies have
    Approve {
        #[arg(value_name = "AGENCY/NAME")]
        recorder: String,
        /// The longest hold to consent to. Your servers need room for that much of the exercise
        #[arg(long, value_name = "SECONDS", default_value_t = HOLD_S)]
        hold: u32,
    },
    /// Stop keeping ticks for a recorder. That takes its own agency, or as many as it takes to name it
    Drop {
        #[arg(value_name = "AGENCY/NAME")]
        recorder: String,
    },
}

impl RecordersCommand {
    pub fn run(self) -> Result<ExitCode> {
        let client = self.connection.open()?;
        client.await_council(self.connection.timeout)?;
        match &self.step {
            Some(Step::Approve { recorder, hold }) => {
                let terms = find(&client, recorder)?.terms;
                ensure!(
                    terms.hold_s <= *hold,
                    "{recorder} would have the servers keep up to {0} s of the exercise. If yours \
                     have room for that, add `--hold {0}`",
                    terms.hold_s
                );
                let listed = self.file(&client, Filing::Name(terms))?;
                listed.with_context(|| format!("{recorder} has just been dropped"))?;
            }
            Some(Step::Drop { recorder }) => {
                let id = find(&client, recorder)?.terms.id();
                if self.file(&client, Filing::Drop(id))?.is_some() {
                    let needed = Recorders::consents_needed(client.world().edition());
                    remark(format!(
                        "It is dropped once its own agency, or {needed} voting agencies, have run this."
                    ));
                }
            }
            None => {}
        }
        let (world, clock) = (client.world(), client.clock());
        self.output.show(&RecordersView::new(world, clock.entry(world), client.time().tick))?;
        Ok(ExitCode::SUCCESS)
    }

    /// Signs it with our keys, and returns what the council lists of its recorder once it has taken that in.
    fn file(&self, client: &Client, filing: Filing) -> Result<Option<ListedRecorder>> {
        let (world, deadline) = (client.world(), Instant::now() + self.connection.timeout);
        let signed = filing.signed(world, &self.connection.identity.agency_keys()?);
        loop {
            let clock = client.clock();
            if !clock.entry(world).is_changed_by(world, &signed) {
                let mut listed = clock.entry(world).annex.recorders.listed().iter();
                return Ok(listed.find(|it| it.terms.id() == signed.filing.recorder()).cloned());
            }
            let doubt =
                "the control plane has not taken it in yet, and still may: see `baton recorders`";
            ensure!(Instant::now() < deadline, OutcomeUnknown(doubt.into()));
            client.file(signed.clone());
            thread::sleep(ASK_AGAIN_AFTER);
        }
    }
}

fn find(client: &Client, recorder: &str) -> Result<ListedRecorder> {
    let (world, clock) = (client.world(), client.clock());
    let (agency, name) =
        recorder.split_once('/').context("expected AGENCY/NAME, such as fire/kept")?;
    let listed = clock.entry(world).annex.recorders.find(agency_named(world, agency)?, name);
    listed
        .cloned()
        .with_context(|| format!("there is no recorder {recorder}: `baton recorders` lists them"))
}
