//! Sheets as spreadsheets save them give the clean sheet's members, or a message with the cause.

use std::collections::BTreeSet;
use std::io::{self, Cursor, Write};

use marrowgate_treasury::sheet::{
    BadNumber, BadRow, Flaw, Mistake, Options, SheetErrors, Suspect, TableError,
};
use marrowgate_treasury::{Dividend, Member, Row, Totals, UNSTATED, check_name, share_of};
use marrowgate_types::{Address, Amount, ParseAddressError};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rust_xlsxwriter::{Format, Formula, Workbook, Worksheet};

/// Replaces `@1` to `@3` by addresses.
fn sheet(template: &str) -> String {
    (1..=3).fold(template.into(), |text: String, n| {
        text.replace(&format!("@{n}"), &Address([n; 32]).to_string())
    })
}

fn clean() -> Vec<Member> {
    vec![
        Member { id: "007".into(), address: Address([1; 32]), shares: 12 },
        Member { id: "Zo\u{eb}".into(), address: Address([2; 32]), shares: 1_234_567 },
    ]
}

fn stating(members: u64, shares: u128) -> Options {
    Options { stated: Totals { members, shares }, ..Options::default() }
}

/// The options with the true totals of these `members`.
fn counting(members: &[Member]) -> Options {
    stating(members.len() as u64, members.iter().map(|it| u128::from(it.shares)).sum())
}

fn read_with(bytes: &[u8], options: &Options) -> Result<Vec<Member>, SheetErrors> {
    marrowgate_treasury::sheet::read(bytes, options, &[]).map(|it| it.iter().collect())
}

/// Reads a sheet that should be the [`clean`] one.
fn read(bytes: &[u8]) -> Result<Vec<Member>, SheetErrors> {
    read_with(bytes, &counting(&clean()))
}

fn read_stating(bytes: &[u8], members: u64, shares: u128) -> Result<Vec<Member>, SheetErrors> {
    read_with(bytes, &stating(members, shares))
}

fn mistakes(bytes: &[u8]) -> Vec<(usize, Mistake)> {
    match read(bytes) {
        Err(SheetErrors::BadRows(rows)) => {
            rows.into_iter().map(|BadRow { line, mistake }| (line, mistake)).collect()
        }
        other => panic!("expected bad rows, got {other:?}"),
    }
}

fn suspects(bytes: &[u8], members: u64, shares: u128) -> Vec<(usize, Suspect)> {
    match read_stating(bytes, members, shares) {
        Err(SheetErrors::WrongCounts { suspects, .. }) => suspects.iter().cloned().collect(),
        other => panic!("expected wrong counts, got {other:?}"),
    }
}

/// The shares that are loaded with these totals.
fn shares_stating(template: &str, members: u64, shares: u128) -> Option<Vec<u64>> {
    let members = read_stating(sheet(template).as_bytes(), members, shares).ok()?;
    Some(members.iter().map(|member| member.shares).collect())
}

/// The lines that the refusal names, given the totals of the shares that are `meant`. None if just those load.
#[track_caller]
fn blamed(template: &str, meant: &[u64]) -> Option<Vec<usize>> {
    let sum = meant.iter().sum::<u64>().into();
    let lines = match read_stating(sheet(template).as_bytes(), meant.len() as u64, sum) {
        Ok(members) => {
            assert_eq!(Vec::from_iter(members.iter().map(|it| it.shares)), meant, "{template}");
            return None;
        }
        Err(SheetErrors::BadRows(rows)) => BTreeSet::from_iter(rows.iter().map(|it| it.line)),
        Err(SheetErrors::WrongCounts { suspects, .. }) => suspects.iter().map(|it| it.0).collect(),
        Err(other) => panic!("{other}"),
    };
    Some(Vec::from_iter(lines))
}

/// The members that load once the lines are skipped that the refusal advises.
fn read_as_advised(bytes: &[u8], options: &Options) -> Result<Vec<Member>, SheetErrors> {
    let refusal = read_with(bytes, options).unwrap_err().to_string();
    let (_, lines) = refusal.split_once("add --skip-rows ").unwrap_or_else(|| panic!("{refusal}"));
    read_with(bytes, &skipping(lines, options))
}

fn skipping(lines: &str, options: &Options) -> Options {
    Options { skipped: lines.split(',').map(|it| it.parse().unwrap()).collect(), ..options.clone() }
}

#[test]
fn every_way_of_saving_a_sheet_gives_the_same_members() {
    for template in [
        "member,address,shares\n007,@1,12\nZo\u{eb},@2,1234567\n",
        "\u{feff}member,address,shares\r\n007,@1,12\r\nZo\u{eb},@2,1234567",
        "member,address,shares\r007,@1,12\rZoe\u{308},@2,1234567\r",
        "sep=;\nShares;Name;MEMBER;Address\n12,00;A, B;007;@1\n1.234.567;\"C\nD\";Zo\u{eb};@2\n;;;\n",
        "Members, 2027\t\t\n\n member \taddress\tshares\n\n 007\t@1\u{a0}\t12\nZo\u{eb}\t@2\t1 234 567\n",
        "member, \"address\", shares,\n007, \"@1\", 12.0,\nZo\u{eb},@2,\"1,234,567.00\",,\n",
        "member,address,shares\n007,@1,1.2E+01\nZo\u{eb},@2,1.2345670000e+06\n",
        "member,address,shares\n007,@1,12\nmember,address,shares\nZo\u{eb},@2,1'234'567\n",
        "Treasury,@3\nMember No.,Wallet,Shares held,Shares %\n=\"007\",@1,12,0\nZo\u{eb},@2,1234567,100\n",
        "member,name,address,shares\n007,\"Al\" B,@1,\"12\" \nZo\u{eb},\"\"\"Z\"\"\",@2,1234567\n",
        "member,address,shares\n---,---,---\n007,@1,\u{ff11}\u{ff12}\nZo\u{eb},@2,1234567\n\u{1a}",
        "member,address,shares\n007,@1,12\n,,\n \n\"\",\"\"\nZo\u{eb},@2,1234567\n\nPrinted on 3 May 2027\n",
        "member,address,shares\n007,@1,12\nZo\u{eb},@2,1234567\n\nEnd of report\n",
    ] {
        assert_eq!(read(sheet(template).as_bytes()), Ok(clean()), "{template:?}");
    }
    let text = sheet("\u{feff}member\taddress\tshares\r\n007\t@1\t12\r\nZo\u{eb}\t@2\t1234567\r\n");
    let utf16: Vec<u8> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(read(&utf16), Ok(clean()));
}

