//! When two texts are one name, whatever their letter case and however they were typed.

use unicase::UniCase;
use unicode_normalization::UnicodeNormalization;

/// The same for texts that differ only in letter case, in how an accent is encoded, or in whether an
/// apostrophe is curly. It is for keys. To choose by a text, use [`is_same_text`].
pub fn folded(text: &str) -> String {
    let plain = String::from_iter(text.nfd()).replace(['‘', '’'], "'");
    UniCase::new(plain).to_folded_case().nfc().collect()
}

/// Whether they are the same when [`folded`], but for Turkish capitals: `I` also stands for `ı`, and `İ`
/// for `i`. No folding can say that, since `KIR` matches both `kir` and `kır`, which are two words.
pub fn is_same_text(one: &str, other: &str) -> bool {
    match (one.is_ascii(), other.is_ascii()) {
        (true, true) => one.eq_ignore_ascii_case(other),
        // A search reads every name in the world, and most differ before their first accent.
        _ => !differ_in_ascii(one, other) && are_same_letters(&letters(one), &letters(other)),
    }
}

/// Whether a part of the text is the same as this, which is not empty.
pub(crate) fn has_part(text: &str, part: &str) -> bool {
    // Most names need no folded copy.
    if text.is_ascii() && part.is_ascii() {
        let mut windows = text.as_bytes().windows(part.len());
        return windows.any(|window| window.eq_ignore_ascii_case(part.as_bytes()));
    }
    let part = letters(part);
    letters(text).windows(part.len()).any(|window| are_same_letters(window, &part))
}

fn differ_in_ascii(one: &str, other: &str) -> bool {
    let mut pairs =
        one.bytes().zip(other.bytes()).take_while(|(a, b)| a.is_ascii() && b.is_ascii());
    pairs.any(|(a, b)| !a.eq_ignore_ascii_case(&b))
}

/// The folded letters, but `I` and `İ` stay capitals.
fn letters(text: &str) -> Vec<char> {
    let pieces = Vec::from_iter(String::from_iter(text.nfc()).split('I').map(folded));
    pieces.join("I").replace("i\u{307}", "İ").chars().collect()
}

fn are_same_letters(one: &[char], other: &[char]) -> bool {
    let is_capital_of = |capital, small| matches!((capital, small), ('I', 'i' | 'ı') | ('İ', 'i'));
    let is_same = |(&a, &b): (&char, &char)| a == b || is_capital_of(a, b) || is_capital_of(b, a);
    one.len() == other.len() && one.iter().zip(other).all(is_same)
}

#[cfg(test)]
mod tests {
    use baton_protocol::NameKey;

    use super::*;

    /// A key is made a character at a time, and so are folding and decomposing. If newer tables fail this, a
    /// search must also ask for the keys of the spellings that they have made alike.
    #[test]
    fn names_that_match_have_one_key_in_a_regions_index() {
        for c in '\0'..=char::MAX {
            let text = format!("a{c}b");
            let spellings = [folded(&text), text.nfd().collect(), text.nfc().collect()];
            assert_eq!(spellings.map(|it| NameKey::of(&it)), [NameKey::of(&text); 3], "{c:?}");
        }
        for [one, other] in [["IŞIK", "ışık"], ["İTFAİYE", "itfaiye"], ["Straße", "STRASSE"]]
        {
            assert!(is_same_text(one, other));
            assert_eq!(NameKey::of(one), NameKey::of(other));
        }
    }
}
