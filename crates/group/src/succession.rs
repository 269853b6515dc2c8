//! The order in which the seats propose at one height.
//!
//! Each round goes a fixed *stride* further round the seats. The stride depends on the region, so a
//! server that fails leaves its regions to several mates and not to one.
//!
//! Only a block of round 0 is judged, so liars must not be able to hand the lead round among themselves
//! by letting rounds fail. A stride is therefore used only if it visits more than f seats before it is
//! back. The lead then moves along that one circle, and cannot get past the honest seat in it.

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
}
