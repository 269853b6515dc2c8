//! `baton assemble`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use baton_protocol::Quotas;
use baton_setup::{Card, WorldFolder, members};

use crate::{blueprint::Blueprint, output::Output, view::WorldView};

/// Setting up, by one agency: make the world file from the agencies' cards and a map
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton assemble *.card.toml --grid 16x13 --start 2027-03-01T09:00:00Z
  baton assemble *.card.toml --cut 200 --population-file people.csv --origin 150.1,-33.5

It needs no key, and nobody need trust whoever runs it: see `baton check`. The world starts empty,
for `baton load` to fill; a population file only shapes the map and balances the load.")]
pub struct Assemble {
    /// Every agency's card, in any order
    #[arg(required = true)]
    cards: Vec<PathBuf>,
    /// The folder in which to write world.toml
    #[arg(long, default_value = ".", value_name = "FOLDER")]
    out: PathBuf,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    blueprint: Blueprint,
}

impl Assemble {
    pub fn run(self) -> Result<ExitCode> {
        let mut cards =
            self.cards.iter().map(|path| Card::read(path)).collect::<Result<Vec<_>, _>>()?;
        cards.sort_by(|a, b| a.name.cmp(&b.name));
        // Only the servers are wanted here: the quotas wait until the map is drawn.
        let (_, servers) = members(&cards, Quotas::LIFTED);
        let working = cards.iter().map(Card::working_servers).sum();
        let owners = Vec::from_iter(servers.iter().take(working).map(|server| server.agency));
        let draft = self.blueprint.draft(&owners, 0)?.without_people();
        let world = draft.write(&WorldFolder::new(self.out), &cards)?;
        self.output.show(&WorldView::new(&world))?;
        Ok(ExitCode::SUCCESS)
    }
}
