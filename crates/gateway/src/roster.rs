//! The people whom a running gateway admits. It follows their [list](crate::people), and tells the
//! requests of one who is revoked, changed or expired to end.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, RwLock},
    thread,
    time::{Duration, Instant},
};

use axum::http::Extensions;
use baton_setup::{FileError, read_if_there};
use tokio_util::sync::CancellationToken;

use crate::{
    Role,
    error::{Code, Result},
    people::{self, Listed, Person, Units},
    token_clock::TokenClock,
    work::Permits,
};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A list that cannot be read for so long admits nobody, since it may hide a revocation.
const UNREADABLE_FOR: Duration = Duration::from_secs(3);
/// A read waits so long for a time that the servers have never told. They may be down, which it may show.
const READ_PATIENCE: Duration = Duration::from_secs(1);
/// The most requests in hand for each person, who therefore cannot shut out the others.
const REQUESTS_MAX: usize = 256;

/// Whose a request is.
#[derive(Clone)]
pub struct Bearer {
    pub role: Role,
    /// It is `None` for a shared token.
    pub member: Option<Arc<Member>>,
}

pub struct Member {
    pub person: Person,
    pub out: CancellationToken,
    pub requests: Permits,
}

#[derive(Default)]
pub struct Roster {
    /// By the hashes of their tokens, so that the time of a search says nothing about a token.
    members: RwLock<BTreeMap<[u8; 32], Arc<Member>>>,
    clock: TokenClock,
    /// How long a write waits for the servers' time.
    patience: Duration,
}

struct ListFile {
    path: PathBuf,
    /// What its metadata and its list were when it was last read.
    stamp: Option<[i64; 4]>,
    listed: Vec<Listed>,
}

impl From<Role> for Bearer {
    fn from(role: Role) -> Self {
        Self { role, member: None }
    }
}

impl Bearer {
    pub fn of(request: &Extensions) -> Result<Self> {
        let unguarded = || Code::Unauthenticated.because("the request did not pass the guard");
        request.get().cloned().ok_or_else(unguarded)
    }

    pub fn person(&self) -> Option<&Person> {
        self.member.as_ref().map(|it| &it.person)
    }

    pub fn units(&self) -> Option<&Units> {
        self.person()?.units.as_ref()
    }
}

impl Roster {
    /// Reads the list in a folder of tokens, and follows it until `stopping`.
    pub fn follow(
        folder: &Path,
        (clock, patience): (TokenClock, Duration),
        stopping: CancellationToken,
    ) -> Result<Arc<Self>, FileError> {
        let mut file = ListFile { path: people::file_in(folder), stamp: None, listed: Vec::new() };
        let roster = Arc::new(Self { members: RwLock::default(), clock, patience });
        roster.admit_only(file.read()?);
        let (followed, mut read_at, mut is_shut) = (roster.clone(), Instant::now(), false);
        let (timed, folder, ending) = (roster.clone(), folder.to_owned(), stopping.clone());
        // On a thread of its own, so that a slow disk under its note holds up no revocation.
        thread::spawn(move || {
            let mut asking = None;
            while !ending.is_cancelled() {
                timed.clock.refresh(&mut asking, patience);
                timed.clock.leave_note(&folder);
                thread::sleep(LOOK_EVERY);
            }
        });
        thread::spawn(move || {
            while !stopping.is_cancelled() {
                thread::sleep(LOOK_EVERY);
                match file.read() {
                    Ok(listed) => {
                        followed.admit_only(listed);
                        (read_at, is_shut) = (Instant::now(), false);
                    }
                    Err(error) if !is_shut && read_at.elapsed() >= UNREADABLE_FOR => {
                        tracing::error!(%error, "only the shared tokens are admitted");
                        followed.admit_only(&[]);
                        is_shut = true;
                    }
                    Err(_) => {}
                }
            }
        });
        Ok(roster)
    }

    pub fn bearer_of(&self, token: &[u8]) -> Option<Bearer> {
        let members = self.members.read().expect("no holder panics");
        let member = members.get(blake3::hash(token).as_bytes())?;
        let bearer = Bearer { role: member.person.role, member: Some(member.clone()) };
        (!member.person.has_expired(self.clock.now())).then_some(bearer)
    }

    /// Judges an expiry again once the servers have told the time. Until then nothing is written.
    pub async fn confirm(&self, member: &Member, may_write: bool) -> Result<()> {
        match may_write {
            true => self.clock.confirm(self.patience).await?,
            false => _ = self.clock.confirm(READ_PATIENCE).await,
        }
        match member.person.has_expired(self.clock.now()) {
            true => Err(Code::Unauthenticated.because("the token has expired")),
            false => Ok(()),
        }
    }

    /// Those whose terms are as they were notice nothing.
    pub(crate) fn admit_only(&self, listed: &[Listed]) {
        let now = self.clock.now();
        let current = listed.iter().filter(|it| !it.person.has_expired(now));
        let current = BTreeMap::from_iter(current.map(|it| (it.token_blake3, &it.person)));
        let mut members = self.members.write().expect("no holder panics");
        for (_, old) in members.extract_if(.., |hash, it| current.get(hash) != Some(&&it.person)) {
            tracing::info!(person = old.person.name, "a token has ended, or has new terms");
            old.out.cancel();
        }
        for (hash, person) in current {
            members.entry(hash).or_insert_with(|| {
                let requests = Permits::new(REQUESTS_MAX, "requests with this token");
                Arc::new(Member { person: person.clone(), out: CancellationToken::new(), requests })
            });
        }
    }
}

impl ListFile {
    fn read(&mut self) -> Result<&[Listed], FileError> {
        let stamp = fs::metadata(&self.path).ok();
        let stamp = stamp.map(|it| [it.ino() as i64, it.len() as i64, it.ctime(), it.ctime_nsec()]);
        if stamp.is_none() || stamp != self.stamp {
            self.listed = people::parse(&self.path, read_if_there(&self.path)?.as_deref())?;
            self.stamp = stamp;
        }
        Ok(&self.listed)
    }
}
