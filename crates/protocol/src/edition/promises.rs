//! Seats that are promised to a server which has yet to start.
//!
//! A promise changes no group. The server claims its seats by a [`Takeover`] once it runs, so one that never
//! starts costs no vote and holds up no later amendment.

use std::{collections::BTreeSet, sync::Arc};

use crate::*;

/// A seat can be promised to one of each. The outsider has it in the end, whichever claims it first, so an agency
/// cannot undo another's admission by replacing its own server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Claimant {
    /// It is of the holder's agency.
    Colleague,
    Outsider,
}

impl Edition {
    /// Before format 12 all claimants counted as colleagues.
    pub(super) fn promise(&mut self, region: RegionId, seat: Seat, to: ServerId) {
        let holder = self.group(region)[seat.index()];
        let is_outsider = self.plays_format12() && self.agency_of(holder) != self.agency_of(to);
        let claimant = if is_outsider { Claimant::Outsider } else { Claimant::Colleague };
        self.promised.insert((region, seat, claimant), to);
    }

    /// Files the open promises under the present rules.
    pub(super) fn renew_promises(&mut self) {
        for ((region, seat, _), to) in std::mem::take(&mut self.promised) {
            self.promise(region, seat, to);
        }
    }

    /// Each promised seat, with a standby that may claim it.
    pub fn promises(&self) -> impl Iterator<Item = (RegionId, Seat, ServerId)> {
        self.promised.iter().map(|(&(region, seat, _), server)| (region, seat, *server))
    }

    /// The standbys that have been promised seats.
    pub fn successors(&self) -> BTreeSet<ServerId> {
        self.promised.values().copied().collect()
    }

    /// The standby of its own agency that is to replace a server.
    pub(crate) fn successor_of(&self, server: ServerId) -> Option<ServerId> {
        let is_replacing = |&(region, seat, to): &(RegionId, Seat, ServerId)| {
            self.server_at(region, seat) == Some(server)
                && self.agency_of(to) == self.agency_of(server)
        };
        self.promises().find(is_replacing).map(|(.., to)| to)
    }

    /// The seats that a server holds, or else those that it has been promised.
    pub fn seats_of(&self, server: ServerId) -> Vec<(RegionId, Seat)> {
        let held = self.hosted_by(server).filter_map(|it| Some((it, self.seat_of(it, server)?)));
        let promised = self.promises().filter(|(.., to)| *to == server);
        held.chain(promised.map(|(region, seat, _)| (region, seat))).collect()
    }

    /// The members as they will be once these successors have claimed their seats. It is only to be
    /// shown or checked, since it keeps this edition's number.
    pub fn as_promised(&self, f: usize, claims: impl Fn(ServerId) -> bool) -> Self {
        let (seated_agencies, standbys) = Default::default();
        let mut then = Self { seated_agencies, standbys, ..self.clone() };
        for ((region, seat, _), server) in then.promised.extract_if(.., |_, it| claims(*it)) {
            Arc::make_mut(&mut then.rosters[region.index()]).servers[seat.index()] = server;
        }
        then.follow_seats(self, f);
        then
    }

    /// A promise lapses when its seat later changes hands, or an outsider's when it passes to another agency. It also
    /// does once its server is seated or retired, or that server's agency has another seat in the group.
    pub(super) fn drop_lapsed_promises(&mut self, before: &Self) {
        let mut promised = std::mem::take(&mut self.promised);
        promised.retain(|&(region, seat, claimant), server| {
            let [was, is] = [before, self].map(|it| it.group(region)[seat.index()]);
            let is_new = before.promised.get(&(region, seat, claimant)) != Some(server);
            let has_stayed = match claimant {
                _ if is_new && before.plays_format12() => true,
                Claimant::Colleague => was == is,
                Claimant::Outsider => self.agency_of(was) == self.agency_of(is),
            };
            let is_rival = |it: ServerId| self.agency_of(it) == self.agency_of(*server);
            has_stayed && self.is_standby(*server) && !self.others_at(region, seat).any(is_rival)
        });
        self.promised = promised;
    }

    /// The members of a group, but for the one in this seat.
    pub fn others_at(&self, region: RegionId, seat: Seat) -> impl Iterator<Item = ServerId> {
        let members = self.group(region).iter().enumerate();
        members.filter(move |(index, _)| *index != seat.index()).map(|(_, server)| *server)
    }
}
