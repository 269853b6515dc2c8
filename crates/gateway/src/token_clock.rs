//! The time by which people's tokens expire. It is the servers', since this machine's clock may be wrong.
//!
//! `baton people` reaches no server. So a gateway whose clock is wrong keeps a note of both times beside
//! its tokens, from which that command counts a while such as `+12h`.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use baton_client::{Client, Reply, Time};
use baton_setup::{NewFile, Readers};

use crate::error::Result;

/// A smaller error needs no note.
const ERROR_MAX: Duration = Duration::from_secs(1);
/// An older note may be from before the clock was put right.
const NOTE_LIFETIME: Duration = Duration::from_secs(5);

/// Without a client, as in a replay, it is the machine's clock.
#[derive(Default)]
pub struct TokenClock {
    client: Option<Arc<Client>>,
    /// The time that the servers last confirmed, and when. No step of the machine's clock changes it.
    confirmed: Mutex<Option<(SystemTime, Instant)>>,
}

impl TokenClock {
    pub fn new(client: Option<Arc<Client>>) -> Self {
        Self { client, confirmed: Mutex::default() }
    }

    pub fn now(&self) -> SystemTime {
        self.confirmed().unwrap_or_else(SystemTime::now)
    }

    fn confirmed(&self) -> Option<SystemTime> {
        self.confirmed.lock().expect("no holder panics").map(|(time, at)| time + at.elapsed())
    }

    /// Waits for the servers' time, if they have never told it.
    pub async fn confirm(&self, patience: Duration) -> Result<()> {
        if let Some(client) = self.client.as_ref().filter(|_| self.confirmed().is_none()) {
            self.set(ask(client, patience).await?);
        }
        Ok(())
    }

    /// Takes what the client knows. If that is nothing, `asking` becomes a question to the servers.
    pub fn refresh(&self, asking: &mut Option<Reply<Time>>, patience: Duration) {
        let Some(client) = &self.client else { return };
        let time = client.time();
        self.set(time);
        if !time.is_confirmed() && asking.as_ref().is_none_or(Reply::has_ended) {
            *asking = Some(ask(client, patience));
        }
    }

    fn set(&self, time: Time) {
        if time.is_confirmed() {
            let time = UNIX_EPOCH + Duration::from_micros(time.unix_us.try_into().unwrap_or(0));
            *self.confirmed.lock().expect("no holder panics") = Some((time, Instant::now()));
        }
    }

    /// Renews the note in a folder of tokens, if the machine's clock is wrong.
    pub fn leave_note(&self, folder: &Path) {
        let (machine, servers) = (SystemTime::now(), self.now());
        if servers.duration_since(machine).unwrap_or_else(|it| it.duration()) > ERROR_MAX {
            let json = serde_json::to_vec(&(machine, servers)).unwrap_or_default();
            _ = NewFile::holding(&note_in(folder), Readers::Owner, &json)
                .and_then(NewFile::replace);
        }
    }
}

fn ask(client: &Client, patience: Duration) -> Reply<Time> {
    client.confirm_time(&Vec::from_iter(client.world().region_ids()), patience)
}

fn note_in(folder: &Path) -> PathBuf {
    folder.join("clock.json")
}

/// The time by which the gateway with this folder of tokens judges expiries, as far as it is known here.
pub fn token_time(folder: &Path) -> SystemTime {
    let note = fs::read(note_in(folder)).ok().and_then(|it| serde_json::from_slice(&it).ok());
    let now = SystemTime::now();
    let carried_on = |(machine, servers): (SystemTime, SystemTime)| {
        servers.checked_add(now.duration_since(machine).ok().filter(|it| *it < NOTE_LIFETIME)?)
    };
    note.and_then(carried_on).unwrap_or(now)
}
