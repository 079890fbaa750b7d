//! Files that officers bring from a spreadsheet.

use marrowgate_treasury::sheet::pairs;
use marrowgate_types::Address;

pub(crate) fn pairs() -> Vec<Vec<u8>> {
    let address = Address([7; 32]);
    let text = format!("member,new\n1001,2001\n\"M\u{fc}ller, A\",{address}\n");
    let wide = [0xfeff].into_iter().chain(text.encode_utf16()).flat_map(u16::to_le_bytes).collect();
    let others = ["\u{feff}note;New;Member\r\nx;b;a\r\n\r\n;d;c\r\n", "member\tnew\n007\tA-7\n"];
    [text.into_bytes(), wide].into_iter().chain(others.map(Vec::from)).collect()
}

/// No pair is made up or empty, and every refusal can be printed.
pub(crate) fn check_pairs(bytes: &[u8]) -> bool {
    let read = pairs::read(bytes).inspect_err(|error| assert_ne!(error.to_string(), ""));
    let Ok(pairs) = read else { return false };
    let line_ends = bytes.iter().filter(|it| b"\r\n".contains(it)).count();
    assert!((1..=line_ends).contains(&pairs.len()), "{pairs:?}");
    assert!(pairs.as_flattened().iter().all(|it| !it.trim().is_empty()), "{pairs:?}");
    true
}
