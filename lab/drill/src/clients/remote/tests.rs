use std::{
    io::Write,
    iter,
    sync::{Arc, mpsc::RecvTimeoutError},
};

use baton_audit::{Entry, WatcherId};

use super::{
    dispatch::{Dispatch, Packer},
    *,
};
use crate::{
    clients::{Tally, ThreadContext},
    scenario::tests::{WALKERS, stage},
};

const PATIENCE: Duration = Duration::from_secs(300);

/// The judge's end, and the driver's.
fn connection() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let driver = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let judge = listener.accept().unwrap().0;
    judge.set_read_timeout(Some(PATIENCE)).unwrap();
    (judge, driver)
}

/// A line on which these dispatches wait already, and whose driver has gone.
fn line_with(all: impl IntoIterator<Item = Dispatch>) -> Line {
    let (dispatches, mut driver) = connection();
    all.into_iter().for_each(|it| driver.write_all(&Packer::default().pack(&it).unwrap()).unwrap());
    Line { pulses: connection().0, dispatches }
}

/// Its one entry names the second at which it was packed.
fn news(second: u32) -> Dispatch {
    let entries = vec![Entry::Trimmed { watcher: WatcherId(second), region: RegionId(0) }];
    Dispatch::News { packed_us: i64::from(second) * 1_000_000, entries, blocks: Vec::new() }
}

fn farewell() -> Dispatch {
    Dispatch::Farewell { tally: Tally::default(), failures: Vec::new() }
}

/// What the audit is given, and whether each driver was heard to its end.
fn hear(lines: Vec<Line>) -> (Vec<Entry>, Vec<bool>) {
    let (context, parcels) = ThreadContext::open(&Arc::new(stage(WALKERS, &[])));
    let remotes = hear_all(&context, lines).unwrap();
    drop(context);
    let parcels = iter::from_fn(|| match parcels.recv_timeout(PATIENCE) {
        Err(RecvTimeoutError::Timeout) => panic!("the lines wait for each other"),
        parcel => parcel.ok(),
    });
    let entries = parcels.flat_map(|it| it.entries()).collect();
    (entries, remotes.into_iter().map(|it| it.join().is_ok()).collect())
}

#[test]
fn a_late_judge_takes_what_waits_in_order_of_time() {
    let line = |first| line_with((first..20).step_by(2).map(news).chain([farewell()]));
    let (entries, ended) = hear(vec![line(0), line(1)]);
    let due = (0..20).map(|n| Entry::Trimmed { watcher: WatcherId(n), region: RegionId(0) });
    assert_eq!((entries, ended), (due.collect(), vec![true, true]));
}

#[test]
fn a_broken_line_fails_holds_up_no_other_and_accuses_no_server() {
    let (entries, ended) = hear(vec![line_with([news(0)]), line_with([news(9), farewell()])]);
    assert_eq!(ended, [false, true]);
    let world = stage(WALKERS, &[]).world;
    assert!(world.edition().agency_ids().all(|it| entries.contains(&Entry::Unrecorded(it))));
}

#[test]
fn the_judge_knows_the_newest_tick_though_its_ledger_is_behind() {
    let (context, _parcels) = ThreadContext::open(&Arc::new(stage(WALKERS, &[])));
    let ((pulses, mut driver), (dispatches, _silent)) = (connection(), connection());
    hear_all(&context, vec![Line { pulses, dispatches }]).unwrap();
    let new_ticks = vec![(RegionId(0), Tick(7))];
    Pulse { new_ticks, new_answers: 0, all_answered: false }.serialize(&mut driver).unwrap();
    let deadline = now().steady + PATIENCE;
    while context.shared.newest_ticks()[0] != Tick(7) {
        assert!(now().steady < deadline);
        thread::sleep(DISPATCH_GAP);
    }
    assert_eq!(context.shared.ledger().newest_tick(RegionId(0)), Tick(0));
}
