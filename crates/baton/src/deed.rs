//! All that can be typed after `baton send`, and in an event list: an order, or a revision of shapes.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result, bail};
use baton_client::is_same_text;
use baton_protocol::{AgencyId, Name, World};
use baton_setup::FileError;
use baton_shapes::{Naming, Revision, check_right};

use crate::{
    order::{Amendable, Subject, Verb},
    shape_files::{ShapeFiles, ShapeOptions, in_file},
};

#[derive(clap::Subcommand)]
pub enum Typed {
    #[command(flatten)]
    Order(Verb),
    /// Put a GeoJSON file's polygons and lines into the world, in place of our shapes of those names
    Draw(Draw),
    /// Take shapes out of the world
    Erase {
        #[arg(required = true)]
        names: Vec<Name>,
        /// Whose they are, if we are the heir of an expelled agency [default: ours]
        #[arg(long, value_name = "AGENCY")]
        of: Option<String>,
    },
}

#[derive(clap::Args)]
pub struct Draw {
    file: PathBuf,
    /// The name of its only feature
    #[arg(long, conflicts_with = "name_from")]
    name: Option<Name>,
    #[command(flatten)]
    options: ShapeOptions,
    /// Take only the features of these names
    #[arg(long, value_name = "NAME", num_args = 1..)]
    only: Vec<Name>,
    /// Give each of them this property, as text; repeat it for several
    #[arg(long = "property", value_name = "KEY=TEXT", value_parser = property)]
    properties: Vec<(String, String)>,
    /// Whose they are, if we are the heir of an expelled agency [default: ours]
    #[arg(long, value_name = "AGENCY")]
    of: Option<String>,
}

#[derive(Clone)]
pub enum Deed {
    Order(Verb),
    Revision(Arc<Revision>),
}

impl Deed {
    pub fn subjects(&mut self) -> Vec<&mut Subject> {
        if let Self::Order(verb) = self { verb.subjects() } else { Vec::new() }
    }

    pub fn revision(&self) -> Option<&Revision> {
        if let Self::Revision(revision) = self { Some(revision) } else { None }
    }
}

impl Typed {
    /// The agency whose shapes it changes, if it names one.
    pub fn owner(&self) -> Option<&str> {
        match self {
            Self::Draw(Draw { of, .. }) | Self::Erase { of, .. } => of.as_deref(),
            Self::Order(_) => None,
        }
    }

    pub fn into_deed(self, world: &World, us: AgencyId, files: &mut ShapeFiles) -> Result<Deed> {
        let owner = self.owner().map_or(Ok(us), |name| estate(world, us, name))?;
        Ok(match self {
            Self::Order(verb) => Deed::Order(verb),
            Self::Draw(draw) => Deed::Revision(draw.into_revision(world, owner, files)?.into()),
            Self::Erase { names, .. } => Deed::Revision(Revision::erasing(owner, names)?.into()),
        })
    }
}

fn estate(world: &World, us: AgencyId, name: &str) -> Result<AgencyId> {
    let owner = world.edition().agency_named(name);
    let owner = owner.with_context(|| Amendable(format!("there is no agency named {name:?}")))?;
    check_right(world, us, owner).context(Amendable(format!("--of {name}")))?;
    Ok(owner)
}

impl Draw {
    fn into_revision(
        self,
        world: &World,
        owner: AgencyId,
        files: &mut ShapeFiles,
    ) -> Result<Revision> {
        let Self { file, name, options, only, properties, of: _ } = self;
        let mut naming = Naming { name, ..options.naming() };
        // These two properties give a shape its name and class, unless an option does.
        let given = |key: &str| properties.iter().rfind(|it| it.0.eq_ignore_ascii_case(key));
        if given("name").is_some() && naming.name.is_none() && naming.name_from.is_none() {
            bail!(
                "--property name would give a shape two names: say which, with --name or --name-from"
            );
        }
        if let Some((_, class)) = given("class").filter(|_| naming.class.is_none()) {
            naming.class = Some(class.parse()?);
        }
        let all = files.read(&file, naming)?;
        if let Some(name) =
            only.iter().find(|name| !all.iter().any(|it| is_same_text(&it.name, name)))
        {
            bail!(FileError::new(&file, format!("no feature is named {:?}", &**name)));
        }
        let taken = all
            .iter()
            .filter(|it| only.is_empty() || only.iter().any(|name| is_same_text(&it.name, name)));
        let mut taken = Vec::from_iter(taken.cloned());
        for shape in &mut taken {
            shape
                .properties
                .extend(properties.iter().map(|(key, text)| (key.clone(), (&**text).into())));
        }
        Ok(Revision::drawing(world, owner, &taken).map_err(in_file(&file))?)
    }
}

fn property(text: &str) -> Result<(String, String), &'static str> {
    let (key, value) = text.split_once('=').ok_or("expected KEY=TEXT, such as status=evacuate")?;
    Ok((key.trim().into(), value.into()))
}
