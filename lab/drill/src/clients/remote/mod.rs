//! Drivers on other machines. Each times what its own clients get, and passes it all on to the judge,
//! which keeps the one ledger and the one audit. So however slow the judge is, no figure shows it.
//!
//! A driver has two connections to the judge. Its dispatches wait with it until the judge has room for them,
//! and its [`Pulse`]s never wait. The judge tells a driver only which part is its own, and stops it by hanging up
//! on its pulses. It is all plain TCP: a drill's keys are no secret, so they could prove nothing.

mod abreast;
mod dispatch;
mod driving;
mod hearing;
#[cfg(test)]
mod tests;

use std::{
    net::{SocketAddr, TcpListener, TcpStream},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use baton_protocol::{Hash, RegionId, Tick};
use baton_transport::now;
use borsh::{BorshDeserialize, BorshSerialize};
pub use driving::drive;
pub(super) use hearing::{Remote, hear_all};

use super::{driver::Part, station::GLANCE};
use crate::Stage;

const DISPATCH_GAP: Duration = Duration::from_millis(20);
const GREETING_PATIENCE: Duration = Duration::from_secs(2);
/// A driver that has said nothing for this long is gone.
const SILENCE_MAX: Duration = Duration::from_secs(60);

/// What a driver says first on a connection. For its dispatches, it names the part that it has been given.
type Greeting = (Hash, Option<u16>);

/// How things stand now, for those of the judge's own clients that speak to servers.
#[derive(BorshSerialize, BorshDeserialize)]
struct Pulse {
    new_ticks: Vec<(RegionId, Tick)>,
    new_answers: u64,
    all_answered: bool,
}

/// The connections between the judge and one driver.
pub struct Line {
    pulses: TcpStream,
    dispatches: TcpStream,
}

/// The drivers that a judge waits for.
#[derive(Clone, Copy, Debug)]
pub struct Drivers {
    pub count: u16,
    pub listen: SocketAddr,
}

impl Drivers {
    /// Gives each its part of the map as it calls, and returns them in that order. A caller from another world is
    /// dropped.
    pub(crate) fn gather(self, stage: &Stage, stop: &AtomicBool) -> Result<Vec<Line>> {
        let (Self { count, listen }, regions) = (self, stage.world.regions().len());
        ensure!(usize::from(count) <= regions, "{count} drivers cannot share {regions} regions");
        let listener =
            TcpListener::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
        listener.set_nonblocking(true)?;
        let mut callers = Callers::new();
        loop {
            let met = callers.iter().filter(|(_, second)| second.is_some()).count();
            if met == usize::from(count) {
                let line =
                    |(pulses, second): (_, Option<_>)| Some(Line { pulses, dispatches: second? });
                return Ok(callers.into_iter().filter_map(line).collect());
            }
            match listener.accept() {
                Ok((call, _)) => _ = welcome(call, stage, count, &mut callers),
                Err(_) => pause(stage, stop).with_context(|| {
                    format!("{met} of {count} drivers with this world have called")
                })?,
            }
        }
    }
}

/// By part, the first connection and the second.
type Callers = Vec<(TcpStream, Option<TcpStream>)>;

fn welcome(mut call: TcpStream, stage: &Stage, count: u16, callers: &mut Callers) -> Result<()> {
    call.set_nonblocking(false)?;
    call.set_read_timeout(Some(GREETING_PATIENCE))?;
    let (world, part) = Greeting::deserialize_reader(&mut call)?;
    ensure!(world == stage.world.id(), "it is of another world");
    call.set_read_timeout(Some(SILENCE_MAX))?;
    if let Some(number) = part {
        callers.get_mut(usize::from(number)).context("nobody has that part")?.1.get_or_insert(call);
    } else {
        ensure!(callers.len() < count.into(), "every part has been given out");
        Part { number: callers.len() as u16, count }.serialize(&mut call)?;
        callers.push((call, None));
    }
    Ok(())
}

fn call(stage: &Stage, judge: &str, stop: &AtomicBool) -> Result<(Line, Part)> {
    let greet = |part: Option<u16>| loop {
        match TcpStream::connect(judge) {
            Ok(mut call) => {
                let greeting: Greeting = (stage.world.id(), part);
                greeting.serialize(&mut call)?;
                break anyhow::Ok(call);
            }
            Err(error) => {
                pause(stage, stop).with_context(|| format!("cannot reach {judge}: {error}"))?;
            }
        }
    };
    let mut pulses = greet(None)?;
    let part = Part::deserialize_reader(&mut pulses)
        .context("the judge has enough drivers, or another scenario, list or start")?;
    let Part { number, count } = part;
    ensure!(
        number < count && usize::from(count) <= stage.world.regions().len(),
        "there is no {part:?}"
    );
    Ok((Line { pulses, dispatches: greet(Some(number))? }, part))
}

/// Between two tries to meet, which must be before anything is timed.
fn pause(stage: &Stage, stop: &AtomicBool) -> Result<()> {
    ensure!(!stop.load(Relaxed), "interrupted");
    ensure!(now().unix_us < stage.timed().start_us, "the warm-up is over");
    thread::sleep(GLANCE);
    Ok(())
}
