//! A bank's reports of the payments that it has not made.

use marrowgate_treasury::bank::{Evidence, Notice, Report, Returned};
use marrowgate_types::Amount;

/// How many rows the payout has against which a report is reconciled.
const ROWS: u64 = 20;

pub(crate) fn reports() -> Vec<Vec<u8>> {
    let nacha = [
        "101 091000019",
        "5220CO-OP",
        &format!("621021000021{:17}0000001250PTCWHF00000012Q", "123456"),
        "799R03",
        &format!("631021000021{:17}0000000000PTCWHF00000013R", "654321"),
        "798C01",
        "8220",
        "9000001000001000000040004200004000000000000000000001250",
    ];
    let status = "<Document><CstmrPmtStsRpt><OrgnlGrpInfAndSts><OrgnlMsgId>PTCWHF-001</OrgnlMsgId>\
        <GrpSts>PART</GrpSts></OrgnlGrpInfAndSts><OrgnlPmtInfAndSts><TxInfAndSts><OrgnlEndToEndId>\
        PTCWHF00000012Q</OrgnlEndToEndId><TxSts>RJCT</TxSts><OrgnlTxRef><Amt><InstdAmt>12.50</InstdAmt>\
        </Amt></OrgnlTxRef></TxInfAndSts></OrgnlPmtInfAndSts></CstmrPmtStsRpt></Document>";
    let entries = "<Document><BkToCstmrDbtCdtNtfctn><Ntfctn><Ntry><Amt>12.5</Amt><CdtDbtInd>CRDT</CdtDbtInd>\
        <Sts><Cd>BOOK</Cd></Sts><NtryDtls><TxDtls><Refs><EndToEndId>PTCWHF00000012Q</EndToEndId></Refs>\
        <RtrInf><Rsn><Cd>AC04</Cd></Rsn></RtrInf></TxDtls></NtryDtls></Ntry></Ntfctn></BkToCstmrDbtCdtNtfctn></Document>";
    [&nacha.join("\r\n"), status, entries].map(Vec::from).into()
}

/// No payment is made up, and every refusal can be printed.
pub(crate) fn check(bytes: &[u8]) -> bool {
    let read = Report::read(bytes, 6).inspect_err(|error| assert_ne!(error.to_string(), ""));
    let Ok(report) = read else { return false };
    assert!(report.notices.len() <= bytes.len() / 4, "{report:?}");
    // Only these can spell a letter in another way.
    if bytes.is_ascii() && !bytes.iter().any(|it| b"&!?".contains(it)) {
        for Notice { id, .. } in report.notices.iter().filter(|it| !it.id.is_empty()) {
            assert!(bytes.windows(id.len()).any(|it| it == id.as_bytes()), "{id}");
        }
    }
    let has_reason = report.notices.iter().any(|it| !it.codes.is_empty());
    let evidence = Evidence::made_up(report, [7; 32], ROWS, Amount(12_500_000));
    let (findings, proved) = evidence.findings(&[], [13].into());
    assert!(findings.unpaid.iter().all(|row| (1..=ROWS).contains(row)), "{findings:?}");
    assert!(has_reason || proved.is_empty(), "{findings:?}");
    // What a report proves unpaid, it cannot also show as paid.
    evidence.require_unpaid(&proved, true).expect("a proved return can be named");
    _ = evidence.require_unpaid(&[Returned::File("PTCWHF-001".into())], false);
    true
}
