//! The commands and the gateway on a machine whose clock is wrong.
//!
//! A test cannot set this machine's clock. So the servers run here on threads, all by one clock of
//! their own, and to them it is the real `baton` processes that are wrong.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle},
    time::{Duration, UNIX_EPOCH},
};

use baton_protocol::*;
use baton_region::StandardRules;
use baton_server::{
    Config, CounterFolders, FileCounter, Folder, HISTORY_BUDGET, Job, Machine, Node, SEGMENT_BYTES,
    ServerError,
};
use baton_setup::WorldFolder;
use baton_transport::Endpoint;
use serde_json::{Value, json};

use crate::{
    shell::{Shell, eventually},
    world::{all_voting, with_world},
};

/// The servers' clock, which this machine's is ahead of by so many seconds.
#[derive(Clone, Copy)]
struct TrueClock(i64);

impl TrueClock {
    fn at(self, machine: Now) -> Now {
        Now { unix_us: machine.unix_us - self.0 * 1_000_000, ..machine }
    }

    fn now(self) -> Now {
        self.at(baton_transport::now())
    }
}

struct ByTrueClock(Node, TrueClock);

impl Machine for ByTrueClock {
    fn peers(&self) -> Vec<ServerId> {
        self.0.peers()
    }

    fn handle(&mut self, now: Now, event: LinkEvent, out: &mut dyn Outlet) {
        self.0.handle(self.1.at(now), event, out);
    }

    fn step(&mut self, now: Now, out: &mut dyn Outlet) -> Result<Moment, ServerError> {
        self.0.step(self.1.at(now), out)
    }

    fn take_job(&mut self) -> Option<Job> {
        self.0.take_job()
    }
}

struct Server(Arc<AtomicBool>, Option<JoinHandle<()>>);

impl Server {
    fn start(folder: &WorldFolder, world: &Arc<World>, id: ServerId, clock: TrueClock) -> Self {
        let (world, key) = (world.clone(), folder.read_key(world, Party::Server(id)).unwrap());
        let address = world.edition().server(id).address.parse().unwrap();
        let endpoint = Endpoint::new(world.clone(), &key, Some(address)).unwrap();
        let disk = Arc::new(Folder::open(folder.data_folder(id)).unwrap());
        let folders = CounterFolders::new(folder.data_folder(id), folder.keys_folder());
        let counter = Arc::new(FileCounter::open(&world, id, &folders).unwrap());
        let stop = Arc::new(AtomicBool::new(false));
        let stopped = stop.clone();
        let thread = thread::spawn(move || {
            let (rules, entropy) = (Arc::new(StandardRules), rand::random());
            let config = Config {
                world,
                key,
                rules,
                disk,
                counter,
                entropy,
                segment_bytes: SEGMENT_BYTES,
                history_bytes: HISTORY_BUDGET,
            };
            let node = Node::start(config, clock.now()).unwrap();
            baton_server::serve(ByTrueClock(node, clock), endpoint, &stopped).unwrap();
        });
        Self(stop, Some(thread))
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
        let ended = self.1.take().map(JoinHandle::join);
        assert!(thread::panicking() || matches!(ended, Some(Ok(()))), "a server failed");
    }
}

struct Town {
    servers: Vec<Server>,
    shell: Shell,
    world: Arc<World>,
    clock: TrueClock,
}

impl Town {
    /// It began a minute ago, so a slow clock has old ticks to mistake for the present.
    fn start(ahead_s: i64) -> Self {
        let clock = TrueClock(ahead_s);
        let start = UNIX_EPOCH + Duration::from_micros(clock.now().unix_us as u64 - 60_000_000);
        let shell = with_world(&format!("--grid 1x1 --start {}", humantime::format_rfc3339(start)));
        let folder = WorldFolder::new(shell.path("."));
        let world = Arc::new(folder.read_world().unwrap());
        let servers =
            world.edition().server_ids().map(|id| Server::start(&folder, &world, id, clock));
        let servers = servers.collect();
        all_voting(&shell);
        Self { servers, shell, world, clock }
    }

    fn tick(&self) -> u64 {
        self.world.first_schedule().tick_at(self.clock.now().unix_us).0.into()
    }

    /// A client may be unsure of the time by a round trip, which is long on a busy machine.
    #[track_caller]
    fn assert_current(&self, read: impl FnOnce() -> Value) {
        let (slack, before) = (2 * u64::from(self.world.tick_hz()), self.tick());
        let tick = read().as_u64().expect("a tick");
        assert!((before - slack..=self.tick() + slack).contains(&tick), "{tick} for {before}");
    }

