//! What an agency checks before it signs a founding.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use baton_protocol::{AgencyId, Founding, Hashable, LEASE_S_LEAST, Limits, Party, World};
use baton_setup::{FoundingFile, WorldFolder};
use baton_transport::now;

use super::disks::OwnDisk;
use crate::{output::listed, view::utc};

/// How far the clock of the machine that raised a founding may be ahead of ours.
const SKEW_US_MAX: i64 = 60_000_000;
/// How long before its last tick was due a founding may be dated. Blocks are agreed on a little early.
const EARLY_US_MAX: i64 = 2_000_000;

/// What the operator has chosen.
#[derive(clap::Args)]
pub struct Terms {
    /// For how long regions play on without hearing from the council. All who sign give the same
    #[arg(long, value_name = "SECONDS", default_value_t = Limits::default().lease_s)]
    #[arg(value_parser = clap::value_parser!(u32).range(i64::from(LEASE_S_LEAST)..))]
    pub lease_s: u32,
    // With this a world can be upgraded in which a region has run far past a pause. It is off because
    // every other region then plays the same ticks, which may be a whole night's. Turn it on if that
    // is better than a branch from the pause. See journal/upgrade.md.
    /// Let the other regions catch up with one that is over a lease ahead of the clock, or ahead of the founding's date
    #[arg(long)]
    level: bool,
}

pub fn check(world: &World, file: &FoundingFile, disks: &[OwnDisk], terms: &Terms) -> Result<()> {
    let Founding { edition, reached, founded_us, lease_s, .. } = *file.founding();
    if let Some((region, servers)) = file.unsurveyed(world) {
        bail!(
            "too few disks of region {region} have been read: it lacks servers {}, and only {} may be \
             left out. Run `baton upgrade --founding FILE` where each disk is. An empty folder stands \
             for a disk that is lost",
            listed(servers),
            world.f()
        );
    }
    let newest = world.edition().id();
    ensure!(edition == newest, "the founding lacks amendment {newest}, which we have");
    for disk in disks {
        let name = disk.server.name();
        ensure!(
            !disk.has_later_schedule(file),
            "{name} has a later change of the clock than the founding"
        );
        ensure!(
            !disk.survey.locked.iter().any(|locked| file.lacks_bill(locked)),
            "{name} was enacting an amendment that the founding lacks"
        );
        disk.require_within(file)?;
    }
    ensure!(
        lease_s == terms.lease_s,
        "the founding's lease is {lease_s} s: to agree, add --lease-s {lease_s}"
    );
    ensure!(founded_us <= now().unix_us + SKEW_US_MAX, "the founding is dated {}", utc(founded_us));
    let agreed = file.founding().agreed(world);
    let due = agreed.tick_at(founded_us);
    // The ticks that were not due at the founding's date all get that date as their time.
    ensure!(
        reached.min(agreed.tick_at(now().unix_us)) <= agreed.tick_at(founded_us + EARLY_US_MAX)
            || terms.level,
        "the founding is dated {}, when only tick {due} was due, so the ticks from there to {reached} would \
         get that time. Add --level if a region had really run ahead, or else make the file anew",
        utc(founded_us)
    );
    let lead_s = reached.since(due) / world.tick_hz();
    ensure!(
        lead_s <= lease_s || terms.level,
        "the clock stands at tick {due}, and a region has run {lead_s} s past it, to tick {reached}. Add \
         --level to have every region play up to there, or make a new world from tick {due} with `baton branch`"
    );
    Ok(())
}

/// Adds an agency's signature, unless it has signed another founding. `is_founded` says that one of our
/// disks has a founding, which the agency may not have signed.
pub fn sign(
    world: &Arc<World>,
    folder: &WorldFolder,
    agency: AgencyId,
    file: &mut FoundingFile,
    is_founded: bool,
) -> Result<()> {
    let mark = folder.founding_mark(world, agency);
    match FoundingFile::read(&mark, world)? {
        Some(signed) => ensure!(
            signed.founding() == file.founding(),
            "{} has signed another founding, {:.16}, and signs only one. A copy is {}",
            world.edition().agency(agency).name,
            signed.founding().hash(),
            mark.display()
        ),
        None => ensure!(
            !is_founded,
            "the world has been founded already: give --founding the file that was signed, without --sign"
        ),
    }
    Ok(file.signed.sign(world, &folder.read_key(world, Party::Agency(agency))?)?)
}
