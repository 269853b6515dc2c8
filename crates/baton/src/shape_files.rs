//! Files of shapes, and the options that say how to read them.

use std::path::{Path, PathBuf};

use anyhow::Result;
use baton_protocol::Term;
use baton_setup::FileError;
use baton_shapes::{BadShape, Naming, Shape, read_geojson};

#[derive(Clone, Default, clap::Args)]
pub struct ShapeOptions {
    /// The property that has each shape's name [default: name]
    #[arg(long, value_name = "PROPERTY")]
    name_from: Option<String>,
    /// The shapes' class, such as perimeter, zone or closure [default: each one's property `class`]
    #[arg(long)]
    class: Option<Term>,
}

impl ShapeOptions {
    pub fn naming(&self) -> Naming {
        Naming { name: None, name_from: self.name_from.clone(), class: self.class.clone() }
    }
}

pub fn read_shapes(path: &Path, naming: &Naming) -> Result<Vec<Shape>> {
    Ok(read_geojson(&baton_setup::read_text(path)?, naming).map_err(in_file(path))?)
}

pub fn in_file(path: &Path) -> impl Fn(BadShape) -> FileError {
    |problem| FileError::new(path, problem)
}

/// An event list may name one file in row after row, so this keeps the last.
pub struct ShapeFiles {
    folder: PathBuf,
    last: Option<((PathBuf, Naming), Vec<Shape>)>,
}

impl ShapeFiles {
    /// Paths begin in this folder.
    pub fn new(folder: &Path) -> Self {
        Self { folder: folder.into(), last: None }
    }

    pub fn read(&mut self, file: &Path, naming: Naming) -> Result<&[Shape]> {
        let wanted = (self.folder.join(file), naming);
        let shapes = match self.last.take() {
            Some((last, shapes)) if last == wanted => shapes,
            _ => read_shapes(&wanted.0, &wanted.1)?,
        };
        Ok(&self.last.insert((wanted, shapes)).1)
    }
}
