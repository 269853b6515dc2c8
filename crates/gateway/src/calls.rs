//! A call that was given up never undoes a later one.
//!
//! Regions see to that for a call that has `baton-since`. It is guarded by what had been certified at that moment,
//! and each newer moment that its caller shows lets the client ask again for what has been overtaken.
//!
//! A call with none is bare, and only this run of the gateway can keep its order:
//!
//! 1. A call is *given up* when its caller hangs up, or makes a call with the same id and a higher
//!    generation.
//! 2. From then on it starts no write, and each write that it has started takes effect before any later
//!    write through the same run of a gateway that it could undo, or never.
//! 3. A write takes effect only from its call's first tick to its last, so a call through any other is
//!    safe if its first tick follows that last one.

mod maxima;
mod since;

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    mem,
    ops::{Deref, RangeInclusive},
    str::FromStr,
    sync::{Arc, Mutex, MutexGuard},
};

use axum::http::HeaderMap;
use baton_client::{Caller, Client, Heard, Terms, Write};
use baton_protocol::{Tick, WriterId};
use maxima::Maxima;
use since::Moments;
pub use since::{SINCE_HEADER, Since};

use crate::{
    error::{Code, Error, Result},
    roster::Bearer,
};

pub const CALLER_HEADER: &str = "baton-caller";
const GENERATION_HEADER: &str = "baton-generation";
const FIRST_TICK_HEADER: &str = "baton-first-tick";
pub const LAST_TICK_HEADER: &str = "baton-last-tick";
const PROLONG_HEADER: &str = "baton-prolong";
const WRITER_HEADER: &str = "baton-writer";
const READ_AT_HEADER: &str = "baton-read-at";
const CALLER_BYTES_MAX: usize = 64;

/// The calls that name their callers.
#[derive(Default)]
pub struct Calls {
    named: Mutex<Named>,
    pub moments: Moments,
}

#[derive(Default)]
struct Named {
    generations: Maxima,
    /// Last ticks, by [`prolonged`], for requests that a prolongation has overtaken.
    prolonged: Maxima,
    open: BTreeMap<Name, Arc<Call>>,
    begun: u64,
}

/// A call's caller, its generation, and its number at this gateway.
type Name = (Arc<str>, u64, u64);

/// One request that writes, or one stream of them.
pub struct Call {
    client: Arc<Client>,
    pub bearer: Bearer,
    /// As its request gave them.
    asked: Ticks,
    pub since: Option<Since>,
    /// It is `None` once the call has been given up.
    live: Mutex<Option<Live>>,
}

struct Live {
    ticks: Ticks,
    caller: Caller,
    /// Those that have yet to end.
    writes: BTreeSet<Write>,
}

/// The ticks in which a call's writes may take effect.
#[derive(Clone, Copy)]
pub struct Ticks {
    first: Tick,
    last: Tick,
}

impl Ticks {
    pub fn range(self) -> RangeInclusive<Tick> {
        self.first..=self.last
    }

    pub fn bound(self, terms: Terms) -> Terms {
        Terms { first_tick: self.first, last_tick: self.last, ..terms }
    }
}

/// A call whose caller waits for it. A hang-up drops this, and that gives the call up.
pub struct OpenCall {
    call: Arc<Call>,
    named: Option<(Arc<Calls>, Name)>,
}

