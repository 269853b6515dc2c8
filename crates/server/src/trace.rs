#![allow(warnings, clippy::all)]
use std::{cell::RefCell, fs::File, io::{BufWriter, Write}, time::*};
use baton_group::{Message, MessageKind};
use baton_protocol::*;
thread_local! { static OUT: RefCell<Option<BufWriter<File>>> = RefCell::new(std::env::var("BATON_TRACE").ok().map(|d| BufWriter::new(File::create(format!("{d}/{}", std::process::id())).unwrap()))); 
 static HOT: std::cell::Cell<bool> = false.into(); }
pub fn init(world: &World, me: ServerId) {
    let e = world.edition();
    if world.region_ids().count() > 104 && [103,104].iter().any(|r| e.group(RegionId(*r)).contains(&me)) { HOT.set(true);
    log(format_args!("me {} {:?} {:?} {:?} {:?}", me.0, e.group(RegionId(103)), e.siblings(RegionId(103)), e.group(RegionId(104)), e.siblings(RegionId(104)))); }
}
pub fn log(a: std::fmt::Arguments) {
    if HOT.get() { OUT.with_borrow_mut(|o| if let Some(o) = o { writeln!(o, "{} {a}", SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_micros()).ok(); }) }
}
pub fn sched() -> String { if HOT.get() { std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default().trim().into() } else { String::new() } }
pub fn message(what: &str, who: &[ServerId], region: RegionId, m: &Message) {
    if !HOT.get() { return }
    let who = who.iter().map(|it| it.0.to_string()).collect::<Vec<_>>().join(",");
    let d = match m {
        Message::Vote(s) => format!("{:?} h{} r{} {}", s.vote.kind, s.vote.height.0, s.vote.round.0, s.vote.value.is_some()).replace("Proposal { polka: None }", "Proposal"),
        Message::Outline(o) => format!("h{} t{}-{}", o.header().height.0, o.header().first_tick.0, o.header().last_tick.0),
        Message::StreamSlice(s) => format!("from{} {}..{} {}B", s.source().0, s.start.count, s.end(), s.batches.iter().map(|it| it.size()).sum::<usize>()),
        Message::Holds { from, received, .. } => format!("from{} {received}", from.0),
        Message::Want(w) => format!("{w:?}").chars().take(90).collect(),
        Message::RetransmitRequest(r) => format!("{r:?}"),
        m => format!("{}B", encoded_len(m)),
    };
    log(format_args!("{what} {who} R{} {:?} {d}", region.0, MessageKind::from(m)));
}
pub struct Span(pub &'static str, pub u32, pub Instant);
pub fn span(n: &'static str, r: u32) -> Span { Span(n, r, Instant::now()) }
impl Drop for Span { fn drop(&mut self) { let t = self.2.elapsed().as_micros(); if t > 1000 { log(format_args!("span {} R{} {t}", self.0, self.1)); } } }
