//! A new client may lack amendments, and would then take retired keys for the present ones. Their
//! holders could answer first. So what servers say is held back until every server that has been
//! dialled has told of its edition, and any amendments have been fetched.
//!
//! All of those may be retired. So unless they show a fresh entry of the council, which retired keys
//! of one group cannot make, the council's servers are dialled and awaited too.
//!
//! No command is sent or refused meanwhile. So that a server which
//! hangs does not delay it much, a client with a command stops waiting for a greeting that is overdue.

use std::{collections::BTreeMap, mem};

use baton_protocol::*;

use crate::{
    servers::Servers,
    tuning::{HELD_BYTES_MAX, INTRODUCTION_PATIENCE},
};

#[derive(Default)]
pub(crate) struct Introduction {
    is_over: bool,
    /// Set by the first answer, so that a distant client waits no less than a near one.
    deadline: Option<Moment>,
    /// When the wait ends, unless servers say more.
    ends: Option<Moment>,
    /// The newest edition that we had when the deadline was set. Each amendment takes its own time.
    edition: EditionId,
    held: Vec<(ServerId, Response)>,
    /// How much each server has sent to be held. What goes beyond the limit is dropped, as by a full
    /// queue, and is asked for again.
    bytes: BTreeMap<ServerId, usize>,
}

/// About the memory that it takes. A clause may be one byte on the wire, and is many here.
fn held_bytes(response: &Response) -> usize {
    let petitions = if let Response::Petitions(it) = response { &it[..] } else { &[] };
    let acts = petitions.iter().flat_map(|it| it.iter());
    let clauses = acts.map(|it| size_of_val(&it.amendment.clauses[..])).sum::<usize>();
    size_of::<Response>() + encoded_len(response) + clauses
}

impl Introduction {
    /// Returns the response if it may be acted on at once.
    pub fn screen(&mut self, now: Now, server: ServerId, response: Response) -> Option<Response> {
        self.deadline.get_or_insert(now.steady + INTRODUCTION_PATIENCE);
        let is_greeting =
            matches!(response, Response::Editions(_) | Response::Clock(_) | Response::Time { .. });
        if self.is_over || is_greeting {
            return Some(response);
        }
        let bytes = self.bytes.entry(server).or_default();
        *bytes = bytes.saturating_add(held_bytes(&response));
        if *bytes <= HELD_BYTES_MAX {
            self.held.push((server, response));
        }
        None
    }

    pub fn is_over(&self) -> bool {
        self.is_over
    }

    /// All that was held back, once the wait is over. `now` is by the machine's own clock, since retired
    /// keys may have told the time.
    pub fn release(
        &mut self,
        now: Now,
        has_commands: bool,
        servers: &mut Servers,
    ) -> Vec<(ServerId, Response)> {
        let edition = servers.world().edition().id();
        if mem::replace(&mut self.edition, edition) != edition {
            self.deadline = self.deadline.map(|_| now.steady + INTRODUCTION_PATIENCE);
        }
        if !self.is_over {
            if self.ends(now, has_commands, servers).is_some_and(|ends| ends <= now.steady)
                && servers.wants_a_group
                && servers.ask_council_unless_heard(now)
            {
                self.deadline = Some(now.steady + INTRODUCTION_PATIENCE);
            }
            self.ends = self.ends(now, has_commands, servers);
            self.is_over = self.ends.is_some_and(|ends| ends <= now.steady);
        }
        if self.is_over { mem::take(&mut self.held) } else { Vec::new() }
    }

    fn ends(&self, now: Now, has_commands: bool, servers: &Servers) -> Option<Moment> {
        let needed = match servers.awaited_greetings(now).max() {
            Some(overdue) if has_commands => overdue,
            Some(_) => Moment::NEVER,
            None => now.steady,
        };
        self.deadline.map(|deadline| deadline.min(needed))
    }

    pub fn alarm(&self) -> Moment {
        self.ends.filter(|_| !self.is_over).unwrap_or(Moment::NEVER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_liar_cannot_fill_a_new_clients_memory_or_crowd_out_an_honest_answer() {
        let (mut introduction, liar, honest) = (Introduction::default(), ServerId(0), ServerId(1));
        let now = Now { steady: Moment(0), unix_us: 0 };
        for server in std::iter::repeat_n(liar, 2_000_000).chain([honest]) {
            introduction.screen(
                now,
                server,
                Response::Reach { query: 0, motions: 0, regions: Vec::new() },
            );
        }
        assert!(introduction.held.len() * size_of::<Response>() <= HELD_BYTES_MAX);
        assert_eq!(introduction.held.last().map(|(server, _)| *server), Some(honest));
    }

    #[test]
    fn a_petition_is_counted_by_the_memory_that_its_clauses_take() {
        let (mut introduction, clauses) = (Introduction::default(), vec![Clause::Crews; 10_000]);
        let bytes = size_of_val(&clauses[..]);
        let amendment = Amendment { amends: EditionId::FIRST, follows: Hash([0; 32]), clauses };
        let act = Act { amendment: Hashed::new(amendment), seals: vec![], closings: vec![] };
        let response = Response::Petitions(vec![vec![act].into()]);
        for _ in 0..100 {
            introduction.screen(
                Now { steady: Moment(0), unix_us: 0 },
                ServerId(0),
                response.clone(),
            );
        }
        assert!((1..=HELD_BYTES_MAX / bytes).contains(&introduction.held.len()));
    }
}
