use super::Doubt::*;
use super::*;
use crate::bank::BadReport;

const SEAL: Digest = [7; 32];
const CLOSED: &str = "<RtrInf><Rsn><Cd>AC04</Cd></Rsn></RtrInf>";

fn file_id() -> String {
    FileId { seal: SEAL, number: 1 }.to_string()
}

fn reference(row: u64) -> String {
    Reference { seal: SEAL, row }.to_string()
}

/// One file of three payments of 2.50.
fn facts(currency: &str, credited: &[u64]) -> Facts {
    Facts {
        seal: SEAL,
        currency: Some(currency.into()),
        files: vec![(1..=3, Amount(7_500_000))],
        due: (1..=3).map(|row| (row, Amount(2_500_000))).collect(),
        credited: credited.iter().copied().collect(),
        ..Facts::default()
    }
}

fn reports(texts: &[impl AsRef<[u8]>]) -> Vec<Report> {
    texts.iter().map(|it| Report::read(it.as_ref(), 6).unwrap()).collect()
}

/// The rows that the first report proves, and what it holds back: by its row, or 0 for anything else.
fn outcome(facts: &Facts, texts: &[impl AsRef<[u8]>]) -> (Vec<u64>, Vec<(u64, Doubt)>) {
    let found = Reconciler::new(facts, &reports(texts)).findings(0);
    let row = |it: &HeldBack| Reference::parse(SEAL, &it.name).map_or(0, |it| it.row);
    let held = found.held_back.iter().map(|it| (row(it), it.doubt)).collect();
    (found.unpaid.difference(&facts.credited).copied().collect(), held)
}

#[track_caller]
fn expect(texts: &[&str], unpaid: &[u64], held: &[(u64, Doubt)]) {
    assert_eq!(outcome(&facts("EUR", &[]), texts), (unpaid.into(), held.into()), "{texts:?}");
}

/// The lines of a file with these entries: a transaction's code, a reference, cents and a reason's code.
fn nacha(entries: &[(u8, &str, u64, &str)]) -> Vec<String> {
    let mut lines = vec!["101 091000019".to_owned(), "5220CO-OP".into()];
    for (code, reference, cents, reason) in entries {
        lines.push(format!("6{code}091000019{:17}{cents:010}{reference:15}ZO\u{cb}", "123456"));
        lines.push(format!(
            "7{}{reason}091000010000001",
            if reason.starts_with('C') { 98 } else { 99 }
        ));
    }
    let (count, cents) = (2 * entries.len(), entries.iter().map(|it| it.2).sum::<u64>());
    lines.extend([
        "8220".into(),
        format!("9000001000001{count:08}{:022}{cents:012}", 0),
        "9".repeat(94),
    ]);
    lines
}

#[test]
fn a_nacha_file_returns_only_this_payouts_credits_however_it_was_saved() {
    let ([one, two, three], facts) = ([1, 2, 3].map(reference), facts("USD", &[]));
    let lines = nacha(&[
        (21, &one, 250, "R03"),
        (21, &two, 0, "C01"),
        (26, "", 500, "R01"),
        (21, "PAYROLL 13", 900, "R02"),
        (31, &three, 250, "R02"),
    ]);
    let whole = Vec::from_iter(lines.iter().map(|it| format!("{it:94}")));
    let latin = encoding_rs::WINDOWS_1252.encode(&whole.concat()).0.into_owned();
    let texts =
        [lines.join("\n"), whole.join("\r\n") + "\r\n\x1a", format!("\u{feff}{}", whole.concat())];
    let (others, changes) = (vec!["PAYROLL 13".into()], vec![two.clone()]);
    let right = Findings { unpaid: [1, 3].into(), held_back: vec![], others, changes };
    for bytes in texts.map(String::into_bytes).into_iter().chain([latin]) {
        assert_eq!(Reconciler::new(&facts, &reports(&[bytes])).findings(0), right);
    }
    let both = [lines.clone(), nacha(&[(21, &two, 250, "R04")])].concat().join("\n");
    assert_eq!(outcome(&facts, &[both]).0, [1, 2, 3]);
    let read = |lines: &[String]| Report::read(lines.join("\n").as_bytes(), 6);
    for lost in 1..lines.len() - 1 {
        assert!(matches!(read(&lines[..lost]), Err(BadReport::Damaged(_))));
    }
    assert!(matches!(read(&[&lines[..2], &lines[4..]].concat()), Err(BadReport::Damaged(_))));
    assert_eq!(read(&nacha(&[(22, &one, 1, "R03")])), Err(BadReport::Payments));
}