#[test]
fn a_legacy_encoding_matters_only_in_an_id() {
    let latin1 = |template: &str| sheet(template).chars().map(|c| c as u8).collect::<Vec<u8>>();
    let names = latin1("member,name,address,shares\n007,Zo\u{eb},@1,12\n");
    assert_eq!(read_stating(&names, 1, 12).unwrap(), clean()[..1]);
    let grouped = latin1("member;address;shares\n007;@1;1\u{a0}200\n");
    assert_eq!(read_stating(&grouped, 1, 1_200).unwrap()[0].shares, 1_200);
    for cell in ["1\u{96}100", "3\u{d7}100", "1\u{bd}200"] {
        let sheet = latin1(&format!("member,address,shares\n007,@1,{cell}\n"));
        assert!(matches!(mistakes(&sheet)[..], [(2, Mistake::Shares(_, BadNumber::NotANumber))]));
    }
    let ids = latin1("member,address,shares\nZo\u{eb},@1,12\n");
    assert_eq!(mistakes(&ids), [(2, Mistake::IdNotUtf8("Zo\u{fffd}".into()))]);
}

#[test]
fn every_bad_row_is_named_with_its_line() {
    let mistyped = sheet("@3").replacen("qv", "vq", 1);
    let text = sheet(&format!(
        "Title\r\n\r\nmember,address,shares\r\na,@1,1\r\n\r\n\r\na,@2,2\r\nb,@1,-3\r\n\
         c,{mistyped},4\r\n"
    ));
    let expected = [
        (7, Mistake::RepeatedId { id: "a".into(), first_line: 4 }),
        (8, Mistake::RepeatedAddress { address: Address([1; 32]), first_line: 4 }),
        (8, Mistake::Shares("-3".into(), BadNumber::Negative)),
        (9, Mistake::Address(mistyped, ParseAddressError::Mistyped)),
    ];
    assert_eq!(mistakes(text.as_bytes()), expected);
    let text = sheet("member,address,shares\nd,@1,1,234\ne,,10\nf,@3,1,x\ng\n");
    let expected = [
        (2, Suspect::SplitNumber("1,234".into())),
        (5, Suspect::Lacks("shares")),
        (4, Suspect::OtherLength(',')),
        (3, Suspect::Counted("e".into())),
    ];
    assert_eq!(suspects(text.as_bytes(), 4, 1_250), expected);
}

#[test]
fn a_number_with_a_doubtful_meaning_is_never_guessed() {
    for (cell, why) in [
        ("0.125", BadNumber::Fractional),
        ("2,5", BadNumber::Fractional),
        ("1.234,5", BadNumber::Fractional),
        ("(4)", BadNumber::Negative),
        ("1,23E+11", BadNumber::Scientific),
        ("18446744073709551616", BadNumber::TooLarge),
        ("12 34", BadNumber::NotANumber),
        ("5%", BadNumber::NotANumber),
    ] {
        let text = sheet(&format!("member;address;shares\na;@1;{cell}\n"));
        assert_eq!(mistakes(text.as_bytes()), [(2, Mistake::Shares(cell.into(), why))]);
    }
}

#[test]
fn a_fraction_beside_thousands_that_spaces_group_never_loads() {
    for grouped in ["1 200", "1\u{a0}200", "1\u{202f}200", "1'200", "1\u{2019}200"] {
        let text = sheet(&format!("member;address;shares\na;@1;{grouped}\nb;@2;35\nc;@3;12,500\n"));
        for sum in [1_247, 1_248] {
            assert_eq!(suspects(text.as_bytes(), 3, sum), [(4, Suspect::Mark("12,500".into()))]);
        }
    }
}

#[test]
fn an_open_quote_cannot_hide_members() {
    let text = sheet("member,address,shares,name\na,@1,1,\"Al\nb,@2,2,Bo\n");
    assert_eq!(mistakes(text.as_bytes()), [(2, Mistake::OpenQuote)]);
    for rows in [
        "a,\"Al,@1,1\nb,\"Bo\",@2,2\n",
        "a,\",@1,1\nb,\",@2,2\n",
        "a,\",,1\nb,\",@2,2\n",
        "a,\"Al,@1,1\nb,Bo\",@2,2\n",
        "a,\"Al,,1\nb,Bo\",@2,2\n",
    ] {
        let text = format!("member,name,address,shares\n{rows}");
        assert_eq!(blamed(&text, &[1, 2]), Some(vec![2]), "{text}");
    }
    let note = "member,note,address,shares\na,\"Moved from\n@2\",@1,1\n";
    assert_eq!(shares_stating(note, 1, 1), Some(vec![1]));
    let postal = "member,post,address,shares\na,\"1 Mill Lane,\nLeeds, Yorks,\nUK\",@1,1\n";
    assert_eq!(blamed(postal, &[1]), None);
}

#[test]
fn ditto_marks_are_refused_and_cells_that_only_look_like_them_are_read() {
    for (cells, expected) in [
        ("\",\",x,10,2028", Some(vec![3])),
        ("\",Leeds,\",10,2028", Some(vec![3])),
        ("\", Leeds\",y,z,10,2028", None),
        ("x,y,z,10,\", Leeds,\"", None),
        ("\"\n12 High St, Leeds\n\",y,z,10,2028", None),
        ("x,y,z,10,\"\n12 High St, Leeds\n\"", None),
    ] {
        let text = format!("member,address,a,b,c,shares,last\n1,@1,x,y,z,50,\n2,@2,{cells}\n");
        assert_eq!(blamed(&text, &[50, 10]), expected, "{text}");
        assert_eq!(blamed(&text.replace(',', ";"), &[50, 10]), expected, "{text}");
    }
}

