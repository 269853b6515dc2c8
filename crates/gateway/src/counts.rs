//! Counting the entities that pass a filter, by shape, kind, agency, type or tag.

mod tally;

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{RegionId, Tick, World};
use rayon::iter::{IntoParallelRefIterator, ParallelIterator};
use tally::{By, Group, Tally};

use crate::{
    Gateway, api,
    atlases::Kept,
    error::{Error, Result},
    gateway::Origin,
    question::{Glance, Question},
    work::blocking,
};

impl Gateway {
    pub(crate) async fn count(&self, request: api::CountRequest) -> Result<api::Counts> {
        let (by, mut given) = (By::new(&request.by)?, request.filter.unwrap_or_default());
        if by.shape {
            given.shapes.get_or_insert_default();
        }
        let question = Question::new(self.world(), Some(given))?;
        let glance = match (request.allow_stale, request.tick, &self.origin) {
            (true, Some(_), Origin::Live(_)) => {
                return Err(Error::invalid("allow_stale: it is for now, and takes no tick"));
            }
            (true, at, _) => self.answer_at_a_glance(&question, &self.vantage(at, None)?).await?,
            (false, tick, _) => {
                let late = self.late_homes(&question, tick).await?;
                let (picture, filter) =
                    self.answer_without(&late, &question, tick.map(Tick)).await?;
                Glance { picture, filter, stale: late.stale }
            }
        };
        let (turn, world) = (self.countings.take(1, self.timeout).await?, self.world().clone());
        blocking(move || {
            let _turn = turn;
            count(&world, glance, by)
        })
        .await
    }

    /// A home that has halted must not stop the counts of zones elsewhere. Its shapes cannot change
    /// meanwhile, but it may only be unheard, so the answer names it.
    async fn late_homes(&self, question: &Question, tick: Option<u32>) -> Result<Kept> {
        if !question.names_shapes() {
            return Ok(Kept::default());
        }
        let vantage =
            self.vantage(tick.filter(|_| matches!(self.origin, Origin::Replay(_))), None)?;
        let (_, kept) = self.kept_now(&question.homes(self.world()), &vantage).await?;
        match kept.missing() {
            // Without its shapes, a count could say that nobody is in a fire's perimeter.
            missing if !missing.is_empty() => Err(baton_client::Error::TimedOut(missing).into()),
            _ => Ok(kept.into_late(tick.map(Tick))),
        }
    }
}

fn count(world: &World, glance: Glance, by: By) -> Result<api::Counts> {
    let Glance { picture, filter, stale } = &glance;
    let add_region = |mut tally: Tally, region: &RegionId| {
        picture.visit_owned(*region, filter, |entity, at| tally.add(filter, entity, at));
        tally
    };
    let tallies = filter.regions.par_iter().fold(|| Tally::new(by), add_region);
    let (total, groups) = tallies.reduce(|| Tally::new(by), Tally::merged).finish()?;
    let mut groups = BTreeMap::from_iter(groups);
    let shapes = filter.shapes().map_or(&[][..], |set| set.shapes());
    if by == (By { shape: true, ..By::default() }) {
        for place in 0..shapes.len() {
            groups.entry(Group { shape: Some(place), ..Group::default() }).or_default();
        }
    }
    let in_doubt = shapes_in_doubt(world, &glance);
    let name_of = |agency| api::outgoing::agency_name(world, agency);
    let row = |(Group { shape, kind, agency, r#type, tag }, count)| api::CountRow {
        shape: shape.map(|place| shapes[place].shape.name.to_string()),
        shape_agency: shape.map(|place| name_of(shapes[place].agency)),
        kind: kind.map(api::Kind::from).unwrap_or_default().into(),
        agency: agency.map(name_of),
        r#type,
        tag,
        count,
        stale: shape.map_or(!stale.is_empty(), |place| in_doubt.contains(&place)),
    };
    let counts = groups.into_iter().map(row).collect();
    Ok(api::Counts { tick: picture.tick().0, total, counts, stale: stale.clone() })
}

/// The places of the filter's shapes that lie over a stale region or over one whose owner is unknown, or may
/// themselves have changed.
fn shapes_in_doubt(world: &World, Glance { picture, filter, stale }: &Glance) -> BTreeSet<usize> {
    let Some(set) = filter.shapes() else { return BTreeSet::new() };
    let regions = BTreeSet::from_iter(stale.iter().map(|it| RegionId(it.region as u16)));
    let homes = set.shapes().iter().map(|it| world.home_of_shapes(it.agency)).enumerate();
    let changed = homes.filter(|(_, home)| regions.contains(home)).map(|(place, _)| place);
    regions
        .iter()
        .flat_map(|region| set.near(world.region(*region).bounds))
        .chain(changed)
        .chain(picture.undecided(filter).flat_map(|it| set.holders(it.seen.position)))
        .collect()
}
