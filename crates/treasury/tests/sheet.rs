//! Sheets as spreadsheets save them give the clean sheet's members, or a message with the cause.

use std::io::{self, Cursor, Write};

use marrowgate_treasury::Member;
use marrowgate_treasury::sheet::{
    BadRow, BadShares, Flaw, Layout, Mistake, SheetErrors, read, read_with,
};
use marrowgate_types::{Address, ParseAddressError};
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

fn mistakes(bytes: &[u8]) -> Vec<(usize, Mistake)> {
    match read(bytes) {
        Err(SheetErrors::BadRows(rows)) => {
            rows.into_iter().map(|BadRow { line, mistake }| (line, mistake)).collect()
        }
        other => panic!("expected bad rows, got {other:?}"),
    }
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
        "member,address,shares\n007,@1,12\nZo\u{eb},@2,1234567\nTotal,,1234579\nPrinted in May\n",
        "member;address;shares\n007;@1;12\nSubtotal;1;12\nZo\u{eb};@2;1.234.567\n;;1.234.579\n",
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
    assert_eq!(read(&names).unwrap(), clean()[..1]);
    let grouped = latin1("member;address;shares\n007;@1;1\u{a0}200\n");
    assert_eq!(read(&grouped).unwrap()[0].shares, 1_200);
    for cell in ["1\u{96}100", "3\u{d7}100", "1\u{bd}200"] {
        let sheet = latin1(&format!("member,address,shares\n007,@1,{cell}\n"));
        assert!(matches!(mistakes(&sheet)[..], [(2, Mistake::Shares(_, BadShares::NotANumber))]));
    }
    let ids = latin1("member,address,shares\nZo\u{eb},@1,12\n");
    assert_eq!(mistakes(&ids), [(2, Mistake::IdNotUtf8("Zo\u{fffd}".into()))]);
}

#[test]
fn every_bad_row_is_named_with_its_line() {
    let mistyped = sheet("@3").replacen("qv", "vq", 1);
    let text = sheet(&format!(
        "Title\r\n\r\nmember,address,shares\r\na,@1,1\r\n\r\n\r\na,@2,2\r\nb,@1,-3\r\n\
         c,{mistyped},4\r\nd,@3,1,234\r\ne,,10\r\nf,@3,1,x\r\ng\r\n"
    ));
    let expected = [
        (7, Mistake::RepeatedId { id: "a".into(), first_line: 4 }),
        (8, Mistake::RepeatedAddress { address: Address([1; 32]), first_line: 4 }),
        (8, Mistake::Shares("-3".into(), BadShares::Negative)),
        (9, Mistake::Address(mistyped, ParseAddressError::Mistyped)),
        (10, Mistake::SplitNumber("1,234".into())),
        (11, Mistake::NoAddress),
        (12, Mistake::TooManyCells(',')),
        (13, Mistake::NoMember),
    ];
    assert_eq!(mistakes(text.as_bytes()), expected);
}

#[test]
fn a_number_with_a_doubtful_meaning_is_never_guessed() {
    for (cell, why) in [
        ("1,234", BadShares::Ambiguous),
        ("1.000", BadShares::Ambiguous),
        ("0.125", BadShares::Fractional),
        ("2,5", BadShares::Fractional),
        ("1.234,5", BadShares::Fractional),
        ("(4)", BadShares::Negative),
        ("1,23E+11", BadShares::Scientific),
        ("18446744073709551616", BadShares::TooLarge),
        ("12 34", BadShares::NotANumber),
        ("5%", BadShares::NotANumber),
        ("#REF!", BadShares::NotANumber),
    ] {
        let text = sheet(&format!("member;address;shares\na;@1;{cell}\n"));
        assert_eq!(mistakes(text.as_bytes()), [(2, Mistake::Shares(cell.into(), why))]);
    }
}

#[test]
fn a_comma_does_not_group_in_a_column_that_groups_by_spaces_or_apostrophes() {
    for grouped in ["1 200", "1\u{a0}200", "1\u{202f}200", "1'200", "1\u{2019}200"] {
        let text = sheet(&format!("member;address;shares\na;@1;{grouped}\nb;@2;35\nc;@3;12,500\n"));
        let ambiguous = Mistake::Shares("12,500".into(), BadShares::Ambiguous);
        assert_eq!(mistakes(text.as_bytes()), [(4, ambiguous)], "{grouped}");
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
    ] {
        let text = sheet(&format!("member,name,address,shares\n{rows}"));
        assert_eq!(mistakes(text.as_bytes()), [(2, Mistake::OpenQuote)], "{text}");
    }
    let postal = "member,post,address,shares\na,\"1 Mill Lane,\nLeeds, Yorks,\nUK\",@1,1\n";
    assert_eq!(shares_of(postal), Ok(vec![1]));
}

