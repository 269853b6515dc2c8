//! Drivers on other machines. Each times what its own clients get, and passes it all on to the judge,
//! which keeps the one ledger and the one audit. So however slow the judge is, no figure shows it.
//!
//! The judge tells a driver only which part is its own, and stops it by hanging up. The line is plain
//! TCP: a drill's keys are no secret, so they could prove nothing.

use std::{
    io::{self, BufReader, BufWriter, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{self, Receiver},
    },
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use baton_audit::Entry;
use baton_protocol::{CertifiedBlock, Hash};
use baton_transport::now;
use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    Closer, Tally, ThreadContext,
    driver::{Driver, Part},
    observer::Arrival,
    spawn,
    station::GLANCE,
};
use crate::Stage;

const DISPATCH_GAP: Duration = Duration::from_millis(20);
const GREETING_PATIENCE: Duration = Duration::from_secs(2);
/// A driver that has said nothing for this long is gone.
const SILENCE_MAX: Duration = Duration::from_secs(60);
/// While the audit has this many entries waiting, which take about a gigabyte, the judge reads no
/// more from the drivers.
const BACKLOG_MAX: usize = 4 << 20;
const BUFFER_BYTES: usize = 1 << 20;

/// What a driver sends, after its world's id.
#[derive(BorshSerialize, BorshDeserialize)]
enum Dispatch {
    Entry(Entry),
    Block { block: CertifiedBlock, held_us: i64 },
    Progress { new_answers: u64, all_answered: bool },
    Farewell { tally: Tally, failures: Vec<String> },
}

/// The drivers that a judge waits for.
#[derive(Clone, Copy, Debug)]
pub struct Drivers {
    pub count: u16,
    pub listen: SocketAddr,
}

impl Drivers {
    /// Gives each its part of the map as it calls. A caller from another world is dropped.
    pub(crate) fn gather(self, stage: &Stage, stop: &AtomicBool) -> Result<Vec<TcpStream>> {
        let (Self { count, listen }, regions) = (self, stage.world.regions().len());
        ensure!(usize::from(count) <= regions, "{count} drivers cannot share {regions} regions");
        let listener =
            TcpListener::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
        listener.set_nonblocking(true)?;
        let mut lines = Vec::new();
        while lines.len() < count.into() {
            let part = Part { number: lines.len() as u16, count };
            match listener.accept() {
                Ok((line, _)) => lines.extend(welcome(line, stage, part).ok()),
                Err(_) => pause(stage, stop).with_context(|| {
                    format!("{} of {count} drivers with this world have called", lines.len())
                })?,
            }
        }
        Ok(lines)
    }
}

fn welcome(mut line: TcpStream, stage: &Stage, part: Part) -> Result<TcpStream> {
    line.set_nonblocking(false)?;
    line.set_read_timeout(Some(GREETING_PATIENCE))?;
    ensure!(Hash::deserialize_reader(&mut line)? == stage.world.id(), "it is of another world");
    part.serialize(&mut line)?;
    line.set_read_timeout(Some(SILENCE_MAX))?;
    Ok(line)
}

/// Between two tries to meet, which must be before anything is timed.
fn pause(stage: &Stage, stop: &AtomicBool) -> Result<()> {
    ensure!(!stop.load(Relaxed), "interrupted");
    ensure!(now().unix_us < stage.timed().start_us, "the warm-up is over");
    thread::sleep(GLANCE);
    Ok(())
}

/// The judge's end of one line. To the other clients it is one commander.
pub(super) fn hear(context: &ThreadContext, line: TcpStream) -> Result<Tally> {
    let shared = &context.shared;
    let mut line = BufReader::with_capacity(BUFFER_BYTES, line);
    let mut busy = true;
    loop {
        while shared.backlog.load(Relaxed) > BACKLOG_MAX {
            thread::sleep(DISPATCH_GAP);
        }
        match Dispatch::deserialize_reader(&mut line).context("its line broke")? {
            Dispatch::Entry(entry) => context.record(entry),
            Dispatch::Block { block, held_us } => {
                let region = block.header().region;
                ensure!(context.stage().world.has_region(region), "it sent a stray block");
                let ticks = block.ticks()?;
                context.enter(block, &ticks, held_us);
            }
            Dispatch::Progress { new_answers, all_answered } => {
                shared.answers.fetch_add(new_answers, Relaxed);
                if all_answered && std::mem::take(&mut busy) {
                    shared.busy_commanders.fetch_sub(1, Relaxed);
                }
            }
            Dispatch::Farewell { tally, failures } if failures.is_empty() => return Ok(tally),
            Dispatch::Farewell { failures, .. } => bail!(failures.join("; ")),
        }
    }
}

/// Drives the part that the judge at this address gives it, until the judge hangs up.
pub fn drive(stage: &Arc<Stage>, judge: &str, stop: &AtomicBool) -> Result<()> {
    let (line, part) = call(stage, judge, stop)?;
    let (context, entries) = ThreadContext::open(stage);
    let (to_judge, blocks) = mpsc::channel();
    let (closer, mut hung_up) = (Closer(context.shared.clone()), line.try_clone()?);
    spawn("line", move || {
        let _ = io::copy(&mut hung_up, &mut io::sink());
        drop(closer);
    })?;
    let driver = Driver::start(&context, part, &to_judge)?;
    let mut outbox = Outbox { line: BufWriter::with_capacity(BUFFER_BYTES, line), entries, blocks };
    let lost = "the line to the judge broke";
    while context.is_open() {
        ensure!(!stop.load(Relaxed), "interrupted");
        thread::sleep(DISPATCH_GAP);
        let new_answers = context.shared.answers.swap(0, Relaxed);
        let all_answered = context.shared.busy_commanders.load(Relaxed) == 0;
        outbox.send_all(Dispatch::Progress { new_answers, all_answered }).context(lost)?;
    }
    let (tally, failures) = driver.join();
    let failures = failures.iter().map(|failure| format!("{failure:#}")).collect();
    outbox.send_all(Dispatch::Farewell { tally, failures }).context(lost)
}

fn call(stage: &Stage, judge: &str, stop: &AtomicBool) -> Result<(TcpStream, Part)> {
    let mut line = loop {
        match TcpStream::connect(judge) {
            Ok(line) => break line,
            Err(error) => {
                pause(stage, stop).with_context(|| format!("cannot reach {judge}: {error}"))?;
            }
        }
    };
    stage.world.id().serialize(&mut line)?;
    let part = Part::deserialize_reader(&mut line)
        .context("the judge has enough drivers, or another scenario, list or start")?;
    let Part { number, count } = part;
    ensure!(
        number < count && usize::from(count) <= stage.world.regions().len(),
        "there is no {part:?}"
    );
    Ok((line, part))
}

struct Outbox {
    line: BufWriter<TcpStream>,
    entries: Receiver<Entry>,
    blocks: Receiver<Arrival>,
}

impl Outbox {
    /// What the clients have got so far, and then `last`. It is all taken before any is sent, or
    /// under a slow judge one queue would never empty, and the other would wait for good.
    fn send_all(&mut self, last: Dispatch) -> io::Result<()> {
        let blocks = self.blocks.try_iter().map(|(block, held_us)| Dispatch::Block {
            block: block.certified.clone().into_inner(),
            held_us,
        });
        let all = Vec::from_iter(self.entries.try_iter().map(Dispatch::Entry).chain(blocks));
        for dispatch in all.into_iter().chain([last]) {
            dispatch.serialize(&mut self.line)?;
        }
        self.line.flush()
    }
}
