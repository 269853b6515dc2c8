//! The tag of a TAK thing that the bridge cannot vouch for. It has no IO.
//!
//! A report gives a label only to a new entity, so each later change of the tag takes a command.

use baton_protocol::{Label, LabelError, LabelParts, Tags, Tick};

const TAG: &str = "unconfirmed";

/// Whether a thing is in doubt, and how far the world has been told.
#[derive(Default)]
pub struct Doubt {
    is_raised: bool,
    /// Its entity's tag may be wrong.
    is_due: bool,
    /// A command is under way. Another waits for it, since its entity's tag is not known until then.
    is_being_told: bool,
    /// The tick of the first reading that has been overtaken, of those for this change.
    first_read: Option<Tick>,
}

/// What became of a command that gave an entity its tags.
pub enum Told {
    Done,
    Failed,
    /// It has had no effect, since the entity may have been written after the reading of this tick.
    Overtaken(Tick),
}

impl Doubt {
    /// For a thing that may have an entity already, with or without the tag.
    pub fn unknown() -> Self {
        Self { is_due: true, ..Self::default() }
    }

    pub fn set(&mut self, is_raised: bool) {
        self.is_due |= is_raised != self.is_raised;
        self.is_raised = is_raised;
    }

    pub fn check_again(&mut self) {
        self.is_due = true;
    }

    pub fn is_being_told(&self) -> bool {
        self.is_being_told
    }

    pub fn awaits_telling(&self) -> bool {
        self.is_due && !self.is_being_told
    }

    /// The label for a new entity.
    pub fn label(&self, label: Label) -> Label {
        match marked(&label.tags, self.is_raised) {
            Ok(tags) if tags != label.tags => {
                LabelParts { tags, ..LabelParts::clone(&label) }.into()
            }
            _ => label,
        }
    }

    /// What an entity's tags must become, if they are wrong, and [`Retag::first_read`](crate::tagging::Retag).
    /// Call [`Self::on_told`] in that case.
    pub fn tell(&mut self, present: &Tags, is_all_in_doubt: bool) -> Option<(Tags, Option<Tick>)> {
        self.is_due = false;
        let tags = marked(present, self.is_raised || is_all_in_doubt).unwrap_or_else(|why| {
            tracing::warn!(%why, "no tag can be added");
            present.clone()
        });
        self.is_being_told = tags != *present;
        self.first_read.take_if(|_| !self.is_being_told);
        self.is_being_told.then_some((tags, self.first_read))
    }

    pub fn on_told(&mut self, told: Told) {
        self.is_being_told = false;
        self.is_due |= !matches!(told, Told::Done);
        self.first_read = match told {
            Told::Overtaken(read_at) => self.first_read.or(Some(read_at)),
            Told::Done | Told::Failed => None,
        };
    }
}

/// Tags that people have given it stay.
fn marked(given: &Tags, is_in_doubt: bool) -> Result<Tags, LabelError> {
    let others = given.iter().map(|tag| &**tag).filter(|tag| *tag != TAG);
    Tags::from_lists(others.chain(is_in_doubt.then_some(TAG)))
}