#[test]
fn a_nacha_return_is_credited_only_for_a_listed_reason() {
    let (one, two) = (reference(1), reference(2));
    for (cents, code, doubt) in [
        (250, "R24", Duplicate),
        (250, "R06", Unproved),
        (250, "R23", Unproved),
        (250, "R99", Unproved),
        (250, "R73", Unproved),
        (250, "R68", PaidCopy),
        (100, "R02", OtherFigures),
    ] {
        let text = nacha(&[(21, &one, cents, code), (21, &two, 250, "R02")]).join("\n");
        assert_eq!(outcome(&facts("USD", &[]), &[text]), (vec![2], vec![(1, doubt)]), "{code}");
    }
    let nameless = nacha(&[(21, "", 250, "R02")]).join("\n");
    assert_eq!(outcome(&facts("USD", &[]), &[nameless]), (vec![], vec![(0, Unnamed)]));
}

fn tag(name: &str, content: &str) -> String {
    if content.is_empty() { String::new() } else { format!("\n <{name}>{content}</{name}>") }
}

/// A status, and perhaps the code of a reason, a count, a count of the rejected and a word, with spaces between.
fn status(name: &str, words: &str) -> String {
    let [status, reason, count, rejected, word] =
        [0, 1, 2, 3, 4].map(|at| words.split(' ').nth(at).unwrap_or(""));
    let tally = tag("DtldNbOfTxs", rejected) + &tag("DtldSts", "RJCT");
    tag("OrgnlNbOfTxs", count)
        + &tag(name, status)
        + &tag("StsRsnInf", &(tag("Rsn", &tag("Cd", reason)) + &tag("AddtlInf", word)))
        + &tag("NbOfTxsPerSts", if rejected.is_empty() { "" } else { &tally })
}

/// It has no batch if that has no status and no rows.
fn pain002(file: &str, batch: &str, rows: &[&str]) -> String {
    let rows = String::from_iter((1..).zip(rows).map(|(row, it)| {
        let amount = tag(
            "OrgnlTxRef",
            "<Amt><InstdAmt Ccy=\"EUR\">2.50</InstdAmt></Amt><Cdtr><Nm>A &amp; B</Nm></Cdtr>",
        );
        tag(
            "TxInfAndSts",
            &(tag("OrgnlEndToEndId", &reference(row)) + &status("TxSts", it) + &amount),
        )
    }));
    let file = tag("OrgnlGrpInfAndSts", &(tag("OrgnlMsgId", &file_id()) + &status("GrpSts", file)));
    let batch = status("PmtInfSts", batch) + &rows;
    let id = if batch.is_empty() { String::new() } else { tag("OrgnlPmtInfId", &file_id()) };
    let batch = tag("OrgnlPmtInfAndSts", &(id + &batch));
    let message = tag("CstmrPmtStsRpt", &(tag("GrpHdr", "<MsgId>own</MsgId>") + &file + &batch));
    format!(
        "<?xml version=\"1.0\"?><Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pain.002.001.10\">{message}</Document>"
    )
}

