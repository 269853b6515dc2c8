//! How the position reports of outside simulators went.

use std::{fmt, ops::AddAssign};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use super::Latency;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct FeedReport {
    pub reports: ReportCounts,
    pub report_ms: Latency,
    /// Its percentiles are metres.
    pub position_error_m: Latency,
}

/// Of the timed part. The four in the middle add up to `offered`.
#[derive(Clone, Copy, Debug, Default, Serialize, BorshSerialize, BorshDeserialize)]
pub struct ReportCounts {
    pub offered: u64,
    pub left_out: u64,
    pub superseded: u64,
    pub applied: u64,
    pub failed: u64,
    /// Of those that were applied.
    pub per_s: f64,
}

impl AddAssign for ReportCounts {
    fn add_assign(&mut self, other: Self) {
        self.offered += other.offered;
        self.left_out += other.left_out;
        self.superseded += other.superseded;
        self.applied += other.applied;
        self.failed += other.failed;
        self.per_s += other.per_s;
    }
}

/// Nothing, for a run with no feed.
impl fmt::Display for FeedReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ReportCounts { offered, left_out, superseded, applied, failed, per_s } = self.reports;
        let Latency { p50: Some(p50), p99: Some(p99), max: Some(max), .. } = self.position_error_m
        else {
            return Ok(());
        };
        write!(f, "reports    {offered} offered, {applied} applied ({per_s:.0} a second), ")?;
        writeln!(f, "{left_out} left out, {superseded} superseded, {failed} failed")?;
        writeln!(f, "positions  off by {p50:.3} m at p50, {p99:.1} at p99 and {max:.1} at most")
    }
}
