//! Seats that are promised to a server which has yet to start.
//!
//! A promise changes no group. The server claims its seats by a [`Takeover`] once it runs, so one that never
//! starts costs no vote and holds up no later amendment.

use std::{collections::BTreeSet, sync::Arc};

use crate::*;

impl Edition {
    /// Each promised seat, with the standby that may claim it.
    pub fn promises(&self) -> impl Iterator<Item = (RegionId, Seat, ServerId)> {
        self.promised.iter().map(|(&(region, seat), server)| (region, seat, *server))
    }

    /// The standbys that have been promised seats.
    pub fn successors(&self) -> BTreeSet<ServerId> {
        self.promised.values().copied().collect()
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
        for ((region, seat), server) in then.promised.extract_if(.., |_, it| claims(*it)) {
            Arc::make_mut(&mut then.rosters[region.index()]).servers[seat.index()] = server;
        }
        then.follow_seats(self, f);
        then
    }

    /// A promise lapses when its seat changes hands, or its server is seated or retired. It also does once
    /// that server's agency has another seat in the group.
    pub(super) fn drop_lapsed_promises(&mut self, before: &Self) {
        let mut promised = std::mem::take(&mut self.promised);
        promised.retain(|&(region, seat), server| {
            let is_rival = |it: ServerId| self.agency_of(it) == self.agency_of(*server);
            self.server_at(region, seat) == before.server_at(region, seat)
                && self.is_standby(*server)
                && !self.others_at(region, seat).any(is_rival)
        });
        self.promised = promised;
    }

    /// The members of a group, but for the one in this seat.
    pub fn others_at(&self, region: RegionId, seat: Seat) -> impl Iterator<Item = ServerId> {
        let members = self.group(region).iter().enumerate();
        members.filter(move |(index, _)| *index != seat.index()).map(|(_, server)| *server)
    }
}
