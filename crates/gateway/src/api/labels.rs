//! From the names, types, priorities and tags that a user wrote. Each error names its field.

use std::str::FromStr;

use baton_client::LabelFilter;
use baton_protocol::{Label, LabelChange, LabelError, LabelParts, Name, Priority, Tags, Term};

use crate::{
    api,
    error::{Error, Result},
};

/// Each entity is compared with each value of a filter.
const FILTER_VALUES_MAX: usize = 64;

impl From<Priority> for api::Priority {
    fn from(priority: Priority) -> Self {
        match priority {
            Priority::Low => Self::Low,
            Priority::Normal => Self::Normal,
            Priority::High => Self::High,
            Priority::Critical => Self::Critical,
        }
    }
}

/// JSON leaves this priority out.
pub fn is_normal(number: &i32) -> bool {
    *number == api::Priority::Normal as i32
}

pub fn label(name: &str, r#type: &str, priority: i32, tags: &[String]) -> Result<Label> {
    Ok(Label::from(LabelParts {
        name: Name::unless_blank(name).map_err(under("name"))?,
        r#type: Term::unless_blank(r#type).map_err(under("type"))?,
        priority: read_priority("priority", priority)?.unwrap_or_default(),
        tags: read_tags(tags)?,
    }))
}

pub fn change(given: &api::Label) -> Result<LabelChange> {
    let (name, r#type) = (given.name.as_deref(), given.r#type.as_deref());
    let change = LabelChange {
        name: name.map(Name::unless_blank).transpose().map_err(under("name"))?,
        r#type: r#type.map(Term::unless_blank).transpose().map_err(under("type"))?,
        priority: read_priority("priority", given.priority)?,
        tags: given.tags.as_ref().map(|list| read_tags(&list.tags)).transpose()?,
    };
    if change == LabelChange::default() {
        return Err(Error::invalid("name: give it, or a type, a priority or tags"));
    }
    Ok(change)
}

pub fn filter(given: &api::Filter) -> Result<LabelFilter> {
    Ok(LabelFilter {
        names: values("names", &given.names)?,
        search: Name::unless_blank(&given.search).map_err(under("search"))?,
        types: values("types", &given.types)?,
        tags: values("tags", &given.tags)?,
        min_priority: read_priority("min_priority", given.min_priority)?,
    })
}

pub fn values<T: FromStr<Err = LabelError>>(field: &str, texts: &[String]) -> Result<Vec<T>> {
    if texts.len() > FILTER_VALUES_MAX {
        return Err(Error::invalid(format!("{field}: give at most {FILTER_VALUES_MAX}")));
    }
    texts.iter().map(|text| text.parse().map_err(under(field))).collect()
}

fn read_tags(lists: &[String]) -> Result<Tags> {
    Tags::from_lists(lists.iter().map(String::as_str)).map_err(under("tags"))
}

fn read_priority(field: &str, number: i32) -> Result<Option<Priority>> {
    match Priority::ALL.into_iter().find(|it| api::Priority::from(*it) as i32 == number) {
        None if number != api::Priority::Unspecified as i32 => {
            Err(under(field)(LabelError::NoSuchPriority))
        }
        found => Ok(found),
    }
}

pub fn under(field: &str) -> impl Fn(LabelError) -> Error {
    move |why| Error::invalid(format!("{field}: {why}"))
}
