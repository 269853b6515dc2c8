//! The lies act, and are found out, where the three regions share a chain that server 0 leads.

use std::collections::BTreeSet;

use baton_group::Path;
use baton_protocol::{Link, LinkEvent, RegionId, ServerId, testing::Fixture};
use strum::IntoEnumIterator;

use super::{OF_LEADERS, TICK, Town, cars};
use crate::{
    faults::LieOrder,
    lies::{Check, Defect, forge::FOR_MATES, frame_up, splice::Cut, wire::frame_of},
    scenario::Lie,
};

const REGIONS: [RegionId; 3] = [RegionId(0), RegionId(1), RegionId(2)];
/// At the longer, each block is proposed on one that is not committed yet.
const ONE_WAY_MS: [u32; 2] = [0, 20];

impl Town {
    fn sharing(one_way_ms: u32) -> Self {
        let mut town = Self::on(Fixture::with(3, 1, 1, cars, |_| {}));
        town.testnet.one_way = TICK * one_way_ms / 50;
        town.run(30);
        town
    }

    fn aim(&mut self, liar: u16, (how, fault): (Lie, usize), target: RegionId) {
        let (accomplices, target) = ([ServerId(liar)].into(), Some(target));
        let order = LieOrder { fault, how, delay: 2 * TICK, accomplices, target, from: None };
        self.testnet.machines[usize::from(liar)].obey(&[order]);
    }

    fn took(&self, server: usize, path: Path) -> u64 {
        self.testnet.machines[server].node().paths().get(&path).copied().unwrap_or(0)
    }

    fn has_convicted_for(&self, offence: &str) -> bool {
        self.convictions().iter().any(|(name, _)| *name == offence)
    }
}

/// The leader tells a lie against each region in turn, and is replaced. `check` is then given the town.
fn suffer_in_each_region(lie: (Lie, usize), check: impl Fn(&Town) -> bool) {
    for (target, one_way_ms) in REGIONS.into_iter().flat_map(|it| ONE_WAY_MS.map(|ms| (it, ms))) {
        println!("{lie:?} against region {target}, at {one_way_ms} ms");
        let mut town = Town::sharing(one_way_ms);
        town.aim(0, lie, target);
        town.outlast(0, lie.0, 60);
        assert_eq!(town.leader_changes(), [1, 1, 1]);
        assert!(check(&town), "{:?}", town.testnet.machines[2].node().paths());
    }
}

#[test]
fn a_leader_that_wrongs_any_one_region_is_replaced() {
    for (how, offence) in OF_LEADERS.into_iter().chain([(Lie::Announce, None)]) {
        suffer_in_each_region((how, 0), |town| match offence {
            Some(offence) => town.has_convicted_for(offence),
            None => how != Lie::Censor || town.took(2, Path::LeaderCensored) > 0,
        });
    }
}

#[test]
fn parts_that_make_no_whole_are_refused_for_what_they_are() {
    for (fault, cut) in Cut::ALL.into_iter().enumerate() {
        suffer_in_each_region((Lie::Splice, fault), |town| match cut {
            Cut::Repeated | Cut::Moved => town.took(2, Path::RefusedContent) > 0,
            // Its parent is not the chain's tip, so it could be an honest block beyond a fork.
            Cut::LeftOut => town.took(2, Path::WrongParent) > 0,
            // An edition that a server does not know may be a true one, so nobody is accused.
            Cut::OtherEdition => town.convictions().is_empty(),
            _ => town.has_convicted_for("false block"),
        });
    }
}

#[test]
fn a_siblings_batch_that_is_invented_or_uncommitted_is_never_taken() {
    for fault in [0, 1] {
        suffer_in_each_region((Lie::Smuggle, fault), |town| {
            let replicas = town.status(2).replicas;
            let frozen: u64 = replicas.iter().flat_map(|it| &it.borders).map(|it| it.open).sum();
            let cars: u64 = replicas.iter().map(|it| it.entities).sum();
            town.took(2, Path::FalseBlock) + town.took(2, Path::WrongParent) == 0
                && (150..=150 + frozen).contains(&cars)
        });
    }
}

