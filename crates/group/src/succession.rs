//! The order in which the seats propose at one height.
//!
//! Each round goes a fixed *stride* further round the seats. The stride depends on the region, so a
//! server that fails leaves its regions to several mates and not to one.
//!
//! Only a block of round 0 is judged, so liars must not be able to hand the lead round among themselves
//! by letting rounds fail. A stride is therefore used only if it visits more than f seats before it is
//! back. The lead then moves along that one circle, and cannot get past the honest seat in it.
//!
//! Naming an heir lets the lead go back round the circle. `Predecessors` bounds how often liars gain by that.

use std::collections::VecDeque;

use baton_protocol::{RegionId, Round, Seat};

/// Every seat has one round in each lap of `seats` rounds, and the leader has the first.
pub(crate) fn proposer(seats: u32, region: RegionId, leader: Seat, round: Round) -> Seat {
    let circle =
        |stride: u32| (1..seats).find(|n| (n * stride).is_multiple_of(seats)).unwrap_or(seats);
    let mut strides = (u32::from(region.0) % (seats - 1) + 1)..seats;
    let stride = strides.find(|stride| circle(*stride) > seats / 3).unwrap_or(1);
    // A circle that leaves seats out is followed by the one that begins a seat further on.
    let place = round.0 % seats;
    Seat(((u32::from(leader.0) + place * stride + place / circle(stride)) % seats) as u8)
}

/// The 2f-1 seats that had the lead before the present leader, newest first.
///
/// A liar can name an honest heir and make it fail. So while no honest block is committed, at most every other
/// leader is honest, and each liar that has led is still among these. They leave f+1 other seats to take over.
#[derive(Clone)]
pub(crate) struct Predecessors {
    f: usize,
    seats: VecDeque<Seat>,
}

impl Predecessors {
    pub fn new(f: usize) -> Self {
        Self { f, seats: VecDeque::new() }
    }

    pub fn on_change(&mut self, old: Seat, new: Seat) {
        self.seats.retain(|seat| *seat != new);
        self.seats.push_front(old);
        self.seats.truncate(2 * self.f - 1);
    }

    /// As they will be for `next`, which is the present `leader` or its heir.
    pub fn of(&self, leader: Seat, next: Seat) -> Self {
        let mut predecessors = self.clone();
        if next != leader {
            predecessors.on_change(leader, next);
        }
        predecessors
    }

    pub fn contains(&self, seat: Seat) -> bool {
        self.seats.contains(&seat)
    }

    /// It is false for the last f-1, or liars could name each other for ever.
    pub fn may_name(&self, heir: Seat) -> bool {
        self.seats.iter().take(self.f - 1).all(|seat| *seat != heir)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_seat_proposes_once_in_a_lap() {
        for seats in (4..=31).step_by(3) {
            for region in (0..seats as u16).map(RegionId) {
                let lap = (0..seats).map(|round| proposer(seats, region, Seat(2), Round(round)));
                assert_eq!(BTreeSet::from_iter(lap).len(), seats as usize);
                assert_eq!(proposer(seats, region, Seat(2), Round(seats)), Seat(2));
            }
        }
    }

    /// Whether liars can keep the lead for so many changes. They let round 0 fail, where they would be
    /// judged, and any of their rounds that follow it.
    fn can_keep(seats: u32, region: RegionId, liars: u32, leader: Seat, changes: u32) -> bool {
        let heirs = (1..).map(|round| proposer(seats, region, leader, Round(round)));
        let mut heirs = heirs.take_while(|seat| liars & (1 << seat.0) != 0);
        changes == 0 || heirs.any(|heir| can_keep(seats, region, liars, heir, changes - 1))
    }

    #[test]
    fn no_f_liars_can_hand_the_lead_round_among_themselves() {
        for f in 1..=5 {
            let seats = 3 * f + 1;
            let with_leader = (1..1_u32 << seats).step_by(2);
            for liars in with_leader.filter(|liars| liars.count_ones() == f) {
                for region in (0..seats as u16).map(RegionId) {
                    assert!(!can_keep(seats, region, liars, Seat(0), f), "{liars:b} in {region}");
                }
            }
        }
    }

    /// The most terms that liars can have, from this leader's on, before an honest seat's block is committed.
    /// They can make any heir fail, and can stay until their own predecessors are no longer passed over.
    fn most_terms(
        region: RegionId,
        liars: u32,
        leader: Seat,
        before: &Predecessors,
        had: u32,
    ) -> u32 {
        assert!(had < 20, "{liars:b} keep the lead in {region}");
        let (seats, lies) = (3 * before.f as u32 + 1, |seat: Seat| liars & (1 << seat.0) != 0);
        let lap = (1..seats).map(|round| proposer(seats, region, leader, Round(round)));
        let mut next = BTreeSet::from_iter(
            lap.clone().filter(|it| !before.contains(*it)).take_while(|it| lies(*it)),
        );
        if lies(leader) {
            next.extend(lap.clone().take_while(|it| lies(*it)));
            next.extend(lap.filter(|it| before.may_name(*it)));
        }
        let had = had + u32::from(lies(leader));
        let terms = next.into_iter().map(|next| {
            let mut before = before.clone();
            before.on_change(leader, next);
            most_terms(region, liars, next, &before, had)
        });
        terms.max().unwrap_or(had)
    }

    #[test]
    fn liars_that_choose_their_heirs_and_make_them_fail_soon_lose_the_lead() {
        let worst = [1, 2, 3].map(|f| {
            let seats = 3 * f + 1;
            let plots = (1..1_u32 << seats).step_by(2).filter(|liars| liars.count_ones() == f);
            let cases =
                plots.flat_map(|liars| (0..seats as u16).map(move |it| (RegionId(it), liars)));
            let nobody = Predecessors::new(f as usize);
            cases.map(|(region, liars)| most_terms(region, liars, Seat(0), &nobody, 0)).max()
        });
        assert_eq!(worst, [1, 4, 8].map(Some));
    }
}
