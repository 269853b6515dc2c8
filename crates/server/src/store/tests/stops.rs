//! The order in which a server that stops lets go of what it holds.

use std::{
    net::TcpStream,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Duration,
};

use baton_protocol::{LinkEvent, Moment, Now, Outlet, ServerId, testing::Fixture};
use baton_transport::Endpoint;

use super::{Job, Jobs, Task, segment_name};
use crate::{Folder, Machine, ServerError, serve};

/// Time for a wrong order to show. The right order passes however slow the machine is.
const A_WHILE: Duration = Duration::from_millis(300);

struct OneJob(Option<Job>);

impl Machine for OneJob {
    fn peers(&self) -> Vec<ServerId> {
        Vec::new()
    }

    fn handle(&mut self, _: Now, _: LinkEvent, _: &mut dyn Outlet) {}

    fn step(&mut self, now: Now, _: &mut dyn Outlet) -> Result<Moment, ServerError> {
        Ok(now.steady + Duration::from_millis(1))
    }

    fn take_job(&mut self) -> Option<Job> {
        self.0.take()
    }
}

#[test]
fn a_stopping_server_keeps_its_port_until_its_last_job_has_let_go_of_the_disk() {
    let (fixture, folder) = (Fixture::grid(1, 1, 1), tempfile::tempdir().unwrap());
    let any_port = Some(([127, 0, 0, 1], 0).into());
    let endpoint = Endpoint::new(fixture.world, &fixture.server_keys[0], any_port).unwrap();
    let address = endpoint.address().unwrap();
    let jobs = Jobs::new(Arc::new(Folder::open(&folder).unwrap()));
    let job = jobs.out_of_turn(Task::Remove(segment_name(0)));
    let stop = AtomicBool::new(false);
    thread::scope(|scope| {
        let _holds_the_job_up = jobs.hold_up();
        scope.spawn(|| serve(OneJob(Some(job)), endpoint, &stop).unwrap());
        thread::sleep(A_WHILE);
        stop.store(true, Ordering::Relaxed);
        thread::sleep(A_WHILE);
        let has_port = TcpStream::connect(address).is_ok();
        assert!(has_port || Folder::open(&folder).is_ok(), "the port is free before the disk");
    });
    drop(jobs);
    Folder::open(&folder).unwrap();
}
