//! Prefetches the entities that a tick's commands are for, a run ahead of their execution.

use baton_protocol::{Command, Commands, Hashed};

use crate::population::{Population, WARM_RUN};

/// The commands whose entities have not been prefetched.
pub(super) struct Lookahead<'a> {
    rest_of_list: &'a [Command],
    later_lists: &'a [Hashed<Commands>],
    /// How many commands come before those.
    warm: usize,
}

impl<'a> Lookahead<'a> {
    pub fn over(lists: &'a [Hashed<Commands>]) -> Self {
        Self { rest_of_list: &[], later_lists: lists, warm: 0 }
    }

    /// Call it before each command.
    pub fn advance(&mut self, population: &Population) {
        if self.warm == 0 {
            let run = std::iter::from_fn(|| self.take()).take(WARM_RUN);
            population.warm_ids(run.filter_map(|it| Some(it.order.on_entity()?.0)));
            self.warm = WARM_RUN;
        }
        self.warm -= 1;
    }

    fn take(&mut self) -> Option<&'a Command> {
        if self.rest_of_list.is_empty() {
            self.rest_of_list = &self.later_lists.split_off_first()?.list;
        }
        self.rest_of_list.split_off_first()
    }
}