#[test]
fn ditto_marks_are_refused_and_cells_that_only_look_like_them_are_read() {
    for (cells, expected) in [
        ("\",\",x,10,2028", Err(vec![3])),
        ("\",Leeds,\",10,2028", Err(vec![3])),
        ("\", Leeds\",y,z,10,2028", Ok(vec![50, 10])),
        ("x,y,z,10,\", Leeds,\"", Ok(vec![50, 10])),
        ("\"\n12 High St, Leeds\n\",y,z,10,2028", Ok(vec![50, 10])),
        ("x,y,z,10,\"\n12 High St, Leeds\n\"", Ok(vec![50, 10])),
    ] {
        let text = format!("member,address,a,b,c,shares,last\n1,@1,x,y,z,50,\n2,@2,{cells}\n");
        assert_eq!(shares_of(&text), expected, "{text}");
        assert_eq!(shares_of(&text.replace(',', ";")), expected, "{text}");
    }
}

#[test]
fn a_delimiter_in_a_name_cannot_move_another_number_into_the_shares() {
    for (cells, expected) in [
        (["Al,2019,50,", "Smith, Bo,2021,10,", "Cy,2020,40,chair"], Err(vec![3])),
        (["Al,2019,50", "Smith, Bo,2021,10", "Cy,2020,40,chair"], Err(vec![3])),
        (["Li, Al,2019,50,", "Smith, Bo,2021,10,", "Wu, Cy,2020,40,"], Err(vec![2, 3, 4])),
        (["Al,2019,50,,", "Bo,2021,10,,", "Cy,2020,40,chair,"], Ok(vec![50, 10, 40])),
        (["Al,2019,50", "Bo,2021,10", "Cy,2020,40,chair"], Ok(vec![50, 10, 40])),
    ] {
        let [a, b, c] = cells;
        let text =
            format!("member,address,name,joined,shares,notes\na,@1,{a}\nb,@2,{b}\nc,@3,{c}\n");
        assert_eq!(shares_of(&text), expected, "{text}");
        assert_eq!(shares_of(&text.replace(',', ";")), expected, "{text}");
    }
    assert_eq!(shares_of("address,shares,name,member,notes\n@1,5,Smith, Bo,7,\n"), Err(vec![2]));
}

#[test]
fn of_two_headings_for_one_column_only_the_user_chooses() {
    let text = sheet("Member,Wallet,Shares,Shares held\n007,@1,500,12\n");
    let repeated = SheetErrors::RepeatedColumn { line: 1, column: "shares" };
    assert_eq!(read(text.as_bytes()), Err(repeated));
    let layout = Layout { columns: [None, None, Some("shares held".into())], worksheet: None };
    assert_eq!(read_with(text.as_bytes(), &layout, &[]).unwrap(), clean()[..1]);
}

#[test]
fn a_rounded_id_is_refused_however_it_is_spelt() {
    for id in ["1.23457e+11", "1.23457E11", "1,23457E+11", "1e+11"] {
        let text = sheet(&format!("member;address;shares\n{id};@1;2\n"));
        assert_eq!(mistakes(text.as_bytes()), [(2, Mistake::IdRounded(id.into()))]);
    }
    assert_eq!(shares_of("member,address,shares\n12E4,@1,2\n"), Ok(vec![2]));
}

#[test]
fn a_file_that_is_no_member_sheet_is_refused_with_the_cause() {
    assert!(matches!(read(b"PK\x03\x04rest"), Err(SheetErrors::Workbook(_))));
    let message = read(b"member;konto;shares\n").unwrap_err().to_string();
    assert!(message.contains("\"konto\"") && message.ends_with("--address-column"), "{message}");
    assert_eq!(read(b"\n \n"), Err(SheetErrors::Empty));
    assert_eq!(read(b"member,address,shares\n"), Err(SheetErrors::NoMembers));
    let repeated = SheetErrors::RepeatedColumn { line: 1, column: "shares" };
    assert_eq!(read(b"member,address,shares,Shares\n"), Err(repeated));
}

fn shares_of(template: &str) -> Result<Vec<u64>, Vec<usize>> {
    match read(sheet(template).as_bytes()) {
        Ok(members) => Ok(members.iter().map(|member| member.shares).collect()),
        Err(_) => Err(mistakes(sheet(template).as_bytes()).iter().map(|bad| bad.0).collect()),
    }
}

