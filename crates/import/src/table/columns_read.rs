//! Which of a file's columns were used, and which were not.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    path::{Path, PathBuf},
};

const SHOWN_MAX: usize = 60;

#[derive(Debug)]
pub struct ColumnsRead {
    path: PathBuf,
    /// By its name in the file, what each column was read as.
    used: BTreeMap<String, &'static str>,
    unused: BTreeSet<String>,
    /// What each row above the header has in the layout's first column. They were taken for titles.
    pub above: Vec<String>,
    /// A workbook's other sheets that are visible and not empty.
    pub(super) unread_sheets: Vec<String>,
    /// What else of the file is not kept.
    pub(crate) caveat: Option<String>,
}

impl ColumnsRead {
    pub(super) fn new(path: &Path) -> Self {
        Self {
            path: path.into(),
            used: BTreeMap::new(),
            unused: BTreeSet::new(),
            above: Vec::new(),
            unread_sheets: Vec::new(),
            caveat: None,
        }
    }

    pub(super) fn add_used(&mut self, name: &str, column: &'static str) {
        self.used.insert(name.into(), column);
    }

    pub(super) fn add_unused(&mut self, name: &str) {
        self.unused.extend((!name.is_empty()).then(|| name.into()));
    }
}

impl fmt::Display for ColumnsRead {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let used = self.used.iter().map(|(name, column)| match name.eq_ignore_ascii_case(column) {
            true => name.clone(),
            false => format!("{name} (as {column})"),
        });
        let unused = self.unused.iter().filter(|name| !self.used.contains_key(*name)).cloned();
        let (used, unused) = (listed(used), listed(unused));
        write!(f, "{}: columns used: {used}; not used: {unused}", self.path.display())?;
        if !self.unread_sheets.is_empty() {
            write!(
                f,
                "; sheets not read, since they lack the columns: {}",
                listed(self.unread_sheets.iter().cloned())
            )?;
        }
        self.caveat.iter().try_for_each(|caveat| write!(f, "; {caveat}"))
    }
}

fn listed(mut names: impl Iterator<Item = String>) -> String {
    let shown = Vec::from_iter(names.by_ref().take(SHOWN_MAX)).join(", ");
    match names.count() {
        _ if shown.is_empty() => "none".into(),
        0 => shown.replace(char::is_control, " "),
        more => format!("{} and {more} more", shown.replace(char::is_control, " ")),
    }
}
