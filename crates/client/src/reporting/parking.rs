//! Where a key's wishes wait to hear from their caller, so that they hold up no other writer's.
//!
//! All of one writer's wait together, with any that come meanwhile, so they keep their order. They also wait for
//! that writer's later commands to move or end the entity, which supersede their reports if they apply.

use baton_protocol::{CommandId, WriterId};

use super::{
    batches::{Batches, Ending, RowId},
    wishes::Wish,
};
use crate::{Heard, Ticket};

struct Group {
    /// They wait until this row's caller has been heard from since that moment, or its batch has ended.
    until: (RowId, Heard),
    wishes: Vec<Wish>,
}

/// An open command that has come while its writer had wishes for its entity.
pub(super) struct Follower {
    pub command: CommandId,
    pub writer: WriterId,
    /// The last batch that came before it.
    pub after: Ticket,
}

#[derive(Default)]
pub(super) struct Parking {
    groups: Vec<Group>,
    pub followers: Vec<Follower>,
}

impl Group {
    fn writer(&self) -> Option<WriterId> {
        self.wishes.first()?.writer()
    }
}

impl Parking {
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty() && self.followers.is_empty()
    }

    pub fn has_wishes(&self) -> bool {
        !self.groups.is_empty()
    }

    pub fn on_applied(&mut self, command: CommandId, batches: &mut Batches) {
        let Some(at) = self.followers.iter().position(|it| it.command == command) else { return };
        let Follower { writer, after, .. } = self.followers.remove(at);
        for group in self.groups.iter_mut().filter(|it| it.writer() == Some(writer)) {
            let is_passed =
                |it: &mut Wish| it.row.batch <= after && it.statement.report().is_some();
            group
                .wishes
                .extract_if(.., is_passed)
                .for_each(|it| batches.end(it.row, Ending::Superseded));
        }
        self.groups.retain(|it| !it.wishes.is_empty());
    }

    pub fn add(&mut self, until: (RowId, Heard), wishes: Vec<Wish>) {
        self.groups.push(Group { until, wishes });
    }

    /// Gives a new wish back, unless it must wait behind its writer's others.
    pub fn admit(&mut self, wish: Wish) -> Option<Wish> {
        let Some(group) = self.groups.iter_mut().find(|it| it.writer() == wish.writer()) else {
            return Some(wish);
        };
        group.wishes.push(wish);
        None
    }

    /// Those that need wait no longer, or else all.
    pub fn take(&mut self, batches: &Batches, takes_all: bool) -> Vec<Wish> {
        let is_due = |group: &mut Group| {
            let (row, moment) = group.until;
            let is_followed = self.followers.iter().any(|it| Some(it.writer) == group.writer());
            takes_all
                || (!is_followed && batches.caller(row).is_none_or(|it| it.is_heard_since(moment)))
        };
        let due = self.groups.extract_if(.., is_due).flat_map(|it| it.wishes);
        due.filter(|it| batches.is_open(it.row)).collect()
    }
}
