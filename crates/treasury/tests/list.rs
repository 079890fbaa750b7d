//! Lists as spreadsheets save them give the clean list's rows, or a message with the cause.

use marrowgate_treasury::sheet::SheetErrors;
use marrowgate_treasury::sheet::list::{ListOptions, read};
use marrowgate_treasury::{ListRow, Listed, NOBODY};
use marrowgate_treasury_types::ListRows;
use marrowgate_types::{Address, Amount};
use proptest::prelude::*;
use rust_xlsxwriter::{Format, Workbook};

fn stated(rows: u64, cents: u128) -> ListOptions {
    ListOptions { rows, total: Amount(cents), decimals: 2, ..ListOptions::default() }
}

fn deducting(sums: [u128; 2], options: ListOptions) -> ListOptions {
    ListOptions { deductions: sums.map(|it| Some(Amount(it))), ..options }
}

/// Two rows from this line on.
fn clean(line: u32) -> Listed {
    let mut listed = Listed::default();
    let rows = [("007", [123_450, 30_000, 0], "fuel, 2027"), ("Zoë", [500, 0, 100], "")];
    for (line, (id, money, note)) in (line..).zip(rows) {
        let ([amount, withheld, retained], note) = (money.map(Amount), note.as_bytes());
        listed.push(
            line,
            id,
            ListRow { address: NOBODY, amount, withheld, retained, note, by_bank: false },
        );
    }
    listed
}

#[track_caller]
fn refusal(text: &str, options: &ListOptions) -> String {
    read(text.as_bytes(), options).unwrap_err().to_string()
}

#[test]
fn every_locale_gives_the_same_rows() {
    for (first_line, text) in [
        (2, "member,amount,withheld,retained,note\n007,1234.5,300,,\"fuel, 2027\"\nZoë,5,0,1,\n"),
        (
            2,
            "\u{feff}Member No;Amount;Withheld;Retained;Memo\r\n007;1.234,50 €;300,00 €;;fuel, 2027\r\nZoe\u{308};5,00 €;;1,00 €;\r\n",
        ),
        (
            2,
            "note\tretained\tmember\tpurchases\tgross\twithholding\nfuel, 2027\t\t007\t9\t$1,234.50\t300\n\t1\tZoë\t8\t$5\t\n",
        ),
        (
            2,
            "member,amount,withheld,retained,note\n007,1.2345E+03,3.00E+02,0.00E+00,\"fuel, 2027\"\nZoë,5.00E+00,,1.0E+00,\n",
        ),
        (
            2,
            "member;amount;withheld;retained;note\n007;1,23450E+03;3,00E+02;;fuel, 2027\nZoë;500E-02;;1;\n",
        ),
        (
            2,
            "member;amount;withheld;retained;note\n007;￥１，２３４．５;３００;;fuel, 2027\nZoë;５.00;;１;\n",
        ),
        (
            2,
            "member;amount;withheld;retained;note\n007;CHF 1'234.50;300 CHF;CHF -;fuel, 2027\nZoë;CHF5;;1;\n",
        ),
        (
            4,
            "member,amount,withheld,retained,note\n-,$,$,$,\n--,--,==\n007,1234.5,300,,\"fuel, 2027\"\nZoë,5,0,1,\n",
        ),
        (
            4,
            "Refunds\n\nmember;amount;withheld;retained;note\n007;1 234,5;300;0;fuel, 2027\nZoë;5;0;1\nTotal;1 239,50;300;1\n;1239,5\nPrinted today\n",
        ),
    ] {
        let options = ListOptions {
            ignored: vec!["Purchases".into()],
            ..deducting([30_000, 100], stated(2, 123_950))
        };
        assert_eq!(read(text.as_bytes(), &options), Ok(clean(first_line)), "{text}");
    }
}

#[test]
fn so_does_a_workbook() {
    let (mut workbook, money) = (Workbook::new(), Format::new().set_num_format("#,##0.00 €"));
    let sheet = workbook.add_worksheet();
    sheet.write_row(0, 0, ["member", "amount", "withheld", "retained", "note"]).unwrap();
    sheet.write_with_format(1, 0, 7, &Format::new().set_num_format("000")).unwrap();
    sheet.write_row_with_format(1, 1, [1234.5, 300.0], &money).unwrap();
    sheet.write(1, 4, "fuel, 2027").unwrap().write(2, 0, "Zoë").unwrap();
    sheet.write_row(2, 1, [5, 0, 1]).unwrap();
    assert_eq!(
        read(&workbook.save_to_buffer().unwrap(), &deducting([30_000, 100], stated(2, 123_950))),
        Ok(clean(2))
    );
}

