//! How a region is doing, from the reports of its replicas, of which f may lie.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use baton_protocol::*;

use crate::Report;

/// What one region's replicas said.
#[derive(Clone, Debug)]
pub struct GroupReport<'a> {
    pub region: RegionId,
    /// By server, so that one which repeats itself still counts once.
    pub replicas: BTreeMap<ServerId, &'a ReplicaStatus>,
    /// The roster that votes, by seat. Only its members' word counts for the group's figures, or an
    /// agency would have two voices while it replaces a server.
    sitting: Vec<ServerId>,
    learners: Vec<ServerId>,
}

/// A region's progress. Each figure is the (f+1)th highest reported, so at least one honest replica
/// reports as much.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Progress {
    pub tick: Tick,
    /// The leader that most replicas name, if more than f do.
    pub leader: Option<ServerId>,
    pub leader_changes: u64,
    pub entities: u64,
    /// The borders that hold an entity, are overdue or are severed.
    pub held_borders: Vec<BorderStatus>,
    /// The quotas that more than f replicas say were met lately, in order.
    pub throttled: Vec<Throttle>,
    /// The kinds that most replicas say it is closed to, if more than f agree.
    pub closed: Kinds,
}

/// A whole group has stopped committing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GroupStall {
    /// At least one honest replica has been stalled for this long.
    pub seconds: u32,
    /// The reason that most replicas give, if more than f do.
    pub reason: Option<StallReason>,
}

impl<'a> GroupReport<'a> {
    /// Sorts servers' reports into one for each region of the world, in order.
    pub fn all(world: &World, reports: &'a [(ServerId, Option<Report>)]) -> Vec<Self> {
        let mut said = vec![BTreeMap::new(); world.regions().len()];
        for (server, report) in reports {
            for replica in report.iter().flat_map(|report| &report.replicas) {
                said[replica.region.index()].insert(*server, replica);
            }
        }
        world.region_ids().zip(said).map(|(region, said)| Self::new(world, region, said)).collect()
    }

    fn new(
        world: &World,
        region: RegionId,
        mut replicas: BTreeMap<ServerId, &'a ReplicaStatus>,
    ) -> Self {
        let edition = world.edition();
        let (newest, former) = (edition.group(region), edition.former_group(region));
        // The former roster sits if more than f of the newest say so, and at most f deny it. Leavers
        // have no say, since their keys may have leaked. Nor has a replica with no block yet.
        let is_vouched = |age| {
            let said = newest.iter().filter_map(|server| replicas.get(server));
            let editions = said.filter(|it| it.height > Height(0)).map(|it| it.edition);
            editions.filter(|it| edition.roster_age(region, *it) == age).count() > world.f()
        };
        let is_changing = is_vouched(RosterAge::Changed) && !is_vouched(RosterAge::Present);
        let sitting = if is_changing { former } else { newest }.to_vec();
        replicas.retain(|server, _| sitting.contains(server) || newest.contains(server));
        let learners = replicas.iter().filter(|(server, said)| {
            said.edition < edition.roster_since(region) && !former.contains(server)
        });
        let learners = learners.map(|(server, _)| *server).collect();
        Self { region, replicas, sitting, learners }
    }

    /// The servers that an amendment has unseated, and that vote until the region adopts it.
    pub fn leavers(&self, world: &World) -> impl Iterator<Item = ServerId> {
        let newest = world.edition().group(self.region);
        self.sitting.iter().copied().filter(|server| !newest.contains(server))
    }

    /// A newcomer is still catching up until the region has handed it its seat, however ready it is.
    pub fn standing(&self, server: ServerId) -> Option<Standing> {
        let said = self.replicas.get(&server)?.standing;
        Some(if self.learners.contains(&server) { Standing::CatchingUp } else { said })
    }

