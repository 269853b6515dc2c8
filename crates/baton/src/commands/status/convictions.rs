//! The servers that stand convicted, and of what.

use std::{collections::BTreeSet, fmt};

use baton_client::{Report, convicted};
use baton_protocol::{ClockEntry, OffenceKind, RegionId, ServerId, World};
use serde::Serialize;

use crate::{output::listed, view::ServerView};

#[derive(Serialize)]
pub(super) struct ConvictionsView {
    /// What a server's proof shows, or the council has logged.
    evidence: BTreeSet<Proof>,
    /// The regions with a proof that retired keys could have forged, and of which the council has logged
    /// nothing. Whom it accuses may be honest, and so is not named.
    unverifiable_evidence: BTreeSet<RegionId>,
    /// Each is one of its groups' f faults, however well it seems.
    pub seated_liars: Vec<ServerView>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
struct Proof {
    region: RegionId,
    offence: &'static str,
    meaning: &'static str,
    culprits: Vec<ServerView>,
}

impl ConvictionsView {
    pub fn new(
        world: &World,
        entry: &ClockEntry,
        seated: &BTreeSet<ServerId>,
        reports: &[(ServerId, Option<Report>)],
    ) -> Self {
        let named = |server: &ServerId| ServerView::new(world, *server);
        let answers = || reports.iter().flat_map(|(_, report)| report);
        let proofs = answers().flat_map(|report| &report.convictions);
        let mut offences = BTreeSet::from_iter(
            proofs.map(|it| (it.evidence.region(), it.evidence.kind(), it.servers.clone())),
        );
        for logged in entry.annex.convictions.standing(world) {
            let is_shown = offences.iter().any(|(region, kind, servers)| {
                (*region, *kind) == (logged.region, logged.kind) && servers.contains(&logged.server)
            });
            if !is_shown {
                offences.insert((logged.region, logged.kind, vec![logged.server]));
            }
        }
        let proof = |(region, kind, servers): (_, OffenceKind, Vec<_>)| Proof {
            region,
            offence: kind.name(),
            meaning: kind.meaning(),
            culprits: servers.iter().map(named).collect(),
        };
        let liars = convicted(world, entry, reports);
        let is_open = |accused: ServerId| seated.contains(&accused) && !liars.contains(&accused);
        let lapsed = answers().flat_map(|report| &report.lapsed);
        let lapsed = lapsed.filter(|(_, accused)| accused.is_none_or(is_open));
        Self {
            evidence: offences.into_iter().map(proof).collect(),
            unverifiable_evidence: lapsed.map(|(region, _)| *region).collect(),
            seated_liars: seated.intersection(&liars).map(named).collect(),
        }
    }
}

impl fmt::Display for ConvictionsView {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.seated_liars.is_empty() {
            writeln!(
                f,
                "\nLIAR: {} cannot be counted on. Replace it with `baton amend`. If an old or trusted \
                 disk explains what it signed, use `baton amend propose pardon` instead",
                listed(&self.seated_liars)
            )?;
        }
        for Proof { region, offence, meaning, culprits } in &self.evidence {
            let by = if culprits.is_empty() { "its group".into() } else { listed(culprits) };
            writeln!(f, "PROVEN: {offence} in region {region}, by {by}; {meaning}")?;
        }
        self.unverifiable_evidence.iter().try_for_each(|region| {
            writeln!(
                f,
                "a proof of a fork or a false block in region {region} cannot be verified: its signers \
                 have since been replaced, so retired keys may have forged it"
            )
        })
    }
}
