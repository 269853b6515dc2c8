//! The amendments that the server knows, each in a file of its own, and the closings of old rosters.

use std::{io, sync::Arc};

use baton_protocol::*;

use crate::{
    Disk,
    store::files::{read_if_there, write_small},
};

fn file_name(edition: EditionId) -> String {
    format!("amendment-{edition}")
}

const CLOSINGS: &str = "closings";

pub(crate) struct AmendmentFiles {
    world: Arc<World>,
    disk: Arc<dyn Disk>,
    /// The newest edition whose amendment is on the disk.
    saved_edition: EditionId,
}

impl AmendmentFiles {
    /// Adds the disk's amendments to the world, as far as the disk has them whole. They carry
    /// their own proof, so one that is damaged is only missing, and peers send it again.
    pub fn load(disk: Arc<dyn Disk>, world: Arc<World>) -> io::Result<Self> {
        let (mut verifier, mut saved) = (Verifier::new(world.clone()), EditionId::FIRST);
        let read = |edition| read_if_there(&*disk, &file_name(edition), 0, usize::MAX);
        while let Ok(enacted) = decode::<Arc<Enacted>>(&read(saved.next())?)
            && enacted.bill.amendment.amends == saved
            && verifier.learn(enacted).is_ok()
        {
            saved = saved.next();
        }
        Ok(Self { world, disk, saved_edition: saved })
    }

    /// Makes the world's amendments durable.
    pub fn save(&mut self) -> io::Result<()> {
        for enacted in self.world.amendments_after(self.saved_edition) {
            let number = enacted.bill.amendment.number();
            write_small(&*self.disk, &file_name(number), &encode(enacted))?;
            self.saved_edition = number;
        }
        Ok(())
    }

    /// Otherwise a neighbour's old roster would be open again after each start.
    pub fn save_closings(&mut self, closings: &[Arc<Commit>]) -> io::Result<()> {
        write_small(&*self.disk, CLOSINGS, &encode(&closings))
    }

    /// They have yet to be checked. If their file is damaged they are only missing, since the
    /// neighbours show them again.
    pub fn closings(&self) -> io::Result<Vec<Arc<Commit>>> {
        Ok(decode(&read_if_there(&*self.disk, CLOSINGS, 0, usize::MAX)?).unwrap_or_default())
    }
}
