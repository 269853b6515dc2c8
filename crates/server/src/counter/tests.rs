use std::{
    fs::{self, Permissions},
    os::unix::fs::{PermissionsExt, symlink},
    path::PathBuf,
    thread,
    time::Duration,
};

use baton_protocol::{ServerId, testing::Fixture};
use baton_transport::now;
use bytes::Bytes;
use tempfile::{TempDir, tempdir, tempdir_in};

use super::{Counter, CounterFolders, FileCounter, LogEnd, Verdict, cell::offset_of};

struct Machine {
    fixture: Fixture,
    folders: CounterFolders,
    root: TempDir,
}

impl Machine {
    fn new() -> Self {
        let root = tempdir().unwrap();
        // The data folder is only looked at, and this one is sure to be on another volume.
        let folders = CounterFolders::new("/proc", root.path().join("keys"));
        let folders = CounterFolders { volatile: Some(root.path().join("run")), ..folders };
        Self { fixture: Fixture::grid(1, 1, 1), folders, root }
    }

    fn open(&self) -> FileCounter {
        FileCounter::open(&self.fixture.world, ServerId(0), &self.folders).unwrap()
    }

    fn run(&self, flushes: &[u64]) -> FileCounter {
        let counter = self.open();
        flushes.iter().for_each(|sequence| counter.advance(*sequence).unwrap());
        counter
    }

    fn run_with_copies(&self, flushes: &[u64]) -> FileCounter {
        let counter = self.open();
        for sequence in flushes {
            counter.advance_beside(*sequence, &copy_of(*sequence), &|| Ok(())).unwrap();
        }
        counter
    }

    fn lasting_file(&self) -> PathBuf {
        fs::read_dir(&self.folders.lasting).unwrap().next().unwrap().unwrap().path()
    }

    fn reboot(&self) {
        fs::remove_dir_all(self.root.path().join("run")).unwrap();
    }

    fn judge(&self, last: u64) -> Verdict {
        self.open().judge(LogEnd { previous: last - 1, last, skipped: &[] })
    }
}

fn copy_of(sequence: u64) -> Bytes {
    vec![sequence as u8; 8_192].into()
}

fn with_second_store() -> Machine {
    let mut machine = Machine::new();
    machine.folders.is_second_store = true;
    machine
}

#[test]
fn a_second_store_is_written_while_the_log_is_synced() {
    let machine = with_second_store();
    let deadline = now().steady + Duration::from_secs(60);
    let sync_log = || {
        while fs::read(machine.lasting_file())?[offset_of(1) as usize] != 0xee {
            assert!(now().steady < deadline, "the store waits for the log");
            thread::sleep(Duration::from_millis(5));
        }
        Err(std::io::Error::other("the power is cut"))
    };
    assert!(machine.open().advance_beside(0xee, &copy_of(0xee), &sync_log).is_err());
    assert_eq!(machine.open().copy(), copy_of(0xee));
}

#[test]
fn a_torn_copy_leaves_the_flush_before_it_in_whichever_run_that_was() {
    for runs in [&[&[5, 6, 7][..]][..], &[&[6, 7]], &[&[6], &[7]], &[&[5, 6], &[7]]] {
        let machine = with_second_store();
        runs.iter().for_each(|flushes| drop(machine.run_with_copies(flushes)));
        let mut bytes = fs::read(machine.lasting_file()).unwrap();
        let mut ends = (0..2).map(|slot| offset_of(slot) as usize + 8_191);
        let torn = ends.find(|end| bytes[*end] == 7).unwrap();
        bytes[torn] = 5;
        fs::write(machine.lasting_file(), bytes).unwrap();
        machine.reboot();
        let verdicts = [5, 6, 7].map(|last| machine.judge(last));
        assert_eq!(verdicts, [Verdict::Old(6), Verdict::Whole, Verdict::Whole]);
        let counter = machine.open();
        assert_eq!(counter.copy(), copy_of(6));
        counter.catch_up(6).unwrap();
        counter.advance_beside(20, &copy_of(20), &|| Ok(())).unwrap();
    }
}