#[test]
fn a_mark_groups_thousands_only_if_the_rest_of_the_column_shows_it() {
    for (cells, expected) in [
        (["1,200", "35", "2,534"], Ok(vec![1_200, 35, 2_534])),
        (["1.234", "1.234.567", "5"], Ok(vec![1_234, 1_234_567, 5])),
        (["1,234", "1,000.00", "5"], Ok(vec![1_234, 1_000, 5])),
        (["1,000", "35,000", "2,000"], Err(vec![2, 3, 4])),
        (["1.234", "35", "2"], Err(vec![2])),
        (["1,200", "35", "2500"], Err(vec![2])),
        (["1,200", "35", "2,00"], Err(vec![2])),
        (["1,200", "35", "2.500"], Err(vec![2, 4])),
    ] {
        let [a, b, c] = cells;
        let text = format!("member|address|shares\na|@1|\"{a}\"\nb|@2|\"{b}\"\nc|@3|\"{c}\"\n");
        for delimiter in [",", ";", "\t"] {
            assert_eq!(shares_of(&text.replace('|', delimiter)), expected, "{cells:?} {delimiter}");
        }
    }
}

#[test]
fn three_decimal_places_are_not_taken_for_thousands_because_of_one_bare_row() {
    let read = |delimiter: &str, cell| {
        let text = format!("member|address|shares\na|@1|\"{cell}\"\nb|@2|10\n");
        shares_of(&text.replace('|', delimiter))
    };
    for (delimiter, cell) in [(",", "12.000"), (";", "12,000"), ("\t", "12.000"), ("\t", "12,000")]
    {
        assert_eq!(read(delimiter, cell), Err(vec![2]), "{delimiter:?} {cell}");
    }
    for (delimiter, cell) in [(",", "12.500"), ("\t", "12.500")] {
        assert_eq!(read(delimiter, cell), Err(vec![2]), "{delimiter:?} {cell}");
    }
    for (delimiter, cell) in [(",", "12,000"), (";", "12.000")] {
        assert_eq!(read(delimiter, cell), Ok(vec![12_000, 10]));
    }
}

#[test]
fn a_number_that_its_comma_cut_in_two_is_named_and_two_true_columns_are_read() {
    for (headings, cells, expected) in [
        ("shares,joined", ["1,200", "35", "2,500"], Err(vec![2, 4])),
        ("shares,joined", ["1,200", "35,2019", "7"], Err(vec![2])),
        ("shares,note", ["1,000,", "35,", "7,"], Err(vec![2])),
        ("shares,note", ["1,000", "35,", "7,new"], Err(vec![2])),
        ("shares,", ["1,200", "3,500", "7,000"], Err(vec![2, 3, 4])),
        ("paid,shares,note", ["1,200,5,", "35,6,", "7,7,"], Err(vec![2])),
        ("shares,branch", ["1,200", "35,104", "7,000"], Err(vec![2, 3, 4])),
        ("shares,branch", ["1,\"200\"", "35,\"104\"", "7,\"000\""], Ok(vec![1, 35, 7])),
        ("shares,phone,note", ["500,,", "1,20,000,,", "20,,"], Err(vec![3])),
        ("shares,phone,note", ["500", "1,20,000", "20"], Err(vec![3])),
        ("shares,branch", ["1,200", "35,", "7,12"], Err(vec![2])),
        ("shares,branch", ["1,200", "3500,310", "7,12"], Ok(vec![1, 3500, 7])),
        ("shares,joined", ["500,2019", "300,2021", "1,200"], Err(vec![4])),
        ("shares,capital", ["5,125", "2,50", "3,75"], Ok(vec![5, 2, 3])),
        ("shares,capital", ["1,200", "2,50", "100,2500"], Err(vec![2])),
        ("shares,capital", ["5,125.00", "2,50.00", "100,2500.00"], Ok(vec![5, 2, 100])),
        ("shares,paid", ["5,125.37", "2,150.01", "9,300.00"], Ok(vec![5, 2, 9])),
        ("shares,paid", ["1,200", "2,50.10", "100,2500.00"], Err(vec![2])),
    ] {
        let [a, b, c] = cells;
        let text = format!("member,address,{headings}\na,@1,{a}\nb,@2,{b}\nc,@3,{c}\n");
        assert_eq!(shares_of(&text), expected, "{text}");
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
        ("", "a,@1,2\nb,,2\n", (3, Mistake::NoAddress)),
        ("", "a,@1,2\n\nb\nc,@2,2\n", (4, Mistake::NoMember)),
        ("", "a,@1,2\nTotal,,5\n", (3, Mistake::WrongTotal { written: 5, sum: 2 })),
    ] {
        let text = sheet(&format!("{above}member,address,shares\n{rows}"));
        assert_eq!(mistakes(text.as_bytes()), [expected], "{text}");
    }
    assert_eq!(shares_of("member,address,shares\na,@1,2\nTotal,@2,2\n"), Ok(vec![2, 2]));
}

