//! The demand that a key commands only in the blocks of the editions in which it is its agency's.

use std::collections::BTreeMap;

use baton_client::VerifiedBlock;
use baton_protocol::{
    AgencyId, ClientId, EditionId, EntityId, Event, Outcome, Party, Refusal, RegionId, World,
};

use super::{Failure, require};
use crate::{Tally, stage::COMMANDING_AGENCIES, tally::Seen};

/// A client's id from here on says which edition gave the key that signs for it.
const FIRST_CLIENT: u64 = 1 << 40;
const ENTITIES_MAX: usize = 8;

/// Where the entities are that only those clients command.
#[derive(Default)]
pub struct Tenures(BTreeMap<EntityId, (AgencyId, RegionId)>);

impl Tenures {
    pub fn client_for(key_since: EditionId) -> ClientId {
        ClientId(FIRST_CLIENT + u64::from(key_since.0))
    }

    pub fn entities(&self) -> impl Iterator<Item = (EntityId, AgencyId, RegionId)> {
        self.0.iter().map(|(id, (agency, region))| (*id, *agency, *region))
    }

    pub fn has_room(&self) -> bool {
        self.0.len() < ENTITIES_MAX
    }

    pub fn on_block(
        &mut self,
        world: &World,
        block: &VerifiedBlock,
        tally: &mut Tally,
    ) -> Result<(), Failure> {
        let edition =
            world.edition_named(block.header().terms()).expect("the operators have made it");
        for (tick, event) in block.events() {
            match event {
                Event::Spawned(entity) | Event::Arrived { entity, .. }
                    if entity.agency.0 >= COMMANDING_AGENCIES =>
                {
                    self.0.insert(entity.id, (entity.agency, block.region()));
                }
                Event::Arrived { entity, .. } => {
                    tally.saw(Seen::CrossingsOnLoan, entity.lent_to().is_some())
                }
                Event::Refused { reason: Refusal::Invalid, .. } => {
                    tally.saw(Seen::ArrivalsAheadOfTheirAgency, true)
                }
                Event::Answered { command, outcome }
                    if command.client.0 >> u16::BITS == FIRST_CLIENT >> u16::BITS =>
                {
                    let (agency, since) =
                        (command.agency, edition.key_since(Party::Agency(command.agency)));
                    require!(
                        command.client == Self::client_for(since) && edition.is_member(agency),
                        "at tick {tick} region {} took a command under a key that was not agency {agency}'s",
                        block.region()
                    );
                    tally.saw(Seen::CommandsUnderLaterKeys, since > EditionId::FIRST);
                    let is_inherited =
                        |id: &EntityId| self.0.get(id).is_some_and(|(owner, _)| *owner != agency);
                    tally.saw(
                        Seen::CommandsOfHeirs,
                        matches!(outcome, Outcome::Applied(Some(id)) if is_inherited(id)),
                    );
                }
                _ => {}
            }
        }
        Ok(())
    }
}
