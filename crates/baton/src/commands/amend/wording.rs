//! What an amendment does, in plain words, for those who are asked to sign it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use anyhow::Result;
use baton_amend::{Reviewed, review};
use baton_client::in_ranges;
use baton_protocol::*;
use baton_setup::Draft;
use serde::Serialize;

use crate::output::listed;

#[derive(Serialize)]
pub struct Wording {
    number: EditionId,
    hash: Hash,
    does: Vec<String>,
    signed_by: Vec<String>,
    /// `None` once it has enough signatures, unless a rival is known to have been enacted.
    needs: Option<String>,
    is_enacted: bool,
    /// The next step, if the change takes several amendments.
    #[serde(skip_serializing_if = "Option::is_none")]
    sequel: Option<Box<Wording>>,
}

impl Wording {
    /// Fails where [`review`] does.
    pub fn new(world: &World, draft: &Draft) -> Result<Self> {
        let mut sequel = None;
        for Reviewed { step: Draft { amendment, seals, .. }, before, after, retires, lack } in
            review(world, draft)?.iter().rev()
        {
            let taker = amendment.taker(world);
            let is_enacted = taker == Some(amendment.hash());
            let needs = match taker {
                None => lack.as_ref().map(ToString::to_string),
                Some(_) if is_enacted => None,
                Some(_) => Some(
                    "it must be drafted again, since another reconfiguration has taken its number"
                        .into(),
                ),
            };
            let mut does =
                [terms_changed(before, after)?, differences(world, before, after)].concat();
            does.extend(withdrawals(before, after));
            does.extend(retires.iter().map(|it| {
                let when =
                    if after.is_retired(*it) { "" } else { " once promised places are taken" };
                format!("retires {}, which is left in no group{when}", server_name(after, *it))
            }));
            if amendment.clauses.iter().any(|it| matches!(it, Clause::Promise { .. })) {
                does.push("changes no group until its new server is running".into());
            }
            sequel = Some(Box::new(Self {
                number: amendment.number(),
                hash: amendment.hash(),
                does,
                signed_by: seals.keys().map(|agency| after.agency(*agency).name.clone()).collect(),
                needs,
                is_enacted,
                sequel,
            }));
        }
        Ok(*sequel.expect("a draft has a step"))
    }

    /// Whether every step has enough signatures.
    pub fn is_carried(&self) -> bool {
        self.needs.is_none() && self.sequel.as_deref().is_none_or(Self::is_carried)
    }
}

fn terms_changed(before: &Edition, after: &Edition) -> Result<Vec<String>> {
    let mut lines = Vec::new();
    for (id, Agency { name, key, quotas }) in after.agency_ids().zip(after.agencies()) {
        let old = before.agencies().get(id.index());
        match old {
            None => lines.push(format!("admits {name}, with the key {key}. It can read the whole world")),
            Some(old) if old.key != *key => lines.push(format!(
                "gives {name} the key {key}, and retires its old one. Have {name} itself confirm that key"
            )),
            Some(_) => {}
        }
        let [from, to] =
            [old.map_or(Quotas::DEFAULT, |it| it.quotas), *quotas].map(serde_json::to_value);
        let (from, to) = (from?, to?);
        for (quota, value) in
            to.as_object().into_iter().flatten().filter(|(it, value)| **value != from[it])
        {
            lines.push(format!("changes {name}'s {quota} from {} to {value}", from[quota]));
        }
        if let Some(heir) = after.heir_of(id).filter(|it| before.heir_of(id) != Some(*it)) {
            lines.extend(before.heir_of(id).is_none().then(|| format!("expels {name}, for good")));
            lines.push(format!("lets {} command {name}'s entities", after.agency(heir).name));
        }
    }
    Ok(lines)
}

fn server_name(edition: &Edition, id: ServerId) -> String {
    format!("server {id} ({})", edition.agency(edition.agency_of(id)).name)
}

/// The places that servers were promised, and will not get after all.
fn withdrawals(before: &Edition, after: &Edition) -> Vec<String> {
    let (kept, mut lost) = (BTreeSet::from_iter(after.promises()), BTreeMap::<_, Vec<_>>::new());
    for (region, _, server) in before.promises().filter(|it| !kept.contains(it)) {
        lost.entry(server).or_default().push(region);
    }
    let line = |(server, regions): (ServerId, Vec<RegionId>)| {
        let (name, regions) = (server_name(after, server), in_ranges(&regions));
        format!("takes back the places that {name} was promised in regions {regions}")
    };
    lost.into_iter().filter(|(server, _)| !after.is_retired(*server)).map(line).collect()
}

/// It compares the two editions and does not read the clauses, so that none can hide behind another.
fn differences(world: &World, before: &Edition, after: &Edition) -> Vec<String> {
    let name = |id: ServerId| server_name(after, id);
    let mut lines = Vec::new();
    for id in after.server_ids() {
        let Server { key, address, .. } = after.server(id);
        match before.servers().get(id.index()).map(|old| &old.address) {
            None => {
                lines.push(format!("adds {} at {address}, with the key {key}", name(id)));
                let consent = "lets it take the place of any silent server of its agency, unasked";
                lines.extend(after.is_standby(id).then(|| consent.into()));
            }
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
        format!(
            "gives {} the place of {} in regions {}",
            name(*new),
            name(*old),
            in_ranges(&regions)
        )
    }));
    let seated = before.standbys().filter(|it| after.hosted_by(*it).next().is_some());
    lines.extend(seated.map(|server| format!("uses up the standby {}", name(server))));
    let mut stewards = BTreeMap::<_, Vec<_>>::new();
    for region in world.region_ids().filter(|it| before.steward(*it) != after.steward(*it)) {
        stewards.entry([before.steward(region), after.steward(region)]).or_default().push(region);
    }
    lines.extend(stewards.into_iter().map(|(agencies, regions)| {
        let [old, new] = agencies.map(|agency| &after.agency(agency).name);
        format!(
            "makes {new} the administrator of regions {}, in place of {old}",
            in_ranges(&regions)
        )
    }));
    lines.extend(after.server_ids().filter(|it| after.pardons(*it, before.id())).map(|server| {
        format!("pardons {} for everything that it has signed so far", name(server))
    }));
    lines
}

impl fmt::Display for Wording {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Reconfiguration {}, whose hash is {}:", self.number, self.hash)?;
        self.does.iter().try_for_each(|line| writeln!(f, "  - {line}"))?;
        match &self.signed_by[..] {
            [] => writeln!(f, "Nobody has signed it.")?,
            signers => writeln!(f, "It is signed by {}.", listed(signers))?,
        }
        match &self.needs {
            Some(needs) => writeln!(f, "To be enacted, {needs}."),
            None if self.is_enacted => writeln!(f, "It has been enacted."),
            None => writeln!(f, "It can be submitted."),
        }?;
        self.sequel.iter().try_for_each(|sequel| write!(f, "And then:\n{sequel}"))
    }
}