#[test]
fn a_delimiter_in_a_name_cannot_move_another_number_into_the_shares() {
    for (cells, expected) in [
        (["Al,2019,50,", "Smith, Bo,2021,10,", "Cy,2020,40,chair"], Some(vec![3])),
        (["Al,2019,50", "Smith, Bo,2021,10", "Cy,2020,40,chair"], Some(vec![2])),
        (["Li, Al,2019,50,", "Smith, Bo,2021,10,", "Wu, Cy,2020,40,"], Some(vec![2, 3, 4])),
        (["Al,2019,50,", "Bo,2021,10,", "Cy,2020,40,chair"], None),
        (["Al,May,50,,", "Bo,May,10,,", "Cy,June,40,chair,"], None),
        (["Al,May,50", "Bo,May,10", "Cy,June,40,chair"], None),
        (["Al,2019,50,", "2021,10,7", "Cy,2020,40,chair"], Some(vec![3])),
    ] {
        let [a, b, c] = cells;
        let text =
            format!("member,address,name,joined,shares,notes\na,@1,{a}\nb,@2,{b}\nc,@3,{c}\n");
        assert_eq!(blamed(&text, &[50, 10, 40]), expected, "{text}");
        assert_eq!(blamed(&text.replace(',', ";"), &[50, 10, 40]), expected, "{text}");
    }
    let ragged = "member,address,joined,shares,notes\na,@1,2019,50\nb,@2,2020,40,chair\n";
    assert_eq!(shares_stating(ragged, 2, 90), Some(vec![50, 40]));
    assert_eq!(
        blamed("address,shares,name,member,notes\n@1,5,Smith, Bo,7,\n", &[5]),
        Some(vec![2])
    );
}

#[test]
fn of_two_headings_for_one_column_only_the_user_chooses() {
    let text = sheet("Member,Wallet,Shares,Shares held\n007,@1,500,12\n");
    let repeated = TableError::RepeatedColumn { line: 1, column: "shares" };
    assert_eq!(read(text.as_bytes()), Err(repeated.into()));
    let options = Options { columns: [None, None, Some("shares held".into())], ..stating(1, 12) };
    assert_eq!(read_with(text.as_bytes(), &options).unwrap(), clean()[..1]);
}

#[test]
fn a_rounded_id_is_refused_however_it_is_spelt() {
    for id in ["1.23457e+11", "1.23457E11", "1,23457E+11", "1e+11"] {
        let text = sheet(&format!("member;address;shares\n{id};@1;2\n"));
        assert_eq!(mistakes(text.as_bytes()), [(2, Mistake::IdRounded(id.into()))]);
    }
    assert_eq!(blamed("member,address,shares\n12E4,@1,2\n", &[2]), None);
}

#[test]
fn an_id_loses_only_what_a_format_for_numbers_has_surely_added() {
    for (cell, id) in
        [("1.005E+03", "1005"), ("1\u{a0}005", "1005"), ("1 005", "1 005"), ("1.005", "1.005")]
    {
        let text = sheet(&format!("member;address;shares\n{cell};@1;2\n"));
        assert_eq!(read_stating(text.as_bytes(), 1, 2).unwrap()[0].id, id);
    }
}

#[test]
fn a_file_that_is_no_member_sheet_is_refused_with_the_cause() {
    assert!(matches!(read(b"PK\x03\x04rest"), Err(SheetErrors::Table(TableError::Workbook(_)))));
    let message = read(sheet("member;konto;shares\na;@1;1\n").as_bytes()).unwrap_err().to_string();
    assert!(message.contains("\"konto\"") && message.ends_with("--address-column"), "{message}");
    assert_eq!(read(b"\n \n"), Err(TableError::Empty.into()));
    assert_eq!(read(b"member,address,shares\n"), Err(SheetErrors::NoMembers));
    let repeated = TableError::RepeatedColumn { line: 1, column: "shares" };
    assert_eq!(read(b"member,address,shares,Shares\n"), Err(repeated.into()));
}

#[test]
fn a_column_with_marks_loads_as_its_total_says() {
    for (cells, meant) in [
        (["1,200", "35", "2,534"], [1_200, 35, 2_534]),
        (["1.234", "1.234.567", "5"], [1_234, 1_234_567, 5]),
        (["1,234", "1,000.00", "5"], [1_234, 1_000, 5]),
        (["1,000", "35,000", "2,000"], [1_000, 35_000, 2_000]),
        (["1,000", "35,000", "2,000"], [1, 35, 2]),
        (["1,200", "1,234,567", "2500"], [1_200, 1_234_567, 2_500]),
        (["1,000", "35", "2,00"], [1, 35, 2]),
        (["1,000", "35", "2.500"], [1, 35, 2_500]),
    ] {
        let [a, b, c] = cells;
        let text = format!("member|address|shares\na|@1|\"{a}\"\nb|@2|\"{b}\"\nc|@3|\"{c}\"\n");
        for text in [",", ";", "\t"].map(|delimiter| text.replace('|', delimiter)) {
            assert_eq!(blamed(&text, &meant), None, "{text}");
            assert!(blamed(&text, &meant.map(|it| it + 1)).is_some_and(|it| it.contains(&2)));
        }
    }
}

#[test]
fn only_the_stated_totals_tell_a_decimal_mark_from_one_that_groups() {
    for delimiter in [",", ";", "\t"] {
        for mark in [",", "."] {
            let with = |cell: &str| {
                let text = format!("member|address|shares\na|@1|\"{cell}\"\nb|@2|10\n");
                text.replace('_', mark).replace('|', delimiter)
            };
            let (whole, fraction) = (with("12_000"), with("12_500"));
            assert_eq!(shares_stating(&whole, 2, 22), Some(vec![12, 10]));
            assert_eq!(shares_stating(&whole, 2, 12_010), Some(vec![12_000, 10]));
            assert_eq!(shares_stating(&whole, 3, 22), None);
            assert_eq!(shares_stating(&fraction, 2, 12_510), Some(vec![12_500, 10]));
            assert_eq!([22, 23].map(|sum| shares_stating(&fraction, 2, sum)), [None, None]);
        }
    }
    let either = sheet("member;address;shares\na;@1;1,000\nb;@2;1.000\n");
    assert_eq!(read_stating(either.as_bytes(), 2, 1_001), Err(SheetErrors::UndecidedMark));
}

