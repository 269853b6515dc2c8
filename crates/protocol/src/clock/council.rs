//! Who sits on the council: one server of each agency, taken from as few groups as can be.
//!
//! The council must bear f faults in each of those groups, so that it asks for no more trust than the
//! groups do. A few agencies are left out where that takes it: five have a council of four, on one group.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use crate::{AgencyId, Edition, F_MAX, Quorum, RegionId, Seat, ServerId};

/// What the council's votes name as their region. No map has so many.
pub const COUNCIL: RegionId = RegionId(u16::MAX);
/// As many as the largest group has. Further agencies have no seat.
pub const COUNCIL_SEATS_MAX: usize = 3 * F_MAX as usize + 1;

/// The council of one edition.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Council {
    /// By seat.
    servers: Vec<ServerId>,
    regions: Vec<RegionId>,
}

impl Council {
    pub(crate) fn of(edition: &Edition, f: usize) -> Self {
        let (mut seats, mut chosen) = (BTreeMap::<AgencyId, ServerId>::new(), Vec::new());
        let mut council = Self::default();
        loop {
            // Regions are numbered across the map, so groups with distant numbers seldom fail together.
            let merit = |(region, group): &(usize, &[ServerId])| {
                let new = group.iter().filter(|it| !seats.contains_key(&edition.agency_of(**it)));
                let distance = chosen.iter().map(|other: &usize| other.abs_diff(*region)).min();
                (new.count(), distance, Reverse(*region))
            };
            let best = edition.groups().enumerate().max_by_key(merit);
            let ((region, group), before) = (best.expect("a world has a region"), seats.len());
            for server in group {
                seats.entry(edition.agency_of(*server)).or_insert(*server);
            }
            chosen.push(region);
            let regions = chosen.iter().map(|region| RegionId(*region as u16)).collect();
            let larger = Self { servers: seats.values().copied().collect(), regions };
            let bears_them = larger.faults() >= f * chosen.len();
            if seats.len() == before || seats.len() > COUNCIL_SEATS_MAX || !bears_them {
                return council;
            }
            council = larger;
        }
    }

    pub fn servers(&self) -> &[ServerId] {
        &self.servers
    }

    /// The regions whose groups its seats are taken from. It bears f faults in each.
    pub fn regions(&self) -> &[RegionId] {
        &self.regions
    }

    pub fn server_at(&self, seat: Seat) -> Option<ServerId> {
        self.servers.get(seat.index()).copied()
    }

    pub fn seat_of(&self, server: ServerId) -> Option<Seat> {
        self.servers.iter().position(|it| *it == server).map(|seat| Seat(seat as u8))
    }

    /// The seats that the edition's servers have links to, as pairs of a server and a seat. Each group
    /// shares the seats out among its servers, so that a quorum of it hears most of the council even when
    /// all its neighbours are down.
    pub fn links(&self, edition: &Edition) -> BTreeSet<(ServerId, ServerId)> {
        let groups = edition.groups().map(|group| BTreeSet::from_iter(group.iter().copied()));
        let mut links = BTreeSet::new();
        for group in BTreeSet::from_iter(groups) {
            links.extend(group.iter().copied().cycle().zip(self.servers.iter().copied()));
        }
        links
    }

    /// How many seats may lie.
    pub fn faults(&self) -> usize {
        (self.servers.len() - 1) / 3
    }

    /// Any two sets of so many seats share an honest one.
    pub fn quorum(&self) -> usize {
        (self.servers.len() + self.faults()) / 2 + 1
    }

    /// The fewest honest seats that a quorum has. That can be two more than may lie. Every quorum and every
    /// unlock has one of any so many seats.
    pub fn witnesses(&self) -> usize {
        self.quorum() - self.faults()
    }

    /// Counts seats. Each item says whether its seat is doubtful.
    pub fn count(&self, doubts: impl IntoIterator<Item = bool>) -> Quorum {
        Quorum::count_to(self.quorum(), doubts)
    }

    /// Counts the seats that say that they hold no lock. They are enough once the rest and the liars are no
    /// quorum. That takes a quorum, except in a council of 8, 11 and so on, where it takes one seat fewer.
    pub fn count_unlocked(&self, doubts: impl IntoIterator<Item = bool>) -> Quorum {
        Quorum::count_to(self.servers.len() - self.witnesses() + 1, doubts)
    }
}