    /// Why the group cannot count on a replica that has answered.
    pub fn trouble(&self, world: &World, server: ServerId) -> Option<ReplicaTrouble<'a>> {
        let said = self.replicas.get(&server)?.trouble(world.f());
        said.or(self.learners.contains(&server).then_some(ReplicaTrouble::Unseated))
    }

    /// The members because of which no server of the group may be stopped. Each has not answered, has
    /// a [`ReplicaTrouble`], or does not hear a mate that has answered: the two of them might be needed for
    /// the same quorum.
    pub fn unfit(&self, world: &World) -> impl Iterator<Item = ServerId> {
        let newest = world.edition().group(self.region).iter().copied();
        newest.chain(self.leavers(world)).filter(|server| {
            !self.replicas.contains_key(server)
                || self.trouble(world, *server).is_some()
                || self.unheard_by(*server).next().is_some()
        })
    }

    /// The mates that have answered us, and that this server says it does not hear.
    pub fn unheard_by(&self, server: ServerId) -> impl Iterator<Item = ServerId> {
        let unheard = self.replicas.get(&server).into_iter().flat_map(|said| &said.unheard);
        unheard.copied().filter(|mate| self.replicas.contains_key(mate))
    }

    pub fn voting(&self) -> usize {
        self.voters().count()
    }

    /// Whether those that vote are enough, given that some may be doubtful.
    pub fn has_quorum(&self, world: &World) -> bool {
        Quorum::count(world.f(), self.voters().map(|(_, it)| it == Standing::Doubtful)).is_met()
    }

    /// Whether the answers of these servers, which we have yet to read, could give it the quorum that it lacks.
    pub fn awaits(&self, world: &World, unread: &[ServerId]) -> bool {
        let awaited = self.sitting.iter().filter(|it| unread.contains(it)).count();
        awaited > 0 && !self.has_quorum(world) && self.voting() + awaited >= world.quorum()
    }

    /// The doubtful servers, if the group is halted though a quorum is there. A mate that says that it
    /// votes may not, so a stall counts too. One that is rejoining may be trusted, and wait for them.
    pub fn halted_by_doubt(&self, world: &World) -> impl Iterator<Item = ServerId> {
        let standings = self.sitting.iter().filter_map(|it| self.standing(*it));
        let rejoining = standings.filter(|it| *it == Standing::Rejoining).count();
        let is_halted = self.voting() + rejoining >= world.quorum()
            && (!self.has_quorum(world) || self.stall(world).is_some());
        self.voters().filter(move |(_, it)| is_halted && *it == Standing::Doubtful).map(|it| it.0)
    }

    fn voters(&self) -> impl Iterator<Item = (ServerId, Standing)> {
        let standings = self.sitting.iter().filter_map(|it| Some((*it, self.standing(*it)?)));
        standings.filter(|(_, standing)| standing.votes())
    }

    /// `None` if so few answered that all of them may be liars.
    pub fn progress(&self, world: &World) -> Option<Progress> {
        let borders = world.neighbours(self.region).iter().filter_map(|to| self.border(world, *to));
        Some(Progress {
            tick: self.vouched(world, |replica| replica.tick)?,
            leader: self.leader(world),
            leader_changes: self.vouched(world, |replica| replica.leader_changes)?,
            entities: self.vouched(world, |replica| replica.entities)?,
            held_borders: borders.filter(|it| it.held > 0 || it.overdue || it.severed).collect(),
            throttled: self.throttled(world),
            closed: commonest(world, self.said().map(|it| it.closed).collect()).unwrap_or_default(),
        })
    }

    /// A group is stalled when more than f replicas say that they are, and at most f say that they
    /// are not.
    ///
    /// In a real stall only liars deny it, and they are at most f. A group that is committing has
    /// f+1 honest replicas that say so. Counting only those that report a stall would not do: f
    /// liars and one honest replica that is cut off make f+1.
    pub fn stall(&self, world: &World) -> Option<GroupStall> {
        let seconds = self.vouched(world, |it| it.stall.as_ref().map(|stall| stall.seconds))??;
        let reasons = || self.said().filter_map(|it| Some(it.stall.as_ref()?.reason));
        let is_denied = self.said().count() - reasons().count() > world.f();
        (!is_denied).then(|| GroupStall { seconds, reason: commonest(world, reasons().collect()) })
    }

    /// What the members of the sitting roster said.
    fn said(&self) -> impl Iterator<Item = &'a ReplicaStatus> {
        self.sitting.iter().filter_map(|server| self.replicas.get(server).copied())
    }

    fn vouched<T: Ord>(&self, world: &World, figure: impl Fn(&ReplicaStatus) -> T) -> Option<T> {
        let mut figures = Vec::from_iter(self.said().map(|it| Reverse(figure(it))));
        figures.sort();
        figures.into_iter().nth(world.f()).map(|Reverse(figure)| figure)
    }

    fn leader(&self, world: &World) -> Option<ServerId> {
        let named = self.said().map(|replica| replica.leader);
        self.sitting.get(commonest(world, named.collect())?.index()).copied()
    }

    fn throttled(&self, world: &World) -> Vec<Throttle> {
        let mut backers = BTreeMap::<Throttle, usize>::new();
        for replica in self.said() {
            for throttle in BTreeSet::from_iter(&replica.throttled) {
                *backers.entry(*throttle).or_default() += 1;
            }
        }
        // More than f liars could name an agency that the world does not have.
        let agencies = world.edition().agencies().len();
        backers.retain(|throttle, count| *count > world.f() && throttle.agency.index() < agencies);
        backers.into_keys().collect()
    }

    fn border(&self, world: &World, neighbour: RegionId) -> Option<BorderStatus> {
        let vouched = |figure: fn(&BorderStatus) -> u64| {
            self.vouched(world, |replica| {
                replica.borders.iter().find(|it| it.neighbour == neighbour).map_or(0, figure)
            })
        };
        Some(BorderStatus {
            neighbour,
            open: vouched(|it| it.open)?,
            held: vouched(|it| it.held)?,
            overdue: vouched(|it| it.overdue.into())? > 0,
            severed: vouched(|it| it.severed.into())? > 0,
        })
    }
}

/// The answer that most replicas give, if more than f do, so that an honest one is among them.
fn commonest<T: Copy + PartialEq>(world: &World, answers: Vec<T>) -> Option<T> {
    let backers = |answer: &T| answers.iter().filter(|other| *other == answer).count();
    answers.iter().copied().max_by_key(backers).filter(|answer| backers(answer) > world.f())
}