#[test]
fn a_number_that_its_comma_may_have_cut_in_two_is_named_and_never_joined() {
    for (headings, cells, lines, meant) in [
        ("shares,joined", ["1,200", "35", "2,500"], vec![2, 4], [1_200, 35, 2_500]),
        ("shares,joined", ["1,200", "35,2019", "7"], vec![2], [1_200, 35, 7]),
        ("shares,note", ["1,000,", "35,", "7,"], vec![2], [1_000, 35, 7]),
        ("shares,note", ["1,000", "35,", "7,new"], vec![2], [1_000, 35, 7]),
        ("shares,", ["1,200", "3,500", "7,000"], vec![2, 3, 4], [1_200, 3_500, 7_000]),
        ("shares", ["1,234,567", "35", "7"], vec![2], [1_234_567, 35, 7]),
        ("shares,branch", ["1,200", "35,104", "7,000"], vec![2, 3, 4], [1, 35, 7]),
        ("shares,phone,note", ["500,,", "1,20,000,,", "20,,"], vec![3], [500, 120_000, 20]),
        ("shares,phone,note", ["500", "1,20,000", "20"], vec![3], [500, 120_000, 20]),
        ("shares,branch", ["1,200", "35,", "7,12"], vec![2], [1, 35, 7]),
        ("shares,locker", ["1,200", "40,7", "25,1450"], vec![2], [1_200, 40, 25]),
        ("shares,locker", ["1,200", "40,7", "25,1450"], vec![2], [1, 40, 25]),
        ("shares,joined", ["500,2019", "300,2021", "1,200"], vec![4], [500, 300, 1_200]),
        ("shares,capital", ["1,100", "20,2000", "30,3000"], vec![2], [1_100, 20, 30]),
        ("shares,capital", ["5,125.00", "2,50.00", "100,2500.00"], vec![2], [5, 2, 100]),
        ("shares,paid", ["1,200", "2,50.10", "100,2500.00"], vec![2], [1_200, 2, 100]),
        ("shares,amount", ["1,200", "2,50.00", "100,2500.00"], vec![2], [1_200, 2, 100]),
    ] {
        let [a, b, c] = cells;
        let text = format!("member,address,{headings}\na,@1,{a}\nb,@2,{b}\nc,@3,{c}\n");
        let is_cut = meant.iter().any(|&it| it >= 1_000);
        assert_eq!(blamed(&text, &meant).is_some(), is_cut, "{text}");
        let named = suspects(sheet(&text).as_bytes(), 3, 9).into_iter();
        let named = named.filter(|it| matches!(it.1, Suspect::SplitNumber(_)));
        assert_eq!(Vec::from_iter(named.map(|it| it.0)), lines, "{text}");
    }
    for beside in ["\"200\"", "125.37", "2019", "50"] {
        let text = format!("member,address,shares,paid\na,@1,5,{beside}\n");
        assert_eq!(blamed(&text, &[5]), None, "{text}");
    }
    assert_eq!(blamed("address,shares,member\n@1,5,101\n", &[5]), None);
    assert_eq!(blamed("member,address,paid,shares,note\na,@1,1,200,5,\n", &[5]), Some(vec![2]));
}

#[test]
fn each_total_is_checked() {
    // Each row has a cut name and lacks its last cell, so no rule can fault this file.
    let text = "member,address,name,joined,shares,note\na,@1,Li, Al,2019,50\n";
    assert!(shares_stating(text, 1, 2_019).is_some());
    for (members, shares) in [(1, 50), (2, 2_019)] {
        let refusal = read_stating(sheet(text).as_bytes(), members, shares).unwrap_err();
        assert!(refusal.to_string().contains("but the file has 1 members with 2019 shares"));
    }
}

#[test]
fn nothing_that_may_be_a_member_is_dropped_or_mended_in_silence() {
    let broken = |column| Mistake::Flawed(column, Flaw::BrokenQuote);
    for (above, rows, expected) in [
        ("Title\na,@1,1\n", "b,@2,2\n", (2, Mistake::AboveHeader(3))),
        ("1;@1;a\n", "b,@2,2\n", (1, Mistake::AboveHeader(2))),
        ("", "a,@1,\"1\"2\n", (2, broken("shares"))),
        ("", "a,@1,\"12", (2, broken("shares"))),
        ("", "\"a\"b,@1,2\n", (2, broken("member"))),
        ("", "1.23457E+11,@1,2\n", (2, Mistake::IdRounded("1.23457E+11".into()))),
        (
            "",
            "a,@1,2\nb,1 Mill Lane,2\n",
            (
                3,
                Mistake::Address(
                    "1 Mill Lane".into(),
                    "1 Mill Lane".parse::<Address>().unwrap_err(),
                ),
            ),
        ),
    ] {
        let text = sheet(&format!("{above}member,address,shares\n{rows}"));
        assert_eq!(mistakes(text.as_bytes()), [expected], "{text}");
    }
    let named_total = "member,address,shares\na,@1,2\nTotal,@2,2\n";
    assert_eq!([&[2, 2][..], &[2]].map(|it| blamed(named_total, it).is_none()), [true, false]);
}

#[test]
fn every_row_with_an_id_and_shares_is_a_member_whatever_its_words() {
    for (row, is_data) in [
        ("Suma,2,,10", true),
        ("Suma Rao,4,,10", true),
        ("Total Fitness,m2,,10", true),
        (",Suma,,10", true),
        (",Kim Sum,,10", true),
        (",Total,,10", true),
        ("Bea,2,,10", true),
        (",,Total,10", false),
        (",,,10", false),
        (",bea,,", false),
    ] {
        let text = format!("name,member,address,shares\nAnn,1,@1,10\n{row}\nBob,3,@2,10\n");
        let (right, wrong) = if is_data { (3, 2) } else { (2, 3) };
        assert_eq!(blamed(&text, &vec![10; right]), None, "{row}");
        assert_eq!(blamed(&text, &vec![10; wrong]), Some(vec![3]), "{row}");
    }
}

#[test]
fn members_without_addresses_load_only_as_the_stated_totals_say() {
    for text in [
        "member,address,shares\na,,1\nSuma,,2\n",
        "member;shares\na;1\nSuma;2\nInsgesamt;3\n",
        "Our members\nName,Member No.,Shares held\nAnn,a,1\nSu,Suma,2\n,,3\n",
    ] {
        let members = read_stating(text.as_bytes(), 2, 3).unwrap();
        let rows = Vec::from_iter(members.iter().map(|it| (&*it.id, it.address, it.shares)));
        assert_eq!(rows, [("a", UNSTATED, 1), ("Suma", UNSTATED, 2)], "{text}");
        assert!(read_stating(text.as_bytes(), 3, 3).is_err());
    }
    assert_eq!(shares_stating("member,shares\na,0\nb,3\n", 2, 3), Some(vec![0, 3]));
    assert!(read_stating("Zoe\u{308},2\nmember,shares\n1005,1\n".as_bytes(), 2, 3).is_err());
}

