use std::process::Command;

use super::*;

fn payer() -> Account {
    Account {
        name: "Valley Co-op & Sons".into(),
        number: "1234567890".into(),
        bank: "091000019".into(),
    }
}

/// The file in this `place`, with so many payments of the greatest size that fits, by turns to two accounts.
fn file(place: u64, count: u64) -> String {
    let accounts = [
        account("Zoë Müller-Lüdenscheidt the Third", "0001 2345-6789", "021000021 Checking")
            .unwrap(),
        account("Ben", &"9".repeat(17), "322271627 s").unwrap(),
    ];
    let (cents, first) = (MAX_CENTS.min(MAX_FILE_CENTS / u128::from(count)), place * 8_999_999);
    let payment = |row: u64| Payment {
        reference: format!("MDQPXZH{:08}", row + 1),
        cents,
        to: &accounts[row as usize % 2],
    };
    let (id, day, mut out) = ("MDQPXZH-001".into(), Some("2027-05-31"), Vec::new());
    let heading = Heading {
        id,
        places: [place, first],
        made_ms: 1_811_548_740_000,
        day,
        purpose: "Dividend",
    };
    Origin { payer: &payer(), sender: "091000019" }
        .write(&heading, (0..count).map(payment), &mut out)
        .unwrap();
    String::from_utf8(out).unwrap()
}

#[test]
fn each_value_is_in_its_field() {
    let text = file(0, 2);
    let lines = Vec::from_iter(text.lines().map(str::trim_end));
    assert_eq!(
        lines[..6],
        [
            "101 091000019 0910000192705282359A094101                       VALLEY CO-OP + SONS",
            "5220VALLEY CO-OP + SMDQPXZH-001         1234567890PPDDIVIDEND        270531   1091000010000001",
            "622021000021000123456789     9999999999MDQPXZH00000001ZOE MULLER-LUDENSCHEID  0091000010000001",
            "632322271627999999999999999999999999999MDQPXZH00000002BEN                     0091000010000002",
            "822000000200343271640000000000000199999999981234567890                         091000010000001",
            "9000001000001000000020034327164000000000000019999999998",
        ]
    );
    assert_eq!(lines[6..], ["9".repeat(94).as_str(); 4]);
}

#[test]
fn no_two_files_of_a_payout_have_one_day_minute_and_modifier() {
    let names = (0..200).map(|place| file(place, 1)[23..34].to_owned());
    assert_eq!(std::collections::BTreeSet::from_iter(names).len(), 200);
}

#[test]
fn details_that_a_bank_would_refuse_or_a_spreadsheet_has_spoilt_are_refused() {
    for (number, bank, why) in [
        ("1.23457E+11", "021000021 checking", BadAccount::Number),
        ("XXXX1234", "021000021 checking", BadAccount::Number),
        ("000000", "021000021 checking", BadAccount::Number),
        (&"1".repeat(18), "021000021 checking", BadAccount::Number),
        ("123456", "21000021 checking", BadAccount::Routing),
        ("123456", "021000022 checking", BadAccount::Routing),
        ("123456", "500000005 checking", BadAccount::Routing),
        ("123456", "0\u{e9}100002 checking", BadAccount::Routing),
        ("123456", "021000021 ", BadAccount::Kind),
        ("123456", "021000021 loan", BadAccount::Kind),
    ] {
        assert_eq!(account("Ada", number, bank), Err(why), "{number} {bank}");
    }
    let to = |name| account(name, "123456", "021000021 c").unwrap();
    assert_eq!(
        check_payment("a".into(), MAX_CENTS + 1, &to("Ada")),
        Err(Unfit::TooLarge("a".into()))
    );
    assert!(matches!(check_payment("a".into(), 1, &to("語")), Err(Unfit::Unspellable(_))));
    let origin = |payer: Account, sender| Origin { payer: &payer, sender }.check();
    assert_eq!(origin(payer(), "1234567890"), Ok(()));
    assert_eq!(origin(payer(), "12345"), Err(Unfit::BadCompanyId));
    assert_eq!(
        origin(Account { bank: "091000018".into(), ..payer() }, "1234567890"),
        Err(Unfit::BadRouting)
    );
}

#[test]
#[ignore = "needs the Python package achkit: see docs/internals/testing.md"]
fn achkit_accepts_the_files_and_refuses_planted_faults() {
    let is_valid = |text: &str| {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        let script = "import achkit, sys; print(achkit.validate(open(sys.argv[1]).read())['ok'])";
        let output =
            Command::new("python3").args(["-c", script]).arg(file.path()).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        output.stdout.starts_with(b"True")
    };
    for (place, count) in [(0, 1), (0, 6), (37, 7), (1, 20_000)] {
        assert!(is_valid(&file(place, count)), "{count} payments");
    }
    let good = file(0, 3);
    // An amount, a check digit, the batch's count and hash, and the file's count and total.
    for (line, place) in [(2, 38), (2, 11), (5, 9), (5, 19), (6, 20), (6, 54)] {
        let (at, mut bad) = (line * (LINE_BYTES + 2) + place, good.clone());
        bad.replace_range(at..=at, if &good[at..=at] == "4" { "5" } else { "4" });
        assert!(!is_valid(&bad), "line {line}, place {place}");
    }
    assert!(!is_valid(&good.replacen("BEN ", "BEN", 1)));
}
