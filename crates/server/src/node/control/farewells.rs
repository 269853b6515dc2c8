//! Telling a server that comes back that a standby has taken its place.
//!
//! Its key is retired, so nobody listens to it, and it would take itself for cut off. Each of its old mates
//! therefore lets it have one link, for a moment, and reads nothing from that.

use std::{collections::BTreeMap, time::Duration};

use baton_group::{Envelope, Message};
use baton_protocol::{EditionId, Editions, Moment, RegionId, ServerId, World};

use crate::node::services::Services;

const FAREWELL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Awaited,
    Linked,
    ToldAt(Moment),
    Over,
}

#[derive(Default)]
pub(super) struct Farewells(BTreeMap<ServerId, Stage>);

/// The server that a standby replaced in the region's last change, unless another has its address now.
fn replaced_in(world: &World, region: RegionId) -> Option<ServerId> {
    let newest = world.edition();
    let enacted = world.edition_named(newest.roster_since(region))?.enacted()?;
    let server = enacted.bill.amendment.takeover()?.subject;
    let address = &newest.server(server).address;
    newest.active_servers().all(|it| newest.server(it).address != *address).then_some(server)
}

impl Farewells {
    pub fn regroup(&mut self, services: &Services) {
        let replaced =
            services.seats().into_iter().filter_map(|it| replaced_in(&services.world, it));
        let stage = |server| (server, self.0.get(&server).copied().unwrap_or(Stage::Awaited));
        self.0 = replaced.filter(|it| *it != services.me).map(stage).collect();
    }

    pub fn links(&self) -> impl Iterator<Item = ServerId> {
        self.0.iter().filter(|(_, stage)| **stage != Stage::Over).map(|(server, _)| *server)
    }

    pub fn on_up(&mut self, server: ServerId) {
        let awaited = self.0.get_mut(&server).filter(|it| **it == Stage::Awaited);
        awaited.into_iter().for_each(|stage| *stage = Stage::Linked);
    }

    /// Call it at each heartbeat. Returns whether a link is to end.
    pub fn review(&mut self, now: Moment, services: &mut Services) -> bool {
        let mut has_ended = false;
        for (&server, stage) in &mut self.0 {
            match *stage {
                Stage::Linked => {
                    tell_amendments(services, server);
                    *stage = Stage::ToldAt(now);
                }
                Stage::ToldAt(at) if now - at < FAREWELL => show_closings(services, server),
                Stage::ToldAt(_) => (*stage, has_ended) = (Stage::Over, true),
                Stage::Awaited | Stage::Over => {}
            }
        }
        has_ended
    }
}

fn regions_left_by(services: &Services, server: ServerId) -> Vec<RegionId> {
    let has_left = |it: &RegionId| replaced_in(&services.world, *it) == Some(server);
    services.seats().into_iter().filter(has_left).collect()
}

/// Those since it got its seats, up to the one that retired it and no further.
fn tell_amendments(services: &mut Services, to: ServerId) {
    let (world, regions) = (services.world.clone(), regions_left_by(services, to));
    let Some(last) = regions.first().map(|it| world.edition().roster_since(*it)) else { return };
    let is_unseated = |id: &u16| {
        world.edition_named(EditionId(*id)).is_none_or(|it| it.hosted_by(to).next().is_none())
    };
    let known = (0..last.0).rev().find(is_unseated).map_or(EditionId::FIRST, EditionId);
    for enacted in world.amendments_after(known).take(last.index() - known.index()) {
        let message = Message::Editions(Editions::Here(enacted.clone()));
        services.sender.add([to], Envelope::for_server(message));
    }
}

/// These make it delete its replicas. They are repeated, since one may overtake the amendments.
fn show_closings(services: &mut Services, to: ServerId) {
    for region in regions_left_by(services, to) {
        let commit = services.verifier.closing_commit(region).cloned();
        let head = commit.map(|it| Message::Head { commit: Some(it), ask: false });
        head.into_iter()
            .for_each(|message| services.sender.add([to], Envelope { region, message }));
    }
}