#[test]
fn a_row_gets_no_account_if_its_address_is_unread_or_its_id_may_have_moved() {
    let unread = read_stating(sheet("member,konto,shares\na,@1,1\n").as_bytes(), 1, 1);
    assert!(unread.unwrap_err().to_string().ends_with("--address-column"));
    let beside = sheet("member,address,note,shares\na,@1,,1\nb,,@2,1\n");
    assert_eq!(mistakes(beside.as_bytes()), [(3, Mistake::AddressElsewhere)]);
    let cut = b"shares,name,member\n1,Doe, Jo,17\n";
    assert_eq!(mistakes(cut), [(2, Mistake::TooManyCells(','))]);
}

#[test]
fn a_total_below_the_members_neither_stands_in_for_a_lost_row_nor_stops_a_whole_sheet() {
    for total in [
        "Total,1245",
        "Total,,1245,",
        "Total,,,,,1245",
        ",Total,1245,,17",
        "Total shares: 1245",
        "Total 1245 shares",
        "\"Total: 3 members, 1245 shares\"",
        "Summe Mitglieder,3,,",
        "Yhteens\u{e4},,,1245",
        // It equals the last part, and not the whole.
        "Total,,,40",
    ] {
        let text =
            format!("member,name,address,shares,paid\na,Al,@1,1200,9\nb,Bo,@2,40,8\n\n{total}\n");
        assert!(blamed(&text, &[1_200, 40, 5]).is_some_and(|it| it.contains(&5)), "{total}");
        let right = total.replace("40", "1240").replace("1245", "1240").replace('3', "2");
        let text = text.replace(total, &right);
        assert_eq!(shares_stating(&text, 2, 1_240), Some(vec![1_200, 40]), "{total}");
    }
}

#[test]
fn a_sheet_that_contradicts_its_own_total_is_refused_though_the_stated_ones_fit() {
    for total in [
        ",1245",
        "Total shares issued: 1 245,",
        "\"Total: 3 members, 1,245 shares\",",
        "Total,,1245",
    ] {
        let text = format!("member,shares,paid\na,1200,1\nb,40,2\n\n{total}\n");
        let error = read_stating(text.as_bytes(), 2, 1_240).unwrap_err().to_string();
        assert!(error.contains("own total on line 5 is 1245"), "{total}: {error}");
        let skipping = Options { skipped: vec!["5".parse().unwrap()], ..stating(2, 1_240) };
        assert_eq!(read_with(text.as_bytes(), &skipping).unwrap().len(), 2);
        assert!(read_stating(text.replace("245", "240").as_bytes(), 2, 1_240).is_ok(), "{total}");
    }
}

#[test]
fn subtotals_load_only_when_they_are_skipped_by_their_lines() {
    for text in [
        "member;shares\n1;5\n2;7\nNorth;12\n3;1\n4;8\nSouth;9\nTotal;21\n;2027\n",
        "member;shares\nTotal;21\nNorth;12\n1;5\n2;7\nSouth;9\n3;1\n4;8\n",
        "member;shares\na;5\nb;7\nNorth;12\nc;1\nd;8\nSouth;9\nAll;21\n",
        "member;shares\n1;5\n2;7\n3;1\n4;8\nTotal;21\nCount;4\nCapital;525\n",
    ] {
        let members = read_as_advised(text.as_bytes(), &stating(4, 21)).unwrap();
        assert_eq!(Vec::from_iter(members.iter().map(|it| it.shares)), [5, 7, 1, 8], "{text}");
    }
    // A total that misses the rows which were added below it is the likeliest source of stale counts.
    assert_eq!(shares_stating("member;shares\n1;5\n2;7\nTotal;12\n3;1\n", 2, 12), None);
}

#[test]
fn what_stands_for_a_missing_value_is_no_id() {
    for row in ["NaN,,1", "nan,,1", "n/a,,1", "NaN,@1,1", "N/A,@1,1"] {
        assert_eq!(shares_stating(&format!("member,address,shares\n{row}\n"), 1, 1), None, "{row}");
    }
    assert_eq!(shares_stating("member,address,shares\nNan,new,1\n", 1, 1), Some(vec![1]));
    let mut present = marrowgate_treasury::IdSet::default();
    present.insert("Nan");
    let options = Options { present: present.into(), ..stating(1, 1) };
    assert!(read_with(b"member,shares\nNan,1\n", &options).is_ok());
}

#[test]
fn a_sheet_needs_no_column_of_addresses() {
    assert_eq!(read(b"member,shares\n"), Err(SheetErrors::NoMembers));
    let postal = b"member;shares;Address\n1001;10;1 High St\n";
    assert!(read(postal).unwrap_err().to_string().ends_with("--address-column="));
    let options = Options { columns: [None, Some(String::new()), None], ..stating(1, 10) };
    assert_eq!(read_with(postal, &options).unwrap()[0].address, UNSTATED);
}

#[test]
fn a_spreadsheets_error_is_no_id() {
    for id in ["#N/A", "#REF!", "#NAME?", "#DIV/0!", "#NV", "#BEZUG!", "Err:502", "####"] {
        let text = sheet(&format!("member,address,shares\n{id},@1,2\n"));
        assert_eq!(mistakes(text.as_bytes()), [(2, Mistake::Flawed("member", Flaw::Error))]);
    }
    for id in ["#1001", "#ABC", "'t Hart"] {
        let text = sheet(&format!("member,address,shares\n{id},@1,2\n"));
        assert_eq!(read_stating(text.as_bytes(), 1, 2).unwrap()[0].id, id);
    }
}

#[test]
fn a_spreadsheets_error_is_no_number_of_shares() {
    let text = sheet("member;address;shares\na;@1;#REF!\n");
    assert_eq!(mistakes(text.as_bytes()), [(2, Mistake::Flawed("shares", Flaw::Error))]);
}

