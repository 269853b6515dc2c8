//! A revision: shapes to draw or to erase, all in one tick.

use std::collections::BTreeSet;

use baton_protocol::{
    AgencyId, DRAWN_UPLOADS_MAX, Drawings, Name, Order, Rect, SHAPES_MAX, ShapeKey, ShapeOrder,
    UPLOAD_BYTES, Upload, World, encode,
};
use baton_setup::Projection;
use bytes::Bytes;

use crate::{BadShape, Shape, prepared::Extent, shape::key_of};

/// A point takes 16.
const BYTES_MAX: usize = DRAWN_UPLOADS_MAX * UPLOAD_BYTES;

pub struct Revision {
    names: Vec<Name>,
    keys: BTreeSet<ShapeKey>,
    uploads: Vec<Order>,
    order: Order,
}

impl Revision {
    /// Each takes the place of the owner's shape of that name, if it has one.
    pub fn drawing(world: &World, owner: AgencyId, shapes: &[Shape]) -> Result<Self, BadShape> {
        let bytes = Bytes::from(encode(&drawings(world, shapes)?));
        if bytes.len() > BYTES_MAX {
            return Err(BadShape::new(format!(
                "these shapes take {} bytes, and the most at a time is {BYTES_MAX}",
                bytes.len()
            )));
        }
        let (parts, rest) = bytes.as_chunks::<UPLOAD_BYTES>();
        let uploads = parts.iter().map(|part| Upload::hash_of(part)).collect();
        let order = |order: ShapeOrder| Order::Shapes(owner, order.into());
        let upload = |part: &[u8; _]| order(ShapeOrder::Upload(bytes.slice_ref(part)));
        let names = Vec::from_iter(shapes.iter().map(|shape| shape.name.clone()));
        Ok(Self {
            keys: keys_of(&names)?,
            names,
            uploads: parts.iter().map(upload).collect(),
            order: order(ShapeOrder::Draw { uploads, rest: bytes.slice_ref(rest) }),
        })
    }

    pub fn erasing(owner: AgencyId, names: Vec<Name>) -> Result<Self, BadShape> {
        let keys = keys_of(&names)?;
        let order = Order::Shapes(owner, ShapeOrder::Erase(keys.clone()).into());
        Ok(Self { names, keys, uploads: Vec::new(), order })
    }

    pub fn names(&self) -> impl Iterator<Item = &Name> {
        self.names.iter()
    }

    pub fn keys(&self) -> &BTreeSet<ShapeKey> {
        &self.keys
    }

    /// These change no shape, and must be applied before [`Self::order`]. Most revisions need none.
    pub fn uploads(&self) -> &[Order] {
        &self.uploads
    }

    /// The one command by which all of it takes effect.
    pub fn order(&self) -> &Order {
        &self.order
    }
}

/// Says in plain words why a region would not let the `writer` change the `owner`'s shapes.
pub fn check_right(world: &World, writer: AgencyId, owner: AgencyId) -> Result<(), BadShape> {
    let problem = "only a shape's own agency may change it, or that one's heir";
    let may = world.edition().commander_of(owner) == writer;
    may.then_some(()).ok_or_else(|| BadShape::new(problem))
}

/// Shapes as a region keeps them.
pub fn drawings(world: &World, shapes: &[Shape]) -> Result<Drawings, BadShape> {
    keys_of(&Vec::from_iter(shapes.iter().map(|shape| shape.name.clone())))?;
    // Some of a district's zones may lie beyond the world. If all do, something is amiss.
    if shapes.iter().all(|it| Extent::of(&it.geometry).bounds(world, 0.0).is_none()) {
        let Rect { min, max } = world.bounds();
        let [[west, south], [east, north]] =
            [min, max].map(|corner| Projection::new(world.origin()).lon_lat(corner));
        return Err(BadShape::new(format!(
            "all of it is outside the world, which is from lon {west:.5}, lat {south:.5} to \
             lon {east:.5}, lat {north:.5}"
        )));
    }
    let drawing = |shape: &Shape| {
        let bytes = shape.encode().map_err(|why| BadShape::new(why).under(&*shape.name))?;
        Ok((key_of(&shape.name), bytes.into()))
    };
    shapes.iter().map(drawing).collect()
}

fn keys_of(names: &[Name]) -> Result<BTreeSet<ShapeKey>, BadShape> {
    check_count(names.len())?;
    let mut keys = BTreeSet::new();
    match names.iter().find(|name| !keys.insert(key_of(name))) {
        Some(name) => Err(BadShape::new(format!("two shapes are named {:?}", &**name))),
        None => Ok(keys),
    }
}

pub(crate) fn check_count(count: usize) -> Result<(), BadShape> {
    let problem = || format!("give 1 to {SHAPES_MAX} shapes at a time, not {count}");
    (1..=SHAPES_MAX).contains(&count).then_some(()).ok_or_else(|| BadShape::new(problem()))
}
