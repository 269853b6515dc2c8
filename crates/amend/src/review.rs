//! What a draft would do, and whether anybody should sign it.

use anyhow::{Context, Result, bail, ensure};
use baton_protocol::{AgencyId, AmendmentError, Edition, RegionId, World};
use baton_setup::Draft;

use crate::REFUSED;

/// One step of a draft.
pub struct Reviewed<'a> {
    pub step: &'a Draft,
    pub before: Edition,
    /// With the seats that the step promises, as if they had been claimed.
    pub after: Edition,
    /// `None` once it has enough signatures.
    pub lack: Option<AmendmentError>,
}

/// Fails for a draft that could never be enacted, or that nobody should sign. Its seals must be true.
pub fn review<'a>(world: &World, draft: &'a Draft) -> Result<Vec<Reviewed<'a>>> {
    let first = draft.amendment.base(world).map_or_else(|| draft.amendment.predecessor(world), Ok);
    let mut edition = first.context(REFUSED)?.clone();
    let review_step = |step: &'a Draft| {
        let Draft { amendment, seals, .. } = step;
        ensure!(edition.takes(amendment), AmendmentError::OtherPredecessor);
        ensure!(amendment.takeover().is_none(), "only a standby asks for a takeover");
        let amendment = &amendment.upon(&edition);
        let after = edition.amended(amendment, world.f())?;
        let before = std::mem::replace(&mut edition, after);
        let after = edition.as_promised(world.f(), |it| amendment.seats().any(|(.., to)| to == it));
        check_none_returns(&before, &after)?;
        check_stewards(&before, &after)?;
        let lack =
            amendment.check_signers_in(world, &before, &seals.keys().copied().collect()).err();
        Ok(Reviewed { step, before, after, lack })
    };
    draft.steps().map(review_step).collect::<Result<_>>().context(REFUSED)
}

/// Refuses an amendment that gives a seat to a retired server. Its key may have leaked since, and whoever
/// has it would vote in its agency's name.
fn check_none_returns(before: &Edition, after: &Edition) -> Result<()> {
    for server in after.active_servers() {
        ensure!(
            !before.is_retired(server),
            "server {server} is retired, and whoever has its old key would join a group. A server comes \
             back only as a new one, with a new key"
        );
    }
    Ok(())
}

/// The regions that an amendment leaves to a steward with no seat, with their heirs. Those that had
/// that steward already do not count, so that they hold up no replacement of a dead server.
pub fn newly_seatless_stewards(
    before: &Edition,
    after: &Edition,
) -> impl Iterator<Item = (RegionId, AgencyId)> {
    let already = before.heirs_to_seatless_stewards();
    after.heirs_to_seatless_stewards().into_iter().filter(move |(region, _)| {
        !already.contains_key(region) || before.steward(*region) != after.steward(*region)
    })
}

/// Refuses an amendment after which an agency with no seat could close a region.
fn check_stewards(before: &Edition, after: &Edition) -> Result<()> {
    if let Some((region, _)) = newly_seatless_stewards(before, after).next() {
        let name = &after.agency(after.steward(region)).name;
        bail!(
            "{name} would have no server in any group, and yet be the administrator of region {region}"
        );
    }
    Ok(())
}
