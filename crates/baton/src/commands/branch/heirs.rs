//! Keeps out of a branch the keys that another branch has retired, since those may have leaked.

use std::{str::FromStr, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use baton_protocol::*;
use baton_setup::{Heir, WorldFolder, new_key, read_key, write_key};

use crate::{loads::with_genesis, output::remark};

/// An operator's choice of who gets a retired server's seats.
#[derive(Clone)]
pub struct NamedHeir {
    leaver: ServerId,
    heir: Choice,
}

#[derive(Clone)]
enum Choice {
    /// The next server of the leaver's agency, whose key is in our folder or is made there.
    OurNext,
    /// The same, as another agency names it.
    Key(PublicKey),
    Listed(ServerId),
}

impl FromStr for NamedHeir {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let expected =
            "expected SERVER, SERVER=KEY or SERVER=SERVER, with servers by their numbers";
        let (leaver, heir) = match text.split_once('=') {
            None => (text, Choice::OurNext),
            Some((leaver, heir)) => {
                let key = heir.parse().map(Choice::Key);
                (leaver, key.or_else(|_| heir.parse().map(Choice::Listed)).map_err(|_| expected)?)
            }
        };
        Ok(Self { leaver: leaver.parse().map_err(|_| expected)?, heir })
    }
}

/// Each retired key gives way to its successor. But a branch that has been made here before keeps its id, or
/// it could never be made again.
pub fn with_newest_keys(
    mut charter: Charter,
    genesis: &[Checkpoint],
    folder: &WorldFolder,
    named: &[NamedHeir],
) -> Result<Arc<World>> {
    loop {
        let world = with_genesis(charter.clone(), genesis)?;
        if folder.has_made_branch(&world)? {
            return Ok(world);
        }
        if rekey_agencies(&mut charter, folder)? {
            continue;
        }
        let mut leavers = Vec::new();
        for server in world.edition().active_servers() {
            let mark = folder.heir_of(&world.edition().server(server).key)?;
            leavers.extend(mark.map(|heir| (server, heir)));
        }
        if leavers.is_empty() {
            let unused = named.iter().find(|it| !world.edition().is_retired(it.leaver));
            if let Some(NamedHeir { leaver, .. }) = unused {
                bail!(
                    "--heir names server {leaver}, and nothing here says that another branch has retired \
                     it: get a copy of its file `keys/changed-…` from an agency that knows"
                );
            }
            return Ok(world);
        }
        // One heir may take the place that the next one's key follows.
        let mut successions = leavers.iter().map(|(leaver, marked)| {
            let heir = marked.as_ref().and_then(|it| fitting(&charter, *leaver, it));
            (*leaver, heir)
        });
        let (leaver, heir) = successions.find(|it| it.1.is_some()).unwrap_or((leavers[0].0, None));
        let heir = match heir {
            None if world.edition().hosted_by(leaver).next().is_some() => {
                Some(chosen(&world, folder, leaver, named)?)
            }
            heir => heir,
        };
        retire(&mut charter, folder, leaver, heir)?;
    }
}

/// Returns whether any key has changed.
fn rekey_agencies(charter: &mut Charter, folder: &WorldFolder) -> Result<bool> {
    let retired = &mut charter.parent.as_mut().expect("it is a branch").retired_keys;
    let before = retired.len();
    for Agency { name, key, .. } in &mut charter.agencies {
        if let Some(next) = folder.successor_of(key)?.filter(|it| !retired.contains(it)) {
            remark(format!(
                "{name} has changed its key in another branch, and gets the new one. An agency \
                 that does not know of that gets another id, until it has a copy of {}.",
                folder.changed_mark(key).display()
            ));
            retired.extend([std::mem::replace(key, next)]);
        }
    }
    Ok(retired.len() > before)
}

