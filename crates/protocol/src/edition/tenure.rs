//! Which of an edition's agencies are still members, and by which keys.
//!
//! An agency that is expelled stays listed, and its entities keep its id. They are its *estate*, which
//! its heir commands. An estate keeps its own quotas and keys, so the heir inherits no hoard and no clash.

use crate::{AgencyId, Charter, Edition, EditionId, Party, PublicKey, RegionId};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Tenure {
    /// The edition that gave the agency its key, or took it away.
    pub key_since: EditionId,
    /// It has one once it is expelled. An heir is always a member.
    pub heir: Option<AgencyId>,
}

impl Tenure {
    pub fn all_at_first(charter: &Charter) -> Vec<Self> {
        let mut all = vec![Self::default(); charter.agencies.len()];
        charter.expelled().iter().for_each(|(agency, heir)| all[agency.index()].heir = Some(*heir));
        all
    }
}

impl Edition {
    /// Whether there is such an agency, and it has not been expelled.
    pub fn is_member(&self, agency: AgencyId) -> bool {
        self.tenures.get(agency.index()).is_some_and(|it| it.heir.is_none())
    }

    pub fn members(&self) -> impl Iterator<Item = AgencyId> {
        self.agency_ids().filter(|agency| self.is_member(*agency))
    }

    /// `None` unless the agency has been expelled.
    pub fn heir_of(&self, agency: AgencyId) -> Option<AgencyId> {
        self.tenures.get(agency.index())?.heir
    }

    /// Each agency that has been expelled, with its heir.
    pub fn expelled(&self) -> impl Iterator<Item = (AgencyId, AgencyId)> {
        self.agency_ids().filter_map(|agency| Some((agency, self.heir_of(agency)?)))
    }

    /// Who commands this agency's entities: itself, or its heir.
    pub fn commander_of(&self, agency: AgencyId) -> AgencyId {
        self.heir_of(agency).unwrap_or(agency)
    }

    /// The edition that gave an agency its key, or took it away. A server's key never changes.
    pub fn key_since(&self, party: Party) -> EditionId {
        let Party::Agency(agency) = party else { return EditionId::FIRST };
        self.tenures.get(agency.index()).map_or(EditionId::FIRST, |it| it.key_since)
    }

    /// Whether a region may be commanded in the same way under both.
    pub fn has_terms_of(&self, other: &Self, region: RegionId) -> bool {
        (&self.agencies, &self.tenures) == (&other.agencies, &other.tenures)
            && self.steward(region) == other.steward(region)
    }

    /// Whether the key that the agency had in an earlier edition, if any, is not its key in this one.
    pub fn has_changed_key(&self, agency: AgencyId, earlier: EditionId) -> bool {
        self.key_since(Party::Agency(agency)) > earlier
    }

    /// `None` for an agency's key that has been retired, too.
    pub fn party_with(&self, key: &PublicKey) -> Option<Party> {
        self.parties.get(key).copied().filter(|_| self.former_holder(key).is_none())
    }

    /// The agency that had this key, until it got another or was expelled.
    pub fn former_holder(&self, key: &PublicKey) -> Option<AgencyId> {
        let Party::Agency(agency) = *self.parties.get(key)? else { return None };
        (self.agency(agency).key != *key || !self.is_member(agency)).then_some(agency)
    }
}
