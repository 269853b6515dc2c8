//! `baton people`.

mod table;

use std::{
    fmt, fs,
    path::{Path, PathBuf},
    process::ExitCode,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, anyhow};
use baton_gateway::{People, Person, Role, Units};
use baton_setup::{NewFile, Readers};
use serde::Serialize;

use self::table::{Terms, expiry, read_people};
use crate::{
    output::{Output, remark, say},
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
    Revoke { name: String },
}

#[derive(clap::Args)]
struct Defaults {
    /// When the token ends: a while from now, or a day or time in UTC, such as 2027-03-08
    /// [default: +30d, or as before for somebody who is listed]
    #[arg(long, value_name = "WHEN", value_parser = expiry)]
    expires: Option<SystemTime>,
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

impl PeopleCommand {
    pub fn run(self) -> Result<ExitCode> {
        let folder = self.folder.path()?;
        let mut people = People::open(&folder)?;
        match self.step {
            None => _ = self.output.show(&List { people: people.all().map(Row::of).collect() })?,
            Some(Step::Add { name, role, units, defaults }) => {
                let (role, units) = (role.unwrap_or_default(), units.unwrap_or_default());
                let terms = Terms { name: &name, role: &role, units: &units };
                let person = terms.until(|name| defaults.expiry_of(name, &people));
                let person = person.map_err(|it| anyhow!(it))?;
                remark_if_expired(&person);
                let token = people.put(person);
                people.save()?;
                match token {
                    Some(token) => say(defaults.link(&token))?,
                    None => remark(format!("{name} keeps their token, on these terms.")),
                }
            }
            Some(Step::Import { table, links, defaults }) => {
                let (given, columns) =
                    read_people(&table, |name| defaults.expiry_of(name, &people))?;
                remark(columns);
                given.iter().for_each(remark_if_expired);
                import(people, given, &links, &defaults)?;
            }
            Some(Step::Revoke { name }) => {
                let absent = || format!("{} lists nobody named {name}", folder.display());
                let person = people.revoke(&name).with_context(absent)?;
                people.save()?;
                say(format!("{} is revoked", person.name))?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn import(mut people: People, given: Vec<Person>, to: &Path, defaults: &Defaults) -> Result<()> {
    let (mut links, mut added) = (csv::Writer::from_writer(Vec::new()), 0);
    links.write_record(["name", "role", "expires", "token", "link"])?;
    for person in &given {
        if let Some(token) = people.put(person.clone()) {
            let Row { name, role, expires, .. } = Row::of(person);
            links.write_record([&name, role.name(), &expires, &token, &defaults.link(&token)])?;
            added += 1;
        }
    }
    // The links come first, since a token cannot be had again.
    if added > 0 {
        NewFile::holding(to, Readers::Owner, &links.into_inner()?)?.create()?;
    }
    people.save().inspect_err(|_| _ = (added > 0).then(|| fs::remove_file(to)))?;
    let place = if added > 0 { format!(" with links in {}", to.display()) } else { "".into() };
    Ok(say(format!(
        "new: {added}{place}. Listed already, with the same tokens: {}",
        given.len() - added
    ))?)
}

fn remark_if_expired(person: &Person) {
    if person.has_expired() {
        remark(format!("{}'s token has expired. To renew it, give an expiry.", person.name));
    }
}

impl Defaults {
    /// A token is prolonged only by somebody who says so.
    fn expiry_of(&self, name: &str, people: &People) -> SystemTime {
        let as_before = || people.named(name).map(Person::expires);
        self.expires.or_else(as_before).unwrap_or_else(|| SystemTime::now() + LIFETIME)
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
    fn of(person: &Person) -> Self {
        Self {
            name: person.name.clone(),
            role: person.role,
            units: person.units.clone(),
            expires: humantime::format_rfc3339_seconds(person.expires()).to_string(),
            has_expired: person.has_expired(),
        }
    }
}

impl fmt::Display for List {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "name\trole\texpires\tunits")?;
        self.people.iter().try_for_each(|Row { name, role, units, expires, has_expired }| {
            let unlimited = if *role == Role::View { "none" } else { "all" };
            let units = units.as_ref().map_or(unlimited.into(), Units::to_string);
            let note = if *has_expired { " (expired)" } else { "" };
            writeln!(f, "{name}\t{}\t{expires}{note}\t{units}", role.name())
        })
    }
}
