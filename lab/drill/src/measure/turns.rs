//! Who has turns at leading, as a chain's headers show it.
//!
//! Usually one server has them all. While the lead goes round, a handover is no change of leader. There is
//! one only if a round fails, or if a server is no longer named.

use std::collections::BTreeSet;

use baton_protocol::{Round, ServerId};

/// The lead goes round if it moves at so many heights in a row.
const ROTATION_LEAST: usize = 8;
/// A server has lost its turns if it has none in so many heights.
const ABSENCE: usize = 20;

#[derive(Clone, Copy)]
pub(super) struct Decided {
    pub round: Round,
    /// Of the next height.
    pub leader: ServerId,
    /// When clients first held a block of this height.
    pub at_us: i64,
}

pub(super) struct Turns {
    first: ServerId,
    handovers: Vec<Handover>,
}

struct Handover {
    from: ServerId,
    to: ServerId,
    at_us: i64,
    /// When `from` lost its turns, if it did. In a rotation that is when its next would have come.
    lost_us: Option<i64>,
    is_planned: bool,
    is_in_rotation: bool,
}

impl Turns {
    pub fn of(first: ServerId, heights: impl Iterator<Item = Decided>) -> Self {
        let mut leader = first;
        let heights =
            Vec::from_iter(heights.map(|it| (std::mem::replace(&mut leader, it.leader), it)));
        let moves = |(from, it): &(ServerId, Decided)| *from != it.leader;
        let (mut handovers, mut start) = (Vec::new(), 0);
        for run in heights.chunk_by(|a, b| moves(a) == moves(b)) {
            let is_in_rotation = run.len() >= ROTATION_LEAST;
            let lap = BTreeSet::from_iter(run.iter().map(|(from, _)| from)).len();
            for (n, &(from, Decided { round, leader: to, at_us })) in
                run.iter().enumerate().filter(|it| moves(it.1))
            {
                let after = &heights[start + n..];
                let is_back = after.iter().take(ABSENCE).any(|(_, it)| it.leader == from);
                let is_planned = is_in_rotation && round == Round(0);
                let lost_us = match is_planned {
                    true => after.get(lap).filter(|_| !is_back).map(|(_, it)| it.at_us),
                    false => Some(at_us).filter(|_| !(is_in_rotation && is_back)),
                };
                handovers.push(Handover { from, to, at_us, lost_us, is_planned, is_in_rotation });
            }
            start += run.len();
        }
        Self { first, handovers }
    }

    /// When clients learnt of each change of leader.
    pub fn changes_us(&self) -> impl Iterator<Item = i64> {
        self.handovers.iter().enumerate().filter_map(|(n, it)| {
            // All but one lose their turns when a rotation ends, and that too is by plan. But a bad leader may
            // itself interrupt the rotation, which then goes on without it.
            let later = self.handovers[n..].iter().take_while(|later| later.to != it.from);
            let is_left_out = || later.filter(|it| it.is_in_rotation).nth(ABSENCE - 1).is_some();
            if it.is_planned { it.lost_us.filter(|_| is_left_out()) } else { Some(it.at_us) }
        })
    }

    /// Each time that this server lost its turns.
    pub fn losses_us(&self, server: ServerId) -> impl Iterator<Item = i64> {
        self.handovers.iter().filter(move |it| it.from == server).filter_map(|it| it.lost_us)
    }

    /// The servers that had turns, as far as clients knew at that time.
    pub fn at(&self, at_us: i64) -> BTreeSet<ServerId> {
        let known = &self.handovers[..self.handovers.partition_point(|it| it.at_us <= at_us)];
        let mut servers = BTreeSet::new();
        for Handover { from, lost_us, is_in_rotation, .. } in known {
            match *is_in_rotation && lost_us.is_none_or(|lost_us| lost_us > at_us) {
                true => servers.insert(*from),
                false => servers.remove(from),
            };
        }
        servers.insert(known.last().map_or(self.first, |it| it.to));
        servers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Server 0 leads first. Each letter is the next leader, in capitals if a round failed, and a height
    /// takes a microsecond.
    fn turns(leaders: &str) -> Turns {
        let decided = |(letter, at_us): (u8, i64)| Decided {
            round: Round(letter.is_ascii_uppercase().into()),
            leader: ServerId((letter.to_ascii_lowercase() - b'a').into()),
            at_us,
        };
        Turns::of(ServerId(0), leaders.bytes().zip(0..).map(decided))
    }

    fn servers<const N: usize>(ids: [u16; N]) -> BTreeSet<ServerId> {
        ids.map(ServerId).into()
    }

    #[test]
    fn outside_a_rotation_every_handover_is_a_change() {
        let turns = turns("aabbacCDd");
        assert_eq!(Vec::from_iter(turns.changes_us()), [2, 4, 5, 7]);
        assert_eq!(Vec::from_iter(turns.losses_us(ServerId(0))), [2, 5]);
        assert_eq!([turns.at(1), turns.at(2)], [servers([0]), servers([1])]);
    }

    #[test]
    fn a_rotation_and_its_end_are_no_change() {
        let turns = turns(&("bcda".repeat(10) + &"a".repeat(30)));
        assert_eq!(turns.changes_us().count(), 0);
        assert_eq!([turns.at(20), turns.at(60)], [servers([0, 1, 2, 3]), servers([0])]);
    }

    #[test]
    fn a_server_that_is_left_out_when_a_rotation_goes_on_after_a_break_has_lost_its_turns() {
        for (lap, changes) in [("bca", 1), ("bcda", 0)] {
            let turns = turns(&("bcda".repeat(3) + &"a".repeat(10) + &lap.repeat(10)));
            assert_eq!(turns.changes_us().count(), changes);
        }
    }

    #[test]
    fn a_server_loses_its_turns_when_it_is_no_longer_named_and_not_by_one_failed_round() {
        let turns = turns(&("bcdabcdAbcda".to_owned() + &"bca".repeat(10)));
        assert_eq!(Vec::from_iter(turns.changes_us()), [7, 15]);
        assert_eq!(Vec::from_iter(turns.losses_us(ServerId(3))), [15]);
        assert_eq!([turns.at(14), turns.at(15)], [servers([0, 1, 2, 3]), servers([0, 1, 2])]);
    }
}
