//! Telling a server that is silent from one whose answer we have yet to read.
//!
//! We call ourselves behind only on evidence that f liars cannot make up: our own loop is held up, or the answers
//! of more than f servers of a group wait behind their earlier frames. A client that is behind also asks late and
//! loses links, so until it has recovered it blames no server that it heard shortly before it fell behind.

use std::{collections::BTreeSet, time::Duration};

use baton_protocol::{Link, LinkEvent, Moment, Now, ServerId};

use crate::{
    servers::Servers,
    tuning::{ARREARS_MAX, BEHIND_DOUBT, BEHIND_FROM, HELD_UP, STILL_READING},
};

/// This many seconds on time pay off one second of arrears.
const PAYS_ONE: u32 = BEHIND_DOUBT.div_duration_f32(ARREARS_MAX.saturating_sub(BEHIND_FROM)) as u32;

#[derive(Default)]
pub(crate) struct Backlog {
    /// When the session's last step was, and when it wanted the next.
    last_step: Option<(Moment, Moment)>,
    /// The time for which the loop has been held up, less what it has paid off since.
    arrears: Duration,
    behind_since: Option<Moment>,
}

impl Backlog {
    /// Frames may have waited `lag` for this step. The next is `due` then.
    pub fn on_step(&mut self, now: Moment, lag: Duration, due: Moment) {
        let Some((last, was_due)) = self.last_step.replace((now, due)) else { return };
        let late = lag.max(now - was_due.max(last));
        let lost = if late >= HELD_UP { late.min(now - last) } else { Duration::ZERO };
        let paid = (now - last - lost) / PAYS_ONE;
        self.set_arrears(now - lost, self.arrears.saturating_sub(paid) + lost);
    }

    fn set_arrears(&mut self, since: Moment, arrears: Duration) {
        self.arrears = arrears.min(ARREARS_MAX);
        self.behind_since = self.behind_since.or(Some(since)).filter(|_| arrears >= BEHIND_FROM);
    }

    /// Those of the `silent` servers that are not to blame. `unread` has come, and waits to be handled.
    pub fn excuses<'a>(
        &mut self,
        now: Now,
        servers: &Servers,
        unread: impl Iterator<Item = &'a LinkEvent>,
        mut silent: Vec<ServerId>,
    ) -> Vec<ServerId> {
        let waiting = BTreeSet::from_iter(unread.filter_map(|event| match event {
            LinkEvent::Up(Link::Server(it)) | LinkEvent::Frame(Link::Server(it), _) => Some(*it),
            _ => None,
        }));
        let is_heard = |it: ServerId, since: Moment| servers.read_at(it) > Some(since);
        let is_sending = |it: &ServerId| {
            !servers.is_lost(now, *it)
                && (waiting.contains(it) || is_heard(*it, now.steady - STILL_READING))
        };
        let (sending, world) =
            (BTreeSet::from_iter(silent.iter().copied().filter(is_sending)), servers.world());
        let has_honest_sender = |region| {
            world.edition().group(region).iter().filter(|it| sending.contains(it)).count()
                > world.f()
        };
        if sending.len() > world.f() && world.region_ids().any(has_honest_sender) {
            self.set_arrears(now.steady, ARREARS_MAX);
        }
        silent.retain(|it| {
            self.behind_since.is_some_and(|since| is_heard(*it, since - BEHIND_DOUBT))
        });
        silent
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::{ClientId, Outlet, Response, encode, testing::Fixture};

    use super::*;
    use crate::{Options, Session};

    struct Nowhere;

    impl Outlet for Nowhere {
        fn send(&mut self, _: Link, _: &[u8]) {}

        fn backlog(&self, _: Link) -> usize {
            0
        }
    }

    #[test]
    fn unread_frames_excuse_their_senders_only_if_they_are_more_than_f() {
        let world = Fixture::grid(1, 1, 1).world;
        let now = Now { steady: Moment(60_000_000), unix_us: 0 };
        let silent = [0, 1].map(ServerId);
        for (senders, excused) in [(&silent[..1], &[][..]), (&silent, &silent)] {
            let mut session = Session::new(world.clone(), &[], Options::new(ClientId(1))).unwrap();
            for server in senders {
                let link = Link::Server(*server);
                let frame = || LinkEvent::Frame(link, encode(&Response::Drafts(Vec::new())).into());
                session.handle(now, LinkEvent::Up(link), &mut Nowhere);
                session.handle(now, frame(), &mut Nowhere);
                session.unread.push(&world, frame());
            }
            assert_eq!(session.behind_with(now, &silent.map(|it| (it, None))), excused);
        }
    }
}
