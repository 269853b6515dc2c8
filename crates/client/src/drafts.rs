//! Passing a motion that lacks signatures to other agencies, by way of the servers.
//!
//! It is left with every server, and each agency looks only in its own. So no other agency's server
//! can hide a draft, or pass off an old one as new.

use std::{collections::BTreeMap, mem, sync::Arc};

use baton_protocol::*;

use crate::{connection::Connection, servers::Servers, tuning::DRAFTS_POLL};

struct Posted {
    draft: Arc<SignedMotion>,
    until: Moment,
    sent: BTreeMap<ServerId, Option<Connection>>,
}

#[derive(Default)]
pub(crate) struct Drafts {
    posted: Option<Posted>,
    /// The agency whose servers we look in.
    watcher: Option<AgencyId>,
    asked_last: Option<ServerId>,
    next_poll: Moment,
    found: BTreeMap<AgencyId, Arc<SignedMotion>>,
}

impl Drafts {
    pub fn post(&mut self, now: Now, draft: Arc<SignedMotion>) {
        let until = now.steady + DRAFT_LIFETIME / 2;
        self.posted = Some(Posted { draft, until, sent: BTreeMap::new() });
    }

    pub fn watch(&mut self, agency: AgencyId) {
        self.watcher = Some(agency);
    }

    pub fn on_answer(&mut self, from: AgencyId, drafts: Vec<(AgencyId, Arc<SignedMotion>)>) {
        if self.watcher == Some(from) {
            self.found = drafts.into_iter().collect();
        }
    }

    pub fn take(&mut self) -> BTreeMap<AgencyId, Arc<SignedMotion>> {
        mem::take(&mut self.found)
    }

    pub fn step(&mut self, now: Now, servers: &mut Servers) -> Moment {
        let world = servers.world().clone();
        let edition = world.edition();
        self.posted.take_if(|posted| posted.until <= now.steady);
        if let Some(Posted { draft, sent, .. }) = &mut self.posted {
            for server in edition.active_servers() {
                servers.want(now, server);
                let request = || Request::Draft(draft.clone());
                servers.ask_once(server, sent.entry(server).or_default(), request);
            }
        }
        let Some(agency) = self.watcher else { return Moment::NEVER };
        if now.steady >= self.next_poll {
            self.next_poll = now.steady + DRAFTS_POLL;
            let own = edition.active_servers().filter(|id| edition.agency_of(*id) == agency);
            // They take turns, so that one which has frozen hides nothing.
            let mut own = Vec::from_iter(own);
            own.sort_by_key(|server| (Some(*server) <= self.asked_last, *server));
            self.asked_last = own.into_iter().find(|server| {
                servers.want(now, *server);
                servers.send(*server, &Request::Drafts).is_some()
            });
        }
        self.next_poll
    }
}
