use super::*;

const SEAL: Digest = [7; 32];

fn file_id() -> String {
    FileId { seal: SEAL, number: 1 }.to_string()
}

fn reference(row: u64) -> String {
    Reference { seal: SEAL, row }.to_string()
}

fn row(row: u64, cents: Option<u128>) -> Returned {
    Returned::Row { reference: reference(row), amount: cents.map(|it| Amount(it * 10_000)) }
}

/// What a report returns of the payout with [`SEAL`].
fn read(text: impl AsRef<[u8]>) -> Result<Vec<Returned>> {
    let mut report = Report::read(text.as_ref(), 6)?;
    report.narrow(SEAL).map(|_| report.returned)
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
    let [one, two, three] = [1, 2, 3].map(reference);
    let lines = nacha(&[
        (21, &one, 1_250, "R03"),
        (21, &two, 0, "C01"),
        (26, "FEE 7", 500, "R01"),
        (21, "PAYROLL 12", 900, "R24"),
        (21, "PAYROLL 13", 900, "R02"),
        (31, &three, 5, "R02"),
    ]);
    let whole = Vec::from_iter(lines.iter().map(|it| format!("{it:94}")));
    let latin = encoding_rs::WINDOWS_1252.encode(&whole.concat()).0.into_owned();
    let texts =
        [lines.join("\n"), whole.join("\r\n") + "\r\n\x1a", format!("\u{feff}{}", whole.concat())];
    for bytes in texts.map(String::into_bytes).into_iter().chain([latin]) {
        let mut report = Report::read(&bytes, 6).unwrap();
        assert_eq!(report.narrow(SEAL).unwrap(), ["PAYROLL 13"]);
        assert_eq!(report.returned, [row(1, Some(1_250)), row(3, Some(5))]);
        assert_eq!(report.changes, [&*two]);
    }
    let second = nacha(&[(21, &reference(4), 1, "R04")]);
    assert_eq!(read([&lines[..], &second].concat().join("\n")).unwrap().len(), 3);
    for lost in 1..lines.len() - 1 {
        assert!(matches!(read(lines[..lost].join("\n")), Err(BadReport::Damaged(_))));
    }
    assert!(matches!(
        read([&lines[..2], &lines[4..]].concat().join("\n")),
        Err(BadReport::Damaged(_))
    ));
    let only = |code, reason| read(nacha(&[(code, &one, 1, reason)]).join("\n"));
    assert_eq!(only(21, "R24"), Err(BadReport::Duplicate(one.clone())));
    assert_eq!(only(21, "R68"), Err(BadReport::Unclear(one.clone())));
    assert_eq!(only(22, "R03"), Err(BadReport::Payments));
}

fn tag(name: &str, content: &str) -> String {
    if content.is_empty() { String::new() } else { format!("\n <{name}>{content}</{name}>") }
}

/// A status, and perhaps the code of a reason and a count, with spaces between.
fn status(name: &str, words: &str) -> String {
    let [status, reason, count] = [0, 1, 2].map(|at| words.split(' ').nth(at).unwrap_or(""));
    tag("OrgnlNbOfTxs", count)
        + &tag(name, status)
        + &tag("StsRsnInf", &tag("Rsn", &tag("Cd", reason)))
}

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
    let batch = tag(
        "OrgnlPmtInfAndSts",
        &(tag("OrgnlPmtInfId", "batch") + &status("PmtInfSts", batch) + &rows),
    );
    let message = tag("CstmrPmtStsRpt", &(tag("GrpHdr", "<MsgId>own</MsgId>") + &file + &batch));
    format!(
        "<?xml version=\"1.0\"?><Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pain.002.001.10\">{message}</Document>"
    )
}

