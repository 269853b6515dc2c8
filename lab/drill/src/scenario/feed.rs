//! The `[[feed]]` table: an outside simulator that moves one crowd.

use serde::Deserialize;

use super::Scenario;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Feed {
    pub crowd: String,
    pub every_s: f64,
    // This shows what a simulator's step costs. It is off because trackers do not report in step.
    // Turn it on when the feed stands for a simulator. No journal entry discusses the default.
    /// All report in one tick. Otherwise they are spread evenly.
    #[serde(default)]
    pub together: bool,
    #[serde(default)]
    pub tolerance_m: f64,
}

impl Scenario {
    /// Such a crowd is not in the genesis. Baton learns of it only through position reports.
    pub fn is_fed(&self, crowd: &str) -> bool {
        self.feeds.iter().any(|feed| feed.crowd == crowd)
    }
}
