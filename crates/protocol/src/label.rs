//! An entity's *label*: its name, type, priority and tags. No rule of a region depends on them.

mod priority;
mod text;

use std::{borrow::Cow, io, ops::Deref, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
pub use priority::Priority;
pub use text::{LabelError, Name, Tags, Term};

use crate::Entity;

/// What a label, and each of its tags, counts for in `held_bytes_max`, apart from their text.
const LABEL_BYTES: usize = 32;
const TAG_BYTES: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LabelParts {
    /// It need not be unique.
    pub name: Option<Name>,
    /// What it is, more exactly than its kind says, such as `ambulance`.
    pub r#type: Option<Term>,
    pub priority: Priority,
    pub tags: Tags,
}

static BLANK: LabelParts =
    LabelParts { name: None, r#type: None, priority: Priority::Normal, tags: Tags::NONE };

/// [`LabelParts`] behind one pointer, which copies share. A blank label allocates nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Label(Option<Arc<LabelParts>>);

impl Label {
    pub const BLANK: Self = Self(None);

    pub fn is_blank(&self) -> bool {
        self.0.is_none()
    }

    /// What it counts for in `held_bytes_max`.
    pub fn held_bytes(&self) -> u64 {
        self.0.as_deref().map_or(0, |LabelParts { name, r#type, priority: _, tags }| {
            let texts = [name.as_deref(), r#type.as_deref()].into_iter().flatten().map(str::len);
            let tags = tags.iter().map(|tag| TAG_BYTES + tag.len());
            (LABEL_BYTES + texts.chain(tags).sum::<usize>()) as u64
        })
    }

    /// Its name, or else the one that these attributes spell.
    pub fn name_or(&self, attributes: &[u8]) -> Option<Cow<'_, Name>> {
        let given = self.name.as_ref().map(Cow::Borrowed);
        given.or_else(|| Name::in_bytes(attributes).map(Cow::Owned))
    }
}

impl Entity {
    /// What it is shown as and found by: its label's name, or else its attributes if they are text.
    pub fn name(&self) -> Option<Cow<'_, Name>> {
        self.extras.label.name_or(&self.attributes)
    }
}

impl From<LabelParts> for Label {
    fn from(parts: LabelParts) -> Self {
        Self((parts != BLANK).then(|| Arc::new(parts)))
    }
}

impl Deref for Label {
    type Target = LabelParts;
    fn deref(&self) -> &LabelParts {
        self.0.as_deref().unwrap_or(&BLANK)
    }
}

/// A blank label takes no bytes. Whatever holds a label has a bit that says whether it is there.
impl Label {
    pub(crate) fn write(&self, writer: &mut impl io::Write) -> io::Result<()> {
        self.0.iter().try_for_each(|parts| parts.serialize(writer))
    }

    pub(crate) fn read(is_there: bool, reader: &mut impl io::Read) -> io::Result<Self> {
        if !is_there {
            return Ok(Self::BLANK);
        }
        // A value must have only one encoding.
        let label = Some(Self::from(LabelParts::deserialize_reader(reader)?));
        label.filter(|it| !it.is_blank()).ok_or_else(|| io::Error::other("a label is blank"))
    }
}

/// Each part that is given takes the place of the label's own. The others stay.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LabelChange {
    pub name: Option<Option<Name>>,
    pub r#type: Option<Option<Term>>,
    pub priority: Option<Priority>,
    pub tags: Option<Tags>,
}

impl LabelChange {
    pub fn applied_to(&self, label: &Label) -> Label {
        Label::from(LabelParts {
            name: self.name.as_ref().unwrap_or(&label.name).clone(),
            r#type: self.r#type.as_ref().unwrap_or(&label.r#type).clone(),
            priority: self.priority.unwrap_or(label.priority),
            tags: self.tags.as_ref().unwrap_or(&label.tags).clone(),
        })
    }
}
