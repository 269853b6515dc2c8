//! `baton-lab simulate`.

use std::{collections::BTreeMap, fmt, num::NonZeroUsize, ops::Range, process::ExitCode, thread};

use anyhow::{Result, ensure};
use baton_protocol::Hash;
use baton_simulator::{Failure, LinkSizes, MIXED_NUMBERS, mixed_seed, sweep};
use serde::Serialize;
use tracing::subscriber::{NoSubscriber, with_default};

use crate::output::{Output, exit_code, listed};

/// Run servers and clients on a simulated network, disks and clocks, under faults that a seed draws
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton-lab simulate --seeds 0..1000
  baton-lab simulate --seeds 0..1000 --mixed
  baton-lab simulate --seed 7 --log debug

Exits with 0 if every seed passed, and 1 if one failed or needed a larger link.")]
pub struct Simulate {
    /// One seed, with its logs
    #[arg(long, required_unless_present = "seeds", conflicts_with = "seeds")]
    seed: Option<u64>,
    /// The seeds from A up to, but not including, B
    #[arg(long, value_name = "A..B", value_parser = range)]
    seeds: Option<Range<u64>>,
    /// Spread the seeds over every kind, by adding to each number the kinds that it draws
    #[arg(long, conflicts_with = "seed")]
    mixed: bool,
    /// How many seeds to run at once [default: one for each core]
    #[arg(long, short)]
    jobs: Option<NonZeroUsize>,
    // This tells a link that is too small from another bug: all 21 listed seeds that still failed
    // passed with it. It is off because a sweep should try small links too. Turn it on to sort a
    // seed that has failed. See "Seeds that still fail" in journal/bugs.md.
    /// Give no agency a smaller link than a world must have, to see if that is why a seed fails
    #[arg(long)]
    demanded_links: bool,
    #[command(flatten)]
    output: Output,
}

fn range(text: &str) -> Result<Range<u64>, &'static str> {
    let range = text.split_once("..").and_then(|(a, b)| Some(a.parse().ok()?..b.parse().ok()?));
    range.filter(|range| !range.is_empty()).ok_or("expected a range such as 0..1000")
}

#[derive(Serialize)]
struct Simulated {
    passed: u64,
    failed: BTreeMap<u64, String>,
    needed_larger_links: Vec<u64>,
    digest: Hash,
    slowest_recovery_ms: u128,
    slowest_seed: u64,
    counts: BTreeMap<String, u64>,
}

impl Simulate {
    pub fn run(self) -> Result<ExitCode> {
        let jobs = self.jobs.map_or_else(thread::available_parallelism, Ok)?;
        let complain = |seed, failure: &Failure| {
            eprintln!("FAILED: {failure}\n  replay it: baton-lab simulate --seed {seed}");
        };
        let sizes = if self.demanded_links { LinkSizes::AsDemanded } else { LinkSizes::AsDrawn };
        let summary = match self.seeds {
            Some(seeds) => {
                let fits = !self.mixed || seeds.end <= MIXED_NUMBERS;
                ensure!(fits, "--mixed takes only numbers below {MIXED_NUMBERS}");
                let seeds = seeds.map(|it| if self.mixed { mixed_seed(it) } else { it });
                with_default(NoSubscriber::new(), || sweep(seeds, sizes, jobs, complain))
            }
            None => sweep(self.seed, sizes, jobs, complain),
        };
        let has_passed = summary.has_passed();
        self.output.show(&Simulated {
            passed: summary.passed,
            failed: summary.failures.iter().map(|(seed, why)| (*seed, why.to_string())).collect(),
            needed_larger_links: summary.overloaded,
            digest: summary.digest,
            slowest_recovery_ms: summary.slowest_recovery.0.as_millis(),
            slowest_seed: summary.slowest_recovery.1,
            counts: summary.tally.counts().collect(),
        })?;
        Ok(exit_code(has_passed))
    }
}

impl fmt::Display for Simulated {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (reached, missed): (Vec<_>, Vec<_>) = self.counts.iter().partition(|(_, n)| **n > 0);
        reached.iter().try_for_each(|(name, count)| writeln!(f, "{name}\t{count}"))?;
        if self.passed > 1 && !missed.is_empty() {
            writeln!(f, "NEVER REACHED\t{}", listed(missed.iter().map(|(name, _)| name)))?;
        }
        writeln!(
            f,
            "slowest recovery\t{} ms, in seed {}",
            self.slowest_recovery_ms, self.slowest_seed
        )?;
        if !self.needed_larger_links.is_empty() {
            writeln!(f, "needed larger links\t{}", listed(&self.needed_larger_links))?;
        }
        writeln!(f, "digest\t{:.16}", self.digest)?;
        writeln!(f, "passed\t{}", self.passed)?;
        if self.failed.is_empty() {
            return Ok(());
        }
        writeln!(f, "FAILED\t{}", listed(self.failed.keys()))
    }
}
