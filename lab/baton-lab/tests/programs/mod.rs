//! The two programs that the lab's tests run.

use std::{env, path::Path, process::Command, sync::LazyLock};

const LAB: &str = env!("CARGO_BIN_EXE_baton-lab");

static BATON: LazyLock<String> = LazyLock::new(build_baton);

pub fn baton() -> &'static str {
    &BATON
}

/// `baton-lab`, with an up-to-date `baton` beside it.
pub fn lab() -> &'static str {
    LazyLock::force(&BATON);
    LAB
}

/// Cargo builds only a package's own programs for its tests, so without this a drill could pass on
/// a `baton` left from an earlier build. Built alone, it is also the product as it ships, without
/// the feature `testing`.
fn build_baton() -> String {
    let folder = Path::new(LAB).parent().unwrap();
    let profile = folder.file_name().unwrap().to_str().unwrap().replace("debug", "dev");
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args(["build", "--quiet", "--locked", "--package", "baton", "--profile", &profile]);
    cargo.arg("--target-dir").arg(folder.parent().unwrap());
    // Cargo sets these for a test. Some build scripts watch them, and would run again.
    for (name, _) in env::vars_os() {
        if ["CARGO_PKG_", "CARGO_MANIFEST_"].iter().any(|it| name.to_string_lossy().starts_with(it))
        {
            cargo.env_remove(name);
        }
    }
    assert!(cargo.status().unwrap().success(), "baton does not build");
    folder.join("baton").to_str().unwrap().into()
}