#[test]
fn what_export_writes_is_read_back_unchanged() {
    const PARTS: [&str; 21] = [
        "+1555",
        "1\u{a0}005",
        "'",
        "\"",
        "=",
        "@",
        "-",
        "#N/A",
        ",",
        ";",
        "|",
        " ",
        "007",
        "a",
        "\u{eb}",
        "Total",
        "member",
        "1.2E+11",
        "Err:502",
        "!",
        "\u{200b}",
    ];
    for seed in 0..5_000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut id = || {
            String::from_iter(
                (0..random.random_range(1..4)).map(|_| PARTS[random.random_range(0..PARTS.len())]),
            )
        };
        let ids = BTreeSet::from_iter((0..4).map(|_| id()).filter(|id| check_name(id).is_ok()));
        let member = |(n, id)| Member {
            id,
            address: Address([n; 32]),
            shares: [1, 1, 5, 100, 1_200][random.random_range(0..5)],
        };
        let members = Vec::from_iter((0..).zip(ids).map(member));
        let total: u128 = members.iter().map(|it| u128::from(it.shares)).sum();
        let decimals = [0, 2, 3, 6, 18][random.random_range(0..5)];
        let price = random.random_range(1..300) * 10u128.pow(decimals.into());
        let amount = Amount(total * price + random.random_range(0..3));
        let row = |it: &Member| Row::plain(0, it.clone(), share_of(amount, it.shares, total));
        let Ok(dividend) = Dividend::of_rows(amount, members.iter().map(row).collect()) else {
            continue;
        };
        let mut csv = Vec::new();
        dividend.write_csv(decimals, &mut csv).unwrap();
        assert_eq!(
            read_with(&csv, &counting(&members)),
            Ok(members),
            "{}",
            String::from_utf8_lossy(&csv)
        );
    }
}

#[test]
fn the_users_own_headings_come_before_the_usual_ones() {
    let text = sheet("Nr.;Member;Address;Konto;Anteile\n007;Al;1 Mill Lane;@1;12\n");
    let named = |names: [&str; 3]| {
        let options = Options { columns: names.map(|name| Some(name.into())), ..stating(1, 12) };
        read_with(text.as_bytes(), &options)
    };
    assert_eq!(named(["nr", "Konto", "ANTEILE"]).unwrap(), clean()[..1]);
    assert_eq!(named(["nr", "Konto", "nr"]), Err(TableError::SharedColumn("shares").into()));
}

#[test]
fn a_mistake_that_repeats_is_summed_up_and_hides_no_other() {
    let row = |n: u32| format!("{n},1 Mill Lane,{}\n", if n == 9_000 { "x" } else { "1" });
    let text = format!("member,address,shares\n{}", (2..=10_000).map(row).collect::<String>());
    let message = read(text.as_bytes()).unwrap_err().to_string();
    assert_eq!(message.lines().count(), 8, "{message}");
    assert!(message.contains("and 9994 more like that, at lines 7 to 10000"), "{message}");
    assert!(message.contains("line 9000: shares \"x\""), "{message}");
}

/// The clean sheet under a title, from the second column on. `007` is a number in a format.
fn worksheet(name: &str) -> Worksheet {
    let mut worksheet = Worksheet::new();
    worksheet.set_name(name).unwrap().write(0, 0, "Members").unwrap();
    worksheet.write_row(2, 1, ["Member", "Address", "Shares"]).unwrap();
    worksheet.write_with_format(3, 1, 7, &Format::new().set_num_format("000")).unwrap();
    worksheet.write(3, 2, sheet("@1")).unwrap().write(3, 3, 11.999_999_999_999_998).unwrap();
    worksheet.write_row(4, 1, ["Zo\u{eb}".into(), sheet("@2")]).unwrap();
    worksheet.write_with_format(4, 3, 1_234_567, &Format::new().set_num_format("#,##0")).unwrap();
    worksheet
}

fn workbook(worksheets: impl IntoIterator<Item = Worksheet>) -> Vec<u8> {
    let mut workbook = Workbook::new();
    worksheets.into_iter().for_each(|worksheet| workbook.push_worksheet(worksheet));
    workbook.save_to_buffer().unwrap()
}

#[test]
fn a_workbook_gives_the_members_that_its_owner_sees() {
    assert_eq!(read(&workbook([Worksheet::new(), worksheet("Now")])), Ok(clean()));
    let both = workbook([worksheet("Then"), worksheet("Now")]);
    assert_eq!(
        read(&both),
        Err(TableError::SeveralWorksheets(vec!["Then".into(), "Now".into()]).into())
    );
    let options = Options { worksheet: Some("now".into()), ..counting(&clean()) };
    assert_eq!(read_with(&both, &options), Ok(clean()));
}

#[test]
fn members_outside_the_list_are_not_left_out_in_silence() {
    let third = ["1003".into(), sheet("@3"), "5".into()];
    let other = |hidden, row: &[String]| {
        let mut other = Worksheet::new();
        other.set_name("South").unwrap().set_hidden(hidden).write_row(0, 0, row).unwrap();
        workbook([worksheet("North"), other])
    };
    let mut beside = worksheet("North");
    beside.write_row(3, 5, &third).unwrap();
    for book in [other(false, &third), other(true, &third), workbook([beside])] {
        assert!(matches!(read_stating(&book, 3, 1_234_584), Err(SheetErrors::WrongCounts { .. })));
        assert_eq!(read(&book), Ok(clean()));
    }
    assert!(blamed("member,address,shares,,,\na,@1,5,b,@2,6\n", &[5, 6]).is_some());
    assert_eq!(blamed("member,address,shares,proxy\na,@1,5,@2\nb,@2,6,\n", &[5, 6]), None);
}

#[test]
fn an_id_in_a_format_that_shows_just_its_digits_is_read() {
    let id = |format| {
        let mut worksheet = worksheet("Now");
        worksheet.write_with_format(3, 1, 1_001, &Format::new().set_num_format(format)).unwrap();
        read(&workbook([worksheet])).ok().map(|members| members[0].id.clone())
    };
    for plain in ["0_ ", r"0_);[Red]\(0\)", "0;[Red]0", "###0", "[$-409]General", r"0\ ", "[Blue]#"]
    {
        assert_eq!(id(plain).as_deref(), Some("1001"), "{plain}");
    }
    assert_eq!(id("000000_ ").as_deref(), Some("001001"));
    for other in
        ["#,##0", "0.00", "00-00", r"\M0", "[$\u{20ac}-407]0", "[>9]00000;0", "0%", "00 00", ";;;"]
    {
        assert_eq!(id(other), None, "{other}");
    }
}

