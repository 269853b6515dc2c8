//! `baton people`.

mod table;

use std::{
    fmt, fs,
    path::{Path, PathBuf},
    process::ExitCode,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, anyhow, bail};
use baton_gateway::{People, Person, Role, Units, token_time};
use baton_protocol::Name;
use baton_setup::{FileError, NewFile, Readers};
use serde::Serialize;

use self::table::{Given, Terms, expiry, read_people};
use crate::{
    output::{Output, remark},
    tokens_folder::TokensFolder,
};

const LIFETIME: Duration = Duration::from_secs(30 * 86_400);

/// Give people tokens of their own for the gateway, list them, or revoke one
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton people import crews.csv links.csv --url https://fire.example.org:8400
  baton people add 'Ann Lee' --units 'Engine 7' --expires +12h
  baton people revoke 'Ann Lee'

A running gateway follows each change within a second. docs/people.md has the rest.")]
pub struct PeopleCommand {
    #[command(subcommand)]
    step: Option<Step>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    folder: TokensFolder,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Add one person and print their link, or change one who is listed, who keeps their token
    Add {
        name: String,
        /// view, command or control [default: command with --units, and otherwise view]
        #[arg(long)]
        role: Option<String>,
        /// The names or ids of the entities that they may command, with commas, or `all`
        #[arg(long)]
        units: Option<String>,
        #[command(flatten)]
        defaults: Defaults,
    },
    /// Do the same for each row of a table with the columns name, role, units and expires
    Import {
        table: PathBuf,
        /// A new CSV file for the new people's tokens and links
        links: PathBuf,
        #[command(flatten)]
        defaults: Defaults,
    },
    /// End a person's token, and their streams
    Revoke { name: Name },
}

#[derive(clap::Args)]
struct Defaults {
    /// When the token ends: a while from now, or a day or time in UTC, such as 2027-03-08
    /// [default: +30d, or as before for somebody who is listed]
    #[arg(long, value_name = "WHEN")]
    expires: Option<String>,
    /// Where people reach the gateway
    #[arg(long, default_value = "https://localhost:8400", value_parser = https)]
    url: String,
}

#[derive(Serialize)]
struct List {
    people: Vec<Row>,
}

#[derive(Serialize)]
struct Row {
    name: String,
    role: Role,
    units: Option<Units>,
    expires: String,
    has_expired: bool,
}

#[derive(Serialize)]
struct Added {
    person: Row,
    /// Somebody who was listed keeps theirs.
    link: Option<String>,
}

#[derive(Serialize)]
struct Imported {
    new: usize,
    listed_already: usize,
    links: Option<String>,
}

#[derive(Serialize)]
struct Revoked {
    revoked: String,
}

impl PeopleCommand {
    /// No table is read and nothing is printed while the list is open, since either may take any time.
    pub fn run(self) -> Result<ExitCode> {
        let folder = self.folder.path()?;
        let now = token_time(&folder);
        match self.step {
            None => {
                let people = People::open(&folder)?.all().map(|it| Row::of(it, now)).collect();
                self.output.show(&List { people })?
            }
            Some(Step::Add { name, role, units, defaults }) => {
                let (role, units) = (role.unwrap_or_default(), units.unwrap_or_default());
                let person = Terms { name: &name, role: &role, units: &units }.person();
                let (person, expires) = (person.map_err(|it| anyhow!(it))?, defaults.expiry(now)?);
                let mut people = People::open(&folder)?;
                let person = dated(Given { person, expires }, &people, now);
                let link = people.put(person.clone())?.map(|token| defaults.link(&token));
                people.save()?;
                remark_if_expired(&person, now);
                let person = Row::of(&person, now);
                if link.is_none() {
                    let (role, units, until) =
                        (person.role.name(), person.units(), &person.expires);
                    remark(format!(
                        "{name} keeps their token: role {role}, units {units}, until {until}."
                    ));
                }
                self.output.show(&Added { person, link })?
            }
            Some(Step::Import { table, links, defaults }) => {
                self.output.show(&import(&folder, (&table, &links), &defaults, now)?)?
            }
            Some(Step::Revoke { name }) => {
                let mut people = People::open(&folder)?;
                let absent = || format!("{} lists nobody named {}", folder.display(), &*name);
                let person = people.revoke(&name).with_context(absent)?;
                people.save()?;
                self.output.show(&Revoked { revoked: person.name })?
            }
        };
        Ok(ExitCode::SUCCESS)
    }
}

