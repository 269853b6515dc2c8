//! Each result is one value, shown as JSON for programs or as text for people.

use std::{
    fmt::Display,
    io::{self, BufWriter, Write},
    process::ExitCode,
};

use serde::Serialize;
use tabwriter::TabWriter;

use crate::stream::Stream;

#[derive(clap::Args)]
pub struct Output {
    /// Print JSON, one value on each line
    #[arg(long, global = true)]
    json: bool,
}

impl Output {
    /// Prints a result, and returns whether anyone is still reading.
    pub fn show(&self, result: &(impl Serialize + Display)) -> io::Result<bool> {
        was_read(self.write(result))
    }

    /// In text, tabs line up as columns.
    fn write(&self, result: &(impl Serialize + Display)) -> io::Result<()> {
        let mut out = BufWriter::new(io::stdout().lock());
        if self.json {
            serde_json::to_writer(&mut out, result)?;
            writeln!(out)?;
        } else {
            let mut columns = TabWriter::new(&mut out).minwidth(0).padding(2);
            write!(columns, "{result}")?;
            // This flushes only as far as `out`.
            columns.flush()?;
        }
        out.flush()
    }
}

/// A line of news from a command that has no result to show.
pub fn say(line: impl Display) -> io::Result<()> {
    // Whoever reads it may look for what was logged before.
    Stream::Errors.flush()?;
    was_read(Stream::Output.write_all(format!("{line}\n").as_bytes()))?;
    Stream::Output.flush()
}

/// A line for standard error. `eprintln!` would panic if that is full, or its terminal has gone.
pub fn remark(line: impl Display) {
    _ = Stream::Errors.write_all(format!("{line}\n").as_bytes());
}

/// A reader that has gone, as `head` does, is no failure, and must not change what a command does.
fn was_read(written: io::Result<()>) -> io::Result<bool> {
    match written {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
        written => written.map(|()| true),
    }
}

pub fn exit_code(yes: bool) -> ExitCode {
    if yes { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

pub fn listed(items: impl IntoIterator<Item = impl Display>) -> String {
    Vec::from_iter(items.into_iter().map(|item| item.to_string())).join(", ")
}

/// The word that JSON has for a plain enum's value, so that text uses the same one.
pub fn word(value: impl Serialize) -> String {
    match serde_json::to_value(value).expect("an enum is valid JSON") {
        serde_json::Value::String(word) => word,
        other => other.to_string(),
    }
}