#[test]
fn a_workbooks_cell_that_may_not_be_what_was_typed_is_refused() {
    for (column, number, format, expected) in [
        (3, 1.234, "General", Mistake::Flawed("shares", Flaw::Fraction)),
        (3, 1e16, "0", Mistake::Flawed("shares", Flaw::Rounded)),
        (1, 46_000.0, "d-mmm", Mistake::Flawed("member", Flaw::OtherType)),
        (1, 7.0, "\"M-\"000", Mistake::Flawed("member", Flaw::Formatted)),
    ] {
        let mut worksheet = worksheet("Now");
        worksheet
            .write_with_format(3, column, number, &Format::new().set_num_format(format))
            .unwrap();
        assert_eq!(mistakes(&workbook([worksheet])), [(4, expected)]);
    }
}

#[test]
fn a_formula_counts_only_if_it_was_computed() {
    let with = |cells: &[(u32, u16, &str)]| {
        let mut worksheet = worksheet("Now");
        for &(row, column, result) in cells {
            worksheet.write(row, column, Formula::new("=Other!A1").set_result(result)).unwrap();
        }
        workbook([worksheet])
    };
    let uncomputed = |line, column| (line, Mistake::Flawed(column, Flaw::Uncomputed));
    assert_eq!(mistakes(&with(&[(3, 3, "0")])), [uncomputed(4, "shares")]);
    let linked = with(&[(7, 1, ""), (7, 2, ""), (7, 3, "")]);
    assert_eq!(mistakes(&linked), ["member", "address", "shares"].map(|it| uncomputed(8, it)));
    assert_eq!(read(&with(&[(3, 3, "12"), (3, 4, "0"), (5, 4, "0")])), Ok(clean()));
    assert_eq!(suspects(&with(&[(3, 3, "5")]), 2, 1_234_579), [(4, Suspect::Formula)]);
    let mut counted = worksheet("Now");
    counted.write(5, 1, "Total").unwrap().write(5, 2, Formula::new("=COUNTA(C4:C5)")).unwrap();
    counted.write(5, 3, Formula::new("=SUM(D4:D5)")).unwrap();
    assert_eq!(read_stating(&workbook([counted]), 2, 1_234_579), Ok(clean()));
}

/// The workbook as `program` saves it if it computes nothing.
fn saved_by(program: &str, workbook: &[u8]) -> Vec<u8> {
    let mut parts = zip::ZipArchive::new(Cursor::new(workbook)).unwrap();
    let mut saved = zip::ZipWriter::new(Cursor::new(Vec::new()));
    for index in 0..parts.len() {
        let part = parts.by_index(index).unwrap();
        saved.start_file(part.name().unwrap(), zip::write::SimpleFileOptions::default()).unwrap();
        let text = io::read_to_string(part).unwrap().replace(" fullCalcOnLoad=\"1\"", "");
        let text = text.replace("appName=\"xl\"", &format!("appName={program:?}"));
        saved.write_all(text.as_bytes()).unwrap();
    }
    saved.finish().unwrap().into_inner()
}

#[test]
fn a_formula_whose_saved_result_is_zero_needs_the_totals_whichever_program_saved_it() {
    let shares = |program, results: [&str; 2]| {
        let mut worksheet = worksheet("Now");
        for (row, result) in (3..).zip(results) {
            worksheet.write(row, 3, Formula::new("=Other!A1").set_result(result)).unwrap();
        }
        saved_by(program, &workbook([worksheet]))
    };
    for program in ["Calc", "xl"] {
        let zeros = shares(program, ["0", "0"]);
        assert_eq!(suspects(&zeros, 2, 17), [4, 5].map(|at| (at, Suspect::Formula)));
        let stale = shares(program, ["0", "5"]);
        assert_eq!(suspects(&stale, 2, 17), [(4, Suspect::Formula)]);
        assert_eq!(read_stating(&stale, 2, 5).unwrap()[0].shares, 0);
    }
}

#[test]
fn a_workbook_with_any_bit_flipped_is_read_right_or_refused() {
    let (whole, mut random) = (workbook([worksheet("Now")]), ChaCha8Rng::seed_from_u64(1));
    for at in 0..whole.len() {
        let mut copy = whole.clone();
        copy[at] ^= 1 << random.random_range(0..8);
        if let Ok(members) = read(&copy) {
            assert_eq!(members, clean(), "byte {at}");
        }
    }
}

/// Whether the sheet loads with its true totals. It must then be right.
fn is_read_right_or_refused(text: &str, members: &[Member]) -> bool {
    read_with(text.as_bytes(), &counting(members))
        .inspect(|found| assert_eq!(found, members, "{text}"))
        .is_ok()
}

/// A report has groups of members, whose ids may be words for "total", among totals, counts and notes.
/// Then a row may be lost. The treasurer knows the truth, and which lines are no members.
#[test]
fn a_report_loads_as_its_members_or_not_at_all() {
    const NAMES: [&str; 8] = ["Total", "Suma", "2027", "4", "Ergebnis", "m1", "1001", "Kim Sum"];
    for seed in 0..20_000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut members, mut group) = (Vec::new(), 0);
        // Each is a row, and whether it is a member's.
        let mut rows = vec![("member;shares".to_owned(), false)];
        for name in NAMES {
            let shares = [0, 10, 10, 20, 35][random.random_range(0..5)];
            if random.random_bool(0.5) || name == "m1" {
                let shares = shares + u64::from(name == "m1");
                members.push(Member { id: name.into(), address: UNSTATED, shares });
                rows.push((format!("{name};{shares}"), true));
                group += shares;
            } else if random.random_bool(0.2) {
                let figure =
                    [std::mem::take(&mut group), members.len() as u64][random.random_range(0..2)];
                rows.push((format!("{name};{figure}"), false));
            }
        }
        let others = (1..).zip(&rows).skip(1).filter(|it| !it.1.1).map(|it| it.0.to_string());
        let (others, options) = (Vec::from_iter(others).join(","), counting(&members));
        let end =
            ["", "\nPrinted today", ";{}", "Sum;{}", "Sum;{}\n\nEnd"][random.random_range(0..5)];
        let end = end.replace("{}", &options.stated.shares.to_string());
        let text = |rows: &[(String, bool)]| {
            String::from_iter(rows.iter().map(|it| it.0.clone() + "\n")) + &end
        };
        let whole = text(&rows);
        let options = if others.is_empty() { options } else { skipping(&others, &options) };
        assert_eq!(read_with(whole.as_bytes(), &options).as_ref(), Ok(&members), "{whole}");
        is_read_right_or_refused(&whole, &members);
        let lost = random.random_range(1..rows.len());
        // In place of one who holds every share, the total makes a sound sheet.
        let holds_all = rows[lost].0.ends_with(&format!(";{}", options.stated.shares));
        if rows[lost].1 && !holds_all {
            rows[lost].0.clear();
            assert!(read_with(text(&rows).as_bytes(), &options).is_err(), "{whole}");
        }
    }
}