fn import(
    folder: &Path,
    (table, to): (&Path, &Path),
    defaults: &Defaults,
    now: SystemTime,
) -> Result<Imported> {
    let (expires, (given, columns)) = (defaults.expiry(now)?, read_people(table, now)?);
    remark(&columns);
    let mut people = People::open(folder)?;
    // Only the list can tell a name alone, or one with a misspelt role, from a title.
    if let Some(name) = columns.above.iter().find(|it| is_listed(it, &people)) {
        let problem = format!("{name} is above the columns' names: move those to the top");
        bail!(FileError::new(table, problem));
    }
    let date = |it: Given| dated(Given { expires: it.expires.or(expires), ..it }, &people, now);
    let given = Vec::from_iter(given.into_iter().map(date));
    let (mut links, mut new) = (csv::Writer::from_writer(Vec::new()), 0);
    links.write_record(["name", "role", "expires", "token", "link"])?;
    for person in &given {
        if let Some(token) = people.put(person.clone())? {
            let Row { name, role, expires, .. } = Row::of(person, now);
            links.write_record([&name, role.name(), &expires, &token, &defaults.link(&token)])?;
            new += 1;
        }
    }
    // The links come first, since a token cannot be had again.
    if new > 0 {
        NewFile::holding(to, Readers::Owner, &links.into_inner()?)?.create()?;
    }
    people.save().inspect_err(|_| _ = (new > 0).then(|| fs::remove_file(to)))?;
    given.iter().for_each(|person| remark_if_expired(person, now));
    let links = (new > 0).then(|| to.display().to_string());
    Ok(Imported { new, listed_already: given.len() - new, links })
}

fn is_listed(text: &str, people: &People) -> bool {
    text.parse::<Name>().is_ok_and(|name| people.named(&name).is_some())
}

/// A token is prolonged only by somebody who says so.
fn dated(Given { person, expires }: Given, people: &People, now: SystemTime) -> Person {
    let as_before = || people.named(&person.name).map(Person::expires);
    let expires = expires.or_else(as_before).unwrap_or(now + LIFETIME);
    let expires_unix_s = expires.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    Person { expires_unix_s, ..person }
}

fn remark_if_expired(person: &Person, now: SystemTime) {
    if person.has_expired(now) {
        remark(format!("{}'s token has expired. To renew it, give an expiry.", person.name));
    }
}

impl Defaults {
    fn expiry(&self, now: SystemTime) -> Result<Option<SystemTime>> {
        let time = self.expires.as_deref().map(|text| expiry(text, now));
        time.transpose().map_err(|why| anyhow!("--expires: {why}"))
    }

    fn link(&self, token: &str) -> String {
        format!("{}/#token={token}", self.url)
    }
}

fn https(url: &str) -> Result<String, &'static str> {
    let is_fit = url.starts_with("https://") && !url.contains(['#', '?', ' ']);
    let url = is_fit.then(|| url.trim_end_matches('/').into());
    url.ok_or("expected an address such as https://fire.example.org:8400")
}

impl Row {
    fn of(person: &Person, now: SystemTime) -> Self {
        Self {
            name: person.name.clone(),
            role: person.role,
            units: person.units.clone(),
            expires: humantime::format_rfc3339_seconds(person.expires()).to_string(),
            has_expired: person.has_expired(now),
        }
    }

    fn units(&self) -> String {
        let unlimited = if self.role == Role::View { "none" } else { "all" };
        self.units.as_ref().map_or(unlimited.into(), Units::to_string)
    }
}

impl fmt::Display for List {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "name\trole\texpires\tunits")?;
        self.people.iter().try_for_each(|row @ Row { name, role, expires, has_expired, .. }| {
            let note = if *has_expired { " (expired)" } else { "" };
            writeln!(f, "{name}\t{}\t{expires}{note}\t{}", role.name(), row.units())
        })
    }
}

impl fmt::Display for Added {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.link.iter().try_for_each(|link| writeln!(f, "{link}"))
    }
}

impl fmt::Display for Imported {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { new, listed_already, links } = self;
        let place = links.as_ref().map_or(String::new(), |it| format!(" with links in {it}"));
        writeln!(f, "new: {new}{place}. Listed already, with the same tokens: {listed_already}")
    }
}

impl fmt::Display for Revoked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} is revoked", self.revoked)
    }
}
