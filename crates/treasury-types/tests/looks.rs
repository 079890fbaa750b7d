//! Makes `src/looks.bin` from Unicode's tables, in the libraries that `Cargo.toml` pins, and holds
//! `skeleton` to them. `BLESS=1` writes the file.
//!
//! Once a release has had that file, stored keys and nonces depend on it, so it must not change.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use caseless::Caseless;
use icu_properties::props::{Dash, GeneralCategory, QuotationMark, Script};
use icu_properties::{CodePointMapData, CodePointSetData};
use marrowgate_treasury_types::{check_label, skeleton};
use unicode_normalization::UnicodeNormalization;

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/src/looks.bin");
const LONGEST_RUN: usize = 128;

fn script(c: char) -> Script {
    CodePointMapData::<Script>::new().get(c)
}

fn category(c: char) -> GeneralCategory {
    CodePointMapData::<GeneralCategory>::new().get(c)
}

fn prototype(c: char) -> String {
    unicode_security::skeleton(&c.to_string()).collect()
}

fn folded(c: char) -> String {
    c.nfkd().default_case_fold().nfkd().collect()
}

fn letters(case: GeneralCategory) -> impl DoubleEndedIterator<Item = char> {
    ('A'..'\u{20000}').filter(move |&c| category(c) == case && c.nfkd().eq([c]))
}

/// The first Latin letter of this case with each prototype.
fn latin_letters(case: GeneralCategory) -> BTreeMap<String, char> {
    letters(case).rev().filter(|&c| script(c) == Script::Latin).map(|c| (prototype(c), c)).collect()
}

/// The Latin letter that a small letter looks like, or that its capital does. Only letters of one
/// case are compared, so `l` is neither `I` nor `1`.
fn latin_likeness(c: char) -> Option<char> {
    use GeneralCategory::{LowercaseLetter, UppercaseLetter};
    type Letters = LazyLock<BTreeMap<String, char>>;
    static CAPITALS: Letters =
        Letters::new(|| letters(UppercaseLetter).map(|c| (folded(c), c)).collect());
    static LATIN_CAPITALS: Letters = Letters::new(|| latin_letters(UppercaseLetter));
    static LATIN_SMALL: Letters = Letters::new(|| latin_letters(LowercaseLetter));
    if ![Script::Latin, Script::Greek, Script::Cyrillic].contains(&script(c)) || c <= 'ÿ' {
        return None;
    }
    let by_capital =
        CAPITALS.get(&c.to_string()).and_then(|&it| LATIN_CAPITALS.get(&prototype(it)));
    // Otherwise two letters of one alphabet would be one, as `σ` and `ο`, which both look like `o`.
    if matches!(c, 'α'..='ω' | 'а'..='я') {
        return by_capital.copied().filter(char::is_ascii);
    }
    let is_plainer =
        |twin: &char| script(c) != Script::Latin || folded(*twin).chars().all(|it| it < c);
    by_capital.into_iter().chain(LATIN_SMALL.get(&prototype(c))).copied().find(is_plainer)
}

/// The same, unless a basic letter of its own script has that likeness. An alphabet that adds a
/// letter keeps those, so it has both `ү` and `у`, or `ɣ` and `y`.
fn latin_twin(c: char) -> Option<char> {
    let twin = latin_likeness(c)?;
    let is_taken_by = |basics: RangeInclusive<char>| {
        let mut likenesses = basics.clone().filter_map(latin_likeness);
        !basics.contains(&c) && likenesses.any(|it| folded(it) == folded(twin))
    };
    let is_taken = match script(c) {
        Script::Cyrillic => is_taken_by('а'..='я'),
        Script::Greek => is_taken_by('α'..='ω'),
        // One with no capital of its own is a variant or a phonetic sign.
        _ => twin.is_ascii() && c.to_uppercase().any(|capital| capital != c && !capital.is_ascii()),
    };
    (!is_taken).then_some(twin)
}

/// What a mark of punctuation or a sign looks like, if that is a plain one.
fn plain_mark(c: char) -> Option<String> {
    use GeneralCategory as Is;
    let like = prototype(c);
    let is_sign = [Is::ModifierLetter, Is::ModifierSymbol, Is::MathSymbol, Is::OtherPunctuation]
        .contains(&category(c));
    let is_like = |mark| is_sign && !like.is_empty() && like.chars().all(|it| it == mark);
    if CodePointSetData::new::<QuotationMark>().contains(c) || is_like('\'') {
        Some("'".into())
    } else if CodePointSetData::new::<Dash>().contains(c) || is_like('-') {
        Some("-".into())
    } else {
        (!c.is_ascii() && "/:*".chars().any(is_like)).then_some(like)
    }
}

fn look(c: char) -> String {
    if let Some(mark) = plain_mark(c) {
        return mark;
    }
    let mut parts = folded(c);
    if parts == c.to_string() {
        return latin_twin(c).map_or(parts, look);
    }
    if parts.starts_with(|it| script(it) == Script::Greek) {
        parts.retain(|it| !('\u{300}'..='\u{344}').contains(&it));
    }
    parts.chars().map(look).collect::<String>().replace("i\u{307}", "i")
}

/// The characters that the file need not hold: those that `skeleton` knows itself, and second
/// encodings of ideographs, which no name may hold.
fn is_left_out(c: char) -> bool {
    let is_unseen = skeleton(&c.to_string()).is_empty();
    let is_second = script(c) == Script::Han && !c.nfc().eq([c]);
    c.is_ascii_alphanumeric() || ('가'..='힣').contains(&c) || is_unseen || is_second
}

