//! Draws the town's zones, and the fire's perimeter as it grows, by commands that are audited like any others.

use std::time::Duration;

use anyhow::Result;
use baton_audit::Intent;
use baton_setup::Projection;
use baton_shapes::{Naming, Revision, read_geojson};

use super::now_us;
use crate::{Stage, clients::Clients, population::Town, traffic::Offer};

const SURVEY_EVERY: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Surveyor {
    surveys: u32,
}

impl Surveyor {
    pub fn draw_if_due(&mut self, stage: &Stage, town: &Town, clients: &Clients) -> Result<()> {
        let due = SURVEY_EVERY * self.surveys;
        let Some(at) = stage.elapsed(now_us()).filter(|at| *at >= due) else { return Ok(()) };
        let projection = Projection::new(stage.world.origin());
        let zones = (self.surveys == 0).then(|| town.zones(&projection));
        for (agency, geojson) in zones.into_iter().chain([town.perimeter(&projection, at)]) {
            let shapes = read_geojson(&geojson.to_string(), &Naming::default())?;
            let revision = Revision::drawing(&stage.world, agency, &shapes)?;
            let home = stage.world.home_of_shapes(agency);
            let offer = |order| Offer { at, home, agency, order, intent: Intent::Good };
            let orders = revision.uploads().iter().chain([revision.order()]);
            clients.improvise(orders.cloned().map(offer));
        }
        self.surveys += 1;
        Ok(())
    }
}
