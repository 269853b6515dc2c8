//! Telling the council about recorders. Nothing is answered: the caller reads the next entries, and
//! asks again until one shows what it wants.

use std::sync::Arc;

use baton_protocol::{Now, Request, SignedFiling};

use super::Session;

impl Session {
    /// Sends a filing to the council's seats that are connected, and dials the others.
    pub fn file(&mut self, now: Now, signed: SignedFiling) {
        self.tell_council(now, &Request::File(Arc::new(signed)));
    }

    /// Asks the council for its next entry within a second, and not at its next renewal. An agency that keeps
    /// asking is served only every few seconds.
    pub fn hurry_council(&mut self, now: Now) {
        self.tell_council(now, &Request::Renew);
    }

    fn tell_council(&mut self, now: Now, request: &Request) {
        for server in self.servers.clock.agreement.entry().council(&self.world).servers() {
            self.servers.want(now, *server);
            self.servers.send(*server, request);
        }
    }
}
