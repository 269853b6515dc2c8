//! The options that give an entity a label, and those that choose entities by theirs.

use anyhow::{Context, Result};
use baton_client::LabelFilter;
use baton_protocol::{LabelChange, Name, Priority, Tags, Term};

#[derive(Clone, clap::Args)]
pub struct LabelOptions {
    /// What it is called, in up to 64 characters
    #[arg(long)]
    name: Option<String>,
    /// What it is, such as ambulance, in up to 32 characters. It chooses the symbol in TAK
    #[arg(long)]
    r#type: Option<String>,
    /// low, normal, high or critical. A feed that must leave some out keeps the highest
    #[arg(long)]
    priority: Option<Priority>,
    /// Up to 8, with commas between them
    #[arg(long, alias = "tag")]
    tags: Option<Vec<String>>,
}

impl LabelOptions {
    pub fn change(&self) -> Result<LabelChange> {
        let tags = self.tags.as_ref().map(|it| Tags::from_lists(it.iter().map(String::as_str)));
        Ok(LabelChange {
            name: self.name.as_deref().map(Name::unless_blank).transpose().context("--name")?,
            r#type: self.r#type.as_deref().map(Term::unless_blank).transpose().context("--type")?,
            priority: self.priority,
            tags: tags.transpose().context("--tags")?,
        })
    }
}

#[derive(clap::Args)]
pub struct LabelChoice {
    /// Only those of this name, in any letter case; repeat it for more
    #[arg(long = "name", value_name = "NAME")]
    names: Vec<Name>,
    /// Only those with this in their names
    #[arg(long, value_name = "TEXT")]
    search: Option<Name>,
    /// Only these types
    #[arg(long = "type", value_name = "TYPE", value_delimiter = ',')]
    types: Vec<Term>,
    /// Only those with all of these tags
    #[arg(long = "tag", alias = "tags", value_name = "TAG", value_delimiter = ',')]
    tags: Vec<Term>,
    /// Only those of this priority or above: low, normal, high or critical
    #[arg(long, value_name = "PRIORITY")]
    min_priority: Option<Priority>,
}

impl LabelChoice {
    pub fn filter(&self) -> LabelFilter {
        LabelFilter {
            names: self.names.clone(),
            search: self.search.clone(),
            types: self.types.clone(),
            tags: self.tags.clone(),
            min_priority: self.min_priority,
        }
    }
}
