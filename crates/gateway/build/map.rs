//! Puts the live map into the program, so that a gateway serves no page that it has merely found.
//!
//! It takes `web/dist` if that is up to date. Otherwise a release build, such as `cargo install`,
//! runs Node on a copy of `web`. A program that gets no map still builds, with a warning.

use std::{
    env, fs, io,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::SystemTime,
};

const WEB: &str = "../../web";
const SOURCES: [&str; 7] = [
    "src",
    "public",
    "index.html",
    "vite.config.js",
    "tsconfig.json",
    "package.json",
    "package-lock.json",
];

pub fn embed(out: &Path) -> io::Result<()> {
    // `dist` is kept in Git, though empty: Cargo would run this at every build if it were missing.
    for name in SOURCES.iter().chain(&["dist"]) {
        println!("cargo::rerun-if-changed={WEB}/{name}");
    }
    let (web, mut table) = (fs::canonicalize(WEB)?, String::new());
    match built_map(&web, out) {
        Ok(folder) => {
            for file in files_in(&folder)? {
                let name = file.strip_prefix(&folder).map_err(io::Error::other)?;
                table += &format!("({name:?}, include_bytes!({file:?})),\n");
            }
        }
        Err(problem) => println!(
            "cargo::warning=this program will have no live map, because {problem}. \
             It takes Node 20.19 or later. With that, install again, or run `make web` and build again"
        ),
    }
    fs::write(out.join("map.rs"), format!("&[{table}]"))
}

fn built_map(web: &Path, out: &Path) -> io::Result<PathBuf> {
    let mut sources = Vec::new();
    for name in SOURCES {
        sources.extend(files_in(&web.join(name))?);
    }
    if modified(&web.join("dist/index.html")) >= sources.iter().filter_map(|it| modified(it)).max()
    {
        return Ok(web.join("dist"));
    }
    if env::var("PROFILE").as_deref() != Ok("release") {
        return Err(io::Error::other("web/dist is missing or out of date"));
    }
    // A build must not write among its sources. The copy also takes Node's packages away with it.
    let copy = tempfile::tempdir_in(out)?;
    for source in &sources {
        let target = copy.path().join(source.strip_prefix(web).map_err(io::Error::other)?);
        fs::create_dir_all(target.parent().unwrap_or(copy.path()))?;
        fs::copy(source, target)?;
    }
    npm(copy.path(), &["ci", "--include=dev", "--ignore-scripts", "--loglevel=error"])?;
    npm(copy.path(), &["run", "--silent", "build"])?;
    let built = out.join("map");
    _ = fs::remove_dir_all(&built);
    fs::rename(copy.path().join("dist"), &built)?;
    Ok(built)
}

fn npm(folder: &Path, arguments: &[&str]) -> io::Result<()> {
    let failed = |why| io::Error::other(format!("`npm {}` failed: {why}", arguments[0]));
    let ran = Command::new("npm").args(arguments).current_dir(folder).stdin(Stdio::null()).output();
    let ran = ran.map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => {
            println!("cargo::rerun-if-env-changed=PATH");
            io::Error::other("Node's `npm` is not installed")
        }
        _ => failed(error.to_string()),
    })?;
    let said = String::from_utf8_lossy(&ran.stderr);
    let why = || said.lines().next().map_or(ran.status.to_string(), str::to_owned);
    if ran.status.success() { Ok(()) } else { Err(failed(why())) }
}

fn modified(path: &Path) -> Option<SystemTime> {
    fs::metadata(path).and_then(|it| it.modified()).ok()
}

/// The file itself, or all that are under the folder, in order.
fn files_in(path: &Path) -> io::Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.into()]);
    }
    let mut files = Vec::new();
    for entry in fs::read_dir(path)? {
        files.extend(files_in(&entry?.path())?);
    }
    files.sort();
    Ok(files)
}
