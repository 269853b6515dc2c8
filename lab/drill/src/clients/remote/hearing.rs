//! The judge's end of the drivers' lines.

use std::{
    io::BufReader,
    net::{Shutdown, TcpStream},
    sync::atomic::Ordering::Relaxed,
    thread::{self, JoinHandle},
};

use anyhow::{Context, Result, ensure};
use baton_audit::Entry;
use baton_transport::now;
use borsh::BorshDeserialize;

use super::{
    DISPATCH_GAP, Line, Pulse,
    abreast::Abreast,
    dispatch::{Dispatch, Unpacker},
};
use crate::clients::{Driven, Parcel, Shared, ThreadContext, driver::Part, join, spawn};

/// While the audit has this many entries waiting, the judge reads no more from the drivers. It is about a second of
/// the whole exercise, and twice what the audit works on at once.
const BACKLOG_PER_REGION: usize = 256;
/// A few regions can be busy too, so a smaller world has the backlog of so many.
const REGIONS_MIN: usize = 128;

/// A driver on another machine.
pub(in crate::clients) struct Remote {
    pulses: TcpStream,
    hearer: JoinHandle<Result<Driven>>,
}

impl Remote {
    /// Stops it. It then sends all that it still has.
    pub fn hang_up(&self) {
        // If the line is broken already, its thread says so.
        let _ = self.pulses.shutdown(Shutdown::Write);
    }

    pub fn join(self) -> Result<Driven> {
        join(self.hearer)
    }
}

/// To the other clients each driver is one commander.
pub(in crate::clients) fn hear_all(
    context: &ThreadContext,
    lines: Vec<Line>,
) -> Result<Vec<Remote>> {
    let count = lines.len() as u16;
    let start = |((Line { pulses, dispatches }, abreast), number)| {
        let (shared, beating) = (context.shared.clone(), pulses.try_clone()?);
        shared.busy_commanders.fetch_add(1, Relaxed);
        spawn("pulse", move || feel(&shared, beating))?;
        let hear = move |it: &_| {
            hear(it, Part { number, count }, dispatches, abreast).inspect_err(|_| excuse_all(it))
        };
        Ok(Remote { pulses, hearer: context.spawn("driver", hear)? })
    };
    lines.into_iter().zip(Abreast::all(count.into())).zip(0..).map(start).collect()
}

/// A driver's failure fails the run. But the offers that were lost with it must not pass for the servers' forgeries.
fn excuse_all(context: &ThreadContext) {
    let agencies = context.stage().world.edition().agency_ids();
    agencies.for_each(|agency| context.record(Entry::Unrecorded(agency)));
}

/// Until the driver has gone. Its dispatches show whether that was too soon.
fn feel(shared: &Shared, pulses: TcpStream) {
    let (mut pulses, mut busy) = (BufReader::new(pulses), true);
    while let Ok(pulse) = Pulse::deserialize_reader(&mut pulses) {
        pulse.new_ticks.into_iter().for_each(|(region, tick)| shared.note_held(region, tick));
        shared.answers.fetch_add(pulse.new_answers, Relaxed);
        if pulse.all_answered && std::mem::take(&mut busy) {
            shared.busy_commanders.fetch_sub(1, Relaxed);
        }
    }
}

fn hear(
    context: &ThreadContext,
    part: Part,
    mut line: TcpStream,
    abreast: Abreast,
) -> Result<Driven> {
    let backlog_max = BACKLOG_PER_REGION * context.stage().world.regions().len().max(REGIONS_MIN);
    let (mut unpacker, mut judge_behind_us) = (Unpacker::default(), 0);
    loop {
        match unpacker.read(&mut line).context("its line broke")? {
            Dispatch::News { packed_us, mut entries, blocks } => {
                while !abreast.may_take(packed_us)
                    || context.shared.backlog.load(Relaxed) > backlog_max
                {
                    thread::sleep(DISPATCH_GAP);
                }
                judge_behind_us = judge_behind_us.max(now().unix_us - packed_us);
                entries.reserve_exact(blocks.len());
                for (block, held_us) in blocks {
                    let region = block.header().region;
                    ensure!(context.stage().world.has_region(region), "it sent a stray block");
                    context.time(&block, &block.ticks()?, held_us);
                    entries.push(Entry::Block(block));
                }
                context.send(Parcel::Many(entries));
            }
            Dispatch::Farewell { tally, failures } => {
                ensure!(failures.is_empty(), failures.join("; "));
                let regions = part.regions(&context.stage().world);
                return Ok(Driven { regions, tally, judge_behind_us });
            }
        }
    }
}
