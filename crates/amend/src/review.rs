//! What a draft would do, and whether anybody should sign it.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use baton_protocol::{AgencyId, AmendmentError, Edition, RegionId, Seat, ServerId, World};
use baton_setup::Draft;

use crate::REFUSED;

/// One step of a draft.
pub struct Reviewed<'a> {
    pub step: &'a Draft,
    /// The newest edition that it may be enacted on.
    pub before: Edition,
    /// With the seats that the step promises, as if they had been claimed.
    pub after: Edition,
    /// The servers that it retires, once every open promise is kept too.
    pub retires: BTreeSet<ServerId>,
    /// `None` once it has enough signatures.
    pub lack: Option<AmendmentError>,
}

/// Fails for a draft that could never be enacted, or that nobody should sign. Its seals must be true.
pub fn review<'a>(world: &World, draft: &'a Draft) -> Result<Vec<Reviewed<'a>>> {
    let (mut drafted, f) = (draft.amendment.drafted_for(world).context(REFUSED)?, world.f());
    let mut edition = drafted.clone();
    let review_step = |step: &'a Draft| {
        let Draft { amendment, seals, .. } = step;
        // A draft is known by its last step's hash, which must therefore pin all the others.
        let follows = |next: &Draft| next.amendment.follows == amendment.hash();
        ensure!(
            amendment.as_signed() == **amendment && step.sequel.as_deref().is_none_or(follows),
            "it has been altered since it was drafted"
        );
        let before = amendment.bases(world).last().unwrap_or(&edition).clone();
        ensure!(before.takes(amendment), AmendmentError::OtherPredecessor);
        ensure!(amendment.takeover().is_none(), "only a standby asks for a takeover");
        if amendment.taker(world).is_none() {
            amendment.check_stands(&drafted, &before, f)?;
        }
        edition = before.after(amendment, f)?;
        let (retires, amendment) = (amendment.retires(&before, f)?, &amendment.upon(&before));
        let after = edition.as_promised(f, |it| step.amendment.seats().any(|(.., to)| to == it));
        check_none_returns(&before, &after)?;
        check_replacements_stand(&drafted, amendment.upon(&drafted).seats(), f)?;
        drafted = drafted.after(amendment, f)?;
        // An expulsion has promised its seats anew where that is needed.
        let is_members = |&(region, seat, _): &(RegionId, Seat, ServerId)| {
            before.server_at(region, seat).is_some_and(|it| after.is_member(after.agency_of(it)))
        };
        check_replacements_stand(&before, amendment.seats().filter(is_members), f)?;
        check_stewards(&before, &after)?;
        check_stewards(&before.as_promised(f, |_| true), &edition.as_promised(f, |_| true))?;
        let lack =
            amendment.check_signers_in(world, &before, &seals.keys().copied().collect()).err();
        Ok(Reviewed { step, before, after, retires, lack })
    };
    draft.steps().map(review_step).collect::<Result<_>>().context(REFUSED)
}

/// Why a takeover has voided this draft, if one has.
pub fn why_void(world: &World, draft: &Draft) -> Option<AmendmentError> {
    let why = review(world, draft).err()?.downcast().ok()?;
    matches!(why, AmendmentError::Void(_)).then_some(why)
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

/// Refuses an amendment that gives a seat to a server that is being replaced, or to its successor. Either
/// would leave the old server seated when the groups are whole, and its operator destroys its key.
fn check_replacements_stand(
    before: &Edition,
    seats: impl Iterator<Item = (RegionId, Seat, ServerId)>,
    f: usize,
) -> Result<()> {
    let (then, successors) = (before.as_promised(f, |_| true), before.successors());
    for (.., server) in seats {
        ensure!(!then.is_retired(server), "server {server} is being replaced");
        ensure!(
            !successors.contains(&server),
            "server {server} has yet to join the groups that it was promised"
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