#[test]
fn a_status_report_rejects_a_file_or_payments_only_where_it_is_plain() {
    let (whole, paid) = (|| Ok(vec![Returned::File(file_id())]), |at| row(at, Some(250)));
    let unclear = |name: &str| Err(BadReport::Unclear(name.into()));
    let duplicate = |name: &str| Err(BadReport::Duplicate(name.into()));
    for (file, batch, rows, right) in [
        ("ACCP", "", &[][..], Ok(vec![])),
        ("RJCT FF01", "", &[], whole()),
        ("RJCT", "RJCT AM04", &[], whole()),
        ("RJCT DU01", "", &[], duplicate(&file_id())),
        ("RJCT", "RJCT DU02", &[], duplicate(&file_id())),
        ("PART", "PART", &["ACSC", "RJCT AC04", "PDNG"], Ok(vec![paid(2)])),
        ("", "", &["RJCT AC01"], Ok(vec![paid(1)])),
        ("PART", "", &["RJCT AM05"], duplicate(&reference(1))),
        ("RJCT  2", "RJCT", &["", ""], Ok(vec![paid(1), paid(2)])),
        ("", "RJCT  1", &["RJCT"], Ok(vec![paid(1)])),
        ("RJCT  3", "", &["RJCT"], unclear(&file_id())),
        ("RJCT", "", &["RJCT"], unclear(&file_id())),
        ("PART", "RJCT", &[], unclear("batch")),
        ("PART", "", &[], unclear(&file_id())),
        ("PART", "", &[" AC04"], unclear(&reference(1))),
    ] {
        let text = pain002(file, batch, rows);
        let wide = [0xfeff].into_iter().chain(text.encode_utf16()).flat_map(u16::to_le_bytes);
        let prefixed = text.replace('<', "<p:").replace("<p:/", "</p:").replace("<p:?", "<?");
        for bytes in [wide.collect(), prefixed.into_bytes(), text.clone().into_bytes()] {
            assert_eq!(read(bytes), right, "{text}");
        }
        assert!(matches!(
            read(&text[..text.len() - 11]),
            Err(BadReport::Damaged(_)) | Err(BadReport::Unclear(_))
        ));
    }
    assert_eq!(
        read("<Document><CstmrCdtTrfInitn></CstmrCdtTrfInitn></Document>"),
        Err(BadReport::Payments)
    );
    assert_eq!(read("reference\nMDQPXZH00000001"), Err(BadReport::Unknown));
}

#[test]
fn only_a_booked_credit_that_is_marked_as_a_return_is_one() {
    const RETURN: &str = "<RtrInf><Rsn><Cd>AC04</Cd></Rsn></RtrInf>";
    let entry = |way: &str, status: &str, rows: &[&str]| {
        let rows = (1..).zip(rows).map(|(row, it)| {
            tag("TxDtls", &(tag("Refs", &tag("EndToEndId", &reference(row))) + it))
        });
        let content = tag("Amt", "7.00") + &tag("CdtDbtInd", way) + &tag("Sts", status);
        let entry = tag("Ntry", &(content + &tag("NtryDtls", &String::from_iter(rows))));
        read(tag("Document", &tag("BkToCstmrDbtCdtNtfctn", &tag("Ntfctn", &entry))))
    };
    let charged =
        format!("<Amt>1</Amt><AmtDtls><InstdAmt><Amt>4.5</Amt></InstdAmt></AmtDtls>{RETURN}");
    assert_eq!(entry("CRDT", "BOOK", &[RETURN]), Ok(vec![row(1, Some(700))]));
    assert_eq!(
        entry("CRDT", "<Cd>BOOK</Cd>", &[&charged, RETURN]),
        Ok(vec![row(1, Some(450)), row(2, None)])
    );
    assert_eq!(entry("DBIT", "BOOK", &["", RETURN]), Ok(vec![]));
    assert_eq!(entry("CRDT", "<Cd>PDNG</Cd>", &[RETURN]), Ok(vec![]));
    assert_eq!(entry("CRDT", "BOOK", &[""]), Err(BadReport::Unclear(reference(1))));
    assert_eq!(
        entry("CRDT", "BOOK", &[&RETURN.replace("AC04", "AM05")]),
        Err(BadReport::Duplicate(reference(1)))
    );
}