impl Calls {
    /// Returns once the caller's calls of lower generations have been given up.
    pub fn begin(
        self: &Arc<Self>,
        client: Arc<Client>,
        bearer: Bearer,
        headers: &HeaderMap,
    ) -> Result<OpenCall> {
        let first = first_tick_in(headers)?.unwrap_or_default();
        let last = tick_in(headers, LAST_TICK_HEADER)?.unwrap_or(Tick::NEVER);
        let asked = Ticks { first, last };
        let heard = self.heard_in(headers)?;
        // An id may outlive a kill, so only a name that is given for the purpose joins a call with others.
        let remote = heard.map(|(writer, Since { heard, .. })| Caller::Remote {
            writer: writer.unwrap_or_else(|| rand::random::<u64>().into()),
            heard,
        });
        let caller = reader_in(headers)?.or(remote).unwrap_or_default();
        let (live, since) =
            (Live { ticks: asked, caller, writes: BTreeSet::new() }, heard.map(|it| it.1));
        let call = Arc::new(Call { client, bearer, asked, since, live: Mutex::new(Some(live)) });
        let Some((caller, generation)) = caller_in(headers)? else {
            return Ok(OpenCall { call, named: None });
        };
        let mut named = lock(&self.named);
        let newest = named.generations.raise(&caller, generation);
        if generation < newest {
            let problem = format!("its caller has given it up, and gone on to generation {newest}");
            return Err(Code::Expired.because(problem));
        }
        let older = (caller.clone(), 0, 0)..(caller.clone(), generation, 0);
        named.open.extract_if(older, |_, _| true).for_each(|(_, call)| call.give_up());
        call.prolong(Tick(named.prolonged.raise(&prolonged(&caller, generation, last), 0) as u32));
        named.begun += 1;
        let name = (caller, generation, named.begun);
        named.open.insert(name.clone(), call.clone());
        Ok(OpenCall { call, named: Some((self.clone(), name)) })
    }

    /// Tells the open calls with these headers' id and generation that their caller still waits for them.
    pub fn hear(&self, headers: &HeaderMap) -> Result<()> {
        let (Some((writer, since)), Some((caller, generation))) =
            (self.heard_in(headers)?, caller_in(headers)?)
        else {
            return Ok(());
        };
        let its = (caller.clone(), generation, 0)..=(caller, generation, u64::MAX);
        let calls = Vec::from_iter(lock(&self.named).open.range(its).map(|(_, call)| call.clone()));
        calls.iter().for_each(|call| call.hear(writer, since.heard));
        Ok(())
    }

    fn heard_in(&self, headers: &HeaderMap) -> Result<Option<(Option<WriterId>, Since)>> {
        let Some(since) = header::<String>(headers, SINCE_HEADER, "that of an answer")? else {
            return Ok(None);
        };
        let nameless = || Error::invalid(format!("{SINCE_HEADER}: give {CALLER_HEADER} too"));
        let (_, generation) = caller_in(headers)?.ok_or_else(nameless)?;
        let hash =
            |name| BuildHasherDefault::<DefaultHasher>::default().hash_one((name, generation));
        let writer = headers.get(WRITER_HEADER).map(|it| hash(it.as_bytes()).into());
        Ok(Some((writer, self.moments.read(&since)?)))
    }

    /// Gives the later last tick that these headers ask for, if they do, to the calls that they mean. Those
    /// have their id and generation. If they name the last tick that is replaced, those have that too, and may
    /// be yet to come. Otherwise they are open, since a call that comes later may have been made later.
    pub fn prolong(&self, headers: &HeaderMap) -> Result<()> {
        let Some(last) = tick_in(headers, PROLONG_HEADER)? else { return Ok(()) };
        let nameless = || Error::invalid(format!("{PROLONG_HEADER}: give {CALLER_HEADER} too"));
        let (caller, generation) = caller_in(headers)?.ok_or_else(nameless)?;
        let replaced = tick_in(headers, LAST_TICK_HEADER)?;
        let mut named = lock(&self.named);
        if let Some(replaced) = replaced {
            named.prolonged.raise(&prolonged(&caller, generation, replaced), last.0.into());
        }
        let its = (caller.clone(), generation, 0)..=(caller, generation, u64::MAX);
        let calls = named.open.range(its).map(|(_, call)| call);
        let is_meant = |call: &&Arc<Call>| replaced.is_none_or(|it| it == call.asked.last);
        calls.filter(is_meant).for_each(|call| call.prolong(last));
        Ok(())
    }
}

/// Names the calls that one prolongation means.
fn prolonged(caller: &str, generation: u64, replaced: Tick) -> Arc<str> {
    format!("{generation} {replaced} {caller}").into()
}

impl Call {
    pub fn first_tick(&self) -> Tick {
        self.asked.first
    }

