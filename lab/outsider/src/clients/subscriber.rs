//! Clients that subscribe to regions' ticks.

use std::{collections::BTreeMap, sync::Arc, sync::atomic::Ordering::SeqCst, time::Duration};

use baton_client::{Blocks, Client, Error, VerifiedBlock};
use baton_protocol::{Event, RegionId, Tick};
use rand::RngExt;

use super::{Board, reader};
use crate::{
    process::{PATIENCE, eventually, sleep_ms},
    record::Fact,
    stage::{COMMANDERS, Stage},
};

struct Stream<'a> {
    stage: &'a Stage,
    id: u32,
    /// `None` once it has ended.
    blocks: Option<Blocks>,
}

impl<'a> Stream<'a> {
    fn open(
        stage: &'a Stage,
        board: &Board,
        client: &Client,
        region: RegionId,
        from: Option<Tick>,
    ) -> Self {
        let id = board.streams.fetch_add(1, SeqCst);
        stage.note(Fact::Opened { stream: id, region, from });
        Self { stage, id, blocks: Some(client.subscribe(region, from).expect("the region exists")) }
    }

    /// The next block, if it comes soon.
    fn next(&mut self) -> Option<Arc<VerifiedBlock>> {
        match self.blocks.as_ref()?.next(Duration::from_millis(100)) {
            Ok(block) => {
                self.stage.note(Fact::Block { stream: self.id, block: (*block.certified).clone() });
                return Some(block);
            }
            Err(Error::TimedOut(_)) => {}
            Err(error) => {
                self.stage.note(Fact::Ended { stream: self.id, why: error.into() });
                self.blocks = None;
            }
        }
        None
    }
}

/// Subscribes to a region from its first tick to the end of the run.
pub fn archive(stage: &Stage, board: &Board, client: &Client, region: RegionId) {
    let mut stream = Stream::open(stage, board, client, region, Some(Tick(1)));
    let mut open = BTreeMap::new();
    while board.subscribing.load(SeqCst) && stream.blocks.is_some() {
        let Some(block) = stream.next() else { continue };
        for (tick, event) in block.events() {
            match event {
                Event::Released { to, number, .. } => open.insert((*to, *number), tick),
                Event::Settled { to, number, .. } => open.remove(&(*to, *number)),
                _ => None,
            };
        }
        let head = block.header().last_tick;
        let settled = open.values().min().map_or(head, |oldest| oldest.minus(1));
        board.progress.lock().expect("not poisoned")[region.index()] = (head, settled);
    }
}

/// Subscribes to one region after another, from now or from the past, and sometimes stops reading.
pub fn dip(stage: &Stage, board: &Board, n: usize) {
    let mut dice = stage.dice(&format!("watcher {n}"));
    // Between them the watchers prefer every server, and so every liar.
    let prefer = stage.world.edition().server_ids().skip(n).step_by(3).collect();
    let client = stage.client(COMMANDERS[n], |options| options.prefer = prefer);
    while board.is_loading() {
        let region = RegionId(dice.random_range(0..stage.world.regions().len() as u16));
        let back = dice.random_range(0..2 * stage.world.limits().keep_ticks);
        let from = dice.random_bool(0.7).then(|| stage.tick_due().minus(back).next());
        let mut stream = Stream::open(stage, board, &client, region, from);
        let until = stage.tick_due().plus(dice.random_range(10..60));
        if dice.random_bool(0.2) {
            stream.next();
            sleep_ms(1_000);
        }
        while stage.tick_due() < until && stream.blocks.is_some() {
            stream.next();
        }
    }
}

/// A client that remembers nothing asks for each region's head. What that descends from survived.
pub fn look_afresh(stage: &Stage, board: &Board) {
    let client = stage.client(COMMANDERS[0], |_| {});
    let regions: Vec<_> = stage.world.region_ids().collect();
    reader::snapshot(stage, &client, &regions, None, PATIENCE);
    let due = stage.tick_due();
    eventually(|| regions.iter().all(|region| board.head(*region) > due));
    for region in regions {
        let mut stream = Stream::open(stage, board, &client, region, None);
        let mut head = Tick(0);
        eventually(|| {
            while let Some(block) = stream.next().filter(|_| head <= due) {
                head = block.header().last_tick;
            }
            head > due
        });
        eventually(|| board.head(region) > head);
    }
}
