//! Whether the addresses that an amendment gives are safe to give, as the servers are now.

use anyhow::{Result, bail, ensure};
use baton_protocol::{Clause, ServerId, Standing, World};
use baton_setup::Draft;

use crate::{Reports, Reviewed, review};

/// Refuses an address at which another server answers, and one that could not be amended again if it were
/// mistyped.
pub fn check_addresses(world: &World, draft: &Draft, reports: &Reports) -> Result<()> {
    // What else is wrong with a draft is for others to say.
    let steps = review(world, draft).unwrap_or_default();
    steps.iter().try_for_each(|step| check_step(world, step, reports))
}

fn check_step(
    world: &World,
    Reviewed { step, after, .. }: &Reviewed,
    reports: &Reports,
) -> Result<()> {
    for clause in &step.amendment.clauses {
        let (moved, address) = match clause {
            Clause::AddServer { address, .. } => (None, address),
            Clause::Address { server, address } => (Some(*server), address),
            _ => continue,
        };
        let answering = reports.iter().filter(|(_, report)| report.is_some()).map(|it| it.0);
        let mut others = answering
            .filter(|it| Some(*it) != moved && after.active_servers().any(|active| active == *it));
        if let Some(other) =
            others.find(|it| after.server(*it).address.eq_ignore_ascii_case(address))
        {
            bail!("server {other} is running at {address}: choose another port, or move it first");
        }
        moved.map_or(Ok(()), |server| check_council_can_spare(world, reports, server))?;
    }
    Ok(())
}

/// Only the council can undo a mistake, and nobody dials a server's old address.
fn check_council_can_spare(world: &World, reports: &Reports, server: ServerId) -> Result<()> {
    let council = world.edition().council();
    let votes = |seat: &&ServerId| {
        let report = reports.iter().find(|it| it.0 == **seat).and_then(|it| it.1.as_ref());
        report.and_then(|it| it.council).is_some_and(Standing::votes)
    };
    let (voting, missing): (Vec<&ServerId>, Vec<_>) = council.servers().iter().partition(votes);
    let missing = Vec::from_iter(missing.iter().map(|it| it.to_string())).join(", ");
    ensure!(
        voting.len() != council.quorum() || !voting.contains(&&server),
        "the control plane has no quorum without server {server}, so a wrong address could never be put \
         right. First bring back or replace those that do not vote there: {missing}"
    );
    Ok(())
}
