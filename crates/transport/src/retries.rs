//! How often an endpoint dials again where it was refused, over all its links.
//!
//! A refusal comes at once, so nothing else slows such dials. When a site or a whole world is down, they would
//! be more packets than its work was. So they take turns. But a link that comes up suggests that others can
//! too, and lets some of those go at once. An outage so ends about as soon as if each were tried all the time.

use std::time::Duration;

use baton_protocol::Moment;

/// One may go this often, and more if they are so many that each would wait for longer than `ROUND`.
const TURN_EVERY: Duration = Duration::from_millis(25);
const ROUND: Duration = Duration::from_secs(1);
const FREED_BY_A_LINK: usize = 16;

#[derive(Default)]
pub struct Retries {
    next_turn: Moment,
    freed: usize,
}

impl Retries {
    pub fn on_link_up(&mut self) {
        self.freed += FREED_BY_A_LINK;
    }

    /// How many may go now, of so many that are `due` and so many `refused` in all.
    pub fn take(&mut self, now: Moment, due: usize, refused: usize) -> usize {
        let freed = self.freed.min(due);
        self.freed = self.freed.min(refused) - freed;
        if freed == due || now < self.next_turn {
            return freed;
        }
        self.next_turn = now + TURN_EVERY;
        let turns = (ROUND.as_millis() / TURN_EVERY.as_millis()) as usize;
        due.min(freed + refused.div_ceil(turns))
    }

    /// When a dial that is due `at` may go, if no other does.
    pub fn turn_of(&self, at: Moment) -> Moment {
        if self.freed > 0 { at } else { at.max(self.next_turn) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bounds::REDIAL;

    const MS: Duration = Duration::from_millis(1);

    /// So many servers refuse for 10 s, and then those that `return` take 100 ms to come up. Returns the dials
    /// in each second of the outage, and how many milliseconds after its end the last link was up.
    fn play(servers: usize, returns: fn(usize) -> bool) -> (usize, u32) {
        let (mut retries, mut dials) = (Retries::default(), 0);
        let mut waiting = Vec::from_iter((0..servers).map(|it| (Moment(0), it)));
        let mut coming_up = Vec::new();
        for ms in 0..20_000 {
            let now = Moment(0) + ms * MS;
            coming_up.extract_if(.., |at| *at <= now).for_each(|_| retries.on_link_up());
            if coming_up.is_empty() && !waiting.iter().any(|(_, it)| returns(*it)) {
                return (dials / 10, ms - 10_000);
            }
            let due = waiting.partition_point(|(at, _)| *at <= now);
            let count = retries.take(now, due, waiting.len());
            for (_, server) in Vec::from_iter(waiting.drain(..count)) {
                dials += usize::from(ms < 10_000);
                match ms >= 10_000 && returns(server) {
                    true => coming_up.push(now + 100 * MS),
                    false => waiting.push((now + REDIAL, server)),
                }
            }
        }
        panic!("a link never came up");
    }

    #[test]
    fn a_few_dead_servers_are_dialled_as_often_as_one() {
        assert_eq!([1, 3].map(|servers| play(servers, |_| true).0), [13, 40]);
    }

    #[test]
    fn many_take_turns_and_yet_all_come_up_soon_after_the_first() {
        for (servers, dials_max) in [(32, 40), (800, 800)] {
            let (dials, healed_ms) = play(servers, |_| true);
            assert!(dials <= dials_max && healed_ms <= 325, "{dials} a second, {healed_ms} ms");
        }
    }

    #[test]
    fn one_that_returns_alone_is_found_within_a_second() {
        assert!(play(800, |it| it == 799).1 <= 1_100);
    }
}
