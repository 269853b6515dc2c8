//! Builds `slow-sync/lib.rs` as a shared library, which `fleet/slow_disk.rs` carries inside the
//! program. Cargo cannot yet make one crate's library a file of another's.

use std::{env, path::Path, process::Command};

fn main() {
    let source = "slow-sync/lib.rs";
    println!("cargo::rerun-if-changed={source}");
    let given = |name| env::var_os(name).expect("cargo sets it");
    let status = Command::new(given("RUSTC"))
        .args([source, "--edition=2024", "--crate-type=cdylib", "--crate-name=slow_sync"])
        .args(["-Copt-level=2", "-Cpanic=abort", "-Cstrip=symbols", "--target"])
        .arg(given("TARGET"))
        .arg("-o")
        .arg(Path::new(&given("OUT_DIR")).join("slow-sync.so"))
        .status();
    assert!(status.is_ok_and(|status| status.success()), "cannot build {source}");
}
