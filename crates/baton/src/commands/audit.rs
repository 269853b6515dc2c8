//! `baton audit`.

use std::{fmt, process::ExitCode};

use anyhow::Result;
use baton_audit::{CommandCounts, Findings, HandoffCounts, audit_recording};
use baton_protocol::Hash;
use serde::Serialize;

use crate::{
    output::{Output, exit_code, listed},
    recording_path::{RecordingPath, cut_short_note},
};

/// Check a recording against every promise, trusting only the world file
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton-lab run scenarios/small.toml --record kept && baton audit kept
  baton record kept --world town --until 2400 && baton audit kept --world town

Exits with 0 if every promise held, 1 if one broke, and 2 if the recording cannot be read.")]
pub struct Audit {
    #[command(flatten)]
    recording: RecordingPath,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Audited {
    world: Hash,
    #[serde(flatten)]
    findings: Findings,
}

impl Audit {
    pub fn run(self) -> Result<ExitCode> {
        let world = self.recording.world()?;
        let audited = Audited {
            world: world.id(),
            findings: audit_recording(world, &self.recording.folder)?,
        };
        self.output.show(&audited)?;
        Ok(exit_code(audited.findings.ok))
    }
}

impl fmt::Display for Audited {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { world, findings } = self;
        let Findings { start_tick, ticks_checked, entities, checkpoints, snapshots, .. } = findings;
        let HandoffCounts { done, refused, abandoned, open_at_end, .. } = findings.handoffs;
        let CommandCounts { acknowledged, rejected, unanswered, lost, .. } = findings.commands.sent;
        writeln!(f, "world\t{world}")?;
        writeln!(f, "checked\t{ticks_checked} ticks after tick {start_tick}, {entities} entities")?;
        writeln!(f, "\t{} checkpoints, {} snapshots", checkpoints.checked, snapshots.checked)?;
        writeln!(
            f,
            "handoffs\t{done} done, {refused} refused, {abandoned} abandoned, {open_at_end} open"
        )?;
        write!(f, "commands\t{acknowledged} acknowledged, {rejected} rejected, ")?;
        writeln!(f, "{unanswered} unanswered, {lost} lost")?;
        for (agency, count) in &findings.reused_ids {
            write!(f, "reused ids\t{count} of agency {agency}: unless it signed different ")?;
            writeln!(f, "commands under one id, its commands were replayed")?;
        }
        for proof in &findings.evidence {
            let culprits = proof.servers.iter().zip(&proof.agencies);
            let culprits =
                listed(culprits.map(|(server, agency)| format!("server {server} ({agency})")));
            writeln!(f, "evidence\t{} in region {}: {culprits}", proof.offence, proof.region)?;
        }
        findings.violations.iter().try_for_each(|violation| writeln!(f, "BROKEN\t{violation}"))?;
        if findings.cut_short {
            write!(f, "\n{}", cut_short_note(findings.unread_bytes))?;
        }
        if findings.ok {
            return writeln!(f, "\nEvery promise held.");
        }
        writeln!(f, "\nPromises were broken: {} violations.", findings.violation_count)
    }
}
