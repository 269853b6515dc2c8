//! What a recorder says at its end, and whether it has all that was asked for.

use std::{fmt, process::ExitCode};

use anyhow::{Result, bail};
use baton_audit::Span;
use baton_console::OutcomeUnknown;
use baton_protocol::Tick;
use serde::Serialize;

use super::place_file::Place;
use crate::output::exit_code;

#[derive(Serialize)]
pub struct Recorded {
    /// The first and the last tick that every region has.
    pub ticks: Option<[Tick; 2]>,
    /// Whether the ticks up to `--until` are in parts that have left the folder.
    pub archived: bool,
    pub evidence: usize,
    /// Those that this run has left or found, counted by region.
    pub gaps: u64,
}

impl Recorded {
    /// `asked` is from `--from` to `--until`, if that was given.
    pub fn exit_code(
        &self,
        asked: Option<Span>,
        has_ended: bool,
        place: &Place,
    ) -> Result<ExitCode> {
        let has_any = self.ticks.is_some() || self.archived;
        let gaps = (self.gaps > 0).then(|| "it has left gaps, which `baton audit` lists".into());
        let lack = asked.filter(|_| has_any).and_then(|asked| lack(asked, has_ended, place));
        match gaps.or(lack) {
            Some(problem) => bail!(OutcomeUnknown(problem)),
            None => Ok(exit_code(has_any)),
        }
    }
}

fn lack(Span { start, end }: Span, has_ended: bool, place: &Place) -> Option<String> {
    let checkpoints = place.lacking.iter().filter(|(_, tick)| *tick <= end).count();
    let began = place.began.or(place.skipped.values().copied().max());
    match began.filter(|began| *began > start) {
        Some(began) if began > end => Some(format!(
            "the servers no longer have tick {end}, so only later ones are recorded"
        )),
        Some(began) => Some(format!(
            "it begins only at tick {began}, and not at {start}. If that will do, give --from {began}"
        )),
        None if !has_ended => Some(format!("it was stopped before tick {end}")),
        None => (checkpoints > 0).then(|| {
            format!("it has every tick, but lacks {checkpoints} checkpoints. Run this again to try for those")
        }),
    }
}

impl fmt::Display for Recorded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.ticks {
            _ if self.archived => write!(f, "its last ticks are in parts that have been moved")?,
            Some([first, last]) => write!(f, "ticks {first} to {last} are recorded")?,
            None => write!(f, "no tick is recorded in every region")?,
        }
        if self.gaps > 0 {
            write!(f, ", but for gaps")?;
        }
        writeln!(f, ", with {} proofs of misbehaviour", self.evidence)
    }
}

#[test]
fn a_late_beginning_an_early_stop_and_a_missing_checkpoint_are_each_a_lack() {
    let asked = Span { start: Tick(100), end: Tick(900) };
    let place = |began, checkpoint| Place {
        began: Some(Tick(began)),
        lacking: [(Default::default(), Tick(checkpoint))].into(),
        ..Place::default()
    };
    assert_eq!(lack(asked, true, &place(100, 1_000)), None);
    assert!(lack(asked, true, &place(200, 1_000)).unwrap().contains("--from 200"));
    assert!(lack(asked, true, &place(950, 1_000)).unwrap().contains("no longer have tick 900"));
    assert!(lack(asked, false, &place(0, 1_000)).unwrap().contains("stopped before"));
    assert!(lack(asked, true, &place(0, 800)).unwrap().contains("lacks 1 checkpoints"));
}
