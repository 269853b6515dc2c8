//! Says nothing but its heartbeats, so that it looks alive and has to be waited for.

use baton_group::Envelope;
use baton_protocol::{Response, ServerId};

use super::strategy::{Scene, Strategy};

pub(super) struct Silent;

impl Strategy for Silent {
    fn tell(&mut self, scene: &mut Scene, _: ServerId, _: Envelope) -> Option<Envelope> {
        scene.act(None)
    }

    fn answer(&mut self, scene: &mut Scene, _: Response) -> Option<Response> {
        scene.act(None)
    }
}
