//! Whether the quotas have room for a release.
//!
//! A vehicle and its riders cross together, and stay together if they are refused. If each agency
//! aboard had to have room of its own, one guest could keep its host's vehicle out for good. So a
//! guest may exceed its quotas by as much as its host has spare. That takes nothing from the host,
//! and it still bounds what the guest can hold.

use baton_protocol::*;

use super::Execution;
use crate::population::DEDUP_COUNTERS_FREE;

/// How many of its dedup counters count against a quota.
pub(super) fn records_of(member: &Resident) -> usize {
    member.dedup_counters.len().saturating_sub(DEDUP_COUNTERS_FREE)
}

/// The events that tell readers of a release's records.
pub(super) fn records_carried(release: &Release) -> impl Iterator<Item = Event> {
    release.residents().filter(|member| records_of(member) > 0).map(|member| {
        let records = records_of(member).try_into().expect("at most 64 dedup counters");
        Event::Carried { agency: member.entity.agency, records }
    })
}

impl Execution<'_> {
    /// The refusal that `entities_max` and `held_bytes_max` call for, if any.
    pub(super) fn want_of_room(&mut self, release: &Release) -> Option<Refusal> {
        let host = release.traveller.entity.agency;
        let hosts = self.besides_the_live(release, host);
        if self.exceeds_quota(host, hosts) {
            return Some(Refusal::Full);
        }
        let mut load = self.holding(host).plus(hosts);
        let mut guests = Vec::from_iter(release.riders.iter().map(|rider| rider.entity.agency));
        guests.sort_unstable();
        guests.dedup();
        for guest in guests.into_iter().filter(|agency| *agency != host) {
            let more = self.besides_the_live(release, guest);
            if self.exceeds_quota(guest, more) {
                load = load.plus(self.quotas(guest).excess_of(self.holding(guest).plus(more)));
                if !self.quotas(host).admits(load) {
                    return Some(Refusal::GuestsFull(guest));
                }
            }
        }
        None
    }

    /// What an agency has set aside here, and what it has in the release.
    fn besides_the_live(&self, release: &Release, agency: AgencyId) -> Holding {
        let coming = release.residents().map(|it| &it.entity).filter(|it| it.agency == agency);
        coming.map(Holding::of).fold(self.state.set_aside.holding(agency), Holding::plus)
    }

    /// The refusal that `records_max` calls for, if any.
    pub(super) fn want_of_records(&mut self, release: &Release) -> Option<Refusal> {
        let left = |agency| self.state.accounts.of(agency).arriving_records;
        let host = release.traveller.entity.agency;
        let spare_for = |agency| if agency == host { 0 } else { left(host).max(0) };
        let bringers = release.residents().filter(|member| records_of(member) > 0);
        let short =
            bringers.map(|it| it.entity.agency).find(|it| left(*it) + spare_for(*it) <= 0)?;
        self.state.accounts.note_met(short, Quota::RecordsMax, self.now);
        Some(Refusal::TooManyRecords(short))
    }
}