#[test]
fn a_status_report_proves_only_listed_rejections_that_its_figures_bear_out() {
    let all = &[1, 2, 3][..];
    for (file, batch, rows, unpaid, held) in [
        ("ACCP", "", &[][..], &[][..], &[][..]),
        ("ACSC", "", &[], &[], &[]),
        ("RJCT FF01", "", &[], all, &[]),
        ("RJCT", "RJCT FF01 3", &[], all, &[]),
        ("RJCT FF01 3 3", "", &[], all, &[]),
        ("RJCT", "", &[], &[], &[(0, Unproved)]),
        ("RJCT AM04", "", &[], &[], &[(0, Unproved)]),
        ("RJCT AC04", "", &[], &[], &[(0, Unproved)]),
        ("RJCT DU01", "", &[], &[], &[(0, Duplicate)]),
        ("RJCT NARR 3  Duplicate", "", &[], &[], &[(0, Duplicate)]),
        ("RJCT FF01 1", "", &[], &[], &[(0, OtherFigures)]),
        ("RJCT FF01 3", "RJCT  1", &[], &[], &[(0, OtherFigures)]),
        ("RJCT FF01", "RJCT", &[], &[], &[(0, OtherFigures)]),
        ("PART", "RJCT FF01 1", &[], &[], &[(0, OtherFigures)]),
        ("CANC", "", &[], &[], &[(0, Unnamed)]),
        ("PART", "", &[], &[], &[(0, Unnamed)]),
        ("PART", "PART", &["ACSC", "RJCT AC04", "PDNG"], &[2], &[]),
        ("PART NARR 3 1 Some", "", &["RJCT AC04"], &[1], &[]),
        ("", "", &["RJCT AC01"], &[1], &[]),
        ("PART", "", &["RJCT AM05", "RJCT AC04"], &[2], &[(1, Duplicate)]),
        ("PART DU01", "", &["RJCT AC04"], &[], &[(1, Duplicate)]),
        ("PART", "", &["RJCT", "CANC", "XY"], &[], &[(1, Unproved), (2, Unproved), (3, Unproved)]),
        ("PART", "", &[" AC04"], &[], &[(1, Unproved)]),
        ("RJCT AC01 2", "RJCT", &["", ""], &[1, 2], &[(0, Unnamed)]),
        ("RJCT", "", &["RJCT AC04"; 3], all, &[]),
        ("RJCT  3", "RJCT  1", &["RJCT AC04"], &[1], &[(0, Unnamed)]),
        ("PART   3", "", &["RJCT AC04"], &[1], &[(0, Unnamed)]),
        ("PART   1", "", &["RJCT AC04"; 2], &[], &[(1, Unproved), (2, Unproved)]),
    ] {
        let text = pain002(file, batch, rows);
        let wide = [0xfeff].into_iter().chain(text.encode_utf16()).flat_map(u16::to_le_bytes);
        let prefixed = text.replace('<', "<p:").replace("<p:/", "</p:").replace("<p:?", "<?");
        for bytes in [wide.collect(), prefixed.into_bytes(), text.clone().into_bytes()] {
            let found = outcome(&facts("EUR", &[]), &[bytes]);
            assert_eq!(found, (unpaid.into(), held.into()), "{file:?} {batch:?} {rows:?}");
        }
        let cut = Report::read(&text.as_bytes()[..text.len() - 11], 6);
        assert!(matches!(cut, Err(BadReport::Damaged(_))));
    }
}

#[test]
fn a_rejection_needs_its_own_amount_currency_and_id() {
    let text = pain002("PART", "", &["RJCT AC04"]);
    expect(&[&text.replace("2.50", "1.00")], &[], &[(1, OtherFigures)]);
    expect(&[&text.replace("EUR", "SEK")], &[], &[(1, OtherFigures)]);
    expect(&[&text.replace(&reference(1), "NOTPROVIDED")], &[], &[(0, Unnamed)]);
    expect(&[&text.replace(&reference(1), &reference(1)[..12])], &[], &[(0, Unnamed)]);
    expect(&[&text.replace(&reference(1), &reference(4))], &[], &[(4, Unnamed)]);
    expect(&[&text.replace(&reference(1), "").replace(&file_id(), "PAYROLL")], &[], &[]);
}

#[test]
fn every_document_of_a_file_is_read() {
    let (status, entries) = (pain002("", "", &["RJCT AC04"]), statement(&[back(2, CLOSED)]));
    expect(&[&format!("{status}\n\u{feff}{entries}")], &[1, 2], &[]);
    expect(&[&format!("<Reports>{entries}{status}</Reports>")], &[1, 2], &[]);
    for (more, error) in [
        ("<Document><CstmrCdtTrfInitn/></Document>", BadReport::Payments),
        ("<Document><RsltnOfInvstgtn/></Document>", BadReport::Unknown),
        ("101 091000019", BadReport::Unknown),
    ] {
        assert_eq!(Report::read(format!("{status}{more}").as_bytes(), 6), Err(error));
    }
    assert_eq!(Report::read(b"reference\nMDQPXZH00000001", 6), Err(BadReport::Unknown));
}

fn payment(row: u64, inside: &str) -> String {
    tag("TxDtls", &(tag("Refs", &tag("EndToEndId", &reference(row))) + inside))
}

fn entry(side: &str, amount: &str, details: &str) -> String {
    format!(
        "<Ntry><Amt Ccy=\"EUR\">{amount}</Amt><CdtDbtInd>{side}</CdtDbtInd><Sts><Cd>BOOK</Cd></Sts>\
         <BookgDt><Dt>2027-05-31</Dt></BookgDt><NtryDtls>{details}</NtryDtls></Ntry>"
    )
}

