//! Each check of what a server sends is given something that is valid except for that one thing,
//! and then the valid thing itself, which shows that nothing else was wrong.

mod answers;
mod blocks;
mod checkpoints;
mod indexes;
mod previews;
mod reports;
mod runs;
mod sightings;
mod states;

use std::sync::Arc;

use baton_client::*;
use baton_protocol::{testing::Fixture, *};

use crate::fake::*;

const TRUCK: EntityId = EntityId(0);
/// It has a seat in the middle region, and none in the west.
const OUTSIDER: ServerId = ServerId(4);

/// Two regions at tick 100, whose servers say nothing but what the test injects.
fn puppets() -> Bench {
    let key = SecretKey::from_seed([77; 32]);
    let mut fixture = row(2, vec![vehicle(50, 0, Plan::Stop)], |charter| {
        let address = "127.0.0.1:7404".into();
        charter.servers.push(Server { agency: US, key: key.public(), address });
        charter.regions[MIDDLE.index()].servers = [1, 2, 3, 4].map(ServerId).into();
    });
    fixture.server_keys.push(key);
    puppets_of(fixture)
}

fn puppets_of(fixture: Fixture) -> Bench {
    let mut bench = Bench::with(fixture, |options| options.prefer = vec![ServerId(0)]);
    bench.servers.iter_mut().for_each(|server| server.conduct = Conduct::Puppet);
    bench.run_ms(100 * TICK_MS + 10);
    let regions = Vec::from_iter(bench.fixture.world.region_ids());
    let connected = bench.ask(|s, now| s.confirm_time(now, &regions, TIMEOUT)).unwrap();
    bench.wait_for(connected);
    bench
}

impl Bench {
    /// The server says this as soon as the session has made its requests.
    fn say(&mut self, server: u16, response: &Response) {
        self.run_ms(1);
        self.inject(ServerId(server), response);
        self.run_ms(2);
    }

    /// The error that a request has ended with, if it has.
    fn error(&self, ticket: Ticket) -> Option<Error> {
        match self.last_word(ticket)? {
            News::Failed(_, error) => Some(error.clone()),
            _ => None,
        }
    }

    fn block(&self, region: RegionId, tick: usize) -> CertifiedBlock {
        self.groups[region.index()].blocks[tick - 1].clone()
    }

    /// The block with a changed header, as a group with more than f liars could certify it.
    fn recertified(
        &self,
        block: &CertifiedBlock,
        edit: impl FnOnce(&mut Header),
    ) -> CertifiedBlock {
        let mut header = Header::clone(block.header());
        edit(&mut header);
        CertifiedBlock { commit: Arc::new(self.fixture.certify(header)), ..block.clone() }
    }

    /// The true block without ticks that a group may certify after this one, in a pause.
    fn without_ticks_after(&self, block: &CertifiedBlock) -> CertifiedBlock {
        let changes = encode(&Vec::<Vec<Event>>::new()).into();
        let empty = CertifiedBlock { changes, ..block.clone() };
        self.recertified(&empty, |header| {
            (header.height, header.parent) = (header.height.next(), block.header().hash());
            header.first_tick = header.last_tick.next();
            header.changes = hash_changes(&empty.changes);
        })
    }

    /// A block with other events in each tick from its first on.
    fn with_events(&self, block: &CertifiedBlock, ticks: Vec<Vec<Event>>) -> CertifiedBlock {
        let block = CertifiedBlock { changes: encode(&ticks).into(), ..block.clone() };
        self.recertified(&block, |header| {
            header.changes = hash_changes(&block.changes);
            header.last_tick = header.first_tick.plus(ticks.len() as u32 - 1);
        })
    }
}

/// The ways in which a certificate can fall short, each by one step.
const FLAWS: [fn(&mut Commit); 5] = [
    |commit| _ = commit.certificate.seals.pop(),
    |commit| commit.certificate.seals[2] = commit.certificate.seals[1].clone(),
    |commit| commit.certificate.seals[2].1.signature.0[3] ^= 1,
    |commit| commit.certificate.round = Round(1),
    |commit| commit.header = Hashed::new(Header { inputs: Hash::ZERO, ..(*commit.header).clone() }),
];

fn flawed(block: &CertifiedBlock, flaw: fn(&mut Commit)) -> CertifiedBlock {
    let mut block = block.clone();
    flaw(Arc::make_mut(&mut block.commit));
    block
}

fn trimmed(topic: Topic, oldest: u32) -> Response {
    Response::Unavailable {
        region: WEST,
        topic,
        why: Unavailable::Trimmed { oldest: Tick(oldest) },
    }
}
