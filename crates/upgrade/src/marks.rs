//! What a folder has promised, kept with its keys. Two foundings would be two clocks.
//!
//! This is Paxos, with dates for ballots. Any two quorums share an honest signer, so a second founding was
//! begun again after the first one's date. Every server that was not given up has then promised to refuse the first.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Result, ensure};
use baton_protocol::{AgencyId, Hashable, World};
use baton_setup::{NewFile, Readers, WorldFolder, read_text, wall_time};

use crate::FoundingFile;

/// The way out of a draft that cannot get a quorum.
pub const BEGIN_AGAIN: &str = "\
    Ask every other agency whether it has upgraded a disk. If one has, take the founding.bin from its world's \
    folder, and give that to --founding without --sign. If none has, all go round again with one new file: add \
    --begin-again in the first round, and compare its id before you sign";

pub struct Marks<'a> {
    pub world: &'a Arc<World>,
    pub folder: &'a WorldFolder,
}

impl Marks<'_> {
    /// The last founding that one of our agencies has signed.
    pub fn signed(&self, agency: AgencyId) -> Result<Option<FoundingFile>> {
        Ok(FoundingFile::read(&self.signed_path(agency), self.world)?)
    }

    pub fn note_signed(&self, agency: AgencyId, file: &FoundingFile) -> Result<()> {
        Ok(file.write(&self.signed_path(agency))?)
    }

    /// `is_founded` says that one of our disks has a founding, which the agency may not have signed.
    pub fn require_free_to_sign(
        &self,
        agency: AgencyId,
        file: &FoundingFile,
        is_founded: bool,
    ) -> Result<()> {
        let signed = self.signed(agency)?;
        if signed.as_ref().is_some_and(|it| it.founding() == file.founding()) {
            return Ok(());
        }
        ensure!(
            !is_founded,
            "the world has been founded already: give --founding the file that was signed, without --sign"
        );
        let Some(signed) = signed else { return Ok(()) };
        let begun_again_us = file.begun_again_us();
        ensure!(
            begun_again_us > signed.founding().founded_us.max(0),
            "{} has signed another founding, {:.16}, so more than one draft has gone round. {BEGIN_AGAIN}. \
             A copy of that founding is {}",
            self.world.edition().agency(agency).name,
            signed.founding().hash(),
            self.signed_path(agency).display()
        );
        Ok(())
    }

    /// The date before which our servers take no founding, or 0.
    pub fn promised_us(&self) -> Result<i64> {
        let path = self.promise_path();
        if !path.try_exists()? {
            return Ok(0);
        }
        let promised = read_text(&path)?.trim().parse();
        promised.map_err(|_| anyhow::anyhow!("{} is damaged", path.display()))
    }

    pub fn promise(&self, unix_us: i64) -> Result<()> {
        let text = unix_us.to_string();
        Ok(NewFile::holding(&self.promise_path(), Readers::Anyone, text.as_bytes())?.replace()?)
    }

    pub fn require_not_abandoned(&self, file: &FoundingFile) -> Result<()> {
        let promised_us = self.promised_us()?;
        ensure!(
            promised_us == 0 || file.founding().founded_us >= promised_us,
            "we began again at {}, and founding {:.16} is older: use the file that went round then. Only if \
             every agency agrees that nobody has signed that one, or will, delete {} to use this one",
            wall_time(promised_us),
            file.founding().hash(),
            self.promise_path().display()
        );
        Ok(())
    }

    fn signed_path(&self, agency: AgencyId) -> PathBuf {
        let key = self.folder.agency_key_file(&self.world.edition().agency(agency).name);
        key.with_extension(format!("founding-signed-for-{:.16}", self.world.id()))
    }

    fn promise_path(&self) -> PathBuf {
        self.folder.keys_folder().join(format!("founding-begun-again-for-{:.16}", self.world.id()))
    }
}
