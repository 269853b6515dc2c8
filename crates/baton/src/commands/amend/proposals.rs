//! The drafts that wait at the council for signatures, and how an operator picks one.

use std::{fmt, io};

use anyhow::{Context, Result, bail, ensure};
use baton_amend::why_void;
use baton_protocol::World;
use baton_setup::Draft;
use serde::Serialize;

use super::wording::Wording;
use crate::output::remark;

/// With fewer digits of the hash, whoever proposes could make two drafts with one id.
const ID_DIGITS: usize = 40;

#[derive(Serialize)]
pub struct Proposal {
    id: String,
    #[serde(flatten)]
    pub wording: Wording,
}

impl Proposal {
    pub fn new(world: &World, draft: &Draft) -> Result<Self> {
        Ok(Self { id: format!("{:.ID_DIGITS$}", draft.id()), wording: Wording::new(world, draft)? })
    }
}

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Proposal {}\n{}", self.id, self.wording)
    }
}

/// Leaves out those that are void, and says why they are.
pub fn standing(world: &World, mut open: Vec<Draft>) -> Vec<Draft> {
    let tell = |draft: &Draft, why| remark(format!("Proposal {:.ID_DIGITS$}: {why}.", draft.id()));
    open.retain(|draft| why_void(world, draft).map(|why| tell(draft, why)).is_none());
    open
}

pub fn with_id(open: Vec<Draft>, id: &str) -> Result<Draft> {
    ensure!(id.len() >= ID_DIGITS, "a proposal's id has {ID_DIGITS} digits");
    let id = id.to_ascii_lowercase();
    open.into_iter().find(|it| it.id().to_string().starts_with(&id)).context(
        "the control plane has no such proposal. It may be enacted, or another may have taken its number, or \
         the control plane's servers may have restarted: see `baton amend list` and `baton amend status`",
    )
}

/// Shows each in turn, until the operator says yes to one.
pub fn by_asking(world: &World, open: Vec<Draft>) -> Result<Draft> {
    let open = standing(world, open);
    ensure!(!open.is_empty(), "no proposal waits for signatures");
    for draft in open {
        remark(format!("{}Sign it? Type yes or no.", Proposal::new(world, &draft)?));
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        if ["y", "yes"].contains(&&*answer.trim().to_lowercase()) {
            return Ok(draft);
        }
    }
    bail!("nothing was signed")
}
