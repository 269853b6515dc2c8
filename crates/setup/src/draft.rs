//! An amendment that goes from agency to agency and gathers their signatures, in a file or as a petition.

use std::{collections::BTreeMap, iter, path::Path, sync::Arc};

use baton_protocol::*;
use serde::{Deserialize, Serialize};

use crate::{
    Address, FileError, TomlFile,
    file::{self, Readers},
};

const HEADING: &str = "\
# A reconfiguration to a Baton world. It is public. `baton amend show` says what it does, and a comment
# here could say anything.
";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Draft {
    pub amendment: Hashed<Amendment>,
    /// They have not been checked.
    pub seals: BTreeMap<AgencyId, Seal>,
    /// The next step, if the change takes several amendments.
    pub sequel: Option<Box<Draft>>,
}

/// Each value is Borsh in hex, so that what is signed is exactly what is in the file.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    amendment: String,
    #[serde(default)]
    signatures: Vec<String>,
    sequel: Option<Box<Written>>,
}

impl Draft {
    pub fn new(amendment: Amendment) -> Self {
        Self { amendment: Hashed::new(amendment), seals: BTreeMap::new(), sequel: None }
    }

    /// `None` if there is no step.
    pub fn in_steps(steps: impl DoubleEndedIterator<Item = Self>) -> Option<Self> {
        steps.rfold(None, |sequel, step| Some(Self { sequel: sequel.map(Box::new), ..step }))
    }

    /// `None` if no honest agency can have left it.
    pub fn from_petition(petition: &Petition) -> Option<Self> {
        let is_sound = petition.len() <= PETITION_STEPS_MAX
            && petition.iter().all(|step| check_addresses(&step.amendment).is_ok());
        let step = |Act { amendment, seals, .. }: &Act| Self {
            amendment: amendment.clone(),
            seals: seals.iter().cloned().collect(),
            sequel: None,
        };
        Self::in_steps(petition.iter().filter(|_| is_sound).map(step))
    }

    pub fn to_petition(&self) -> Petition {
        self.steps().map(|step| step.clone().into_bill(Vec::new()).act()).collect()
    }

    /// Itself, and each sequel.
    pub fn steps(&self) -> impl Iterator<Item = &Self> {
        iter::successors(Some(self), |step| step.sequel.as_deref())
    }

    /// The hash of its last step, which names the step before, and so on.
    pub fn id(&self) -> Hash {
        self.steps().last().unwrap_or(self).amendment.hash()
    }

    /// Signs every step.
    pub fn sign(&mut self, world: &World, agency: AgencyId, key: &SecretKey) {
        self.seals.insert(agency, self.amendment.seal(world, key));
        self.sequel.iter_mut().for_each(|sequel| sequel.sign(world, agency, key));
    }

    /// Adds the signatures of another copy.
    pub fn merge(&mut self, copy: Self) {
        self.seals.extend(copy.seals.into_iter().filter(|_| copy.amendment == self.amendment));
        self.sequel.iter_mut().zip(copy.sequel).for_each(|(ours, theirs)| ours.merge(*theirs));
    }

    pub fn read(path: &Path) -> Result<Self, FileError> {
        Self::parse(&TomlFile::read(path)?)
    }

    pub fn parse(file: &TomlFile) -> Result<Self, FileError> {
        Self::from_written(file.parse()?, file)
    }

    fn from_written(written: Written, file: &TomlFile) -> Result<Self, FileError> {
        let Written { amendment, signatures, sequel } = written;
        let amendment = hex::decode(amendment).ok().and_then(|bytes| decode(&bytes).ok());
        let amendment: Hashed<Amendment> =
            amendment.ok_or_else(|| file.error_at("amendment", "is damaged"))?;
        check_addresses(&amendment)
            .map_err(|why| file.error_at("amendment", format_args!("an address {why}")))?;
        let seal = |text| decode(&hex::decode(text).ok()?).ok();
        let seals = signatures.into_iter().map(seal).collect::<Option<_>>();
        Ok(Self {
            amendment,
            seals: seals.ok_or_else(|| file.error_at("signatures", "one is damaged"))?,
            sequel: sequel.map(|it| Self::from_written(*it, file).map(Box::new)).transpose()?,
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
        let body = toml::to_string_pretty(&self.written()).expect("a draft is only text");
        format!("{HEADING}\n{body}")
    }

    fn written(&self) -> Written {
        Written {
            amendment: hex::encode(encode(&self.amendment)),
            signatures: self.seals.iter().map(|signed| hex::encode(encode(&signed))).collect(),
            sequel: self.sequel.as_ref().map(|sequel| Box::new(sequel.written())),
        }
    }

    /// Drops the signatures that are false, so that no agency can spoil a draft by adding one. Every step
    /// is signed with the keys that the first finds.
    pub fn keep_true_seals(&mut self, world: &Arc<World>) {
        let (mut verifier, edition) = (Verifier::new(world.clone()), self.amendment.amends);
        let mut next = Some(self);
        while let Some(Self { amendment, seals, sequel }) = next {
            seals.retain(|it, seal| {
                verifier.seal(edition, Party::Agency(*it), amendment.hash(), seal).is_ok()
            });
            next = sequel.as_deref_mut();
        }
    }

    /// Of its first step.
    pub fn into_bill(self, closings: Vec<Arc<Commit>>) -> Bill {
        Bill { amendment: self.amendment, seals: self.seals.into_iter().collect(), closings }
    }
}

/// Another agency wrote them, and they end up on our terminal.
fn check_addresses(amendment: &Amendment) -> Result<(), &'static str> {
    amendment.clauses.iter().try_for_each(|clause| match clause {
        Clause::AddServer { address, .. } | Clause::Address { address, .. } => {
            address.parse::<Address>().map(drop)
        }
        _ => Ok(()),
    })
}
