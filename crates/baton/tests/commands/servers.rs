//! Each server of a shell's world as a process of its own, as a service manager would run it.

use std::{
    collections::BTreeMap,
    fs,
    io::{Read, Write},
    net::TcpStream,
};

use serde_json::Value;

use crate::shell::{Background, Shell, eventually};

pub struct Servers<'a> {
    shell: &'a Shell,
    /// Each with the address of its metrics.
    running: BTreeMap<u16, (Background, String)>,
}

/// The options that name a server, in a world where each agency has one.
pub fn key(server: u16) -> String {
    format!("--key keys/agency-{server}.server-0.key")
}

impl<'a> Servers<'a> {
    pub fn start(shell: &'a Shell, count: u16) -> Self {
        let mut servers = Self { shell, running: BTreeMap::new() };
        (0..count).for_each(|server| servers.serve(server));
        servers.await_all_healthy();
        servers
    }

    pub fn serve(&mut self, server: u16) {
        self.serve_with(server, &key(server));
    }

    pub fn serve_with(&mut self, server: u16, key: &str) {
        let line = format!("serve {key} --metrics 127.0.0.1:0 --log-json");
        let mut process = self.shell.start_logged(&line, &format!("server-{server}.log"));
        assert!(process.line().contains("is listening"));
        let address = process.line().split('/').nth(2).unwrap().to_owned();
        self.running.insert(server, (process, address));
    }

    pub fn process(&mut self, server: u16) -> Background {
        self.running.remove(&server).unwrap().0
    }

    pub fn stop(&mut self, server: u16) {
        assert!(self.process(server).end("TERM").success());
        assert!(self.last_words(server).ends_with("has stopped"));
    }

    /// All of them die at once, and their disks with them.
    pub fn lose_disks(&mut self, servers: &[u16]) {
        drop(Vec::from_iter(servers.iter().map(|server| self.process(*server))));
        for server in servers {
            fs::remove_dir_all(self.shell.path(&format!("data/server-{server}"))).unwrap();
        }
    }

    pub fn replace_disk(&mut self, server: u16) {
        self.lose_disks(&[server]);
        self.serve(server);
        self.await_all_healthy();
    }

    /// The last line of its log, all of which must be JSON.
    pub fn last_words(&self, server: u16) -> String {
        let log = fs::read_to_string(self.shell.path(&format!("server-{server}.log"))).unwrap();
        let lines = Vec::from_iter(log.lines().map(|line| line.parse::<Value>().unwrap()));
        lines.last().unwrap()["fields"]["message"].as_str().unwrap().into()
    }

    /// The HTTP status and the body.
    pub fn get(&self, server: u16, path: &str) -> (u16, String) {
        let mut stream = TcpStream::connect(&self.running[&server].1).unwrap();
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        let (head, body) = response.split_once("\r\n\r\n").unwrap();
        (head.split(' ').nth(1).unwrap().parse().unwrap(), body.into())
    }

    #[track_caller]
    pub fn await_all_healthy(&self) {
        for server in self.running.keys() {
            eventually(|| (self.get(*server, "/healthz").0 == 200).then_some(()));
        }
    }
}
