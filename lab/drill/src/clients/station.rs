//! A verifying client with its own connections.

use std::time::Duration;

use anyhow::Result;
use baton_client::{News, Options, Session, Ticket};
use baton_protocol::{AgencyId, COMMAND_LIFETIME_TICKS_MAX, ClientId, ServerId};
use baton_transport::{Endpoint, now};

use super::ThreadContext;
use crate::Stage;

/// The longest that a client waits before it looks whether the run is over.
pub(super) const GLANCE: Duration = Duration::from_millis(100);

pub(super) struct Station {
    pub session: Session,
    endpoint: Endpoint,
}

impl Station {
    /// One that only reads, from `prefer` first if that is given.
    pub fn reader(stage: &Stage, agency: AgencyId, prefer: Option<ServerId>) -> Result<Self> {
        let drawn = Options::new(ClientId(rand::random()));
        // One that is set to read from a liar must meet its previews too.
        let (previews_streams, prefer) = (prefer.is_some(), Vec::from_iter(prefer));
        Self::new(stage, agency, false, Options { prefer, previews_streams, ..drawn })
    }

    /// One that reads each block as early as a gateway would.
    pub fn observer(stage: &Stage, agency: AgencyId) -> Result<Self> {
        let options = Options { previews_streams: true, ..Options::new(ClientId(rand::random())) };
        Self::new(stage, agency, false, options)
    }

    /// One that commands for every agency, and connects as this one, against whose rate limit it
    /// counts. The load is open loop, so it never pushes back.
    pub fn commander(stage: &Stage, agency: AgencyId) -> Result<Self> {
        let options = Options {
            unresolved_max: usize::MAX,
            places_max: usize::MAX,
            validity_s: u32::MAX,
            validity_ticks: COMMAND_LIFETIME_TICKS_MAX,
            ..Options::new(ClientId(rand::random()))
        };
        Self::new(stage, agency, true, options)
    }

    fn new(stage: &Stage, agency: AgencyId, commands: bool, options: Options) -> Result<Self> {
        let world = stage.world_for_client();
        let keys = stage.keys_in(&world);
        let signers = Vec::from_iter(keys.values().filter(|_| commands).cloned());
        let mut session = Session::new(world.clone(), &signers, options)?;
        session.find_new_keys_with(stage.key_finder());
        Ok(Self { session, endpoint: Endpoint::new(world, &keys[&agency], None)? })
    }

    /// Sends what is due, and waits for news for up to this long.
    pub fn turn(&mut self, wait: Duration) {
        self.session.turn(&mut self.endpoint, now().steady + wait);
    }

    /// The news that ends a request, or `None` if the run ends first. Other news is dropped.
    pub fn outcome(&mut self, ticket: Ticket, context: &ThreadContext) -> Option<News> {
        while context.is_open() {
            self.turn(GLANCE);
            while let Some(update) = self.session.next_update() {
                use News::{Checkpoint, Failed, Snapshot, Status};
                if let Checkpoint(of, _) | Snapshot(of, _) | Status(of, _) | Failed(of, _) =
                    update.news
                    && of == ticket
                {
                    return Some(update.news);
                }
            }
        }
        None
    }
}