fn packed() -> Vec<u8> {
    let all = ('\0'..'\u{20000}').map(|c| (c, if is_left_out(c) { c.into() } else { look(c) }));
    let all = Vec::from_iter(all);
    let mut runs = Vec::new();
    let mut rest = &all[..];
    while let Some((first, text)) = rest.first() {
        if *text == first.to_string() {
            rest = &rest[1..];
            continue;
        }
        let single = text.parse().ok().filter(|&it: &char| it < '\u{20000}');
        let reach = |rule: &dyn Fn(u32) -> Option<String>| {
            let follows = |(c, look): &&(char, String)| {
                rule(*c as u32 - *first as u32).as_ref() == Some(look)
            };
            rest.iter().take(LONGEST_RUN).take_while(follows).count()
        };
        let shifted = |by: u32| Some(char::from_u32(single? as u32 + by)?.to_string());
        let rules = [
            (reach(&|_| Some(text.clone())), None),
            (reach(&|index| shifted(index & !1)), single.map(|it| 1 << 23 | it as u32)),
            (reach(&shifted), single.map(u32::from)),
        ];
        let (count, shift) = rules.into_iter().max_by_key(|(count, _)| *count).unwrap();
        runs.push(((*first as u32) << 7 | (count as u32 - 1), shift.ok_or(text)));
        rest = &rest[count..];
    }
    // The longest first, so that the others are found in them.
    let mut wanted = Vec::from_iter(runs.iter().filter_map(|(_, look)| look.err()));
    wanted.sort_by_key(|text| std::cmp::Reverse(text.len()));
    let mut texts = String::new();
    for text in wanted {
        if !texts.contains(text) {
            texts += text;
        }
    }
    let mut bytes = u16::try_from(runs.len() * 6).unwrap().to_le_bytes().to_vec();
    for (key, look) in runs {
        let look =
            look.unwrap_or_else(|text| (text.len() << 17 | texts.find(text).unwrap()) as u32);
        bytes.extend([key, look].iter().flat_map(|it| it.to_le_bytes().into_iter().take(3)));
    }
    [bytes, texts.into_bytes()].concat()
}

#[test]
fn the_table_is_what_the_libraries_give() {
    let packed = packed();
    if std::env::var_os("BLESS").is_some() {
        std::fs::write(PATH, &packed).unwrap();
    }
    assert!(std::fs::read(PATH).unwrap() == packed, "looks.bin differs from Unicode's tables");
}

#[test]
fn every_character_looks_like_its_decomposition_its_folding_and_its_latin_twin() {
    let is_allowed = |c: &char| check_label(&format!("a{c}a")).is_ok();
    let differs = |&c: &char| {
        let own = skeleton(&c.to_string());
        // An accent that stands alone, as `´`, decomposes into a space with an accent.
        let is_plain = plain_mark(c).is_some() || category(c) == GeneralCategory::ModifierSymbol;
        let twins = [c.nfkd().collect(), c.nfd().collect(), folded(c)];
        let twins = twins.into_iter().filter(|_| !is_plain).chain([look(c)]);
        !own.is_empty() && twins.into_iter().any(|twin: String| skeleton(&twin) != own)
    };
    assert_eq!(String::from_iter(('\0'..=char::MAX).filter(is_allowed).filter(differs)), "");
}

#[test]
fn names_that_look_alike_have_one_skeleton() {
    for (one, twin) in [
        ("Fest „Mai“", "Fest \"Mai\""),
        ("ООО «Луч»", "OOO ''Луч''"),
        ("l’an ‹1›", "l´an `1'"),
        ("1ᵉʳ 4ᵗʰ ½", "1er 4th 1/2"),
        ("ZOЁ Її Ӑ ԚԜ Ә", "ZOË Ïï Ă QW Ə"),
        ("ｶﾞｽ ㍿ ㈱", "ガス 株式会社 (株)"),
        ("2027⸺Q1 ﹘", "2027-q1-"),
        ("배당", "\u{1107}\u{1162}\u{1103}\u{1161}\u{11BC}"),
        ("ậ", "â\u{323}"),
        ("ﻣﺎﻳﻮ", "مايو"),
    ] {
        assert_eq!(skeleton(one), skeleton(twin));
    }
}

#[test]
fn the_letters_of_an_alphabet_stay_apart() {
    for alphabet in [
        "abcdefghijklmnopqrstuvwxyz0123456789áàâäãåąæçćčďéèêëęěğíîïłñńňóôöõøőœřśšşťúùûüůűýźżžþð",
        "αβγδεζηθικλμνξοπρστυφχψω",
        "абвгґдђеёєжзиіїйјклљмнњопрстћуўфхцчџшщъыьэюяѓќѕ",
        "абвгдеёжзийклмнопрстуфхцчшщъыьэюяәғқңөұүһіҗҙҡҫӑӗӳ",
        "abdefghiklmnoprstuvwxyzɖɛƒɣŋɔʋɓɗƙƴəɩʊ",
        "աբգդեզէըթժիլխծկհձղճմյնշոչպջռսվտրցւփքօֆ",
        "אבגדהוזחטיכךלמםנןסעפףצץקרשת",
        "ابتثجحخدذرزسشصضطظعغفقكلمنهوي",
    ] {
        let mut seen = BTreeMap::new();
        for letter in alphabet.chars() {
            assert_eq!(seen.insert(skeleton(&letter.to_string()), letter), None, "{letter}");
        }
    }
}