#[test]
fn every_lie_of_a_follower_acts_and_deposes_nobody() {
    let needs_the_lead = |how: &Lie| {
        matches!(how, Lie::Announce | Lie::Feint | Lie::Splice | Lie::Smuggle)
            || how.aims_at_succession()
    };
    // There is no other chain to tease.
    let lies = Lie::iter().filter(|how| *how != Lie::Tease);
    for how in lies.filter(|how| !how.is_of_council() && !needs_the_lead(how)) {
        let mut town = Town::sharing(0);
        town.aim(3, (how, 0), REGIONS[2]);
        town.run(40);
        assert!(!town.testnet.machines[3].take_acts().is_empty(), "{how:?} did nothing");
        assert!(town.status(2).replicas.iter().all(|it| it.tick >= town.tick.minus(1)), "{how:?}");
        assert_eq!(town.leader_changes(), [0, 0, 0], "{how:?}");
        assert!(town.convictions().iter().all(|(_, named)| *named == [ServerId(3)]), "{how:?}");
    }
}

#[test]
fn a_leader_that_lays_a_wedge_in_one_region_falls_silent_in_all_and_is_replaced() {
    let mut town = Town::sharing(0);
    town.aim(0, (Lie::Wedge, 0), REGIONS[2]);
    town.run(40);
    assert!(town.status(2).replicas.iter().all(|it| it.tick >= town.tick.minus(1)));
    assert_eq!(town.leader_changes(), [1, 1, 1]);
}

#[test]
fn more_than_f_colluders_fork_the_chain_and_are_named() {
    let mut town = Town::sharing(0);
    town.order(&[0, 1], Some(Lie::Equivocate));
    town.run(100);
    assert!(town.convictions().contains(&("fork", vec![ServerId(0), ServerId(1)])));
}

/// A forgery that is sent to the wrong sibling would be passed over, and prove nothing.
#[test]
fn each_forgery_is_refused_for_its_own_reason() {
    let mut town = Town::sharing(0);
    // So it forges between two commits, when its mates are at the height that it thinks.
    town.testnet.run_for(TICK / 5, |_, _, _| {});
    town.aim(3, (Lie::Forge, 0), REGIONS[2]);
    let (mut checks, mut defects) = (BTreeSet::new(), BTreeSet::<Defect>::new());
    for _ in 0..120_000 {
        // What the liar sends its mates is held back, and given to them a frame at a time.
        let mut frames = Vec::new();
        town.testnet.run_altering(TICK / 50, |from, to, frame| {
            if let (ServerId(3), Link::Server(to)) = (from, to) {
                let nothing = frame_of(REGIONS[0], []);
                frames.push((to, std::mem::replace(frame, nothing.into())));
            }
        });
        let forgeries = town.testnet.machines[3].take_forgeries();
        for (to, frame) in frames {
            let forgery = forgeries.iter().find(|(_, it)| **it == *frame).map(|(it, _)| *it);
            let before = forgery.map(|it| town.took(to.index(), it.refusal()));
            town.testnet.deliver(to, LinkEvent::Frame(Link::Server(ServerId(3)), frame));
            if let Some((forgery, before)) = forgery.zip(before) {
                assert_eq!(town.took(to.index(), forgery.refusal()), before + 1, "{forgery:?}");
                checks.insert(forgery.check);
                defects.extend(forgery.defect);
            }
        }
    }
    let of_mates = FOR_MATES.into_iter().chain(frame_up::CHECKS);
    assert_eq!(checks, of_mates.chain([Check::NeighbourHeadCertificate]).collect());
    assert_eq!(defects, Defect::OF_A_LIE.into());
}
