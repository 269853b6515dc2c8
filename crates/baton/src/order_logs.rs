//! A gateway's logs of who ordered what, and how they are joined to a recording.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, ErrorKind},
    path::Path,
};

use anyhow::{Context, Result};
use baton_gateway::LoggedOrder;
use baton_protocol::{CommandId, Rejection, World};
use serde_json::Value;

use crate::output::remark;

/// In the order in which they were given.
pub fn read_logs(folder: &Path) -> Result<Vec<LoggedOrder>> {
    let files = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        files => files.with_context(|| folder.display().to_string())?,
    };
    let mut orders = Vec::new();
    for file in files {
        let path = file?.path();
        read_log(&path, &mut orders).with_context(|| path.display().to_string())?;
    }
    orders.sort_by(|one, other| one.time.cmp(&other.time));
    Ok(orders)
}

fn read_log(path: &Path, orders: &mut Vec<LoggedOrder>) -> Result<()> {
    let (mut file, mut line) = (BufReader::new(File::open(path)?), Vec::new());
    for number in 1.. {
        line.clear();
        file.read_until(b'\n', &mut line)?;
        // A line with no end was never synced, so its order was never issued.
        if !line.ends_with(b"\n") {
            break;
        }
        match serde_json::from_slice(&line) {
            Ok(order) => orders.push(order),
            Err(_) => remark(format!("{}: line {number} is damaged, and left out", path.display())),
        }
    }
    Ok(())
}

pub fn command_of(world: &World, order: &LoggedOrder) -> Option<CommandId> {
    order.command(world.edition().agency_named(&order.agency)?)
}

/// The other rejections end one copy of a command, and say nothing of the rest.
pub fn ends_every_copy(why: Rejection) -> bool {
    !matches!(why, Rejection::Replayed | Rejection::Expired)
}

/// Its JSON with fewer signs, and without what was left out.
pub fn in_words(value: &Value) -> String {
    let is_given =
        |it: &Value| !(it.is_null() || it == "" || it.as_array().is_some_and(Vec::is_empty));
    let parts = match value {
        Value::Object(fields) => {
            let given = fields.iter().filter(|(_, it)| is_given(it));
            given.map(|(name, it)| format!("{name} {}", in_words(it)).trim_end().into()).collect()
        }
        Value::Array(items) => items.iter().map(in_words).collect(),
        other => vec![other.to_string()],
    };
    parts.join(", ")
}
