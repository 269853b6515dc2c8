//! What an amendment does, in plain words, for those who are asked to sign it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use anyhow::{Context, Result};
use baton_protocol::*;
use baton_setup::Draft;
use serde::Serialize;

use super::{
    REFUSED,
    drafting::{check_none_returns, check_stewards},
};
use crate::{output::listed, view::agency_name};

#[derive(Serialize)]
pub struct Wording {
    number: EditionId,
    hash: Hash,
    does: Vec<String>,
    signed_by: Vec<String>,
    /// `None` once it has enough signatures, unless a rival is known to have been enacted.
    needs: Option<String>,
    is_enacted: bool,
}

impl Wording {
    /// Fails for an amendment that could never be enacted, or that nobody should sign. The draft's seals
    /// must be true.
    pub fn new(world: &World, Draft { amendment, seals }: &Draft) -> Result<Self> {
        let before = amendment.predecessor(world).context(REFUSED)?;
        let after = amendment.outcome(world).context(REFUSED)?;
        check_none_returns(before, &after).context(REFUSED)?;
        check_stewards(before, &after).context(REFUSED)?;
        let signers = BTreeSet::from_iter(seals.keys().copied());
        let enacted = world.amendments_after(amendment.amends).next();
        let is_enacted = enacted.is_some_and(|it| it.bill.amendment.hash() == amendment.hash());
        let needs = if is_enacted {
            None
        } else if enacted.is_some() {
            Some("it must be drafted again, since another amendment has taken its number".into())
        } else {
            amendment.check_signers(world, &signers).err().map(|why| why.to_string())
        };
        Ok(Self {
            number: amendment.number(),
            hash: amendment.hash(),
            does: differences(world, before, &after),
            signed_by: signers.iter().map(|agency| agency_name(world, *agency)).collect(),
            needs,
            is_enacted,
        })
    }
}

/// It compares the two editions and does not read the clauses, so that none can hide behind another.
fn differences(world: &World, before: &Edition, after: &Edition) -> Vec<String> {
    let name = |id: ServerId| format!("server {id} ({})", after.agency(after.agency_of(id)).name);
    let mut lines = Vec::new();
    for id in after.server_ids() {
        let Server { key, address, .. } = after.server(id);
        match before.servers().get(id.index()).map(|old| &old.address) {
            None => lines.push(format!("adds {} at {address}, with the key {key}", name(id))),
            Some(old) if old != address => {
                lines.push(format!("moves {} from {old} to {address}", name(id)))
            }
            Some(_) => {}
        }
    }
    let mut seats = BTreeMap::<_, Vec<_>>::new();
    for region in world.region_ids() {
        let holders = before.group(region).iter().zip(after.group(region));
        holders
            .filter(|(old, new)| old != new)
            .for_each(|it| seats.entry(it).or_default().push(region));
    }
    lines.extend(seats.into_iter().map(|((old, new), regions)| {
        format!("gives {} the seats of {} in regions {}", name(*new), name(*old), listed(regions))
    }));
    let mut stewards = BTreeMap::<_, Vec<_>>::new();
    for region in world.region_ids().filter(|it| before.steward(*it) != after.steward(*it)) {
        stewards.entry([before.steward(region), after.steward(region)]).or_default().push(region);
    }
    lines.extend(stewards.into_iter().map(|(agencies, regions)| {
        let [old, new] = agencies.map(|agency| agency_name(world, agency));
        format!("makes {new} the steward of regions {}, in place of {old}", listed(regions))
    }));
    let retired = before.active_servers().filter(|server| after.is_retired(*server));
    lines.extend(
        retired.map(|server| format!("retires {}, which is left with no seat", name(server))),
    );
    lines
}

impl fmt::Display for Wording {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Amendment {}, whose hash is {}:", self.number, self.hash)?;
        self.does.iter().try_for_each(|line| writeln!(f, "  - {line}"))?;
        match &self.signed_by[..] {
            [] => writeln!(f, "Nobody has signed it.")?,
            signers => writeln!(f, "It is signed by {}.", listed(signers))?,
        }
        match &self.needs {
            Some(needs) => writeln!(f, "To be enacted, {needs}."),
            None if self.is_enacted => writeln!(f, "It has been enacted."),
            None => writeln!(f, "It can be submitted."),
        }
    }
}
