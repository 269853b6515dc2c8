//! All that can be typed after `baton send`, and in an event list: an order, or a revision of shapes.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Result, bail};
use baton_client::folded;
use baton_protocol::{AgencyId, Name, Term, World};
use baton_setup::FileError;
use baton_shapes::{BadShape, Naming, Revision, Shape, read_geojson};

use crate::{connection::agency_named, order::Verb};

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
    /// The property that has each feature's name [default: name]
    #[arg(long, value_name = "PROPERTY")]
    name_from: Option<String>,
    /// Such as perimeter, zone or closure [default: each feature's property `class`]
    #[arg(long)]
    class: Option<Term>,
    /// Take only the features of these names
    #[arg(long, value_name = "NAME", num_args = 1..)]
    only: Vec<Name>,
    /// Give each of them this property, as text; repeat it for several
    #[arg(long = "property", value_name = "KEY=TEXT", value_parser = property)]
    properties: Vec<(String, String)>,
}

pub enum Deed {
    Order(Verb),
    Revision(Arc<Revision>),
}

/// Reads the files that deeds name. An event list may name one in row after row, so it keeps the last.
pub struct ShapeFiles {
    folder: PathBuf,
    last: Option<((PathBuf, Naming), Vec<Shape>)>,
}

impl ShapeFiles {
    /// Paths begin in this folder.
    pub fn new(folder: &Path) -> Self {
        Self { folder: folder.into(), last: None }
    }

    fn read(&mut self, file: &Path, naming: Naming) -> Result<&[Shape]> {
        let wanted = (self.folder.join(file), naming);
        let shapes = match self.last.take() {
            Some((last, shapes)) if last == wanted => shapes,
            _ => {
                let (path, naming) = &wanted;
                read_geojson(&baton_setup::read_text(path)?, naming).map_err(in_file(path))?
            }
        };
        Ok(&self.last.insert((wanted, shapes)).1)
    }
}

impl Typed {
    pub fn into_deed(self, world: &World, us: AgencyId, files: &mut ShapeFiles) -> Result<Deed> {
        let revision = match self {
            Self::Order(verb) => return Ok(Deed::Order(verb)),
            Self::Draw(draw) => draw.into_revision(world, files)?,
            Self::Erase { names, of } => {
                let owner = of.map_or(Ok(us), |name| agency_named(world, &name))?;
                Revision::erasing(world, (us, owner), names)?
            }
        };
        Ok(Deed::Revision(revision.into()))
    }
}

impl Draw {
    fn into_revision(self, world: &World, files: &mut ShapeFiles) -> Result<Revision> {
        let Self { file, name, name_from, class, only, properties } = self;
        let all = files.read(&file, Naming { name, name_from, class })?;
        let there = BTreeSet::from_iter(all.iter().map(|shape| folded(&shape.name)));
        if let Some(name) = only.iter().find(|name| !there.contains(&folded(name))) {
            bail!(FileError::new(&file, format!("no feature is named {:?}", &**name)));
        }
        let only = BTreeSet::from_iter(only.iter().map(|name| folded(name)));
        let taken = all.iter().filter(|it| only.is_empty() || only.contains(&folded(&it.name)));
        let mut taken = Vec::from_iter(taken.cloned());
        for shape in &mut taken {
            shape
                .properties
                .extend(properties.iter().map(|(key, text)| (key.clone(), (&**text).into())));
        }
        Ok(Revision::drawing(world, &taken).map_err(in_file(&file))?)
    }
}

fn in_file(path: &Path) -> impl Fn(BadShape) -> FileError {
    |problem| FileError::new(path, problem)
}

fn property(text: &str) -> Result<(String, String), &'static str> {
    let (key, value) = text.split_once('=').ok_or("expected KEY=TEXT, such as status=evacuate")?;
    Ok((key.trim().into(), value.into()))
}