#[test]
fn a_percentage_in_a_workbook_is_no_amount() {
    let built_in = Format::new().set_num_format_index(9);
    for (value, format) in [(0.25, built_in), (1.0, Format::new().set_num_format("0.0 %"))] {
        let mut workbook = Workbook::new();
        let sheet = workbook.add_worksheet();
        sheet.write_row(0, 0, ["member", "amount", "withheld"]).unwrap();
        sheet.write_row(1, 0, [7.0, 84.2]).unwrap();
        sheet.write_with_format(1, 2, value, &format).unwrap();
        let refusal = read(&workbook.save_to_buffer().unwrap(), &stated(1, 8_420)).unwrap_err();
        assert!(refusal.to_string().contains("line 2: the withheld cell holds a percentage"));
    }
}

#[test]
fn the_stated_totals_settle_a_mark_and_a_member_called_total() {
    let total = |text: &str, options| read(text.as_bytes(), &options).map(|it| it.total().0);
    assert_eq!(total("member;amount\na;1.200\n", stated(1, 120)), Ok(120));
    assert_eq!(total("member;amount\na;1.200\n", stated(1, 120_000)), Ok(120_000));
    assert_eq!(total("member,amount\na,1\nTotal,1\n", stated(1, 100)), Ok(100));
    assert_eq!(total("member,amount\na,1\nTotal,1\n", stated(2, 200)), Ok(200));
    let grouped = "member,amount\n1,1\n2,2\nSubtotal,3\n3,4\nTotal,7\n";
    assert!(refusal(grouped, &stated(3, 700)).ends_with("add --skip-rows 4"));
    let skipping = ListOptions { skipped: vec!["4".parse().unwrap()], ..stated(3, 700) };
    assert_eq!(total(grouped, skipping), Ok(700));
    let undecided = total("member;amount\na;1,200\nb;1.200\n", stated(2, 120_120));
    assert_eq!(undecided, Err(SheetErrors::UndecidedMark));
}

#[test]
fn each_mistake_is_named_with_its_line() {
    let header = "member,amount,withheld,note\na,1,0,\n";
    for (row, words) in [
        ("b,-5,0,", "line 3: amount \"-5\": it cannot be negative"),
        ("b,1.005,0,\nc,1.5,0,", "line 3: amount \"1.005\": a coin has only 2 decimal places"),
        ("b,five,0,", "line 3: amount \"five\": this is not a number"),
        ("b,1E+3,0,", "line 3: amount \"1E+3\": scientific"),
        ("b,500,1.2E+02,", "line 3: withheld \"1.2E+02\": scientific"),
        ("b,5 MIO,0,", "line 3: amount \"5 MIO\": this is not a number"),
        ("b,CHF -5,0,", "line 3: amount \"CHF -5\": it cannot be negative"),
        ("b,#N/A,0,", "line 3: the amount cell holds a spreadsheet's error"),
        ("b,5,6,", "line 3: more is withheld and retained than the amount"),
        ("b,1,200.50,0,x", "line 3: the row has more cells"),
        ("b,5000,1,200\nc,1", "line 3: 1,200 may be one number"),
        ("b,5,0,\"two\nlines\"", "line 3: the note must be one line"),
        (
            "b,5,0,\nc,,0,",
            "you stated 2 rows with a total of 9.00, but the file has 2 rows with a total of 6.00",
        ),
        ("b,5,0,\nc,,0,", "line 4: this row is not counted, because it has no amount"),
    ] {
        let refusal = refusal(&format!("{header}{row}\n"), &stated(2, 900));
        assert!(refusal.contains(words), "{refusal}");
    }
}

#[test]
fn a_column_that_may_be_a_deduction_is_not_ignored() {
    for heading in ["Tax", "witheld", "Retained 2027", "Withheld (25%)", "Steuer", "税"] {
        let text = format!("member,amount,{heading}\na,5,1\n");
        assert!(refusal(&text, &stated(1, 500)).contains("is not read"), "{heading}");
        let mut options = deducting([100, 0], stated(1, 500));
        options.columns[2] = Some(heading.into());
        assert!(read(text.as_bytes(), &options).is_ok());
    }
}

#[test]
fn numbers_are_left_unread_only_when_that_is_asked_for() {
    let text =
        "member,amount,withheld,retained,name,Tax,KESt\na,5,0,0,Ann,,\nb,5,0,0,Bo,1 EUR,2%\n";
    let words = refusal(text, &stated(2, 1_000));
    assert!(
        words.contains(": \"Tax\", \"KESt\". ") && words.contains("--ignore-column"),
        "{words}"
    );
    assert!(refusal("member,,amount\na,1,5\n", &stated(1, 500)).contains("column 2 (give it"));
    assert!(refusal("member,amount,paid\na,5,4\n", &stated(1, 500)).contains(": \"paid\". "));
    let ignoring = |all: &[&str]| ListOptions {
        ignored: all.iter().map(|&it| it.into()).collect(),
        ..deducting([0, 0], stated(2, 1_000))
    };
    assert!(refusal(text, &ignoring(&["tax"])).contains(": \"KESt\". "));
    assert!(refusal(text, &ignoring(&["withheld"])).contains("cannot be ignored"));
    assert!(read(text.as_bytes(), &ignoring(&["tax", "KESt"])).is_ok());
}

