//! `baton audit`.

use std::{fmt, process::ExitCode};

use anyhow::{Result, ensure};
use baton_audit::{
    Breach, CommandCounts, Conviction, Coverage, Findings, HandoffCounts, audit_recording,
};
use baton_console::OutcomeUnknown;
use baton_protocol::Hash;
use serde::Serialize;

use crate::{
    output::{Output, exit_code, listed},
    recording_path::{OpenRecording, RecordingPath, cut_short_note},
    view::EditionView,
};

/// Check a recording against the promises, trusting only your own world file
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton-lab run scenarios/small.toml --record kept && baton audit kept --its-own-world
  baton record kept --world town --until 2400 && baton audit kept --world town

Exits with 0 if all that it checked has held, 1 if a promise broke, 2 if the recording cannot be
read or is of another world, and 3 if no breach is shown but something could not be checked, such as
a gap or a region that is not recorded.")]
pub struct Audit {
    #[command(flatten)]
    recording: RecordingPath,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
pub(super) struct Audited {
    world: Hash,
    /// The newest that the reader's folder or the recording has. Later ones may have retired its keys.
    edition: EditionView,
    is_held_to_an_edition: bool,
    #[serde(flatten)]
    pub findings: Findings,
}

impl Audit {
    pub fn run(self) -> Result<ExitCode> {
        let audited = Audited::of(&self.recording, &self.recording.open()?)?;
        self.output.show(&audited)?;
        let is_open = !audited.findings.ok && !audited.findings.shows_a_breach();
        ensure!(!is_open, OutcomeUnknown("the recording cannot be checked in full".into()));
        Ok(exit_code(audited.findings.ok))
    }
}

impl fmt::Display for Audited {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { world, findings, .. } = self;
        let Findings { start_tick, ticks_checked, entities, checkpoints, snapshots, .. } = findings;
        let HandoffCounts { done, refused, abandoned, open_at_end, .. } = findings.handoffs;
        writeln!(f, "world\t{world}")?;
        writeln!(f, "checked\t{ticks_checked} ticks after tick {start_tick}, {entities} entities")?;
        writeln!(f, "\t{} checkpoints, {} snapshots", checkpoints.checked, snapshots.checked)?;
        writeln!(
            f,
            "handoffs\t{done} done, {refused} refused, {abandoned} abandoned, {open_at_end} open"
        )?;
        self.write_commands(f)?;
        for (agency, count) in &findings.reused_ids {
            write!(f, "reused ids\t{count} of agency {agency}: unless it signed different ")?;
            writeln!(f, "commands under one id, its commands were replayed")?;
        }
        if findings.reports > 0 {
            writeln!(f, "reports\t{} applied", findings.reports)?;
        }
        for (agency, count) in &findings.doubled_keys {
            writeln!(f, "doubled keys\t{count} of agency {agency}, whose own client is at fault")?;
        }
        for proof in &findings.evidence {
            let culprits = proof.servers.iter().zip(&proof.agencies);
            let culprits =
                listed(culprits.map(|(server, agency)| format!("server {server} ({agency})")));
            let Conviction { offence, region, meaning, .. } = proof;
            writeln!(f, "evidence\t{offence} in region {region}: {culprits}; {meaning}")?;
        }
        if findings.lapsed_evidence > 0 {
            write!(
                f,
                "evidence\t{} of a fork or a false block cannot be verified: ",
                findings.lapsed_evidence
            )?;
            writeln!(
                f,
                "its group's members have changed since, so retired keys may have forged it"
            )?;
        }
        for violation in &findings.violations {
            match violation.kind {
                Breach::Uncheckable => writeln!(f, "UNCHECKED\t{}", violation.message)?,
                _ => writeln!(f, "BROKEN\t{violation}")?,
            }
        }
        if findings.cut_short {
            write!(f, "\n{}", cut_short_note(findings.unread_bytes))?;
        }
        self.write_verdict(f)?;
        self.write_scope(f)
    }
}

impl Audited {
    pub(super) fn of(path: &RecordingPath, recording: &OpenRecording) -> Result<Self> {
        let findings = audit_recording(recording.world.clone(), recording.source())?;
        recording.line.erase();
        Ok(Self {
            world: recording.world.id(),
            edition: EditionView::of(recording.world.edition()),
            is_held_to_an_edition: path.is_held_to_an_edition(),
            findings,
        })
    }

    fn write_commands(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Findings { commands, coverage, .. } = &self.findings;
        let CommandCounts { acknowledged, rejected, unanswered, lost, unchecked, .. } =
            commands.sent;
        write!(f, "commands\t{} applied", commands.applied)?;
        if *coverage == Coverage::Complete || commands.sent.offered > 0 {
            write!(f, "; {acknowledged} acknowledged, {rejected} rejected, ")?;
            write!(f, "{unanswered} unanswered, {lost} lost, {unchecked} unchecked")?;
        }
        writeln!(f)
    }

    fn write_verdict(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Findings { ok, start_tick, ticks_checked, coverage, violation_count, .. } =
            &self.findings;
        if self.findings.shows_a_breach() {
            return writeln!(f, "\nPromises were broken: {violation_count} violations.");
        } else if !ok {
            return writeln!(
                f,
                "\nNo promise is shown to have broken, but not all could be checked."
            );
        }
        let ticks = format!("from tick {start_tick} to {}", start_tick.plus(*ticks_checked));
        writeln!(f, "\nThe promises about entities, handoffs and blocks held {ticks}.")?;
        match coverage {
            Coverage::Complete => writeln!(f, "So did those about commands."),
            Coverage::Passive => Ok(()),
        }
    }

    /// What no recording can show, whatever the verdict.
    fn write_scope(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.findings.coverage == Coverage::Passive {
            writeln!(
                f,
                "Not checked: that each command which took effect was sent, and that none which was \
                 acknowledged is lost. A recorder does not see commands being sent, so commands' \
                 origin was not checked."
            )?;
        }
        writeln!(f, "This verdict goes by {}.", self.edition)?;
        if !self.is_held_to_an_edition {
            writeln!(
                f,
                "If the world has been reconfigured since, retired keys could have forged the recording. \
                 For one that somebody else made, give --edition the id that `baton status` prints."
            )?;
        }
        Ok(())
    }
}
