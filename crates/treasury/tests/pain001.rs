//! The bank's file, against ISO 20022's own schemas.

use std::path::Path;
use std::process::Command;

use marrowgate_treasury::pain001::{BadAccount, BankAccount, BankFile, Version};
use marrowgate_treasury::{BankRun, CashOut, CashOutStage, NOBODY, Treasury};
use marrowgate_types::Amount;

const IBAN: &str = "de89 3704 0044 0532 0130 00";

#[test]
fn details_that_a_bank_would_refuse_are_refused() {
    for (name, iban, bic, why) in [
        ("", IBAN, "", BadAccount::Name),
        (&"é".repeat(71), IBAN, "", BadAccount::Name),
        ("A\nB", IBAN, "", BadAccount::Name),
        ("A", "DE89370400440532013001", "", BadAccount::Iban),
        ("A", IBAN, "COBADEF", BadAccount::Bic),
        ("A", IBAN, "C0BADEFF", BadAccount::Bic),
        ("A", IBAN, "COBADE1F", BadAccount::Bic),
    ] {
        assert_eq!(BankAccount::new(name, iban, bic), Err(why));
    }
}

#[test]
#[ignore = "needs xmllint, and the schemas in the folder $ISO20022_SCHEMAS: see docs/internals/testing.md"]
fn each_version_is_valid_by_its_schema() {
    let folder = std::env::var("ISO20022_SCHEMAS").expect("set ISO20022_SCHEMAS");
    let is_valid = |number: &str, xml: &str| {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, xml).unwrap();
        let schema = Path::new(&folder).join(format!("pain.001.001.{number}.xsd"));
        let mut xmllint = Command::new("xmllint");
        xmllint
            .args(["--noout", "--schema"])
            .args([&*schema, file.path()])
            .status()
            .unwrap()
            .success()
    };
    let accounts = [("<Zoë> & \"Søn\"", ""), (&"語".repeat(70), "cobadeff xxx")]
        .map(|(name, bic)| BankAccount::new(name, IBAN, bic).unwrap());
    let treasury = Treasury { fund: NOBODY, register: NOBODY, ballots: NOBODY };
    let run = BankRun {
        id: "r".into(),
        first: u64::MAX - 2,
        last: u64::MAX,
        seal: [0; 32],
        time_ms: 1 << 41,
    };
    for (version, number) in [(Version::Third, "03"), (Version::Ninth, "09")] {
        for (payer, currency) in accounts.iter().zip(["EUR", "CHF"]) {
            let amounts = (run.first..=run.last).zip([10_000, 7_000_000, 999_999_999_500_000]);
            let cash_outs = amounts.map(|(number, amount)| CashOut {
                number,
                member: "m".into(),
                address: NOBODY,
                amount: Amount(amount),
                currency: currency.into(),
                time_ms: 0,
                stage: CashOutStage::Exported,
            });
            let payments = &Vec::from_iter(cash_outs.zip(accounts.iter().cloned().cycle()));
            let mut xml = Vec::new();
            let file =
                BankFile { version, treasury, run: &run, day: None, payer, payments, decimals: 6 };
            file.write(&mut xml).unwrap();
            let xml = String::from_utf8(xml).unwrap();
            assert!(xml.contains("<CtrlSum>1000000006.51<") && is_valid(number, &xml), "{xml}");
            assert!(!is_valid(number, &xml.replace(">TRF<", ">TRX<")));
        }
    }
}