#[test]
fn a_member_with_no_address_is_not_taken_for_a_subtotal() {
    let with = |row: &str| {
        sheet(&format!("name,member,address,shares\nAnn,1,@1,10\n{row},,10\nBob,3,@2,10\n"))
    };
    for member in ["Suma,2", "Suma Rao,2", "Total Fitness,m2", ",Suma Rao", ",Kim Sum"] {
        assert_eq!(mistakes(with(member).as_bytes()), [(3, Mistake::NoAddress)], "{member}");
    }
    for total in ["Suma,", "Suma,1", "Grand total,-", ",Suma", ",Sum of shares", ",North Total"] {
        assert_eq!(read(with(total).as_bytes()).map(|it| it.len()), Ok(2), "{total}");
    }
}

#[test]
fn a_total_is_checked_wherever_its_row_states_it() {
    let with = |total: &str| {
        shares_of(&format!(
            "member,name,address,shares,paid\na,Al,@1,1200,9\nb,Bo,@2,40,8\n{total}\n"
        ))
    };
    for total in [
        "Total,#",
        "Total,,#,",
        "Total,,,,,#",
        ",Total,#,,17",
        "Total shares: #",
        "Total # shares",
        "\"Total: 2 members, # shares\"",
    ] {
        assert_eq!(with(&total.replace('#', "1240")), Ok(vec![1_200, 40]), "{total}");
        assert_eq!(with(&total.replace('#', "1245")), Err(vec![4]), "{total}");
    }
    for other in ["Total,,,,17", "Total members: 2", "Total at 31 March 2027", "Total"] {
        assert_eq!(with(other), Ok(vec![1_200, 40]), "{other}");
    }
    assert_eq!(with("Total members: 3"), Err(vec![4]));
    assert_eq!(shares_of("shares,address,member\n5,@1,a\n5,,Total\n"), Ok(vec![5]));
}

#[test]
fn the_users_own_headings_come_before_the_usual_ones() {
    let text = sheet("Nr.;Member;Address;Konto;Anteile\n007;Al;1 Mill Lane;@1;12\n");
    let named = |names: [&str; 3]| {
        let layout = Layout { columns: names.map(|name| Some(name.into())), worksheet: None };
        read_with(text.as_bytes(), &layout, &[])
    };
    assert_eq!(named(["nr", "Konto", "ANTEILE"]).unwrap(), clean()[..1]);
    assert_eq!(named(["nr", "Konto", "nr"]), Err(SheetErrors::SharedColumn("shares")));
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
    assert_eq!(read(&both), Err(SheetErrors::SeveralWorksheets(vec!["Then".into(), "Now".into()])));
    let layout = Layout { worksheet: Some("now".into()), ..Layout::default() };
    assert_eq!(read_with(&both, &layout, &[]), Ok(clean()));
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
    assert_eq!(read(&with(&[(3, 3, "12"), (3, 4, "0"), (5, 4, "0"), (6, 3, "0")])), Ok(clean()));
    let mut counted = worksheet("Now");
    counted.write(5, 1, "Total").unwrap().write(5, 2, Formula::new("=COUNTA(C4:C5)")).unwrap();
    counted.write(5, 3, Formula::new("=SUM(D4:D5)")).unwrap();
    assert_eq!(read(&workbook([counted])), Ok(clean()));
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
fn the_zeros_that_libreoffice_kept_are_refused_and_those_that_were_computed_are_read() {
    let shares = |program, results: [&str; 2]| {
        let mut worksheet = worksheet("Now");
        for (row, result) in (3..).zip(results) {
            worksheet.write(row, 3, Formula::new("=Other!A1").set_result(result)).unwrap();
        }
        saved_by(program, &workbook([worksheet]))
    };
    let uncomputed = [4, 5].map(|line| (line, Mistake::Flawed("shares", Flaw::Uncomputed)));
    assert_eq!(mistakes(&shares("Calc", ["0", "0"])), uncomputed);
    assert_eq!(read(&shares("Calc", ["0", "5"])).unwrap()[0].shares, 0);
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
        if let Ok(found) = read(text.as_bytes()) {
            assert_eq!(found, members, "{text}");
            read_right += 1;
        }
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
        if let Ok(found) = read(text.as_bytes()) {
            assert_eq!(found, members, "{text}");
            read_right += 1;
        }
    }
    assert!(read_right > 1_000, "{read_right}");
}