#[test]
fn copies_count_like_other_flushes_against_a_snapshot_of_memory_and_in_a_run_without_them() {
    let mut machine = with_second_store();
    let snapshot = machine.run_with_copies(&[5, 6]);
    machine.run_with_copies(&[7]);
    for refusal in [snapshot.advance(7), snapshot.advance_beside(7, &copy_of(7), &|| Ok(()))] {
        assert!(refusal.unwrap_err().to_string().contains("ahead of this process"));
    }
    machine.folders.is_second_store = false;
    machine.reboot();
    assert_eq!([6, 7].map(|last| machine.judge(last)), [Verdict::Old(7), Verdict::Whole]);
    machine.run(&[20, 21]);
    machine.reboot();
    assert_eq!([7, 21].map(|last| machine.judge(last)), [Verdict::Old(20), Verdict::Unknown]);
}

#[test]
fn a_killed_server_finds_its_disk_whole_or_old() {
    let machine = Machine::new();
    machine.run(&[5, 6, 7]);
    let verdicts = [6, 7, 8, 9].map(|last| machine.judge(last));
    assert_eq!(verdicts, [Verdict::Old(7), Verdict::Whole, Verdict::Whole, Verdict::Unknown]);
}

#[test]
fn a_clean_stop_outlasts_reboots_until_the_server_next_flushes() {
    let machine = Machine::new();
    machine.run(&[5, 6, 7]).close().unwrap();
    for _ in 0..2 {
        machine.reboot();
        assert_eq!([6, 7].map(|last| machine.judge(last)), [Verdict::Old(7), Verdict::Whole]);
    }
    machine.run(&[20, 21, 22]);
    machine.reboot();
    let verdicts = [7, 20, 21, 22].map(|last| machine.judge(last));
    assert_eq!(verdicts, [Verdict::Old(20), Verdict::Unknown, Verdict::Unknown, Verdict::Unknown]);
}

#[test]
fn a_second_store_outlasts_a_power_cut_and_must_be_on_another_volume() {
    let mut machine = Machine::new();
    machine.folders.is_second_store = true;
    machine.folders.data = machine.root.path().into();
    let refusal = FileCounter::open(&machine.fixture.world, ServerId(0), &machine.folders).err();
    assert!(refusal.unwrap().to_string().contains("on the data's own volume"));

    let (data, other_volume) = ("/proc", tempdir_in(machine.root.path()).unwrap());
    (machine.folders.data, machine.folders.lasting) = (data.into(), other_volume.path().into());
    machine.run(&[5, 6, 7]);
    machine.reboot();
    assert_eq!([6, 7].map(|last| machine.judge(last)), [Verdict::Old(7), Verdict::Whole]);
}

#[test]
fn a_counter_on_the_datas_own_volume_exposes_an_old_disk_and_vouches_for_none() {
    let mut machine = Machine::new();
    machine.folders.data = machine.root.path().into();
    machine.run(&[5, 6, 7]).close().unwrap();
    assert_eq!(machine.judge(7), Verdict::Whole, "the one in memory still does");
    machine.reboot();
    assert_eq!([6, 7].map(|last| machine.judge(last)), [Verdict::Old(7), Verdict::Unknown]);
}

#[test]
fn a_process_that_is_put_back_with_its_memory_is_stopped_by_its_second_store() {
    let mut machine = Machine::new();
    machine.folders.is_second_store = true;
    let snapshot = machine.run(&[5, 6]);
    machine.run(&[7]);
    assert!(snapshot.advance(7).unwrap_err().to_string().contains("ahead of this process"));
    assert_eq!(machine.judge(6), Verdict::Old(7));
}

#[test]
fn a_damaged_counter_says_nothing() {
    let machine = Machine::new();
    machine.run(&[6]).close().unwrap();
    machine.reboot();
    let file = machine.lasting_file();
    let mut bytes = fs::read(&file).unwrap();
    bytes[0] = 7;
    fs::write(&file, bytes).unwrap();
    assert_eq!(machine.judge(7), Verdict::Unknown);
}

#[test]
fn a_counter_in_memory_that_others_could_have_written_is_not_believed() {
    let machine = Machine::new();
    let [run, elsewhere] = ["run", "elsewhere"].map(|name| machine.root.path().join(name));
    machine.run(&[5, 6]);
    fs::set_permissions(&run, Permissions::from_mode(0o777)).unwrap();
    assert_eq!(machine.judge(6), Verdict::Unknown);

    fs::set_permissions(&run, Permissions::from_mode(0o700)).unwrap();
    assert_eq!(machine.judge(6), Verdict::Whole);
    fs::rename(&run, &elsewhere).and_then(|()| symlink(&elsewhere, &run)).unwrap();
    assert_eq!(machine.judge(6), Verdict::Unknown);
}

