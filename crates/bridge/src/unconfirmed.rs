//! The tag of a TAK thing that the bridge cannot vouch for. It has no IO.
//!
//! A report gives a label only to a new entity, so each later change of the tag takes a command.

use baton_protocol::{Label, LabelError, LabelParts, Tags};

const TAG: &str = "unconfirmed";

/// Whether a thing is in doubt, and how far the world has been told.
#[derive(Default)]
pub struct Doubt {
    is_raised: bool,
    /// Its entity's tag may be wrong.
    is_due: bool,
    /// A command is under way. Another waits for it, since its entity's tag is not known until then.
    is_being_told: bool,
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

    pub fn awaits_telling(&self) -> bool {
        self.is_due && !self.is_being_told
    }

    /// The label for a new entity.
    pub fn label(&self, label: Label) -> Label {
        match self.tags(&label.tags) {
            Ok(tags) if tags != label.tags => {
                LabelParts { tags, ..LabelParts::clone(&label) }.into()
            }
            _ => label,
        }
    }

    /// What an entity's tags must become, if they are wrong. Call [`Self::on_told`] in that case.
    pub fn tell(&mut self, present: &Tags) -> Option<Tags> {
        self.is_due = false;
        let tags =
            self.tags(present).inspect_err(|why| tracing::warn!(%why, "no tag can be added"));
        tags.ok().filter(|tags| tags != present).inspect(|_| self.is_being_told = true)
    }

    pub fn on_told(&mut self, has_succeeded: bool) {
        self.is_being_told = false;
        self.is_due |= !has_succeeded;
    }

    /// Tags that people have given it stay.
    fn tags(&self, present: &Tags) -> Result<Tags, LabelError> {
        let others = present.iter().map(|tag| &**tag).filter(|tag| *tag != TAG);
        Tags::from_lists(others.chain(self.is_raised.then_some(TAG)))
    }
}