proptest! {
    #[test]
    fn a_chunk_reads_back_as_it_was_written(
        rows in prop::collection::btree_map((0..3u8, 1..=u8::MAX), (any::<[u128; 3]>(), 0..128u32, ".{0,20}"), 0..20)
    ) {
        let (mut bytes, mut before, mut written) = (Vec::new(), NOBODY, Vec::new());
        for (&(first, last), (money, shift, note)) in &rows {
            let mut address = Address([first; 32]);
            address.0[31] = last;
            let [amount, withheld, retained] = money.map(|it| Amount(it >> shift));
            let row = ListRow { address, amount, withheld, retained, note: note.as_bytes(), by_bank: false };
            row.write(&std::mem::replace(&mut before, address), &mut bytes);
            written.push(row);
        }
        prop_assert_eq!(Vec::from_iter(ListRows::of(&bytes)), written);
    }

    #[test]
    fn any_bytes_give_rows_whose_addresses_rise(bytes in prop::collection::vec(prop_oneof![0..3u8, 29..35u8, any::<u8>()], 0..200)) {
        let rows = Vec::from_iter(ListRows::of(&bytes));
        prop_assert!(rows.is_sorted_by(|one, other| one.address < other.address));
    }
}

#[test]
fn a_note_is_the_same_however_its_accents_and_spaces_are_stored() {
    let with = |note| {
        read(format!("member,amount,note\n7,1,{note}\n").as_bytes(), &stated(1, 100)).unwrap()
    };
    assert_eq!(with("Ka\u{308}se\u{a0}1"), with("Käse 1"));
}

#[test]
fn a_deduction_that_may_be_cut_is_refused_whatever_sum_is_stated() {
    let list = |rows: &str| format!("member,amount,withheld,note\n{rows}\n");
    for withheld in [100, 120_000] {
        let options = deducting([withheld, 0], stated(1, 500_000));
        for (row, number) in [("b,5000,1,200", "1,200"), ("b,5000,$1,200.50", "$1,200.50")] {
            let words = refusal(&list(row), &options);
            assert!(words.contains(&format!("line 2: {number} may be one number")), "{words}");
        }
    }
    let retained = refusal("member,amount,retained,note\nb,5000,1,200\n", &stated(1, 500_000));
    assert!(retained.contains("1,200 may be one number"), "{retained}");
    let options = deducting([100, 0], stated(1, 500_000));
    for text in [
        list("b,5000,1.00,200"),
        list("b,5000,1,\"200\""),
        list("b,5000,1,2027"),
        list("b,5000,1,200").replace(',', ";"),
        "member,amount,withheld,note,paid\nb,5000,1,200,4999\n".into(),
    ] {
        assert_eq!(read(text.as_bytes(), &options).unwrap().deductions()[0], Amount(100));
    }
    assert!(read(list("b,5000,6,200").as_bytes(), &deducting([600, 0], options)).is_ok());
}

#[test]
fn a_deduction_counts_only_if_a_stated_sum_or_the_rows_own_paid_bears_it_out() {
    let tax = deducting([120_000, 0], stated(1, 480_000));
    let list = |rows| format!("member,amount,withheld,note\n{rows}\n");
    for rows in ["a,4800,1200,", "a,4800,\"1,200\",", "a,4800,1.200,", "a,4800,1199.9999999999998,"]
    {
        assert_eq!(read(list(rows).as_bytes(), &tax).unwrap().deductions()[0], Amount(120_000));
    }
    for rows in ["a,4800,25,", "a,4800,0,", "a,4800,0.25,"] {
        assert!(refusal(&list(rows), &tax).contains("you stated 1200.00 as withheld"));
        assert!(refusal(&list(rows), &stated(1, 480_000)).contains("--total-withheld"));
    }
    let summed_rates = deducting([2_500, 0], stated(1, 480_000));
    for rows in [",€,%\na,4800,25,", ",EUR,in %\na,4800,25,"] {
        assert!(
            refusal(&list(rows), &summed_rates)
                .contains("line 2: the withheld cell holds a percentage")
        );
    }
    assert!(read(b"member,amount,withheld,paid\na,4800,1200,3600\n", &stated(1, 480_000)).is_ok());
}
