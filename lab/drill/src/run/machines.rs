//! Which machine runs which server, when a run is spread over several.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use baton_protocol::ServerId;
use baton_setup::FileError;

use crate::scenario::{Scenario, Setting};

const FIRST_PORT_DEFAULT: u16 = 7_400;

/// What every machine of a run, and its driver, must be given alike.
#[derive(Clone, Debug)]
pub struct Machines {
    /// Each machine's name, and the port of its first server. Its others take the ports after that.
    hosts: Vec<(String, u16)>,
    pub start_unix_ms: u64,
}

impl Machines {
    /// One machine on each line, as `host` or `host:port`. `#` starts a comment.
    pub fn read(path: &Path, start_unix_ms: u64) -> Result<Self, FileError> {
        let text = fs::read_to_string(path).map_err(|error| FileError::new(path, error))?;
        let mut hosts = Vec::new();
        for (line, number) in text.lines().zip(1..) {
            let line = line.split('#').next().unwrap_or_default().trim();
            let bad = || FileError {
                line: Some(number),
                ..FileError::new(path, "expected host or host:port")
            };
            match line.rsplit_once(':') {
                _ if line.is_empty() => {}
                _ if line.contains(char::is_whitespace) => return Err(bad()),
                Some((host, port)) => {
                    hosts.push((host.to_owned(), port.parse().map_err(|_| bad())?))
                }
                None => hosts.push((line.to_owned(), FIRST_PORT_DEFAULT)),
            }
        }
        if hosts.is_empty() {
            return Err(FileError::new(path, "names no machine"));
        }
        Ok(Self { hosts, start_unix_ms })
    }

    /// Machine m is agency m mod agencies', as server m is, and each agency deals its servers out
    /// over its machines. So losing a machine costs a group one seat at most, unless there are
    /// fewer machines than agencies and they must share.
    fn machine_of(&self, server: u16, setting: &Setting) -> usize {
        let (machines, agencies) = (self.hosts.len(), usize::from(setting.agencies));
        let (agency, place) = (usize::from(server) % agencies, usize::from(server) / agencies);
        if machines < agencies {
            return agency % machines;
        }
        agency + place % (machines - agency).div_ceil(agencies) * agencies
    }

    /// Each server's machine and port.
    fn seats(&self, setting: &Setting) -> Result<Vec<(usize, u16)>> {
        let mut taken = vec![0; self.hosts.len()];
        let seat = |server| {
            let machine = self.machine_of(server, setting);
            let (host, first_port) = &self.hosts[machine];
            let port = first_port.checked_add(taken[machine]);
            taken[machine] += 1;
            Ok((
                machine,
                port.with_context(|| format!("{host} has too few ports above {first_port}"))?,
            ))
        };
        (0..setting.servers).map(seat).collect()
    }

    pub(super) fn addresses(&self, scenario: &Scenario) -> Result<Vec<String>> {
        ensure!(scenario.amendments.is_empty(), "[[amend]] can be played only on one machine");
        let address = |(machine, port): (usize, u16)| format!("{}:{port}", self.hosts[machine].0);
        Ok(self.seats(&scenario.world)?.into_iter().map(address).collect())
    }

    /// One machine's servers, with their ports.
    pub(super) fn share(&self, machine: usize, setting: &Setting) -> Result<Vec<(ServerId, u16)>> {
        let count = self.hosts.len();
        ensure!(
            machine < count,
            "the list has machines 0 to {}, and no machine {machine}",
            count - 1
        );
        let seats = self.seats(setting)?.into_iter().zip(0..);
        Ok(seats
            .filter(|((on, _), _)| *on == machine)
            .map(|((_, port), n)| (ServerId(n), port))
            .collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::tests::scenario;

    #[test]
    fn each_server_is_on_one_machine_and_each_machine_is_one_agencys() {
        let scenario = scenario("", &["world.agencies=12", "world.servers=160"]).unwrap();
        for count in [12, 40, 160] {
            let hosts = (0..count).map(|n| (format!("host-{n}"), 7_400)).collect();
            let machines = Machines { hosts, start_unix_ms: 0 };
            let addresses = machines.addresses(&scenario).unwrap();
            let mut placed = 0;
            for machine in 0..count {
                for (server, port) in machines.share(machine, &scenario.world).unwrap() {
                    assert_eq!(server.index() % 12, machine % 12);
                    assert_eq!(addresses[server.index()], format!("host-{machine}:{port}"));
                    placed += 1;
                }
            }
            assert_eq!(placed, 160);
        }
    }
}