fn out(row: u64) -> String {
    entry("DBIT", "2.50", &payment(row, ""))
}

fn back(row: u64, inside: &str) -> String {
    entry("CRDT", "2.50", &payment(row, inside))
}

fn reversed(entry: &str) -> String {
    entry.replace("<Sts>", "<RvslInd>true</RvslInd><Sts>")
}

fn batch(side: &str, amount: &str, count: u64) -> String {
    let figures = tag("PmtInfId", &file_id()) + &tag("NbOfTxs", &count.to_string());
    entry(side, amount, &tag("Btch", &figures))
}

fn statement(entries: &[String]) -> String {
    tag("Document", &tag("BkToCstmrStmt", &tag("Stmt", &entries.concat())))
}

#[test]
fn a_statement_is_netted_by_reference() {
    let (closed, recalled) = (back(1, CLOSED), back(1, &CLOSED.replace("AC04", "FOCR")));
    let fee = entry("DBIT", "3", &payment(1, ""));
    let rent = entry("CRDT", "900", "");
    for (entries, unpaid, held) in [
        (vec![out(1), out(2), closed.clone(), fee, rent], &[1][..], &[][..]),
        (vec![batch("DBIT", "7.5", 3), closed.clone()], &[1], &[]),
        (vec![out(1), out(1), closed.clone(), closed.clone()], &[1], &[]),
        (vec![closed.replace("BOOK", "PDNG")], &[], &[]),
        (vec![closed.replace("BOOK", "HELD")], &[], &[(1, Unproved)]),
        (vec![back(1, "")], &[], &[(1, Unproved)]),
        (vec![recalled.clone()], &[], &[(1, Unproved)]),
        (vec![out(1), out(1), recalled], &[], &[(1, PaidCopy)]),
        (vec![out(1), out(1), closed.clone()], &[], &[(1, PaidCopy)]),
        (vec![batch("DBIT", "7.5", 3), out(1), closed.clone()], &[], &[(1, PaidCopy)]),
        (vec![closed.clone(), reversed(&out(1))], &[], &[(1, PaidCopy)]),
        (vec![reversed(&batch("CRDT", "5", 2)), closed.clone()], &[1], &[(0, Unnamed)]),
        (vec![reversed(&entry("CRDT", "2.5", ""))], &[], &[(0, Unnamed)]),
    ] {
        expect(&[&statement(&entries)], unpaid, held);
    }
}

#[test]
fn a_booked_return_needs_its_amount_less_stated_charges() {
    let ordered = "<AmtDtls><InstdAmt><Amt Ccy=\"EUR\">2.5</Amt></InstdAmt></AmtDtls>";
    let charges =
        "<Chrgs><TtlChrgsAndTaxAmt>1.5</TtlChrgsAndTaxAmt><Rcrd><Amt>1.5</Amt></Rcrd></Chrgs>";
    let of =
        |amount, inside: &str| entry("CRDT", amount, &payment(1, &format!("{inside}{CLOSED}")));
    expect(&[&statement(&[of("1", ordered)])], &[], &[(1, OtherFigures)]);
    expect(&[&statement(&[of("1", &format!("{ordered}{charges}"))])], &[1], &[]);
    expect(&[&statement(&[of("28.1234567", ordered).replacen("EUR", "SEK", 1)])], &[1], &[]);
    expect(&[&statement(&[of("2.5", "").replace("EUR", "SEK")])], &[], &[(1, OtherFigures)]);
    let two = |total, each: &str| {
        let inside = tag("Amt", each) + CLOSED;
        statement(&[entry("CRDT", total, &(payment(1, &inside) + &payment(2, &inside)))
            .replace(" Ccy=\"EUR\"", "")])
    };
    expect(&[&two("5", "2.5")], &[1, 2], &[]);
    for text in [two("3", "2.5"), two("5", "")] {
        expect(&[&text], &[], &[(1, Unproved), (2, Unproved)]);
    }
}

#[test]
fn a_return_without_its_id_is_found_by_its_text_and_never_called_anothers() {
    let (start, end) = (&reference(1)[..9], &reference(1)[9..]);
    let text = tag("RmtInf", &(tag("Ustrd", &format!("d27 {start}")) + &tag("Ustrd", end)));
    let with_id = |id, text: &str| {
        statement(&[back(2, &format!("{text}{CLOSED}")).replace(&reference(2), id)])
    };
    expect(&[&with_id("NOTPROVIDED", &text)], &[1], &[]);
    expect(&[&with_id("HER-OWN", &text)], &[], &[(1, Unproved)]);
    expect(&[&with_id("NOTPROVIDED", "")], &[], &[(0, Unnamed)]);
    expect(&[&with_id("PAYROLL", "")], &[], &[]);
    let counted = tag("TxsSummry", &tag("TtlNtries", &tag("NbOfNtries", "2")));
    expect(&[&statement(&[counted, back(1, CLOSED)])], &[1], &[(0, Unnamed)]);
}

