//! The `[[amend]]` table: a change of the members while the world runs.

use serde::Deserialize;

use super::Cell;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Amend {
    pub at_s: f64,
    #[serde(rename = "do")]
    pub change: Change,
    pub who: Option<Subject>,
    /// For [`Change::Admit`].
    pub servers: Option<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    Replace,
    Expel,
    Rekey,
    Move,
    Admit,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    Agency(u16),
    Servers(Vec<u16>),
    Region(Cell),
}
