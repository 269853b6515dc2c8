//! Passing a schedule that lacks signatures to other agencies, by way of the servers.
//!
//! It is left with every server, and each agency looks only in its own. So no other agency's server
//! can hide a draft, or pass off an old one as new.

use std::{collections::BTreeMap, mem, sync::Arc};

use baton_protocol::*;

use crate::{connection::Connection, servers::Servers, tuning::DRAFTS_POLL};

struct Posted {
    draft: Arc<SignedSchedule>,
    until: Moment,
    sent: BTreeMap<ServerId, Option<Connection>>,
}

#[derive(Default)]
pub(crate) struct Drafts {
    posted: Option<Posted>,
    /// The servers to look in, which take turns.
    own: Vec<ServerId>,
    next_poll: Moment,
    found: BTreeMap<AgencyId, Arc<SignedSchedule>>,
}

impl Drafts {
    pub fn post(&mut self, now: Now, draft: Arc<SignedSchedule>) {
        let until = now.steady + DRAFT_LIFETIME / 2;
        self.posted = Some(Posted { draft, until, sent: BTreeMap::new() });
    }

    pub fn watch(&mut self, edition: &Edition, agency: AgencyId) {
        if self.own.is_empty() {
            self.own = edition.server_ids().filter(|id| edition.agency_of(*id) == agency).collect();
        }
    }

    pub fn on_answer(&mut self, server: ServerId, drafts: Vec<(AgencyId, Arc<SignedSchedule>)>) {
        if self.own.contains(&server) {
            self.found = drafts.into_iter().collect();
        }
    }

    pub fn take(&mut self) -> BTreeMap<AgencyId, Arc<SignedSchedule>> {
        mem::take(&mut self.found)
    }

    pub fn step(&mut self, now: Now, servers: &mut Servers) -> Moment {
        self.posted.take_if(|posted| posted.until <= now.steady);
        if let Some(Posted { draft, sent, .. }) = &mut self.posted {
            for server in servers.world().edition().server_ids() {
                servers.want(now, server);
                let request = || Request::Draft(draft.clone());
                servers.ask_once(server, sent.entry(server).or_default(), request);
            }
        }
        if self.own.is_empty() {
            return Moment::NEVER;
        }
        if now.steady >= self.next_poll {
            self.next_poll = now.steady + DRAFTS_POLL;
            for _ in 0..self.own.len() {
                self.own.rotate_left(1);
                servers.want(now, self.own[0]);
                if servers.send(self.own[0], &Request::Drafts).is_some() {
                    break;
                }
            }
        }
        self.next_poll
    }
}
