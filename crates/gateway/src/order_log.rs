//! Who ordered what. A person's order is on the disk, with its command's id, before it is issued.
//!
//! Each run of a gateway has a file of JSON lines in `orders/WORLD`, beside its tokens. One task writes
//! all the orders that wait with one sync, and then issues them. Shared tokens never wait for it.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use baton_client::Client;
use baton_protocol::{AgencyId, CommandId, World};
use baton_setup::{Readers, make_folder, sync_names};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::sync::{mpsc, oneshot};

use crate::{
    api::outgoing::agency_name,
    error::{Code, Error, Result},
    roster::Member,
    ticket::Ticket,
    work::blocking,
};

/// Further calls wait to join the queue.
const CALLS_MAX: usize = 256;

/// One line of the log.
#[derive(Serialize, Deserialize)]
pub struct LoggedOrder<Text = String, Order = serde_json::Value> {
    /// In UTC, by the servers' clock.
    pub time: Text,
    /// The tick that was due.
    pub given_tick: u32,
    pub person: Text,
    pub agency: Text,
    /// It names the command in the recording. Rows, spawns with keys and changes of the clock have none.
    pub ticket: Option<String>,
    pub order: Order,
}

/// An order that is to be logged.
pub struct Entry {
    pub order: Box<RawValue>,
    pub is_command: bool,
}

/// The id under which each entry's command must be sent, or else why none may be.
pub type Logged = Result<Vec<Option<CommandId>>>;

pub struct OrderLog(mpsc::Sender<Job>);

struct Job {
    member: Arc<Member>,
    entries: Vec<Entry>,
    then: Box<dyn FnOnce(Logged) + Send>,
}

struct Writer {
    client: Arc<Client>,
    folder: PathBuf,
    /// It is made for the first order, and again after a failure, which may leave half a line, or
    /// once it has been taken away.
    file: Option<LogFile>,
}

struct LogFile {
    file: File,
    path: PathBuf,
}

impl LoggedOrder {
    /// Where a folder of tokens has the logs of this world.
    pub fn folder_in(tokens: &Path, world: &World) -> PathBuf {
        tokens.join("orders").join(world.id().to_string())
    }

    pub fn command(&self, agency: AgencyId) -> Option<CommandId> {
        Some(self.ticket.as_ref()?.parse::<Ticket>().ok()?.command_of(agency))
    }
}

impl Entry {
    pub fn words(order: &impl Serialize) -> Box<RawValue> {
        serde_json::value::to_raw_value(order).expect("an order is JSON")
    }
}

impl OrderLog {
    pub fn start(client: Arc<Client>, tokens: &Path) -> Self {
        let folder = LoggedOrder::folder_in(tokens, client.world());
        let (mut writer, (jobs, mut queue)) =
            (Writer { client, folder, file: None }, mpsc::channel(CALLS_MAX));
        tokio::spawn(async move {
            loop {
                let mut jobs = Vec::new();
                if queue.recv_many(&mut jobs, CALLS_MAX).await == 0 {
                    return;
                }
                writer = blocking(move || (writer.serve(jobs), writer).1).await;
            }
        });
        Self(jobs)
    }

    /// Runs `then` once the entries are on the disk. It must send their commands at once and in order,
    /// since ids must be used in the order in which they were reserved.
    pub async fn record<T: Send + 'static>(
        &self,
        member: Arc<Member>,
        entries: Vec<Entry>,
        then: impl FnOnce(Logged) -> T + Send + 'static,
    ) -> Result<T> {
        let (tell, told) = oneshot::channel();
        let then = Box::new(move |logged| _ = tell.send(then(logged)));
        self.0.send(Job { member, entries, then }).await.map_err(|_| Error::stopping())?;
        told.await.map_err(|_| Code::Unknown.because("the gateway has failed: see its log"))
    }
}

impl Writer {
    fn serve(&mut self, jobs: Vec<Job>) {
        let mut lines = Vec::new();
        let ids = Vec::from_iter(jobs.iter().map(|job| self.draft(job, &mut lines)));
        let written = self.append(&lines).map_err(|error| {
            tracing::error!(%error, folder = %self.folder.display(), "the order log has failed");
            Code::Unavailable.because(format!("the gateway cannot log the order: {error}"))
        });
        for (Job { member, then, .. }, ids) in jobs.into_iter().zip(ids) {
            then(match member.out.is_cancelled() {
                true => Err(Code::Unauthenticated.because("the token has ended")),
                false => written.clone().and(ids),
            });
        }
    }

    fn draft(&self, job: &Job, lines: &mut Vec<u8>) -> Logged {
        let (now, agency) =
            (self.client.time(), agency_name(self.client.world(), self.client.agency()));
        let time = UNIX_EPOCH + Duration::from_micros(now.unix_us.max(0) as u64);
        let time = humantime::format_rfc3339_millis(time).to_string();
        let draft = |Entry { order, is_command }: &Entry| {
            let id = is_command.then(|| self.client.reserve_id()).transpose()?;
            let line = LoggedOrder {
                time: &time,
                given_tick: now.tick.0,
                person: &job.member.person.name,
                agency: &agency,
                ticket: id.map(|it| Ticket::of(it).to_string()),
                order,
            };
            serde_json::to_writer(&mut *lines, &line).expect("it is JSON");
            lines.push(b'\n');
            Ok(id)
        };
        job.entries.iter().map(draft).collect()
    }

    fn append(&mut self, lines: &[u8]) -> io::Result<()> {
        let mut log =
            self.file.take().filter(LogFile::is_in_place).map_or_else(|| self.create(), Ok)?;
        if let Err(error) = log.file.write_all(lines) {
            // Or a full disk would get another empty file for each order.
            self.file = log.file.metadata().is_ok_and(|it| it.len() == 0).then_some(log);
            return Err(error);
        }
        log.file.sync_data()?;
        if !log.is_in_place() {
            return Err(io::Error::other("its file has just been taken away"));
        }
        self.file = Some(log);
        Ok(())
    }

    fn create(&self) -> io::Result<LogFile> {
        make_folder(&self.folder, Readers::Owner)?;
        let began = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
        let name = format!("{}-{:08x}.jsonl", began.replace(':', ""), rand::random::<u32>());
        let path = self.folder.join(name);
        let file = File::options().append(true).create_new(true).mode(0o600).open(&path)?;
        sync_names(&self.folder).map(|()| LogFile { file, path })
    }
}

impl LogFile {
    /// A file that has been deleted, moved or replaced still takes writes, which nobody would find.
    fn is_in_place(&self) -> bool {
        let both = self.file.metadata().ok().zip(fs::metadata(&self.path).ok());
        both.is_some_and(|(ours, named)| (ours.dev(), ours.ino()) == (named.dev(), named.ino()))
    }
}
