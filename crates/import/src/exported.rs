//! What becomes of an export that is loaded again. It has a row for each entity and tick, and no plans.

use std::{collections::HashSet, fmt};

use crate::Row;

#[derive(Default)]
pub struct Exported {
    entities: HashSet<String>,
    moving: usize,
    aboard: usize,
    keyed: usize,
}

impl Exported {
    /// Does nothing with a row of any other file.
    pub fn add(&mut self, row: &Row) -> Result<(), String> {
        if !["tick", "entity", "exercise_s"].iter().all(|column| row.has(column)) {
            return Ok(());
        }
        let entity = row.peek("entity");
        if !self.entities.insert(entity.clone()) {
            return Err(format!(
                "this export has entity {entity} more than once: export one tick, with --from and --to"
            ));
        }
        let moves = |column| row.peek(column).parse().is_ok_and(|it: f64| it != 0.0);
        self.moving += usize::from(!row.has("speed_mps") && (moves("vx_mps") || moves("vy_mps")));
        self.aboard += usize::from(row.has("aboard"));
        self.keyed += usize::from(row.has("key"));
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.entities.is_empty()
    }
}

impl fmt::Display for Exported {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { moving, aboard, keyed, .. } = self;
        write!(
            f,
            "it is an export, so its entities get new ids: {moving} that moved will stand, {aboard} \
             riders are set down, and {keyed} lose their keys. `baton branch` keeps all of that"
        )
    }
}
