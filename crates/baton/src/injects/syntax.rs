//! How the time and the command of a row are written.

use anyhow::{Context, Result, anyhow, bail, ensure};
use baton_protocol::Tick;
use serde::{Deserialize, Serialize};

use crate::parse::When;

const SINGLE: [char; 4] = ['\'', '‘', '’', '‚'];
const DOUBLE: [char; 4] = ['"', '“', '”', '„'];

/// A journal keeps the one that it began with, so that an upgrade changes no row's meaning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Syntax {
    /// As people type in a spreadsheet.
    #[default]
    Typed,
    /// As on the command line, where a bare number is a tick and every apostrophe is a quotation mark.
    Shell,
}

impl Syntax {
    /// That of a journal that names none.
    pub fn of_format_8() -> Self {
        Self::Shell
    }

    pub fn when(self, text: &str) -> Result<When> {
        let text = text.to_lowercase();
        if let Some(tick) = text.strip_prefix("tick") {
            return tick
                .trim()
                .parse()
                .map(When::Tick)
                .context("expected a tick, such as tick 930");
        }
        match text.parse() {
            Ok(When::Tick(tick)) if self == Self::Typed && tick != Tick(0) => bail!(
                "{text} has no unit: write hours, minutes and seconds since the start, such as \
                 01:30:00, or write tick {tick}"
            ),
            Ok(when) => Ok(when),
            Err(_) if text.replace('.', "").ends_with('m') && text.contains(':') => bail!(
                "{text} is a time of day, and this is the time since the start: format the cells \
                 as [h]:mm:ss"
            ),
            Err(problem) => Err(anyhow!("{problem}, such as tick 930")),
        }
    }

    /// Splits a command as a shell does, except that `#` begins no comment: that would drop the rest of
    /// `--attributes Engine #7 --to 9,9` unnoticed. No command can have a NUL, so that stands in for it.
    pub fn words(self, command: &str) -> Result<Vec<String>> {
        ensure!(!command.contains('\0'), "it has a NUL character");
        let command = &if self == Self::Typed { for_a_shell(command) } else { command.into() };
        let words =
            shlex::split(&command.replace('#', "\0")).context("a quotation mark is not closed")?;
        let mut words = Vec::from_iter(words.iter().map(|word| word.replace('\0', "#")));
        // A spreadsheet gives the first word a capital.
        words.iter_mut().take(1).for_each(|verb| verb.make_ascii_lowercase());
        Ok(words)
    }
}

/// Undoes what a spreadsheet makes of quotation marks, spaces and two hyphens, and protects the marks
/// that are inside a word, as in `O'Hill's` and `north\gate`, or that quote within a quotation.
fn for_a_shell(typed: &str) -> String {
    let (mut shell, mut chars) = (String::new(), typed.chars().peekable());
    // The marks that would close the open quotation, with the straight one first.
    let (mut closers, mut before) = (&[][..], ' ');
    // Where the text of that quotation begins in `shell`, and how many are open within it.
    let (mut opened_at, mut nested) = (0, 0);
    while let Some(c) = chars.next() {
        let after = chars.peek().copied().unwrap_or(' ');
        let is_in_word = after.is_alphanumeric() && (before.is_alphanumeric() || c == '\\');
        let begins_word = before.is_whitespace() || before == '=';
        let is_first = before.is_whitespace() || before == '(' || shell.len() == opened_at;
        let is_mark = closers.contains(&c) && !is_in_word;
        let opens_inner = is_mark && !"’”".contains(c) && is_first && after.is_alphanumeric();
        let is_inner = opens_inner || is_mark && nested > 0;
        if is_inner {
            nested += if opens_inner { 1 } else { -1 };
        }
        if closers.is_empty() {
            opened_at = shell.len() + 1;
        }
        match (closers.first(), c) {
            (Some('\''), '\'') if is_in_word || is_inner => shell += r"'\''",
            (_, '"') if is_inner => shell += "\\\"",
            _ if is_inner => shell.push(c),
            (Some('\''), '\\' | '"') | (Some('"'), '\'') => shell.push(c),
            (_, '\'' | '"' | '\\') if is_in_word => shell.extend(['\\', c]),
            (_, '\\') => shell.extend([c].into_iter().chain(chars.next())),
            (Some(&straight), _)
                if c == straight || closers.contains(&c) && after.is_whitespace() =>
            {
                shell.push(straight);
                closers = &[];
            }
            (None, '\'') => (closers, shell) = (&SINGLE[..1], shell + "'"),
            (None, '"') => (closers, shell) = (&DOUBLE[..1], shell + "\""),
            (None, '‘' | '‚') if begins_word => (closers, shell) = (&SINGLE, shell + "'"),
            (None, '“' | '„') if begins_word => (closers, shell) = (&DOUBLE, shell + "\""),
            (None, '–' | '—') if begins_word && after.is_ascii_alphabetic() => shell += "--",
            (None, _) if c.is_whitespace() => shell.push(' '),
            _ => shell.push(c),
        }
        before = c;
    }
    shell
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_keeps_the_marks_that_are_part_of_it() {
        for (typed, text) in [
            ("O'Hill's", "O'Hill's"),
            ("'O'Hill's ute'", "O'Hill's ute"),
            ("\"the boys' ute\"", "the boys' ute"),
            ("‘Ridge fire’", "Ridge fire"),
            ("‘O’Hill’s ute’", "O’Hill’s ute"),
            ("“O'Hill's ute”", "O'Hill's ute"),
            ("„Haus am See“", "Haus am See"),
            ("'He said “go” – now'", "He said “go” – now"),
            (r#""The "Ridge" fire""#, r#"The "Ridge" fire"#),
            (r#"""Ridge" fire""#, r#""Ridge" fire"#),
            ("'Unit ('Ridge') two'", "Unit ('Ridge') two"),
            ("“The “Ridge” fire”", "The “Ridge” fire"),
            ("‘Call ‘O’Hill’’", "Call ‘O’Hill’"),
            ("‘Class of ’99’", "Class of ’99"),
            ("boys’", "boys’"),
            (r"north\gate", r"north\gate"),
            ("#7", "#7"),
        ] {
            let words = Syntax::Typed.words(&format!("Set\u{a0}—x {typed} 9")).unwrap();
            assert_eq!(words, ["set", "--x", text, "9"], "{typed}");
        }
    }

    #[test]
    fn what_a_program_has_quoted_for_a_shell_is_read_as_it_was_meant() {
        for text in
            ["O'Hill's ute", "a\"b", r"a\b", r"a\", "'", "‘a b’ c", "$x `y`", "a\tb", "a'b\"c"]
        {
            let by_python = format!("'{}'", text.replace('\'', r#"'"'"'"#));
            for quoted in [by_python, shlex::try_quote(text).unwrap().into()] {
                assert_eq!(Syntax::Typed.words(&format!("x {quoted}")).unwrap(), ["x", text]);
            }
        }
    }
}
