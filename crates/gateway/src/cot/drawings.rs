//! Shapes as TAK's drawings: an outline for each line or ring.
//!
//! They are long and seldom change. So unlike entities they are not in every round, and one that has
//! gone is deleted outright.

use std::{collections::BTreeMap, mem, sync::Arc};

use baton_client::folded;
use baton_protocol::{Tick, World};
use baton_shapes::{Drawn, Path};
use quick_xml::escape::escape;

use super::events::{EXERCISE, STALE_US, event, uid};
use crate::{api::outgoing::agency_name, atlases::Kept};

const REPEAT_US: i64 = 30_000_000;
/// These two are for each agency, so that none can crowd out another's shapes, or hold up the feed.
const POINTS_MAX: usize = 1_000_000;
const OUTLINES_MAX: usize = 500;

#[derive(Default)]
pub struct Drawings {
    /// What one reader has been sent: by `uid`, the shape's tick, whether it was stale, and when.
    sent: BTreeMap<String, (Tick, bool, i64)>,
    /// The shapes of the whole world then.
    all: Vec<Arc<Drawn>>,
}

impl Drawings {
    /// The events that bring the reader up to date with the shapes in its area. They are in order of agency.
    pub fn update(
        &mut self,
        world: &World,
        (all, kept): (Vec<Arc<Drawn>>, &Kept),
        is_in_area: impl Fn(&Drawn) -> bool,
        now_us: i64,
    ) -> String {
        let shapes = Vec::from_iter(all.iter().filter(|it| is_in_area(it)).cloned());
        self.all = all;
        let (mut former, mut events) = (mem::take(&mut self.sent), String::new());
        for (number, drawn) in shapes.chunk_by(|a, b| a.agency == b.agency).flat_map(outlines) {
            let uid = format!("{}.{number}", stem(world, drawn));
            let is_stale = kept.is_stale(world.home_of_shapes(drawn.agency));
            let is_fresh = |(tick, was_stale, sent_us): &(Tick, bool, i64)| {
                (*tick, *was_stale) == (drawn.tick, is_stale)
                    && (0..REPEAT_US).contains(&(now_us - sent_us))
            };
            let sent = former.remove(&uid).filter(is_fresh).unwrap_or_else(|| {
                events += &outline(world, &uid, (drawn, &drawn.sketch()[number]), is_stale, now_us);
                (drawn.tick, is_stale, now_us)
            });
            self.sent.insert(uid, sent);
        }
        events.extend(former.keys().map(|uid| deletion(uid, now_us)));
        events
    }

    pub fn uids(&self) -> impl Iterator<Item = &str> {
        self.sent.keys().map(String::as_str)
    }

    /// Leaves those that are in no part of the world. Another feed may be sending the others to the same phones.
    pub fn retain_erased(&self, world: &World, uids: &mut Vec<String>) {
        if uids.is_empty() {
            return;
        }
        let live = BTreeMap::from_iter(self.all.iter().map(|it| (stem(world, it), it)));
        let path = |uid: &str| {
            let (stem, number) = uid.rsplit_once('.')?;
            live.get(stem)?.shape.geometry.paths().nth(number.parse().ok()?)
        };
        uids.retain(|uid| path(uid).is_none());
    }
}

/// What the `uid` of each of a shape's outlines has before its number.
fn stem(world: &World, drawn: &Drawn) -> String {
    let name = blake3::hash(folded(&drawn.shape.name).as_bytes()).to_hex();
    uid(world, format!("shape.{}.{}", drawn.agency, &name[..16]))
}

/// One agency's, each by its number in its shape. Every shape's first comes before any's second.
fn outlines(shapes: &[Arc<Drawn>]) -> Vec<(usize, &Drawn)> {
    let count = |it: &Drawn| it.shape.geometry.paths().take(OUTLINES_MAX).count();
    let mut points = 0;
    let fits = |it: &&Arc<Drawn>| {
        points += it.shape.geometry.points();
        points <= POINTS_MAX
    };
    let all = shapes
        .iter()
        .take(OUTLINES_MAX)
        .take_while(fits)
        .flat_map(|it| (0..count(it)).map(|n| (n, &**it)));
    let mut all = Vec::from_iter(all);
    all.sort_by_key(|(number, _)| *number);
    all.truncate(OUTLINES_MAX);
    all
}

fn outline(
    world: &World,
    uid: &str,
    (drawn, path): (&Drawn, &Path),
    is_stale: bool,
    now_us: i64,
) -> String {
    let class = drawn.shape.class.as_deref();
    let argb: u32 = match &*folded(class.unwrap_or_default()) {
        _ if is_stale => 0xff8e_8e93,
        "perimeter" => 0xffff_3b30,
        "zone" => 0xffff_cc00,
        "closure" => 0xffaf_52de,
        _ => 0xffff_ffff,
    };
    let mut remarks = format!("{EXERCISE} Drawn by {}.", agency_name(world, drawn.agency));
    remarks.extend(class.map(|class| format!(" Class: {class}.")));
    remarks.extend(is_stale.then_some(" STALE: the region that keeps it is not being heard from."));
    let link = |[lon, lat]: &[f64; 2]| format!("<link point=\"{lat:.7},{lon:.7}\"/>");
    let detail = format!(
        "{}<strokeColor value=\"{}\"/><strokeWeight value=\"3.0\"/><fillColor value=\"0\"/>\
         <contact callsign=\"{}\"/><remarks>{}</remarks><labels_on value=\"false\"/>",
        String::from_iter(path.iter().map(link)),
        argb.cast_signed(),
        escape(&*drawn.shape.name),
        escape(remarks)
    );
    event(uid, "u-d-f", now_us..now_us + REPEAT_US + STALE_US, (path[0], None), &detail)
}

pub fn deletion(uid: &str, now_us: i64) -> String {
    let detail = format!("<link uid=\"{uid}\" relation=\"none\" type=\"u-d-f\"/><__forcedelete/>");
    event(&format!("{uid}.erased"), "t-x-d-d", now_us..now_us + STALE_US, ([0.0; 2], None), &detail)
}