#[test]
fn an_earlier_report_of_a_paid_copy_holds_a_rejection_back() {
    let (rejected, format) = (pain002("PART", "", &["RJCT AC04"]), pain002("RJCT FF01", "", &[]));
    let returned = statement(&[out(1), back(1, CLOSED)]);
    for paid in [pain002("", "", &["ACSC"]), pain002("ACSC", "", &[]), statement(&[out(1)])] {
        expect(&[&rejected, &paid], &[], &[(1, PaidCopy)]);
        expect(&[&format!("{rejected}{paid}")], &[], &[(1, PaidCopy)]);
        expect(&[&format, &paid], &[], &[(0, PaidCopy)]);
        expect(&[&returned, &paid], &[1], &[]);
    }
    expect(&[&returned, &statement(&[out(1).replace("05-31", "05-30")])], &[], &[(1, PaidCopy)]);
    expect(&[&returned, &pain002("RJCT DU01", "", &[])], &[1], &[]);
}

#[test]
fn a_later_reversal_of_what_was_credited_is_named() {
    let (facts, returned) = (facts("EUR", &[1]), statement(&[out(1), back(1, CLOSED)]));
    let reversal = statement(&[reversed(&out(1))]);
    assert_eq!(outcome(&facts, &[&reversal, &returned]), (vec![], vec![(1, PaidTwice)]));
    let sent = statement(&[batch("DBIT", "7.5", 3)]);
    assert_eq!(outcome(&facts, &[&sent]), (vec![], vec![(1, PaidTwice)]));
    let recalled = statement(&[back(1, &CLOSED.replace("AC04", "FOCR"))]);
    for quiet in [returned, recalled, pain002("ACSC", "", &[])] {
        assert_eq!(outcome(&facts, &[quiet]), (vec![], vec![]));
    }
}

#[test]
fn what_a_treasurer_names_is_checked_against_the_reports() {
    let facts = facts("EUR", &[]);
    let shown = |text: String| {
        let reports = reports(&[text]);
        let it = Reconciler::new(&facts, &reports);
        [it.shows_row_paid(1), it.shows_file_paid(1), it.shows_any_paid(), it.shows_duplicate(1)]
    };
    assert_eq!(shown(pain002("RJCT AM04", "", &[])), [false; 4]);
    assert_eq!(shown(pain002("RJCT DU01", "", &[])), [false, false, false, true]);
    assert_eq!(shown(statement(&[batch("DBIT", "5", 2)])), [false, true, true, false]);
    let detailed = entry("DBIT", "7.5", &tag("TxDtls", &tag("Refs", &tag("MsgId", &file_id()))));
    assert_eq!(shown(statement(&[detailed])), [false, true, true, false]);
    assert_eq!(shown(statement(&[out(1)])), [false, true, true, false]);
    assert_eq!(shown(statement(&[out(1), out(1), back(1, CLOSED)])), [true, true, true, false]);
    assert_eq!(shown(statement(&[back(1, CLOSED), reversed(&out(1))])), [true, true, true, false]);
}

#[test]
fn a_debit_with_a_returns_details_reverses_it_only_by_its_amount_or_its_mark() {
    let debit = |amount| entry("DBIT", amount, &payment(1, CLOSED));
    expect(&[&statement(&[back(1, CLOSED), debit("3")])], &[1], &[]);
    for reversal in [debit("2.5"), reversed(&debit("1"))] {
        expect(&[&statement(&[back(1, CLOSED), reversal])], &[], &[(1, PaidCopy)]);
    }
}

#[test]
fn a_settled_file_is_named_if_all_of_it_is_credited_or_being_so() {
    let facts = Facts { being_credited: [3].into(), ..facts("EUR", &[1, 2]) };
    let held = vec![(1, PaidTwice), (2, PaidTwice), (3, BeingCredited)];
    assert_eq!(outcome(&facts, &[pain002("ACSC", "", &[])]), (vec![], held));
}