    #[track_caller]
    fn assert_measured(&self, error_s: Option<f64>) {
        assert!((error_s.expect("a figure") - self.clock.0 as f64).abs() <= 2.0, "{error_s:?}");
    }
}

/// The body of the answer to a GET, or with a body of its own, to a POST.
fn http(address: &str, token: &str, path: &str, body: Option<Value>) -> String {
    let (method, body) = body.map_or(("GET", String::new()), |body| ("POST", body.to_string()));
    let headers = format!(
        "Authorization: Bearer {token}\r\nContent-Type: application/json\r\nContent-Length: {}",
        body.len()
    );
    let mut socket = TcpStream::connect(address).unwrap();
    write!(socket, "{method} {path} HTTP/1.0\r\nHost: {address}\r\n{headers}\r\n\r\n{body}")
        .unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).unwrap();
    answer.split_once("\r\n\r\n").unwrap().1.to_owned()
}

fn commands_work_and_warn(town: &Town) {
    let shell = &town.shell;
    town.assert_current(|| shell.json("snapshot")["tick"].clone());
    town.assert_current(|| shell.json("watch 0 --ticks 1")["tick"].clone());
    let spawned = shell.ends_with(0, "send spawn person --at 5,5 --json");
    assert!(spawned.errors.contains("the servers' time"), "{}", spawned.errors);
    let id = &spawned.json()["entity"];
    town.assert_current(|| shell.json(&format!("send set {id} hi"))["certificate"]["tick"].clone());

    town.assert_current(|| shell.run("status --json").json()["tick_due"].clone());
    town.assert_measured(shell.run("status --json").json()["clock_error_s"].as_f64());
    assert!(shell.run("status").out.contains("WRONG CLOCK"));
}

fn a_gateway_works_and_warns(town: &Town) {
    let mut gateway =
        town.shell.start_logged("gateway --listen 127.0.0.1:0 --allow-plain-tokens", "gateway.log");
    let line = gateway.line();
    let address = line.rsplit_once("//").unwrap().1.trim_end_matches('/');
    let token = fs::read_to_string(town.shell.path("keys/agency-0.tokens/command.token")).unwrap();
    let http = |path, body| http(address, token.trim(), path, body);
    let get = |path| http(path, None).parse::<Value>().unwrap();
    let log = || fs::read_to_string(town.shell.path("gateway.log")).unwrap();
    eventually(|| log().contains("the servers' time").then_some(()));

    town.assert_current(|| get("/v1/time")["tick_due"].clone());
    town.assert_current(|| get("/v1/snapshot")["tick"].clone());
    town.assert_current(|| get("/v1/entities.geojson")["tick"].clone());
    let spawn = json!({"spawn": {"kind": "person", "at": {"x_m": 5, "y_m": 5}}});
    let answer = || http("/v1/command", Some(spawn)).parse::<Value>().unwrap();
    town.assert_current(|| answer()["certificate"]["tick"].clone());

    let health = eventually(|| Some(get("/healthz")).filter(|health| health["health"] == "ok"));
    assert!(health["clock_warning"].is_string(), "{health}");
    town.assert_measured(get("/v1/status")["clock_error_s"].as_f64());
    let metrics = http("/metrics", None);
    let gauge =
        metrics.lines().find_map(|it| it.strip_prefix("baton_gateway_clock_error_seconds "));
    town.assert_measured(gauge.and_then(|seconds| seconds.parse().ok()));
}

#[test]
fn a_clock_that_is_seconds_or_hours_off_either_way_is_overruled_and_reported() {
    thread::scope(|scope| {
        for ahead_s in [-3 * 3_600, -30, 5, 3 * 3_600] {
            scope.spawn(move || {
                let town = Town::start(ahead_s);
                commands_work_and_warn(&town);
                a_gateway_works_and_warns(&town);
            });
        }
    });
}

#[test]
fn a_slow_clock_does_not_make_a_halted_region_look_alive() {
    let mut town = Town::start(-30);
    town.shell.ok("snapshot");
    town.servers.truncate(2);
    let halted = town.tick();
    eventually(|| (town.tick() > halted + 3 * u64::from(town.world.tick_hz())).then_some(()));
    for read in ["snapshot", "watch 0 --ticks 1"] {
        town.shell.fails(&format!("{read} --timeout 2"), "timed out waiting for region 0");
    }

    town.servers.truncate(1);
    for read in ["snapshot", "watch 0"] {
        town.shell.fails(&format!("{read} --timeout 2"), "to tell what time it is");
    }
    town.shell.fails("send spawn person --at 5,5 --timeout 2", "to tell what time it is");
}
