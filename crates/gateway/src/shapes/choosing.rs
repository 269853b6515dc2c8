//! Which shapes a request means.

use baton_client::folded;
use std::sync::Arc;

use baton_protocol::World;
use baton_shapes::{Atlas, Choice, Drawn};

use crate::{
    api::{self, incoming, labels, outgoing},
    error::{Code, Error, Result},
};

pub fn choice(world: &World, given: &api::ShapeChoice) -> Result<Choice> {
    let agencies = given.agencies.iter().map(|name| incoming::agency(world, "shape_agency", name));
    Ok(Choice {
        names: labels::values("shape", &given.names)?,
        classes: labels::values("shape_class", &given.classes)?,
        agencies: agencies.collect::<Result<_>>()?,
    })
}

/// For a question, which must not pass off a misspelt name as an empty zone, nor take another agency's
/// shape for the one that was meant.
pub fn chosen(world: &World, atlas: &Atlas, choice: &Choice) -> Result<Vec<Arc<Drawn>>> {
    let shapes = atlas.choose(choice);
    for name in choice.names.iter().map(|name| &**name) {
        let bearers = shapes.iter().filter(|it| folded(&it.shape.name) == folded(name));
        let owners = Vec::from_iter(bearers.map(|it| outgoing::agency_name(world, it.agency)));
        if owners.is_empty() {
            return Err(Code::NotFound.because(format!("shape: none of these is named {name:?}")));
        } else if owners.len() > 1 && choice.agencies.is_empty() {
            let owners = owners.join(" and ");
            let problem = format!("shape: {owners} each have one named {name:?}: say whose");
            return Err(Error::invalid(problem));
        }
    }
    Ok(shapes)
}
