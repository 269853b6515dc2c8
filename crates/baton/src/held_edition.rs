//! Holds a reader or an empty disk to an edition whose id came from somebody that it trusts.
//!
//! Retired keys can play a world that was never amended, and nothing that they send shows it. So the
//! knowledge has to come from outside. See `journal/bugs/M36-reader-without-amendments.md`.

use anyhow::{Context, Result};
use baton_protocol::{EditionId, Hash, World};

#[derive(clap::Args, Clone, Copy, Default)]
pub struct HeldEdition {
    // With this, keys that were retired by that edition mislead nobody. It is off because only a person
    // can bring the id. Give it for another agency's recording, and when a server starts on an empty disk.
    /// Refuse to go on unless the world is known to have had this epoch, so that retired keys cannot pass
    /// for its members. `baton status` prints the epoch's id
    #[arg(long = "edition", value_name = "ID")]
    id: Option<Hash>,
}

impl HeldEdition {
    pub fn is_named(self) -> bool {
        self.id.is_some()
    }

    /// The number of the edition, or of the first if none is named. It fails if the world lacks it.
    pub fn number_in(self, world: &World) -> Result<EditionId> {
        let Some(id) = self.id else { return Ok(EditionId::FIRST) };
        let newest = world.edition().id();
        let mut all = (0..=newest.0).filter_map(|number| world.edition_named(EditionId(number)));
        all.find(|it| it.hash() == id).map(|it| it.id()).with_context(|| {
            format!(
                "no epoch up to {newest}, the newest known here, has the id {id}. If that id is right, \
                 reconfigurations are missing: `baton amend status` fetches them into the world's folder"
            )
        })
    }
}
