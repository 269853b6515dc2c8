//! Whether a world is the one that our agency has signed for.
//!
//! Whoever assembles a world could put servers and entities into it in any agency's name, and send
//! cards and loads to match. So it is held against the marks of what we have done ourselves.

use anyhow::{Result, anyhow, ensure};
use baton_protocol::{Agency, World};
use baton_setup::WorldFolder;

use crate::loads::Loads;

pub fn check_is_as_we_signed(world: &World, folder: &WorldFolder) -> Result<()> {
    if world.parent().is_some() {
        ensure!(
            folder.has_made_branch(world)?,
            "the world's entities are not those of the signed loads in its folder, and it is no \
             branch that we have made. Make it with `baton branch`, with a --world that passes \
             `baton check`"
        );
        return Ok(());
    }
    let enrolled = folder.enrolled()?;
    for card in &enrolled {
        let as_enrolled = card.check_keys_against(world);
        as_enrolled.map_err(|problem| anyhow!("{} has enrolled here, and {problem}", card.name))?;
    }
    let ours = folder.own_agencies(world);
    // A folder with every founder's key has nobody to distrust, and `baton init` makes entities without loads.
    let edition = world.edition();
    if world.first_edition().agency_ids().all(|it| ours.contains(&edition.commander_of(it))) {
        return Ok(());
    }
    for Agency { name, .. } in ours.into_iter().map(|agency| world.edition().agency(agency)) {
        ensure!(
            enrolled.iter().any(|card| *card.name == **name),
            "nothing here shows which servers are {name}'s: check in the folder where it enrolled"
        );
    }
    let loads = Loads::in_folder(world, folder)?;
    loads.check_own(world, folder)?;
    ensure!(
        loads.make_genesis(world)?.world.id() == world.id(),
        "the world's entities are not those of the signed loads in its folder: see `baton load`"
    );
    Ok(())
}
