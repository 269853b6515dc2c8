//! How much more memory this process may take. Only Linux tells.

use std::{
    fs,
    path::Path,
    sync::Mutex,
    time::{Duration, Instant},
};

use rustix::process::{Resource, getrlimit};

/// For the threads that are yet to be started, and for the requests in hand.
pub const SPARE_BYTES: u64 = 256 << 20;
/// With less than this left, nothing grows, and regions that are loaded are let go.
pub const FLOOR_BYTES: u64 = 64 << 20;
/// For how long a reading of the machine and the control group is used.
pub const READING_LASTS: Duration = Duration::from_millis(20);
/// What counts against a control group's limit and does not give way, as cached files do.
const KEPT: [&str; 7] =
    ["anon", "shmem", "sock", "kernel_stack", "pagetables", "percpu", "slab_unreclaimable"];

/// The least that any limit leaves.
pub fn left() -> u64 {
    unused_address_space().unwrap_or(u64::MAX).min(resident_left())
}

/// `None` if there is no limit.
pub fn unused_address_space() -> Option<u64> {
    let limit = getrlimit(Resource::As).current?;
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let bytes = |name| Some(field(&status, name)? << 10);
    // The allocator gives freed pages back, but keeps their addresses for the next use.
    let freed = bytes("VmHWM:")?.saturating_sub(bytes("VmRSS:")? + bytes("VmSwap:").unwrap_or(0));
    Some(limit.saturating_sub(bytes("VmSize:")?.min(bytes("VmPeak:")?.saturating_sub(freed))))
}

/// What the machine and our control groups have left before the kernel ends or throttles a process.
pub fn resident_left() -> u64 {
    static LAST: Mutex<Option<(Instant, u64)>> = Mutex::new(None);
    let mut last = LAST.lock().expect("reading does not panic");
    last.take_if(|(at, _)| at.elapsed() > READING_LASTS);
    last.get_or_insert_with(|| (Instant::now(), resident_left_under(Path::new("/")))).1
}

fn resident_left_under(root: &Path) -> u64 {
    let read = |path: &Path| fs::read_to_string(root.join(path)).unwrap_or_default();
    let machine = read("proc/meminfo".as_ref());
    let groups = read("proc/self/cgroup".as_ref());
    let own = groups.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default();
    let file = |group: &Path, name: &str| read(&Path::new("sys/fs/cgroup").join(group).join(name));
    let number = |group: &Path, name: &str| file(group, name).trim().parse::<u64>().ok();
    let swap_left = |group| {
        let limit = number(group, "memory.swap.max")?;
        Some(limit.saturating_sub(number(group, "memory.swap.current").unwrap_or(0)))
    };
    let free_swap = field(&machine, "SwapFree:").unwrap_or(0) << 10;
    let swap = Path::new(own).ancestors().filter_map(swap_left).fold(free_swap, u64::min);
    let machine = field(&machine, "MemAvailable:").map(|kib| (kib << 10) + swap);
    let groups = Path::new(own).ancestors().filter_map(|group| {
        // Beyond `memory.high` the kernel all but stops a process, and nothing starts it again.
        let limit =
            ["memory.max", "memory.high"].iter().filter_map(|it| number(group, it)).min()?;
        let used = file(group, "memory.stat");
        Some(limit.saturating_sub(KEPT.iter().filter_map(|it| field(&used, it)).sum()))
    });
    groups.chain(machine).min().unwrap_or(u64::MAX)
}

/// The number that follows this word.
fn field(text: &str, name: &str) -> Option<u64> {
    text.split_whitespace().skip_while(|word| *word != name).nth(1)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tightest_of_the_machine_and_the_control_groups_counts() {
        let root = tempfile::tempdir().unwrap();
        assert_eq!(resident_left_under(root.path()), u64::MAX);
        let left_with = |path: &str, text: &str| {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
            resident_left_under(root.path())
        };
        assert_eq!(left_with("proc/meminfo", "MemFree: 1 kB\nMemAvailable: 9 kB\n"), 9 << 10);
        left_with("proc/self/cgroup", "0::/slice/unit\n");
        assert_eq!(left_with("sys/fs/cgroup/slice/unit/memory.max", "max\n"), 9 << 10);
        left_with("sys/fs/cgroup/slice/memory.stat", "anon 1000\nfile 4000\nanon_thp 7\n");
        assert_eq!(left_with("sys/fs/cgroup/slice/memory.max", "5000\n"), 4_000);
        assert_eq!(left_with("sys/fs/cgroup/slice/memory.high", "3000\n"), 2_000);
        let stat = "anon 1000\npagetables 200\nslab_reclaimable 900\nslab_unreclaimable 300\n";
        assert_eq!(left_with("sys/fs/cgroup/slice/memory.stat", stat), 1_500);
        assert_eq!(left_with("proc/meminfo", "MemAvailable: 1 kB\nSwapFree: 9 kB\n"), 1_500);
        assert_eq!(left_with("sys/fs/cgroup/slice/unit/memory.swap.max", "6\n"), 1_030);
    }
}