#[test]
fn a_server_whose_key_is_in_a_folder_that_it_cannot_write_still_counts_in_memory() {
    let machine = Machine::new();
    fs::write(&machine.folders.lasting, "no folder").unwrap();
    machine.run(&[5, 6]).close().unwrap();
    assert_eq!(machine.judge(6), Verdict::Whole);
    machine.reboot();
    assert_eq!(machine.judge(6), Verdict::Unknown);
}

#[test]
#[should_panic(expected = "known issue R714")]
fn the_counter_in_memory_follows_a_renamed_folder_and_exposes_what_takes_its_place() {
    let mut machine = Machine::new();
    let [first, second, third] = ["a", "b", "c"].map(|name| machine.root.path().join(name));
    fs::create_dir(&first).unwrap();
    machine.folders.data = first.clone();
    machine.run(&[5, 6, 7]);
    fs::rename(first, &second).unwrap();
    machine.folders.data = second.clone();
    assert_eq!(machine.judge(7), Verdict::Whole, "known issue R714");

    machine.run(&[8, 9]);
    fs::rename(&second, &third).and_then(|()| fs::create_dir(second)).unwrap();
    assert_eq!(machine.judge(8), Verdict::Old(9));
    machine.run(&[10, 11]);
    fs::remove_dir_all(&machine.folders.lasting).unwrap();
    machine.folders.data = third;
    assert_eq!(machine.judge(9), Verdict::Old(11));
}

#[test]
fn a_run_with_a_second_store_elsewhere_exposes_the_disk_as_the_run_before_left_it() {
    let mut machine = Machine::new();
    machine.run(&[5, 6]).close().unwrap();
    let first = machine.folders.clone();
    machine.folders.lasting = machine.root.path().join("store");
    machine.folders.is_second_store = true;
    machine.run_with_copies(&[20, 21]);
    machine.folders = first;
    assert_eq!([6, 21].map(|last| machine.judge(last)), [Verdict::Old(21), Verdict::Whole]);
}

#[test]
fn a_second_store_that_is_lost_leaves_a_doubt_only_with_a_reboot() {
    let machine = with_second_store();
    machine.run_with_copies(&[5, 6, 7]);
    fs::remove_file(machine.lasting_file()).unwrap();
    assert_eq!([6, 7].map(|last| machine.judge(last)), [Verdict::Old(7), Verdict::Whole]);
    machine.reboot();
    assert_eq!([6, 7].map(|last| machine.judge(last)), [Verdict::Unknown; 2]);
}

#[test]
fn a_flush_that_is_too_long_for_a_copy_counts_and_outdates_the_copies() {
    let machine = with_second_store();
    machine.run_with_copies(&[5, 6]).advance(7).unwrap();
    machine.reboot();
    assert_eq!([6, 7].map(|last| machine.judge(last)), [Verdict::Old(7), Verdict::Whole]);
    assert!(machine.open().copy().is_empty());
    let longest = Bytes::from(vec![8; machine.open().copy_bytes_max()]);
    let counter = machine.open();
    for sequence in [8, 9] {
        counter.advance_beside(sequence, &longest, &|| Ok(())).unwrap();
    }
    machine.reboot();
    assert_eq!((machine.judge(8), machine.open().copy()), (Verdict::Old(9), longest));
}

#[test]
fn a_second_store_of_format_10_still_judges_and_then_takes_copies() {
    let machine = with_second_store();
    drop(machine.open());
    let reading = [&7_u64.to_le_bytes()[..], &[1]].concat();
    let check = crc32fast::hash(&reading).to_le_bytes();
    fs::write(machine.lasting_file(), [&reading[..], &check].concat()).unwrap();
    assert_eq!([6, 7].map(|last| machine.judge(last)), [Verdict::Old(7), Verdict::Whole]);
    machine.run_with_copies(&[8]);
    assert_eq!(machine.open().copy(), copy_of(8));
}
