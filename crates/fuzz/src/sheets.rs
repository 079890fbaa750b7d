//! Files that officers bring from a spreadsheet, or from one another.

use marrowgate_treasury::Due;
use marrowgate_treasury::bank::{
    Details, Entry, Format, Header, Instruction, Record, Reference, Returned,
};
use marrowgate_treasury::sheet::{Source, pairs, returns};
use marrowgate_types::{Address, Amount, Hash, encode};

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

pub(crate) fn bank_lists() -> Vec<Vec<u8>> {
    let details =
        "member;name;iban;bic\r\n7;\"Zo\u{eb}\";nl91 abna 0417 1643 00;ABNANL2A\r\n8;B;;\r\n";
    [details, "Returns\n\nreason,reference\nAC04,KTRBWM00000017W\n"].map(Vec::from).into()
}

/// Bank details and returns have no row that is made up, and every refusal can be printed.
pub(crate) fn check_bank_lists(bytes: &[u8]) -> bool {
    let (source, format) =
        (Source::of(bytes, None), Format::Pain001 { is_third_version: false, address: None });
    let details = Details::read(source, [None; 4], &format, 1)
        .inspect_err(|it| assert_ne!(it.to_string(), ""));
    let returns = returns::read(source, None).inspect_err(|it| assert_ne!(it.to_string(), ""));
    for returned in returns.iter().flatten() {
        assert!(
            matches!(returned, Returned::Row { reference, .. } if Reference::has_form(reference))
        );
    }
    details.is_ok() || returns.is_ok()
}

pub(crate) fn bank_records() -> Vec<Vec<u8>> {
    let format = Format::Pain001 { is_third_version: false, address: None };
    let account = format.account("A", "NL91ABNA0417164300", "").expect("it is sound");
    let (currency, payer, [zero, paid]) =
        ("EUR".into(), account.clone(), [Amount::ZERO, Amount(10_000)]);
    let instruction = Instruction {
        format,
        payer,
        currency,
        decimals: 6,
        day: None,
        most_rows: 9,
        most_total: None,
    };
    let (id, amount, due) = (String::from("d"), Amount(20_000), Due::Listed);
    let header = Header {
        salt: [1; 32],
        id: id.clone(),
        amount,
        due,
        revision: 1,
        request: [2; 32],
        made_ms: 3,
        instruction,
    };
    let entry = |byte, account| {
        let (address, id, note) = (Address([byte; 32]), id.clone(), id.clone());
        Entry { address, number: 1, id, paid, withheld: zero, retained: zero, note, account }
    };
    vec![encode(&(b"marrowgate bank1", header, entry(1, None), entry(2, Some(account))))]
}

/// Whoever has sealed a record, its rows rise and come to at most its amount.
pub(crate) fn check_bank_records(bytes: &[u8]) -> bool {
    let file = tempfile::NamedTempFile::new().expect("there is a folder for it");
    std::fs::write(&file, bytes).expect("there is room");
    let Ok(record) = Record::open(file.path(), Hash::of(bytes).0) else { return false };
    let Ok(entries) = record.entries().collect::<Result<Vec<_>, _>>() else { return false };
    assert!(entries.is_sorted_by(|one, other| one.address < other.address));
    assert!(
        entries.iter().map(|it| it.paid + it.withheld + it.retained).sum::<Amount>()
            <= record.header().amount
    );
    true
}
