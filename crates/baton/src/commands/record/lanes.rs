//! Further sessions that read a large recorder's regions, each on a thread and links of its own. Unpacking
//! and checking 512 busy regions takes half of a core, so one thread could never catch up briskly.
//!
//! They all run for one turn, and then stand still while the recorder takes their news and makes
//! requests. So nothing is locked, and nothing queues for a recorder that waits for its disk.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
    num::NonZero,
    sync::Arc,
    thread,
};

use anyhow::Result;
use baton_client::{KeyFinder, News, Options, Session, Ticket};
use baton_protocol::{Moment, RegionId, SecretKey, World};
use baton_transport::{Endpoint, now};
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Following so many takes a twentieth of a core.
const LANE_REGIONS_MIN: usize = 64;
/// Each takes one of its agency's links at a server. So many can read 4,096 busy regions twice as fast as
/// they are played.
const LANES_MAX: usize = 8;

/// A ticket, with the lane that gave it. `None` is the main session.
pub type LaneTicket = (Option<usize>, Ticket);

struct Lane {
    session: Session,
    endpoint: Endpoint,
    news: Vec<News>,
    /// How much the main session and this one had learnt when they last conferred.
    seen: Option<[u64; 2]>,
}

impl Lane {
    fn confer(&mut self, main: &mut Session) {
        if self.seen != Some([main.rosters_learnt(), self.session.rosters_learnt()]) {
            main.learn_from(&self.session);
            self.session.learn_from(main);
            self.seen = Some([main.rosters_learnt(), self.session.rosters_learnt()]);
        }
    }
}

/// A small recorder has none, and reads with its main session.
#[derive(Default)]
pub struct Lanes {
    all: Vec<Lane>,
    threads: Option<ThreadPool>,
    places: BTreeMap<RegionId, usize>,
}

impl Lanes {
    pub fn new(
        world: &World,
        (key, key_finder): (&SecretKey, &KeyFinder),
        regions: &BTreeSet<RegionId>,
        options: &Options,
    ) -> Result<Self> {
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let count = count_for(regions.len(), cores);
        if count < 2 {
            return Ok(Self::default());
        }
        let downloads_max = options.downloads_max.div_ceil(count);
        let open = |_| {
            // The main session saves each amendment, as soon as it is told of it.
            let world = world.detached();
            world.on_amendment(|_| {});
            let options = Options { downloads_max, ..options.clone() };
            let mut session = Session::new(world.clone(), &[], options)?;
            session.find_new_keys_with(key_finder.clone());
            Ok(Lane {
                session,
                endpoint: Endpoint::new(world, key, None)?,
                news: Vec::new(),
                seen: None,
            })
        };
        let threads = ThreadPoolBuilder::new().num_threads(count).thread_name(|_| "lane".into());
        Ok(Self {
            all: (0..count).map(open).collect::<Result<_>>()?,
            threads: Some(threads.build()?),
            places: baton_client::share_out(world, regions.iter().copied(), count),
        })
    }

    /// The lane that reads a region, and its session.
    pub fn reader_of<'a>(
        &'a mut self,
        region: RegionId,
        main: &'a mut Session,
    ) -> (Option<usize>, &'a mut Session) {
        let lane = self.places.get(&region).copied();
        (lane, lane.map_or(main, |it| &mut self.all[it].session))
    }

    pub fn is_any_strained(&self) -> bool {
        self.all.iter().any(|lane| lane.session.is_strained())
    }

    /// Runs every session until this moment, or the main one for one turn if it is alone. Returns their
    /// news. By then the main session knows every amendment with which that was verified.
    pub fn turn(
        &mut self,
        (main, endpoint): (&mut Session, &mut Endpoint),
        until: Moment,
    ) -> Vec<(Option<usize>, News)> {
        let mut own = Vec::new();
        match &self.threads {
            None => turn(main, endpoint, until, &mut own),
            Some(threads) => threads.in_place_scope(|scope| {
                for Lane { session, endpoint, news, .. } in &mut self.all {
                    scope.spawn(move |_| run(session, endpoint, until, news));
                }
                run(main, endpoint, until, &mut own);
            }),
        }
        self.all.iter_mut().for_each(|lane| lane.confer(main));
        let theirs = self.all.iter_mut().enumerate().flat_map(|(index, lane)| {
            // The main session hears of the clock from every server.
            let news = lane.news.drain(..).filter(|it| !matches!(it, News::Schedule(_)));
            news.map(move |it| (Some(index), it))
        });
        own.into_iter().map(|it| (None, it)).chain(theirs).collect()
    }
}

fn count_for(regions: usize, cores: usize) -> usize {
    cores.min(regions / LANE_REGIONS_MIN).min(LANES_MAX)
}

fn run(session: &mut Session, endpoint: &mut Endpoint, until: Moment, news: &mut Vec<News>) {
    turn(session, endpoint, until, news);
    while now().steady < until {
        turn(session, endpoint, until, news);
    }
}

fn turn(session: &mut Session, endpoint: &mut Endpoint, until: Moment, news: &mut Vec<News>) {
    session.turn(endpoint, until);
    for mut update in iter::from_fn(|| session.next_update()) {
        // The decoded events are not recorded, and are cheapest to free on the thread that made them.
        if let News::Block(_, block) = &mut update.news
            && let Some(block) = Arc::get_mut(block)
        {
            block.ticks = Vec::new();
        }
        news.push(update.news);
    }
}

#[test]
fn a_large_machine_does_not_use_up_its_agencys_links() {
    let counts = [(127, 3), (512, 3), (4_096, 3), (4_096, 64)].map(|it| count_for(it.0, it.1));
    assert_eq!(counts, [1, 3, 3, 8]);
}
