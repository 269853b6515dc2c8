//! How amendments spread. Servers and clients alike tell each other which edition they have, and
//! whoever has fewer asks. In a world that was never amended, nobody says anything.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

/// How long those who were asked have to answer, before others are asked too.
const PATIENCE: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Editions {
    /// The sender's newest edition.
    Have(EditionId),
    /// Asks for the amendment that makes this edition.
    Want(EditionId),
    Here(Arc<Enacted>),
}

impl Editions {
    /// What to tell a new link, and every link when there is a new edition.
    pub fn greeting(world: &World) -> Option<Self> {
        Some(world.edition().id()).filter(|id| *id > EditionId::FIRST).map(Self::Have)
    }
}

/// Those who say that they have a newer edition than ours. That may be a lie, so f+1 are asked at a
/// time. Each party has one place in the line, however many links it has, and no two parties of one
/// agency are asked together.
#[derive(Default)]
pub struct Offers {
    line: VecDeque<Link>,
    /// The newest edition that each party has said that it has.
    said: BTreeMap<Party, EditionId>,
    asked: Vec<Party>,
    until: Moment,
}

impl Offers {
    /// Takes a message, and returns the answer to it. If the world has a new edition afterwards, the
    /// caller must greet all its links.
    pub fn on_message(
        &mut self,
        verifier: &mut Verifier,
        from: Link,
        message: Editions,
    ) -> Result<Option<Editions>, ProofError> {
        let world = verifier.world();
        let ours = world.edition().id();
        match message {
            Editions::Have(theirs) if theirs < ours => return Ok(Some(Editions::Have(ours))),
            Editions::Have(theirs) if theirs > ours => self.add(from, theirs),
            Editions::Want(id) => {
                let enacted = world.edition_named(id).and_then(Edition::enacted);
                return Ok(enacted.cloned().map(Editions::Here));
            }
            Editions::Here(enacted) if enacted.bill.amendment.amends == ours => {
                verifier.learn(enacted)?;
                self.asked.clear();
            }
            Editions::Have(_) | Editions::Here(_) => {}
        }
        Ok(None)
    }

    /// Notes that a sender has this edition, or has named it.
    pub fn add(&mut self, from: Link, edition: EditionId) {
        self.said.insert(from.party(), edition);
        match self.line.iter_mut().find(|link| link.party() == from.party()) {
            Some(link) => *link = from,
            None => self.line.push_back(from),
        }
    }

    /// Whether the party says that it knows an edition which we do not.
    pub fn is_ahead(&self, world: &World, party: Party) -> bool {
        self.said.get(&party).is_some_and(|said| *said > world.edition().id())
    }

    /// Whom to ask now, and for what.
    pub fn next(&mut self, world: &World, now: Moment) -> Option<(Link, Editions)> {
        let mut line = mem::take(&mut self.line);
        line.retain(|link| self.is_ahead(world, link.party()));
        self.line = line;
        if now >= self.until {
            self.asked.clear();
        }
        if self.asked.len() > world.f() {
            return None;
        }
        let agency_of = |party| match party {
            Party::Server(server) => world.edition().agency_of(server),
            Party::Agency(agency) => agency,
        };
        let are_siblings = |a, b| a != b && agency_of(a) == agency_of(b);
        let is_free = |link: &Link| !self.asked.iter().any(|it| are_siblings(*it, link.party()));
        let link = self.line.remove(self.line.iter().position(is_free)?)?;
        self.asked.push(link.party());
        self.until = now + PATIENCE;
        Some((link, Editions::Want(world.edition().id().next())))
    }

    /// When to call [`Offers::next`] again.
    pub fn alarm(&self) -> Moment {
        if self.line.is_empty() { Moment::NEVER } else { self.until }
    }
}
