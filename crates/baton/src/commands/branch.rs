//! `baton branch`.

mod heirs;

use std::{
    collections::BTreeSet,
    fmt, fs,
    os::unix::fs::{PermissionsExt, symlink},
    path::PathBuf,
    process::ExitCode,
};

use anyhow::{Context, Result, bail, ensure};
use baton_audit::{Span, Timeline, require_unrivalled};
use baton_protocol::*;
use baton_setup::{Card, WorldFolder, make_private_folder};
use heirs::{NamedHeir, with_newest_keys};
use rayon::{
    iter::{IntoParallelRefIterator, ParallelIterator},
    slice::ParallelSliceMut,
};
use serde::Serialize;

use crate::{
    as_signed::check_is_as_we_signed,
    injects,
    output::{Output, remark},
    parse::When,
    recording_path::{Omissions, RecordingPath},
    view::WorldView,
    world_path::new_folder,
};

/// From a recording, make a new world that goes on from one of its ticks
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton branch kept again --world ours --at 01:30:00 --name second-try
  baton branch kept rescued --world ours --card fire.card.toml --keys-lost

Every entity is there once, under its id, with its plan and its riders. Each agency runs the same
command on its own recording, and compares the id with the others. Then comes `baton init-disks`.
If --world is a folder with keys, the new folder gets a link to them.")]
pub struct Branch {
    #[command(flatten)]
    recording: RecordingPath,
    /// A new folder for the new world
    out: PathBuf,
    /// A tick, or an exercise time [default: the last tick that every region has]
    #[arg(long, value_name = "WHEN")]
    at: Option<When>,
    /// What the new world is called. To play one moment twice, give each try its own name
    #[arg(long)]
    name: Option<String>,
    /// The new card of an agency that has lost its keys or moved its servers
    #[arg(long = "card", value_name = "FILE")]
    cards: Vec<PathBuf>,
    /// Who takes the place of a server that another branch has retired, if the command asks: its agency's
    /// next server (3, or 3=KEY for the other agencies), or one that is listed (3=7)
    #[arg(long = "heir", value_name = "SERVER[=HEIR]")]
    heirs: Vec<NamedHeir>,
    // With this an agency that has enrolled again gets a branch that passes `baton check`, a gain
    // that was not measured. It is off because it skips the check of the parent, which may be
    // forged. Turn it on only after losing the keys, and after comparing the parent's id with the
    // other agencies. See journal/bugs/T14-branch-vouches.md.
    /// We have lost our keys, and with them the means to check the parent. We know it by its id
    #[arg(long)]
    keys_lost: bool,
    /// The parent's id, as the other agencies know it. --keys-lost needs it if a reconfiguration, and no
    /// --card, has given us our new key
    #[arg(long, value_name = "ID")]
    parent: Option<Hash>,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Branched {
    #[serde(flatten)]
    world: WorldView,
    entities: usize,
    #[serde(flatten)]
    omissions: Omissions,
}

impl Branch {
    pub fn run(self) -> Result<ExitCode> {
        let folder = new_folder(&self.out)?;
        let recording = self.recording.open()?;
        let (parent, parent_folder) = (recording.world.clone(), recording.home.clone());
        ensure!(
            self.parent.is_none_or(|id| id == parent.id()),
            "the recording's world has the id {}, which is not that of --parent",
            parent.id()
        );
        // The branch would be linked to them, and `baton check` would take their marks for ours.
        let sent_keys = WorldFolder::new(&self.recording.folder).keys_folder();
        ensure!(
            parent_folder.keys_folder() != sent_keys || !sent_keys.exists(),
            "{} came with the recording, which has no keys of its own: name ours with --world",
            sent_keys.display()
        );
        let mut timeline = Timeline::open(parent.clone(), recording.source())?;
        let tick = match self.at {
            Some(when) => when.tick_in(&parent)?,
            None => timeline.last_tick()?,
        };
        require_unrivalled(timeline.recording(), Span::at(tick))?;
        let baton_audit::Branch { edition, genesis } = timeline.branch_at(tick)?;
        recording.line.erase();
        let entities = count_once(&genesis)?;

        let members = &unretired_members(&parent, edition)?;
        if members.id() > edition {
            remark(format!(
                "A key of tick {tick} has been retired since, so the branch has the members of \
                 reconfiguration {}. An agency that does not know of it gets another id.",
                members.id()
            ));
        }
        let retired = members.server_ids().filter(|it| members.is_retired(*it)).collect();
        let mut charter = parent.charter_with(members);
        // The id leaves addresses out, so the newest can be taken whatever the others know.
        for (server, newest) in charter.servers.iter_mut().zip(parent.edition().servers()) {
            server.address.clone_from(&newest.address);
        }
        for (region, heir) in members.heirs_to_seatless_stewards() {
            charter.regions[region.index()].steward = heir;
        }
        let expelled = members.expelled().collect();
        charter.parent = Some(Parent { retired, expelled, ..Parent::new(parent.id(), tick) });
        charter.format = FORMAT;
        charter.start_unix_ms = None;
        // An upgrade sets the lease outside the world file. A recording that ends before it cannot show that.
        if parent.is_older_than_its_council() && members.has_crews() {
            let founded = baton_audit::recorded_schedule(timeline.recording()).lease_s;
            charter.limits.lease_s = founded.unwrap_or(charter.limits.lease_s);
        }
        charter.name = self.name.unwrap_or(charter.name);
        let enrolled = parent_folder.enrolled()?;
        // Whoever has forged a parent can amend it with our card, so there only its id vouches for it.
        let mut has_new_keys = self.parent.is_some()
            && enrolled.iter().any(|card| has_replaced_a_lost_key(card, &parent));
        let mut retired_keys = retired_keys(&parent);
        for path in &self.cards {
            let gives_us_keys =
                put_card(&Card::read(path)?, &mut charter, &enrolled, &mut retired_keys);
            has_new_keys |= gives_us_keys.with_context(|| path.display().to_string())?;
        }
        charter.parent.iter_mut().for_each(|it| it.retired_keys.extend(&retired_keys));
        let world = with_newest_keys(charter, &genesis, &parent_folder, &self.heirs)?;

        make_private_folder(&self.out)?;
        // It may have been there already, empty and open to all. Genesis holds every entity.
        fs::set_permissions(&self.out, fs::Permissions::from_mode(0o700))
            .with_context(|| self.out.display().to_string())?;
        genesis.iter().try_for_each(|state| folder.write_genesis(state, tick).map(drop))?;
        share_keys(&parent_folder, &folder)?;
        // Only the operator can tell lost keys from a forged parent that has others in our name.
        let cannot_check = self.keys_lost && has_new_keys;
        match if cannot_check { Ok(()) } else { check_parent(&parent, &parent_folder) } {
            Ok(()) => folder.mark_branch(&world)?,
            Err(why) => tracing::warn!(
                "the branch will not pass `baton check`: {why:#}. If we have enrolled again since \
                 the parent was made, make the branch anew with --keys-lost, and with our --card or \
                 the id that the other agencies know as --parent"
            ),
        }
        injects::inherit((&parent, &parent_folder), (&world, &folder), timeline.recording())?;
        parent_folder.copy_bridge_memories(&folder, &world)?;
        // It goes last, so that a branch that was cut short cannot be taken for a whole one.
        folder.write_world(&world)?;
        let omissions = Omissions::of(timeline.recording(), timeline.gaps());
        self.output.show(&Branched { world: WorldView::new(&world), entities, omissions })?;
        Ok(ExitCode::SUCCESS)
    }
}

/// The first edition from `then` on that has no key which is known to be retired, since that may
/// have leaked. It is not simply the newest, so that the branch's id depends on as little as can be.
/// A server whose seats have all been promised to another counts as retired.
fn unretired_members(parent: &World, then: EditionId) -> Result<Edition> {
    let newest = parent.edition().as_promised(parent.f(), |_| true);
    let later = (then.0..=u16::MAX).map_while(|id| parent.edition_named(EditionId(id)));
    let later = later.flat_map(|it| [it.clone(), it.as_promised(parent.f(), |_| true)]);
    let mut sound = later.filter(|edition| {
        edition.active_servers().all(|it| !newest.is_retired(it))
            && edition.members().all(|it| !parent.edition().has_changed_key(it, edition.id()))
    });
    sound
        .next()
        .with_context(|| format!("reconfiguration {then} is neither recorded nor beside --world"))
}

/// The keys that a world or its forebears once had, and that count no longer.
fn retired_keys(world: &World) -> BTreeSet<PublicKey> {
    let newest = world.edition().as_promised(world.f(), |_| true);
    let editions = (0..=u16::MAX).map_while(|id| world.edition_named(EditionId(id)));
    let agencies = editions.flat_map(Edition::agencies).map(|agency| agency.key);
    let servers = newest.server_ids().filter(|it| newest.is_retired(*it));
    let inherited = world.parent().into_iter().flat_map(|it| it.retired_keys);
    let agencies = agencies.filter(|key| newest.former_holder(key).is_some());
    agencies.chain(servers.map(|it| newest.server(it).key)).chain(inherited).collect()
}

/// Returns whether the card gives new keys to an agency that has enrolled here. Anyone may have
/// written the card, so they must be the keys that it has enrolled.
fn put_card(
    card: &Card,
    charter: &mut Charter,
    enrolled: &[Card],
    retired: &mut BTreeSet<PublicKey>,
) -> Result<bool> {
    let keys = |charter: &Charter| {
        let servers = charter.servers.iter().map(|server| server.key);
        Vec::from_iter(charter.agencies.iter().map(|agency| agency.key).chain(servers))
    };
    let before = keys(charter);
    card.replace_in(charter).map_err(anyhow::Error::msg)?;
    // An amendment leaves a card as it was, with keys that may have leaked.
    let servers = charter.servers.iter_mut().map(|server| &mut server.key);
    let given = charter.agencies.iter_mut().map(|agency| &mut agency.key).chain(servers);
    let mut replaced = Vec::new();
    for (key, former) in given.zip(&before).filter(|(key, former)| **key != **former) {
        if retired.contains(key) {
            remark(format!(
                "The card of {} has the retired key {key}, so {former} stays.",
                card.name
            ));
            *key = *former;
        } else {
            replaced.push(*former);
        }
    }
    retired.extend(replaced.into_iter().filter(|it| !keys(charter).contains(it)));
    let ours = enrolled.iter().find(|ours| ours.name == card.name && keys(charter) != before);
    ensure!(
        ours.is_none_or(|ours| ours.has_keys_of(card)),
        "it gives {} keys that it has not enrolled here",
        card.name
    );
    Ok(ours.is_some())
}

/// Whether an amendment has given this card's key to an agency that had another.
fn has_replaced_a_lost_key(card: &Card, parent: &World) -> bool {
    let editions = (0..=u16::MAX).map_while(|id| parent.edition_named(EditionId(id)));
    let mut keys = editions.filter_map(|it| Some(it.agency(it.agency_named(&card.name)?).key));
    keys.next() != Some(card.key) && keys.any(|key| key == card.key)
}

/// A branch has whatever was forged in its parent.
fn check_parent(parent: &World, folder: &WorldFolder) -> Result<()> {
    let is_home = !folder.home_agencies(parent)?.is_empty();
    ensure!(is_home, "--world does not name the folder of one of its agencies");
    check_is_as_we_signed(parent, folder).context("its parent does not")
}

/// The number of entities. A region that more than f servers have forged may have copied one.
fn count_once(genesis: &[Checkpoint]) -> Result<usize> {
    let ids = |state: &Checkpoint| {
        Vec::from_iter(state.residents.iter().map(|it| (it.entity.id, state.region)))
    };
    let mut owners: Vec<_> = genesis.par_iter().flat_map_iter(ids).collect();
    owners.par_sort_unstable();
    if let Some([(id, other), (_, region)]) = owners.array_windows().find(|[a, b]| a.0 == b.0) {
        bail!(
            "entity {id} is in regions {other} and {region}: branch before the first breach that \
             `baton audit` finds"
        );
    }
    for (id, _) in &owners {
        let birth = id.birth().and_then(|birth| genesis.get(birth.index()));
        ensure!(
            birth.is_some_and(|birth| id.serial() < birth.next_serial),
            "no region has issued the id of entity {id}: see `baton audit`"
        );
    }
    Ok(owners.len())
}

/// A link and not a copy, because the keys' folder also records which worlds a server has had a
/// disk for. A branch that is made twice must not get fresh disks twice.
fn share_keys(parent: &WorldFolder, branch: &WorldFolder) -> Result<()> {
    let Ok(keys) = parent.keys_folder().canonicalize() else { return Ok(()) };
    symlink(keys, branch.keys_folder()).context("cannot link to the keys")
}

impl fmt::Display for Branched {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.world)?;
        writeln!(f, "It has {} entities. Compare its id with the other agencies.", self.entities)?;
        self.omissions.fmt(f)
    }
}
