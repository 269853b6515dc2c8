//! An amendment with the proof that it has its number, as disks and recordings keep it.

use std::{
    io::{self, Read},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Act, Amending, AmendmentError, Bill, CertifiedEntry, Commit, Hashable, Header, Tick, Verifier,
    World, format8::CLERK,
};

/// A clerk's record begins with the edition that it amends, and the last edition cannot be amended.
const COUNCIL_MARK: [u8; 2] = [u8::MAX; 2];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Enacted {
    pub bill: Arc<Act>,
    proof: Enactment,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Enactment {
    Council(Arc<CertifiedEntry>),
    /// In format 8, a block of one region enacted the whole bill.
    Clerk(Arc<Bill>, Arc<Commit>),
}

impl Enacted {
    /// What this entry enacts, if anything.
    pub fn by_council(certified: &Arc<CertifiedEntry>) -> Option<Arc<Self>> {
        let bill = certified.entry.act.clone()?;
        Some(Arc::new(Self { bill, proof: Enactment::Council(certified.clone()) }))
    }

    /// The council's entry that enacts it. One of format 8 has none.
    pub fn entry(&self) -> Option<&Arc<CertifiedEntry>> {
        match &self.proof {
            Enactment::Council(certified) => Some(certified),
            Enactment::Clerk(..) => None,
        }
    }

    /// About the tick at which the world stood when it was enacted.
    pub fn tick(&self, world: &World) -> Tick {
        match &self.proof {
            Enactment::Clerk(_, commit) => commit.header.last_tick,
            Enactment::Council(certified) => {
                let entry = &certified.entry;
                entry.interrupted_at(world).unwrap_or(entry.schedule.tick_at(entry.time_us))
            }
        }
    }
}

impl Verifier {
    /// Checks an amendment to the world's newest edition, and adds the next edition to the world.
    pub fn learn(&mut self, enacted: Arc<Enacted>) -> Result<(), AmendmentError> {
        let (next, amends) = (self.act(&enacted.bill)?, enacted.bill.amendment.amends);
        let is_enacted = match &enacted.proof {
            // An earlier edition's council may have been retired.
            Enactment::Council(certified) => {
                self.clock_entry(certified)?;
                (certified.entry.edition, certified.entry.act.as_ref())
                    == (amends, Some(&enacted.bill))
            }
            Enactment::Clerk(bill, commit) => {
                self.bill(bill)?;
                self.certificate(commit)?;
                let Header { region, edition, amending, .. } = *commit.header;
                (region, edition, amending) == (CLERK, amends, Amending::Enacts(bill.hash()))
                    && self.world().is_older_than_its_council()
                    && bill.act() == *enacted.bill
            }
        };
        is_enacted.then_some(()).ok_or(AmendmentError::NotEnacted)?;
        self.world().add_edition(next.enacted_by(enacted))
    }
}

impl BorshSerialize for Enacted {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match &self.proof {
            Enactment::Council(certified) => (COUNCIL_MARK, certified).serialize(writer),
            Enactment::Clerk(bill, commit) => (bill, commit).serialize(writer),
        }
    }
}

impl BorshDeserialize for Enacted {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let start = <[u8; 2]>::deserialize_reader(reader)?;
        if start == COUNCIL_MARK {
            let enacted = Self::by_council(&Arc::deserialize_reader(reader)?);
            return enacted.map(Arc::unwrap_or_clone).ok_or(io::ErrorKind::InvalidData.into());
        }
        let (bill, commit) = <(Arc<Bill>, _)>::deserialize_reader(&mut start.chain(reader))?;
        Ok(Self { bill: Arc::new(bill.act()), proof: Enactment::Clerk(bill, commit) })
    }
}
