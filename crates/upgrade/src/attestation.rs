//! What each server says that its disk holds, and whose word is still awaited.
//!
//! Any one disk may be the only honest holder of the clock's last change. The file passes through every
//! agency's hands, so only a server's own signature shows that its disk was read.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use baton_protocol::{Domain, EditionId, Founding, Hash, SecretKey, ServerId, Signature, World};
use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_zebra::VerificationKey;

use crate::Survey;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Finding {
    Read {
        /// That of its schedule.
        rank: Option<(u64, i64, Hash)>,
        has_blocks: bool,
        /// The servers that it knows to have run.
        heard: BTreeSet<ServerId>,
    },
    /// Its own operators have given it up.
    Lost,
    /// The last amendment added the server, and the folder with its key has no disk for it. That may be elsewhere.
    NeverStarted,
}

impl Finding {
    pub fn of(survey: &Survey) -> Self {
        let rank = survey.schedule.as_ref().map(|it| it.rank());
        Self::Read {
            rank: rank.map(|(number, drafted_us, Reverse(id))| (number, drafted_us, id)),
            has_blocks: survey.frontier.is_some(),
            heard: survey.mates.clone(),
        }
    }

    fn is_covered_by(&self, founding: &Founding) -> bool {
        let Self::Read { rank: Some((number, drafted_us, id)), .. } = *self else { return true };
        founding.schedule.as_ref().is_some_and(|it| it.rank() >= (number, drafted_us, Reverse(id)))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestations {
    /// When the agencies began again with this draft, or 0 if they did not.
    pub begun_again_us: i64,
    signed: BTreeMap<ServerId, (Finding, Signature)>,
}

impl Attestations {
    /// A run that finds no disk does not take back what another has read.
    pub fn add(&mut self, world: &World, server: ServerId, key: &SecretKey, finding: Finding) {
        if finding == Finding::NeverStarted && self.verified(world, server).is_some() {
            return;
        }
        let signature = key.sign(&self.statement(world, server, &finding).0);
        self.signed.insert(server, (finding, signature));
    }

    /// The servers that may hold a change which the founding lacks. `played` is the edition of the furthest
    /// block.
    pub fn awaited(
        &self,
        world: &World,
        founding: &Founding,
        played: EditionId,
    ) -> BTreeSet<ServerId> {
        let finding = |server: ServerId| self.verified(world, server);
        let has_run = |server: &ServerId| {
            self.signed.keys().any(|witness| {
                matches!(finding(*witness), Some(Finding::Read { heard, .. }) if heard.contains(server))
            })
        };
        let (mut servers, before) = (world.edition().seated_servers(), seated_before(world));
        // Those that the last amendment replaced vote until their successors have taken over.
        let has_blocks =
            |it: &ServerId| matches!(finding(*it), Some(Finding::Read { has_blocks: true, .. }));
        if played < world.edition().id() || !servers.difference(&before).all(has_blocks) {
            servers.extend(&before);
        }
        servers.retain(|server| match finding(*server) {
            None => true,
            Some(Finding::NeverStarted) => has_run(server),
            Some(finding) => !finding.is_covered_by(founding),
        });
        servers
    }

    /// A false signature counts as none, so it cannot spoil the file.
    fn verified(&self, world: &World, server: ServerId) -> Option<&Finding> {
        let (finding, signature) = self.signed.get(&server)?;
        let key = VerificationKey::try_from(world.edition().server(server).key.0).ok()?;
        let statement = self.statement(world, server, finding);
        key.verify(&signature.0.into(), &statement.0).ok().map(|()| finding)
    }

    fn statement(&self, world: &World, server: ServerId, finding: &Finding) -> Hash {
        Hash::of(Domain::Founding, &("disk", world.id(), self.begun_again_us, server, finding))
    }
}

/// The servers that had seats before the last amendment, if there is one.
pub fn seated_before(world: &World) -> BTreeSet<ServerId> {
    let before = EditionId(world.edition().id().0.saturating_sub(1));
    world.edition_named(before).unwrap_or(world.edition()).seated_servers()
}
