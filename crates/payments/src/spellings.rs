//! The other ways in which a name may have been written.
//!
//! Release 0.2.0 left nothing of a payment's name but a hash, so a twin that it paid can only be found by
//! guessing. There are 2 to the length, and these are the likeliest. No name of that kind is paid any
//! more, so this list is complete and never grows.

/// Each costs a read before a new name is paid.
const MOST: usize = 200;

/// Something that may stand in place of the start of a text.
struct Variant {
    text: &'static str,
    replaced_bytes: usize,
    /// How unusual it is.
    oddness: u8,
}

/// What one search varies.
#[derive(Clone, Copy)]
struct Search {
    /// Plain letters, each with one that capitals lose.
    letters: &'static [(&'static str, &'static str)],
    adds_spaces: bool,
}

const AS_SPACED: Search = Search { letters: &[("ss", "ß"), ("σ", "ς")], adds_spaces: false };
const RESPACED: Search = Search { adds_spaces: true, ..AS_SPACED };
/// The letter is so common that it would use up the others' guesses.
const TURKISH: Search = Search { letters: &[("i", "ı")], adds_spaces: false };

/// `name` with `ß`, a final sigma or `ı`, and in other spacings.
pub(crate) fn spellings(name: &str) -> Vec<String> {
    let bare = name.replace(' ', "");
    [likeliest(name, AS_SPACED), likeliest(name, TURKISH), likeliest(&bare, RESPACED)].concat()
}

/// The spellings of `text`, of which the more usual come first.
fn likeliest(text: &str, search: Search) -> Vec<String> {
    let mut all = Vec::new();
    for oddness in 0..=8 {
        spell("", text, oddness, search, &mut all);
    }
    all
}

/// Adds `done` with each spelling of `rest` that has exactly this `oddness`.
fn spell(done: &str, rest: &str, oddness: u8, search: Search, all: &mut Vec<String>) {
    if oddness == 0 {
        return all.extend((all.len() < MOST).then(|| format!("{done}{rest}")));
    }
    for (at, _) in rest.char_indices() {
        let (before, after) = (format!("{done}{}", &rest[..at]), &rest[at..]);
        for it in variants(before.chars().next_back().filter(|_| search.adds_spaces), after, search)
        {
            if it.oddness <= oddness && all.len() < MOST {
                let done = format!("{before}{}", it.text);
                spell(&done, &after[it.replaced_bytes..], oddness - it.oddness, search, all);
            }
        }
    }
}

/// The variants of the start of `rest`, with a space only if it follows a `last`.
fn variants(last: Option<char>, rest: &str, search: Search) -> impl Iterator<Item = Variant> {
    let kind = |c: char| (c.is_alphabetic(), c.is_numeric());
    let gap =
        last.filter(|&last| last != ' ').zip(rest.chars().next()).map(|(last, next)| Variant {
            text: " ",
            replaced_bytes: 0,
            oddness: if kind(last) == kind(next) { 2 } else { 1 },
        });
    let letters = search.letters.iter().filter(move |(plain, _)| rest.starts_with(plain));
    letters
        .map(|&(plain, text)| Variant { text, replaced_bytes: plain.len(), oddness: 1 })
        .chain(gap)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_usual_spellings_are_among_a_bounded_number() {
        for (bare, written) in [
            ("2027q1", "2027 q 1"),
            ("2027-q1", "2027 - q1"),
            ("rentmarch2027", "rent march 2027"),
            ("rentformarch", "rent for march"),
            ("strasse1", "straße 1"),
            ("kasim 2027", "kasım 2027"),
            ("aralik kirasi", "aralık kirası"),
            ("miσθoσ", "miσθoς"),
        ] {
            assert!(spellings(bare).contains(&written.into()), "{written}");
        }
        assert_eq!(likeliest("ab", RESPACED), ["ab", "a b"]);
        assert_eq!(likeliest(&"a1".repeat(32), RESPACED).len(), MOST);
    }
}
