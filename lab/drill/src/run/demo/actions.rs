//! What a visitor can do to the world. Each is the drill's own fault or traffic, played on demand.

use std::time::Duration;

use baton_audit::Intent;
use baton_protocol::{Order, RegionId};
use serde::{Deserialize, Serialize};

use super::now_us;
use crate::{
    Stage,
    clients::Clients,
    faults::{Episode, Schedule},
    population::Town,
    scenario::{Cell, Fault, Harm, Lie, Who},
    traffic::Offer,
};

const STAMPEDE_US: i64 = 15_000_000;
const LIE_S: f64 = 6.0;
const CUT_S: f64 = 12.0;
/// A liar that is killed before it has lied would have tested nothing, which fails the run.
const CLEAR_AHEAD_US: i64 = 2_000_000;
/// Their leaders take turns to lie.
const LIED_TO: [Cell; 2] = [[2, 1], [1, 1]];

#[derive(Clone, Copy, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum DemoAction {
    Stampede,
    Lie,
    Cut,
}

pub(super) struct DemoActions<'a> {
    stage: &'a Stage,
    town: Town,
    stampedes: usize,
    stampede_end_us: i64,
    lies: usize,
}

impl<'a> DemoActions<'a> {
    pub fn new(stage: &'a Stage, town: Town) -> Self {
        Self { stage, town, stampedes: 0, stampede_end_us: 0, lies: 0 }
    }

    pub fn town(&self) -> &Town {
        &self.town
    }

    /// One fault at a time, so that no group ever has more than the f liars that it can bear.
    pub fn busy(&self, schedule: &Schedule) -> Vec<DemoAction> {
        let is_near =
            schedule.next_due_us().is_some_and(|due_us| due_us < now_us() + CLEAR_AHEAD_US);
        let early = now_us() < self.stage.timed().start_us;
        let faulty = early || is_near || !schedule.on().is_empty();
        let all = [
            (DemoAction::Stampede, early || self.is_stampeding()),
            (DemoAction::Lie, faulty),
            (DemoAction::Cut, faulty),
        ];
        all.into_iter().filter_map(|(action, busy)| busy.then_some(action)).collect()
    }

    pub fn start(&mut self, action: DemoAction, schedule: &mut Schedule, clients: &Clients) {
        let at = self.stage.elapsed(now_us()).unwrap_or_default();
        match action {
            DemoAction::Stampede => self.stampede(at, clients),
            DemoAction::Lie => {
                let who = Who::LeaderOf(LIED_TO[self.lies % LIED_TO.len()]);
                self.lies += 1;
                let fault =
                    Fault { harm: Harm::Lie, how: Some(Lie::Equivocate), who, ..self.split().0 };
                schedule.add(
                    fault,
                    None,
                    self.stage.window(at..at + Duration::from_secs_f64(LIE_S)),
                );
            }
            DemoAction::Cut => {
                let (fault, number) = self.split();
                let window = self.stage.window(at..at + Duration::from_secs_f64(CUT_S));
                schedule.add(fault, self.stage.cast[number].clone(), window);
            }
        }
    }

    /// The scenario's own split, for which the servers were placed, and its number.
    fn split(&self) -> (Fault, usize) {
        let mut faults = self.stage.scenario.faults.iter().cloned().zip(0..);
        faults.find(|(fault, _)| fault.harm == Harm::Split).expect("the demo has a split")
    }

    fn stampede(&mut self, at: Duration, clients: &Clients) {
        clients.improvise(self.town.stampede(self.stampedes).into_iter().map(
            |(agency, id, action)| Offer {
                at,
                home: id.birth().unwrap_or(RegionId(0)),
                agency,
                order: Order::Entity(id, action),
                intent: Intent::Good,
            },
        ));
        self.stampedes += 1;
        self.stampede_end_us = now_us() + STAMPEDE_US;
    }

    fn is_stampeding(&self) -> bool {
        now_us() < self.stampede_end_us
    }

    pub fn doing(&self, schedule: &Schedule) -> Vec<String> {
        let stampede = "The crowd at the showground is running over a border.".to_owned();
        let faults = schedule.on().into_iter().map(|episode| self.describe(episode));
        faults.chain(self.is_stampeding().then_some(stampede)).collect()
    }

    fn describe(&self, episode: &Episode) -> String {
        let world = &self.stage.world;
        let name = |server: &baton_protocol::ServerId| {
            let agency = &world.edition().agency(world.edition().agency_of(*server));
            format!("Server {server} ({})", agency.name)
        };
        let who = Vec::from_iter(episode.who.iter().map(name)).join(", ");
        match episode.fault.harm {
            Harm::Split => {
                "The network is cut in two. Crossings over the cut are held, never guessed.".into()
            }
            Harm::Lie => {
                format!("{who}, a leader, is signing two different blocks for the same tick.")
            }
            Harm::Kill => format!("{who}, a leader, has been killed."),
            _ => format!("{who}: {}.", episode.fault),
        }
    }
}
