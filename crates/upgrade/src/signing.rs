//! What an agency checks before it signs a founding.

use anyhow::{Result, bail, ensure};
use baton_console::output::listed;
use baton_protocol::{Founding, LEASE_S_LEAST, Limits, ServerId, World};
use baton_setup::wall_time;
use baton_transport::now;

use crate::{
    FoundingFile,
    disks::{Disks, server_name},
};

/// How far the clock of the machine that raised a founding may be ahead of ours.
pub const SKEW_US_MAX: i64 = 60_000_000;
/// How long before its last tick was due a founding may be dated. Blocks are agreed on a little early.
const EARLY_US_MAX: i64 = 2_000_000;

/// What the operator has chosen.
#[derive(clap::Args)]
pub struct Terms {
    /// For how long regions play on without hearing from the control plane. All who sign give the same
    #[arg(long, value_name = "SECONDS", default_value_t = Limits::default().lease_s)]
    #[arg(value_parser = clap::value_parser!(u32).range(i64::from(LEASE_S_LEAST)..))]
    pub lease_s: u32,
    // With this a world can be upgraded in which a region has run far past a pause. It is off because
    // every other region then plays the same ticks, which may be a whole night's. Turn it on if that
    // is better than a branch from the pause. See journal/upgrade.md.
    /// Let the other regions catch up with one that is over a lease ahead of the clock, or ahead of the founding's date
    #[arg(long)]
    level: bool,
    // With this a world can be upgraded though a disk is lost, or its agency does not answer. It is off
    // because that disk may be the only one that holds the clock's last change. Turn it on for a disk
    // that cannot be had. See journal/upgrade.md.
    /// Do without these servers' disks, and undo any change of the clock that only they hold. All who sign give it
    #[arg(long, value_name = "N", value_delimiter = ',')]
    pub give_up: Vec<ServerId>,
}

impl Terms {
    /// The servers whose disks must still be read.
    pub fn awaited(&self, world: &World, file: &FoundingFile) -> Vec<ServerId> {
        let awaited = file.awaited(world).into_iter();
        awaited.filter(|server| !self.give_up.contains(server)).collect()
    }
}

pub fn check(world: &World, file: &FoundingFile, disks: &Disks, terms: &Terms) -> Result<()> {
    let Founding { edition, reached, founded_us, lease_s, .. } = *file.founding();
    if let Some((region, servers)) = file.unsurveyed(world) {
        bail!(
            "too few disks of region {region} have been read: it lacks servers {}, and only {} may be \
             left out. Run `baton upgrade --founding FILE` where each disk is. For a disk that is lost, its \
             agency runs that on an empty folder, with --give-up",
            listed(servers),
            world.f()
        );
    }
    let newest = world.edition().id();
    ensure!(edition == newest, "the founding lacks reconfiguration {newest}, which we have");
    for disk in &disks.read {
        let name = &disk.name;
        ensure!(
            !disk.has_later_schedule(file),
            "{name} has a later change of the clock than the founding"
        );
        ensure!(
            !disk.survey.locked.iter().any(|locked| file.lacks_bill(locked)),
            "{name} was enacting a reconfiguration that the founding lacks"
        );
        disk.require_within(world, file)?;
    }
    let awaited = terms.awaited(world, file);
    ensure!(
        awaited.is_empty(),
        "a later change of the clock may be on the disks of {}. Run `baton upgrade --founding FILE` where each \
         is, with --server and --data if it is outside the world's folder. To do without them, and undo any \
         change that only they hold, all who sign add --give-up {}",
        listed(awaited.iter().map(|it| server_name(world, *it))),
        Vec::from_iter(awaited.iter().chain(&terms.give_up).map(ServerId::to_string)).join(",")
    );
    ensure!(
        lease_s == terms.lease_s,
        "the founding's lease is {lease_s} s: to agree, add --lease-s {lease_s}"
    );
    ensure!(
        founded_us <= now().unix_us + SKEW_US_MAX,
        "the founding is dated {}",
        wall_time(founded_us)
    );
    let agreed = file.founding().agreed(world);
    let due = agreed.tick_at(founded_us);
    // The ticks that were not due at the founding's date all get that date as their time.
    ensure!(
        reached.min(agreed.tick_at(now().unix_us)) <= agreed.tick_at(founded_us + EARLY_US_MAX)
            || terms.level,
        "the founding is dated {}, when only tick {due} was due, so the ticks from there to {reached} would \
         get that time. Add --level if a region had really run ahead, or else make the file anew",
        wall_time(founded_us)
    );
    let lead_s = reached.since(due) / world.tick_hz();
    ensure!(
        lead_s <= lease_s || terms.level,
        "the clock stands at tick {due}, and a region has run {lead_s} s past it, to tick {reached}. Add \
         --level to have every region play up to there, or make a new world from tick {due} with `baton branch`"
    );
    Ok(())
}