#[test]
fn rows_are_skipped_by_their_lines_in_any_kind_of_file() {
    let options = skipping("1,4-5", &counting(&clean()));
    let text = sheet(
        "member,shares\nmember,address,shares\n007,@1,12\nx,@3,1\n\"y\nz\",,1\nZo\u{eb},@2,1234567\n",
    );
    assert_eq!(read_with(text.as_bytes(), &options), Ok(clean()));
    let long = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&long, text + &"\n".repeat(100_000)).unwrap();
    let streamed = marrowgate_treasury::sheet::read_file(long.path(), &options, &[]);
    assert_eq!(Vec::from_iter(streamed.unwrap().unwrap().iter()), clean());
    let book = workbook([worksheet("Now")]);
    assert_eq!(read_with(&book, &skipping("5", &stating(1, 12))).unwrap(), clean()[..1]);
    for bad in ["0", "5-4", "", "3-", "a"] {
        assert!(bad.parse::<marrowgate_treasury::sheet::LineSpan>().is_err(), "{bad}");
    }
}

/// The rows that were typed by hand have ditto marks or a bare `1,200`, and end at their last value.
#[test]
fn a_saved_sheet_with_rows_added_by_hand_is_read_right_or_refused() {
    let mut read_right = 0;
    for seed in 0..20_000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut columns = ["member", "address", "shares", "street", "town", "joined", "capital"];
        (1..columns.len()).for_each(|at| columns.swap(at, random.random_range(0..=at)));
        let member =
            |(n, shares)| Member { id: format!("m{n}"), address: Address([n; 32]), shares };
        let members = Vec::from_iter((0..).zip([2, 100, 5, 1_200, 35]).map(member));
        let mut text = columns.join(",") + "\n";
        for (index, Member { id, address, shares }) in members.iter().enumerate() {
            let mut slips = || index >= 3 && random.random_bool(0.4);
            let cells = columns.map(|column| match column {
                "member" => id.clone(),
                "address" => address.to_string(),
                "shares" if *shares == 1_200 && slips() => "1,200".into(),
                "shares" => shares.to_string(),
                "street" | "town" if slips() => "\"".into(),
                _ if slips() => String::new(),
                "joined" => (2_019 + index).to_string(),
                "capital" => (25 * shares).to_string(),
                _ => "Leeds".into(),
            });
            let row = cells.join(",");
            text = text + if index >= 3 { row.trim_end_matches(',') } else { &row } + "\n";
        }
        read_right += usize::from(is_read_right_or_refused(&text, &members));
    }
    assert!(read_right > 1_000, "{read_right}");
}

/// Names get stray marks, names and numbers lose their quotes, and rows gain a delimiter at the end.
#[test]
fn a_sheet_with_slips_in_any_order_of_columns_is_read_right_or_refused() {
    const TEXTS: [&str; 9] =
        ["Al", "Bo", "Cy", "\"Li, Al\"", "\"Mill Lane,\nLeeds\"", "Li, Al", "\"Al", "\"", "Al\""];
    let mut read_right = 0;
    for seed in 0..20_000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut columns = ["member", "address", "shares", "name", "joined"];
        (1..columns.len()).for_each(|at| columns.swap(at, random.random_range(0..=at)));
        let member = |n: u8| Member {
            id: format!("m{n}"),
            address: Address([n; 32]),
            shares: [7, 1_200, 35][usize::from(n)],
        };
        let members = [0, 1, 2].map(member);
        let (mut text, end) =
            (columns.join(",") + ",notes\n", [",", ",,"][random.random_range(0..2)]);
        for Member { id, address, shares } in &members {
            let cell = |column: &&str| match *column {
                "member" => id.clone(),
                "address" => address.to_string(),
                "shares" if *shares == 1_200 && random.random() => "1,200".into(),
                "shares" => shares.to_string(),
                "joined" => "2021".into(),
                _ => TEXTS[random.random_range(0..TEXTS.len())].into(),
            };
            text += &(columns.iter().map(cell).collect::<Vec<_>>().join(",") + end + "\n");
        }
        read_right += usize::from(is_read_right_or_refused(&text, &members));
    }
    assert!(read_right > 1_000, "{read_right}");
}

#[test]
fn a_ruled_line_among_changes_is_no_member_but_a_dash_with_shares_may_be() {
    let rows = |text: &str| {
        let text = format!("member,shares\n{text}\n7,1\n");
        marrowgate_treasury::sheet::changes::read(text.as_bytes(), &Options::default())
            .map(|it| it.len())
    };
    assert_eq!(rows("-,\n---,---\nEntered on 3 May,"), Ok(1));
    assert!(rows("1207,").is_err());
    assert!(rows("-,5").is_err() && rows("###,###").is_err());
}

#[test]
fn a_cut_number_is_named_even_if_its_row_leaves_out_a_later_cell() {
    let text = "member,shares,note,address\nann,1,200,@1\n";
    assert_eq!([1, 1_200].map(|shares| blamed(text, &[shares])), [None, Some(vec![2])]);
}

#[test]
fn a_member_above_the_header_is_missed_and_a_spare_zero_is_not_counted() {
    assert_eq!(blamed("b,,5\nmember,address,shares\na,@1,2\n", &[5, 2]), Some(vec![1]));
    assert_eq!(blamed("member,address,shares\na,@1,2\n,,0\n,,0.00\n", &[2]), None);
}

#[test]
fn an_optional_column_does_not_choose_the_worksheet() {
    let mut keyless = Worksheet::new();
    keyless.set_name("Now").unwrap().write_row(0, 0, ["member", "shares"]).unwrap();
    let several = TableError::SeveralWorksheets(vec!["Now".into(), "Then".into()]);
    assert_eq!(read(&workbook([keyless, worksheet("Then")])), Err(several.into()));
}
