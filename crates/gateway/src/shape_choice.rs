//! Which shapes a request means.

use std::{collections::BTreeSet, sync::Arc};

use baton_client::is_same_text;
use baton_protocol::{RegionId, World};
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
pub fn chosen(
    world: &World,
    atlas: &Atlas,
    choice: &Choice,
    missing: &[RegionId],
) -> Result<Vec<Arc<Drawn>>> {
    let shapes = atlas.choose(choice);
    for name in choice.names.iter().map(|name| &**name) {
        let bearers = shapes.iter().filter(|drawn| is_same_text(&drawn.shape.name, name));
        let owners = BTreeSet::from_iter(bearers.map(|drawn| drawn.agency));
        if owners.is_empty() && !missing.is_empty() {
            return Err(baton_client::Error::TimedOut(missing.into()).into());
        } else if owners.is_empty() {
            return Err(Code::NotFound.because(format!("shape: none of these is named {name:?}")));
        } else if owners.len() > 1 && choice.agencies.is_empty() {
            let owners = owners.into_iter().map(|it| outgoing::agency_name(world, it));
            let owners = Vec::from_iter(owners).join(" and ");
            let problem = format!("shape: {owners} each have one named {name:?}: say whose");
            return Err(Error::invalid(problem));
        }
    }
    Ok(shapes)
}
