//! Says nothing but its pulses, so that it looks alive and has to be waited for.

use baton_group::Envelope;
use baton_protocol::{Response, ServerId};

use super::trick::{Scene, Trick};

pub(super) struct Silent;

impl Trick for Silent {
    fn tell(&mut self, scene: &mut Scene, _: ServerId, _: Envelope) -> Option<Envelope> {
        scene.act(None)
    }

    fn answer(&mut self, scene: &mut Scene, _: Response) -> Option<Response> {
        scene.act(None)
    }
}