    /// Has `start` hand a write to the client, unless the call has been given up. That cannot happen
    /// meanwhile, so the client hears of the write before it hears of any from a later call.
    pub fn start<T>(
        &self,
        start: impl FnOnce(&Client, Ticks, Caller) -> Result<(Write, T), baton_client::Error>,
    ) -> Result<(Write, T)> {
        let mut live = lock(&self.live);
        let Live { ticks, caller, writes } =
            live.as_mut().ok_or_else(|| Code::Expired.because("its caller has given it up"))?;
        Ok(start(&self.client, *ticks, *caller).inspect(|(write, _)| _ = writes.insert(*write))?)
    }

    /// A stream may go on for a week, so it keeps no write that has ended.
    pub fn on_ended(&self, write: Write) {
        lock(&self.live).iter_mut().for_each(|live| _ = live.writes.remove(&write));
    }

    fn hear(&self, writer: Option<WriterId>, heard: Heard) {
        if let Some(live) = lock(&self.live).as_mut()
            && let Some(writer) = writer.or(live.caller.remote_writer())
            && live.caller.hear(writer, heard)
        {
            self.client.hear(live.writes.iter().copied(), (writer, heard));
        }
    }

    fn prolong(&self, last: Tick) {
        if let Some(live) = lock(&self.live).as_mut().filter(|it| it.ticks.last < last) {
            live.ticks.last = last;
            self.client.prolong(live.writes.iter().copied(), last);
        }
    }

    fn give_up(&self) {
        // The lock is held, so that one who finds the call given up knows that the client has been told.
        let mut live = lock(&self.live);
        if let Some(open) = mem::take(&mut *live).filter(|it| !it.writes.is_empty()) {
            self.client.give_up(open.writes);
        }
    }
}

impl Deref for OpenCall {
    type Target = Arc<Call>;

    fn deref(&self) -> &Arc<Call> {
        &self.call
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        self.call.give_up();
        if let Some((calls, name)) = &self.named {
            lock(&calls.named).open.remove(name);
        }
    }
}

pub fn first_tick_in(headers: &HeaderMap) -> Result<Option<Tick>> {
    tick_in(headers, FIRST_TICK_HEADER)
}

/// The tick of its reading, and after a comma that of its first, if it has been refused.
fn reader_in(headers: &HeaderMap) -> Result<Option<Caller>> {
    let Some(text) = header::<String>(headers, READ_AT_HEADER, "a tick")? else { return Ok(None) };
    let tick = |it: &str| {
        it.parse().map(Tick).map_err(|_| Error::invalid(format!("{READ_AT_HEADER}: give a tick")))
    };
    let (since, first) = text.split_once(',').map_or((&*text, None), |(a, b)| (a, Some(b)));
    Ok(Some(Caller::Reader { since: tick(since)?, first_read: first.map(tick).transpose()? }))
}

fn tick_in(headers: &HeaderMap, name: &str) -> Result<Option<Tick>> {
    Ok(header(headers, name, "a tick")?.map(Tick))
}

fn caller_in(headers: &HeaderMap) -> Result<Option<(Arc<str>, u64)>> {
    let wanted = format!("1 to {CALLER_BYTES_MAX} letters, digits or signs");
    let caller = header::<String>(headers, CALLER_HEADER, &wanted)?;
    match (caller, header(headers, GENERATION_HEADER, "a whole number")?) {
        (None, None) => Ok(None),
        (Some(caller), generation) if (1..=CALLER_BYTES_MAX).contains(&caller.len()) => {
            Ok(Some((caller.into(), generation.unwrap_or(0))))
        }
        _ => Err(Error::invalid(format!("{CALLER_HEADER}: give {wanted}"))),
    }
}

fn header<T: FromStr>(headers: &HeaderMap, name: &str, wanted: &str) -> Result<Option<T>> {
    let problem = || Error::invalid(format!("{name}: give {wanted}"));
    let value = headers.get(name).map(|it| it.to_str().ok()?.parse().ok());
    value.map(|it| it.ok_or_else(problem)).transpose()
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("starting a write does not panic")
}

#[cfg(test)]
pub mod tests;
