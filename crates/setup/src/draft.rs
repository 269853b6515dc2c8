//! An amendment in a file, which goes from agency to agency and gathers their signatures.

use std::{collections::BTreeMap, path::Path, sync::Arc};

use baton_protocol::*;
use serde::{Deserialize, Serialize};

use crate::{
    Address, FileError, TomlFile,
    file::{self, Readers},
};

const HEADING: &str = "\
# An amendment to a Baton world. It is public. `baton amend show` says what it does, and a comment
# here could say anything.
";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Draft {
    pub amendment: Hashed<Amendment>,
    /// They have not been checked.
    pub seals: BTreeMap<AgencyId, Seal>,
}

/// Each value is Borsh in hex, so that what is signed is exactly what is in the file.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    amendment: String,
    #[serde(default)]
    signatures: Vec<String>,
}

impl Draft {
    pub fn new(amendment: Amendment) -> Self {
        Self { amendment: Hashed::new(amendment), seals: BTreeMap::new() }
    }

    pub fn read(path: &Path) -> Result<Self, FileError> {
        Self::parse(&TomlFile::read(path)?)
    }

    pub fn parse(file: &TomlFile) -> Result<Self, FileError> {
        let Written { amendment, signatures } = file.parse()?;
        let amendment = hex::decode(amendment).ok().and_then(|bytes| decode(&bytes).ok());
        let amendment: Hashed<Amendment> =
            amendment.ok_or_else(|| file.error_at("amendment", "is damaged"))?;
        // Another agency wrote the addresses, and they end up on our terminal.
        for clause in &amendment.clauses {
            if let Clause::AddServer { address, .. } | Clause::Address { address, .. } = clause {
                let problem = |why| file.error_at("amendment", format_args!("an address {why}"));
                address.parse::<Address>().map_err(problem)?;
            }
        }
        let seal = |text| decode(&hex::decode(text).ok()?).ok();
        let seals = signatures.into_iter().map(seal).collect::<Option<_>>();
        Ok(Self {
            amendment,
            seals: seals.ok_or_else(|| file.error_at("signatures", "one is damaged"))?,
        })
    }

    /// It never overwrites a file.
    pub fn create(&self, path: &Path) -> Result<(), FileError> {
        file::create(path, Readers::Anyone, &self.text())
    }

    pub fn rewrite(&self, path: &Path) -> Result<(), FileError> {
        file::replace(path, self.text().as_bytes())
    }

    fn text(&self) -> String {
        let written = Written {
            amendment: hex::encode(encode(&self.amendment)),
            signatures: self.seals.iter().map(|signed| hex::encode(encode(&signed))).collect(),
        };
        format!("{HEADING}\n{}", toml::to_string_pretty(&written).expect("a draft is only text"))
    }

    /// Drops the signatures that are false, so that no agency can spoil a draft by adding one.
    pub fn keep_true_seals(&mut self, world: &Arc<World>) {
        let mut verifier = Verifier::new(world.clone());
        self.seals
            .retain(|agency, seal| verifier.signature(&self.amendment, *agency, seal).is_ok());
    }

    pub fn into_bill(self, closings: Vec<Arc<Commit>>) -> Bill {
        Bill { amendment: self.amendment, seals: self.seals.into_iter().collect(), closings }
    }
}
