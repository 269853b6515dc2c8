//! Getting a true answer to a command whose entity was retired so long ago that no region remembers.

use std::time::Duration;

use baton_protocol::*;
use baton_transport::now;

use super::worker::lock;
use crate::*;

impl Client {
    /// How long a command is left to find its entity by itself, before a search is worth making.
    pub const SEARCH_AFTER: Duration = Duration::from_secs(1);

    /// See [`Session::sought`].
    pub fn sought(&self, id: CommandId) -> Option<EntityId> {
        lock(&self.shared).session.sought(id)
    }

    /// Searches for the command's entity if its region does not have it. If no region has, this gives
    /// up its commands and returns true. See [`Session::give_up_on`].
    pub fn give_up_if_gone(&self, id: CommandId, timeout: Duration) -> bool {
        let is_gone = |entity: &EntityId| {
            matches!(self.search(*entity, &timeout.into()), Err(Error::NotFound(_)))
        };
        let Some(entity) = self.sought(id).filter(is_gone) else { return false };
        self.request(|shared| shared.session.give_up_on(entity));
        true
    }

    /// As [`Reply::wait_for`], but it ends with [`Error::NotFound`] if the command's entity is gone.
    /// The command then never takes effect. Making sure of that may take one more `timeout`.
    pub fn wait_for_answer(
        &self,
        id: CommandId,
        reply: &Reply<Answer, Failure>,
        timeout: Duration,
    ) -> Result<Answer, Failure> {
        let deadline = now().steady + timeout;
        loop {
            match reply.wait_for(Self::SEARCH_AFTER.min(deadline - now().steady)) {
                Err(Failure::Unknown(Error::TimedOut(_))) if now().steady < deadline => {}
                ended => return ended,
            }
            if self.give_up_if_gone(id, deadline - now().steady) {
                return reply.wait_for(timeout);
            }
        }
    }
}
