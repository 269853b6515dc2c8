//! A gateway's logs of who ordered what, and how they are joined to a recording.

use std::{
    collections::{HashMap, HashSet},
    fs::{self, File},
    io::{BufRead, BufReader, ErrorKind},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use baton_gateway::LoggedOrder;
use baton_protocol::{CommandId, Rejection, World};
use serde_json::Value;

use crate::output::remark;

/// In the order in which they were given. Each comes once, however many copies of its log there are.
pub fn read_logs(folders: impl IntoIterator<Item = PathBuf>) -> Result<Vec<LoggedOrder>> {
    let (mut orders, mut known) = (Vec::new(), HashSet::new());
    for folder in folders {
        let files = match fs::read_dir(&folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            files => files.with_context(|| folder.display().to_string())?,
        };
        for file in files {
            // One log has the same line twice if a batch has repeated an order that has no ticket.
            let (path, mut repeats) = (file?.path(), HashMap::<_, u32>::new());
            let take = |line: &[u8], order| {
                let repeat = repeats.entry(line.to_vec()).or_default();
                *repeat += 1;
                orders.extend(known.insert((line.to_vec(), *repeat)).then_some(order));
            };
            read_log(&path, take).with_context(|| path.display().to_string())?;
        }
    }
    orders.sort_by(|one, other| one.time.cmp(&other.time));
    Ok(orders)
}

fn read_log(path: &Path, mut take: impl FnMut(&[u8], LoggedOrder)) -> Result<()> {
    let (mut file, mut line) = (BufReader::new(File::open(path)?), Vec::new());
    for number in 1.. {
        line.clear();
        file.read_until(b'\n', &mut line)?;
        // A line with no end was never synced, so its order was never issued.
        if !line.ends_with(b"\n") {
            break;
        }
        match serde_json::from_slice(&line) {
            Ok(order) => take(&line, order),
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

/// An order's JSON with fewer signs, and without what was left out. But for these verbs, an empty field is the order.
pub fn in_words(order: &Value) -> String {
    let Some((verb, fields)) =
        order.as_object().filter(|it| it.len() == 1).and_then(|it| it.iter().next())
    else {
        return plainly(order);
    };
    match verb.as_str() {
        "close" if is_empty(&fields["kinds"]) => format!("open {}", plainly(fields)),
        "invite" if is_empty(&fields["agency"]) => {
            format!("withdraw the invitation of {}", plainly(fields))
        }
        "label" | "set" => {
            let erased = fields
                .as_object()
                .into_iter()
                .flatten()
                .filter(|(_, it)| !it.is_null() && is_empty(it));
            erased.fold(plainly(order), |words, (name, _)| format!("{words}, no {name}"))
        }
        _ => plainly(order),
    }
}

fn is_empty(value: &Value) -> bool {
    value.is_null() || value == "" || value.as_array().is_some_and(Vec::is_empty)
}

fn plainly(value: &Value) -> String {
    let parts = match value {
        Value::Object(fields) => {
            let is_given = |name, it| !is_empty(it) && (name != "priority" || it != "unspecified");
            let given = fields.iter().filter(|(name, it)| is_given(name.as_str(), it));
            given.map(|(name, it)| format!("{name} {}", plainly(it)).trim_end().into()).collect()
        }
        Value::Array(items) => items.iter().map(plainly).collect(),
        other => vec![other.to_string()],
    };
    parts.join(", ")
}
