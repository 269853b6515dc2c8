//! Which shapes a request means.

use std::{collections::BTreeMap, sync::Arc};

use baton_client::folded;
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
    let mut bearers = BTreeMap::<_, Vec<_>>::new();
    for drawn in shapes.iter().filter(|_| !choice.names.is_empty()) {
        let owner = outgoing::agency_name(world, drawn.agency);
        bearers.entry(folded(&drawn.shape.name)).or_default().push(owner);
    }
    for name in choice.names.iter().map(|name| &**name) {
        let owners = bearers.get(&folded(name)).map_or(&[][..], Vec::as_slice);
        if owners.is_empty() && !missing.is_empty() {
            return Err(baton_client::Error::TimedOut(missing.into()).into());
        } else if owners.is_empty() {
            return Err(Code::NotFound.because(format!("shape: none of these is named {name:?}")));
        } else if owners.len() > 1 && choice.agencies.is_empty() {
            let owners = owners.join(" and ");
            let problem = format!("shape: {owners} each have one named {name:?}: say whose");
            return Err(Error::invalid(problem));
        }
    }
    Ok(shapes)
}
