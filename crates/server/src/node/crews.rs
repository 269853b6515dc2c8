//! A server's replicas, gathered into crews by the chains that decide their next blocks.

use std::collections::BTreeMap;

use baton_group::{Crew, Replica};
use baton_protocol::{Moment, Now, RegionId};

pub(super) struct Hosted {
    pub crew: Crew,
    /// When the crew next needs a turn.
    pub alarm: Moment,
}

#[derive(Default)]
pub(super) struct Crews {
    hosted: Vec<Hosted>,
    /// Where each region's crew is in `hosted`.
    places: BTreeMap<RegionId, usize>,
}

impl Crews {
    pub fn iter(&self) -> impl Iterator<Item = &Crew> + Clone {
        self.hosted.iter().map(|hosted| &hosted.crew)
    }

    /// Gives each a turn in the next step.
    pub fn wake_each(&mut self, mut call: impl FnMut(&mut Crew)) {
        for hosted in &mut self.hosted {
            call(&mut hosted.crew);
            hosted.alarm = Moment(0);
        }
    }

    /// One region of each crew, with the crew's alarm.
    pub fn alarms(&self) -> impl Iterator<Item = (RegionId, Moment)> {
        self.hosted.iter().filter_map(|it| Some((it.crew.replicas().next()?.region(), it.alarm)))
    }

    pub fn of(&self, region: RegionId) -> Option<&Crew> {
        Some(&self.hosted[*self.places.get(&region)?].crew)
    }

    pub fn hosted_mut(&mut self, region: RegionId) -> Option<&mut Hosted> {
        Some(&mut self.hosted[*self.places.get(&region)?])
    }

    pub fn regions(&self) -> impl ExactSizeIterator<Item = RegionId> {
        self.places.keys().copied()
    }

    pub fn replica(&self, region: RegionId) -> Option<&Replica> {
        self.of(region)?.replica(region)
    }

    pub fn replicas(&self) -> impl Iterator<Item = &Replica> {
        self.iter().flat_map(Crew::replicas)
    }

    /// Puts each replica with its siblings. A crew that gains one begins afresh, as after a restart.
    pub fn add(&mut self, mut replicas: Vec<Replica>, now: Now) {
        let gains = |crew: &Crew| replicas.iter().any(|it| it.siblings() == crew.siblings());
        let mut siblings = self.disband(gains);
        replicas.append(&mut siblings);
        let mut chains = BTreeMap::<Vec<RegionId>, Vec<Replica>>::new();
        for replica in replicas {
            chains.entry(replica.siblings().to_vec()).or_default().push(replica);
        }
        let host = |replicas| Hosted { crew: Crew::new(replicas, now), alarm: now.steady };
        self.hosted.extend(chains.into_values().map(host));
        self.hosted.sort_by(|a, b| a.crew.siblings().cmp(b.crew.siblings()));
        let places = self.hosted.iter().enumerate().flat_map(|(place, hosted)| {
            hosted.crew.replicas().map(move |replica| (replica.region(), place))
        });
        self.places = places.collect();
    }

    /// Drops these regions' replicas.
    pub fn remove(&mut self, regions: &[RegionId], now: Now) {
        let is_lost = |replica: &Replica| regions.contains(&replica.region());
        let mut rest = self.disband(|crew| crew.replicas().any(is_lost));
        rest.retain(|replica| !is_lost(replica));
        self.add(rest, now);
    }

    /// Makes new crews of those that an amendment has outdated, and returns whether there were any.
    pub fn renew(&mut self, now: Now) -> bool {
        let replicas = self.disband(Crew::is_outdated);
        let is_any = !replicas.is_empty();
        if is_any {
            self.add(replicas, now);
        }
        is_any
    }

    /// The caller must then call [`Crews::add`], if there are any.
    fn disband(&mut self, is_it: impl Fn(&Crew) -> bool) -> Vec<Replica> {
        let disbanded = self.hosted.extract_if(.., |hosted| is_it(&hosted.crew));
        disbanded.flat_map(|hosted| hosted.crew.into_replicas()).collect()
    }
}
