//! What one agency's attacks cost a server's transport, on Linux:
//! `cargo run --release -p baton-transport --example floods [part of an attack's name]`.
//!
//! The victim is a process of its own, which only answers pings and requests. During each attack an
//! honest server of the hostile agency pings it, and another agency's server connects again and again.

#[allow(dead_code)]
#[path = "../tests/floods/attacks.rs"]
mod attacks;
#[allow(dead_code)]
#[path = "../tests/support/mod.rs"]
mod support;

use std::{
    env, fs,
    io::{BufRead, BufReader},
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use attacks::*;
use baton_protocol::{LinkEvent::*, *};
use baton_transport::now;

/// The allocator that `baton` uses.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MS: Duration = Duration::from_millis(1);
/// The warm-up lets the attack spend what its rate limits had saved up.
const WARM_UP: Duration = Duration::from_secs(2);
const RUN: Duration = Duration::from_secs(4);

type Attack = (&'static str, fn(&Arena));
const ATTACKS: &[Attack] = &[
    ("none", |_| {}),
    ("one server, 512 KiB frames", |arena| servers(1, |it| arena.frames(it, 512 << 10))),
    ("66 servers, 15 MiB frames", |arena| servers(LIARS, |it| arena.frames(it, 15 << 20))),
    ("4 servers, empty frames", |arena| servers(4, |it| arena.frames(it, 0))),
    ("4 servers, single bytes", |arena| servers(4, |it| arena.single_bytes(it))),
    ("4 servers, small records", |arena| servers(4, |it| arena.small_records(it, false))),
    ("4 servers, key updates", |arena| servers(4, |it| arena.small_records(it, true))),
    ("66 servers, unfinished frames", |arena| {
        servers(LIARS, |it| arena.unfinished_frame(it, 16 << 20))
    }),
    ("4 servers that never read", |arena| servers(4, |it| arena.never_read(it, b"more", 20 * MS))),
    ("4 servers reconnect", |arena| servers(4, |it| arena.reconnects(it))),
    ("one client, 64 KiB frames", |arena| arena.frames(CLIENT, 64 << 10)),
    ("64 clients, 1 MiB frames", |arena| (0..64).for_each(|_| arena.frames(CLIENT, 1 << 20))),
    ("16 clients, single bytes", |arena| (0..16).for_each(|_| arena.single_bytes(CLIENT))),
    ("16 clients that never read", |arena| {
        (0..16).for_each(|_| arena.never_read(CLIENT, b"more", 80 * MS))
    }),
    ("16 clients reconnect", |arena| (0..16).for_each(|_| arena.reconnects(CLIENT))),
    ("hellos, 500 a second", |arena| arena.hellos(SAME_ADDRESS, 2 * MS)),
    ("hellos, without pause", |arena| {
        (0..4).for_each(|_| arena.hellos(OWN_ADDRESS, Duration::ZERO))
    }),
    ("hellos, without pause, from the honest address", |arena| {
        (0..4).for_each(|_| arena.hellos(SAME_ADDRESS, Duration::ZERO))
    }),
    ("all at once", |arena| {
        let peer = |n| Party::Server(liar(n));
        arena.frames(peer(0), 3 << 20);
        arena.single_bytes(peer(1));
        arena.unfinished_frame(peer(2), 16 << 20);
        arena.reconnects(peer(3));
        for _ in 0..8 {
            arena.frames(CLIENT, 1 << 20);
            arena.single_bytes(CLIENT);
            arena.reconnects(CLIENT);
        }
        thread::sleep(500 * MS);
        (0..4).for_each(|_| arena.hellos(OWN_ADDRESS, Duration::ZERO));
    }),
];

fn servers(count: usize, attack: impl FnMut(Party)) {
    (0..count).map(liar).map(Party::Server).for_each(attack);
}

fn main() {
    let wanted = env::args().nth(1).unwrap_or_default();
    if wanted == "--victim" {
        return be_the_victim();
    }
    println!("| attack | % of a core | peak MB | MB/s read | ping, p50 ms | connect, worst ms |");
    for (name, attack) in ATTACKS.iter().filter(|(name, _)| name.contains(&wanted)) {
        println!("| {name} | {} |", measure(*attack));
    }
}

fn be_the_victim() {
    let (_, support::Member { mut endpoint, mut events }) = Arena::with_victim();
    println!("{}", endpoint.address().unwrap());
    let (answer, mut bytes) = (vec![0; 256 << 10], 0_u64);
    loop {
        endpoint.poll(Moment::NEVER, &mut events);
        for event in events.drain(..) {
            match event {
                Frame(link, frame) if frame == "ping" => endpoint.send(link, &bytes.to_le_bytes()),
                Frame(link, frame) if frame == "more" => endpoint.send(link, &answer),
                Frame(_, frame) => bytes += 4 + frame.len() as u64,
                Up(_) | Down(_) => {}
            }
        }
    }
}

fn measure(attack: fn(&Arena)) -> String {
    let mut command = Command::new(env::current_exe().unwrap());
    let mut victim = command.arg("--victim").stdout(Stdio::piped()).spawn().unwrap();
    let address = BufReader::new(victim.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let arena = Arena::at(address.parse().unwrap());
    let first_number = |file: &str, after: &str| {
        let text = fs::read_to_string(format!("/proc/{}/{file}", victim.id())).unwrap();
        let rest = text.split_once(after).unwrap().1;
        rest.split_whitespace().next().unwrap().parse::<f64>().unwrap()
    };
    let [_, mut sibling] = [HONEST, SIBLING].map(|server| {
        let mut member = arena.member(Party::Server(server));
        member.endpoint.poll(Moment::NEVER, &mut member.events);
        member
    });
    attack(&arena);
    pings(&mut sibling, WARM_UP);
    let (start, cpu_before) = (Instant::now(), first_number("schedstat", ""));
    let row = thread::scope(|scope| {
        let connects = scope.spawn(|| worst_connect(&arena));
        let (ping, bytes) = pings(&mut sibling, RUN);
        let seconds = start.elapsed().as_secs_f64();
        let percent = (first_number("schedstat", "") - cpu_before) / seconds / 1e7;
        let (peak, rate) = (first_number("status", "VmHWM:") / 1e3, bytes as f64 / seconds / 1e6);
        let (ping, connect) = (ping.as_secs_f64() * 1e3, connects.join().unwrap());
        format!("{percent:.1} | {peak:.0} | {rate:.1} | {ping:.1} | {connect}")
    });
    victim.kill().and_then(|()| victim.wait()).unwrap();
    row
}

/// The median round trip, and how many bytes of frames the victim read meanwhile.
fn pings(member: &mut support::Member, period: Duration) -> (Duration, u64) {
    let (start, mut trips, mut totals) = (Instant::now(), Vec::new(), Vec::new());
    while start.elapsed() < period {
        member.events.clear();
        member.endpoint.send(TO_VICTIM, b"ping");
        let sent = Instant::now();
        member.endpoint.poll(Moment::NEVER, &mut member.events);
        trips.push(sent.elapsed());
        totals
            .extend(member.frames().iter().map(|it| u64::from_le_bytes((*it).try_into().unwrap())));
        thread::sleep(50 * MS);
    }
    trips.sort();
    (trips[trips.len() / 2], totals.last().map_or(0, |last| last - totals[0]))
}

fn worst_connect(arena: &Arena) -> String {
    let (start, mut worst) = (Instant::now(), Duration::ZERO);
    while start.elapsed() < RUN {
        let (mut member, dialled) = (arena.member(Party::Server(HONEST)), now().steady);
        while !member.saw(&Up(TO_VICTIM)) {
            if now().steady - dialled > 20_000 * MS {
                return "over 20000".into();
            }
            member.poll();
        }
        worst = worst.max(now().steady - dialled);
        thread::sleep(500 * MS);
    }
    worst.as_millis().to_string()
}
