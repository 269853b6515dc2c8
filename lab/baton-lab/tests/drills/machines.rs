//! A run on several machines, all of which happen to be this one.

use std::{fs, process::Child, thread, time::Duration};

use baton_setup::Ports;
use baton_transport::now;
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    drill::{Drill, fault},
    feeds::BUSES,
};

struct Machine(Child);

impl Drop for Machine {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

#[test]
fn shares_play_their_own_faults_and_one_restarts_unannounced() {
    let drill = Drill::new(
        &fault(6, 5, "kill", "{ leader_of = [0, 0] }"),
        &["duration_s=11", "warmup_s=5"],
    );
    let ports = Ports::reserve(4).unwrap();
    let list: String = ports.addresses().iter().map(|address| format!("{address}\n")).collect();
    fs::write(drill.path("machines.txt"), list).unwrap();
    let start_s = now().unix_us / 1_000_000 + 3;
    let common = ["--machines", "machines.txt", "--start", &start_s.to_string()];
    let boot = |n: usize| {
        let own = [
            "--machine",
            &n.to_string(),
            "--dir",
            &format!("disks-{n}"),
            "--report",
            &format!("{n}.json"),
        ];
        Machine(drill.lab("share").args(common).args(own).spawn().unwrap())
    };
    let mut machines: Vec<_> = (0..4).map(boot).collect();

    let report = thread::scope(|scope| {
        let driver = scope.spawn(|| drill.pass(&common));
        while now().unix_us < (start_s + 5) * 1_000_000 {
            thread::sleep(Duration::from_millis(50));
        }
        machines.pop();
        thread::sleep(Duration::from_secs(1));
        machines.push(boot(3));
        driver.join().unwrap()
    });
    assert!(report.figure("faults.0.replaced_ms") > 0.0);
    assert!(report.0["cost"]["server_cores"].is_null());
    for (n, Machine(share)) in machines.iter_mut().enumerate() {
        kill_process(Pid::from_child(share), Signal::TERM).unwrap();
        assert!(share.wait().unwrap().success());
        assert!(drill.report(&format!("{n}.json")).figure("cost.server_rss_mb") > 0.0);
    }
}

#[test]
fn drivers_divide_the_load_and_one_judge_checks_all_of_it() {
    let drill = Drill::new(BUSES, &["warmup_s=5"]);
    let ports = Ports::reserve(5).unwrap();
    let (judge, servers) = ports.addresses().split_first().unwrap();
    let list: String = servers.iter().map(|address| format!("{address}\n")).collect();
    fs::write(drill.path("machines.txt"), list).unwrap();
    let (judge, start_s) = (judge.to_string(), now().unix_us / 1_000_000 + 3);
    let common = ["--machines", "machines.txt", "--start", &start_s.to_string()];
    let boot =
        |verb, own: &[&str]| Machine(drill.lab(verb).args(common).args(own).spawn().unwrap());
    let _shares = ["0", "1", "2", "3"].map(|n| boot("share", &["--machine", n, "--dir", n]));
    let mut stranger = boot("drive", &["--judge", &judge, "--set", "seed=4"]);
    let mut drivers = [(); 3].map(|()| boot("drive", &["--judge", &judge]));

    let report = drill.pass(&[&common[..], &["--drivers", "3", "--listen", &judge]].concat());
    assert_eq!(report.figure("commands.offered"), 400.0, "each is offered by one driver");
    let reports = ["reports.offered", "report_ms.count", "reports.failed"];
    assert_eq!(reports.map(|it| report.figure(it)), [1_600.0, 1_600.0, 0.0]);
    assert_eq!(report.figure("tick_lag_ms.count"), 4.0 * 80.0);
    let of_all = |key| (0..3).map(|n| report.figure(&format!("drivers.{n}.{key}.count"))).sum();
    let counts: [f64; 3] = ["tick_lag_ms", "offer_lag_ms", "answer_lag_ms"].map(of_all);
    assert_eq!(counts, [4.0 * 80.0, 400.0, report.figure("commands.acknowledged")]);
    assert!(drivers.iter_mut().all(|driver| driver.0.wait().unwrap().success()));
    assert!(!stranger.0.wait().unwrap().success());
}