/// The heir that another branch has given the leaver, if this one lists it or would find its key's file.
fn fitting(charter: &Charter, leaver: ServerId, heir: &Heir) -> Option<Server> {
    let (agency, key) = (charter.servers[leaver.index()].agency, heir.key);
    let kin = || charter.servers.iter().filter(|it| it.agency == agency);
    let is_retired = charter.parent.iter().any(|it| it.retired_keys.contains(&key));
    let fits = kin().any(|it| it.key == key) || kin().count() == heir.place;
    (fits && !is_retired).then(|| Server { agency, key, address: heir.address.clone() })
}

/// The heir that the operator has named. A new one has the leaver's address.
fn chosen(
    world: &World,
    folder: &WorldFolder,
    leaver: ServerId,
    named: &[NamedHeir],
) -> Result<Server> {
    let (edition, former) = (world.edition(), world.edition().server(leaver));
    let name = &edition.agency(former.agency).name;
    let Some(NamedHeir { heir, .. }) = named.iter().find(|it| it.leaver == leaver) else {
        bail!(
            "server {leaver} has been retired in another branch, so its key may have leaked, and no heir \
             of it fits this one. {name} names its next server with `--heir {leaver}`, and tells the others \
             what to give. Or all give its place to another server, with `--heir {leaver}=SERVER`"
        );
    };
    let place = edition.servers().iter().filter(|it| it.agency == former.agency).count();
    let path = folder.server_key_file(name, place);
    let is_ours = folder.home_agencies(world)?.contains(&former.agency);
    let key = match *heir {
        Choice::Listed(heir) => {
            let is_active = edition.active_servers().any(|it| it == heir && it != leaver);
            ensure!(is_active, "server {heir} is retired, or is none of the branch's");
            return Ok(edition.server(heir).clone());
        }
        Choice::Key(key) => {
            ensure!(
                !is_ours || (path.exists() && read_key(&path)?.public() == key),
                "{key} is not the key in {}, and whoever has it would vote as {name}",
                path.display()
            );
            key
        }
        Choice::OurNext => {
            ensure!(
                is_ours,
                "only {name} can name its next server: ask it for `--heir {leaver}=KEY`"
            );
            if !path.exists() {
                write_key(&path, &new_key())?;
            }
            let key = read_key(&path)?.public();
            remark(format!("The other agencies must give `--heir {leaver}={key}`."));
            key
        }
    };
    let is_used = edition.party_with(&key).is_some()
        || world.parent().is_some_and(|it| it.retired_keys.contains(&key));
    ensure!(!is_used, "{key} is or was another member's key");
    Ok(Server { key, ..former.clone() })
}

/// Retires a server, and gives its heir any seats that it has.
fn retire(
    charter: &mut Charter,
    folder: &WorldFolder,
    leaver: ServerId,
    heir: Option<Server>,
) -> Result<()> {
    let Charter { parent, servers, regions, .. } = charter;
    let (parent, former) = (parent.as_mut().expect("it is a branch"), servers[leaver.index()].key);
    let mut outcome = "it is retired here too".to_owned();
    if let Some(heir) = heir {
        let listed = servers.iter().position(|it| it.key == heir.key);
        let id = ServerId(listed.unwrap_or(servers.len()).try_into().context("too many servers")?);
        servers.extend(listed.is_none().then_some(heir));
        for plan in regions.iter_mut().filter(|it| it.servers.contains(&leaver)) {
            let seated = |server| if server == leaver { id } else { server };
            let leader = seated(plan.servers[plan.first_leader.index()]);
            plan.servers = Vec::from_iter(plan.servers.iter().copied().map(seated));
            plan.servers.sort();
            plan.first_leader = Seat(plan.servers.partition_point(|it| *it < leader).try_into()?);
        }
        outcome = format!("server {id} takes its place");
    }
    parent.retired.push(leaver);
    parent.retired.sort();
    parent.retired_keys.push(former);
    remark(format!(
        "Server {leaver} has been retired in another branch, so {outcome}. An agency that does not know \
         of that gets another id, until it has a copy of {}.",
        folder.changed_mark(&former).display()
    ));
    Ok(())
}
