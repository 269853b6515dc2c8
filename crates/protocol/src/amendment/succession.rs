//! A takeover comes unannounced, and must not void what agencies are signing. So a draft may be enacted on
//! any edition that only takeovers have made of the one that it names.

use crate::*;

impl Amendment {
    /// The same changes to this edition, under the same signatures.
    pub fn upon(&self, edition: &Edition) -> Self {
        let Self { amends, follows, mut clauses } = self.as_signed();
        if (amends, follows) != (edition.id(), edition.hash()) {
            clauses.push(Clause::SignedFor { amends, follows });
        }
        Self::to(edition, clauses)
    }

    /// What the agencies have signed.
    pub fn as_signed(&self) -> Self {
        match self.clauses.split_last() {
            Some((&Clause::SignedFor { amends, follows }, clauses)) => {
                Self { amends, follows, clauses: clauses.to_vec() }
            }
            _ => self.clone(),
        }
    }

    /// The first edition that this draft may be enacted on, if it is known.
    pub fn base<'a>(&self, world: &'a World) -> Option<&'a Edition> {
        let mut editions =
            (self.amends.0..=u16::MAX).map_while(|id| world.edition_named(EditionId(id)));
        editions.find(|edition| edition.takes(self))
    }

    /// The hash of the draft that has been enacted in this one's place, which may be itself.
    pub fn taker(&self, world: &World) -> Option<Hash> {
        let later = world.amendments_after(self.base(world).map_or(self.amends, Edition::id));
        let mut drafts = later.map(|it| &it.bill.amendment).filter(|it| it.takeover().is_none());
        drafts.next().map(|it| it.as_signed().hash())
    }
}
