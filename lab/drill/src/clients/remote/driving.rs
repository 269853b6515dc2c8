//! A driver's end of its line.

use std::{
    io::{self, Write},
    net::TcpStream,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{self, Receiver, Sender},
    },
    thread,
};

use anyhow::{Context, Result, ensure};
use baton_protocol::{RegionId, Tick};
use baton_transport::now;

use super::{
    DISPATCH_GAP, Line, Pulse, call,
    dispatch::{Dispatch, Packer},
};
use crate::{
    Stage,
    clients::{Closer, Parcel, ThreadContext, driver::Driver, join, observer::Arrival, spawn},
};

const LOST: &str = "the line to the judge broke";

/// Drives the part that the judge at this address gives it, until the judge hangs up.
pub fn drive(stage: &Arc<Stage>, judge: &str, stop: &AtomicBool) -> Result<()> {
    let (Line { mut pulses, dispatches }, part) = call(stage, judge, stop)?;
    eprintln!("driving part {} of {}, counting from 0", part.number, part.count);
    let (context, entries) = ThreadContext::open(stage);
    let (to_judge, blocks) = mpsc::channel();
    let (closer, mut hung_up) = (Closer(context.shared.clone()), pulses.try_clone()?);
    spawn("line", move || {
        let _ = io::copy(&mut hung_up, &mut io::sink());
        drop(closer);
    })?;
    let driver = Driver::start(&context, part, &to_judge)?;
    let (packed, to_send) = mpsc::channel();
    let courier = spawn("courier", || send_all(to_send, dispatches).context(LOST))?;
    let mut outbox = Outbox { entries, blocks, packer: Packer::default(), packed };
    let rest = || {
        thread::sleep(DISPATCH_GAP);
        ensure!(!stop.load(Relaxed), "interrupted");
        Ok(())
    };
    while context.is_open() {
        rest()?;
        let pulse = Pulse {
            all_answered: context.shared.busy_commanders.load(Relaxed) == 0,
            new_answers: context.shared.answers.swap(0, Relaxed),
            new_ticks: outbox.pack_news()?,
        };
        pulses.write_all(&borsh::to_vec(&pulse)?).context(LOST)?;
    }
    let (tally, failures) = driver.join();
    let failures = failures.iter().map(|failure| format!("{failure:#}")).collect();
    outbox.pack_news()?;
    outbox.pack(&Dispatch::Farewell { tally, failures })?;
    drop(outbox);
    while !courier.is_finished() {
        rest()?;
    }
    join(courier)
}

fn send_all(packed: Receiver<Vec<u8>>, mut line: TcpStream) -> io::Result<()> {
    packed.iter().try_for_each(|bytes| line.write_all(&bytes))
}

/// Packs what the clients get as it comes. So they never wait for the judge, and what does wait is only bytes: all
/// that the judge has yet to take of this run.
struct Outbox {
    entries: Receiver<Parcel>,
    packer: Packer,
    blocks: Receiver<Arrival>,
    packed: Sender<Vec<u8>>,
}

impl Outbox {
    /// Returns how far its blocks go.
    fn pack_news(&mut self) -> Result<Vec<(RegionId, Tick)>> {
        let certified = |(block, held_us): Arrival| (block.certified.clone().into_inner(), held_us);
        let blocks = Vec::from_iter(self.blocks.try_iter().map(certified));
        let headers = blocks.iter().map(|(block, _)| block.header());
        let new_ticks = headers.map(|it| (it.region, it.last_tick)).collect();
        let entries = self.entries.try_iter().flat_map(Parcel::entries).collect();
        self.pack(&Dispatch::News { packed_us: now().unix_us, entries, blocks })?;
        Ok(new_ticks)
    }

    fn pack(&mut self, dispatch: &Dispatch) -> Result<()> {
        self.packed.send(self.packer.pack(dispatch)?).context(LOST)
    }
}
