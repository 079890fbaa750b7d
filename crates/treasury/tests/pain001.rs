//! The bank's file, against ISO 20022's own schemas.

use std::path::Path;
use std::process::Command;
use std::sync::LazyLock;

use marrowgate_treasury::pain001::{BadAccount, BankAccount, BankFile, Unfit, Version};
use marrowgate_treasury::{BankRun, CashOut, CashOutStage, NOBODY, Treasury};
use marrowgate_types::Amount;
use proptest::prelude::*;
use proptest::sample::select;

const ADDRESS: [&str; 4] = ["Mill Lane 1", "50667", "Cologne", "DE"];
const SWISS: &str = "CH9300762011623852957";
const TURKISH: &str = "TR330006100519786457841326";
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
    let accounts = [
        ("<Zoë> & \"Søn\"", IBAN, ""),
        (&"語".repeat(70), TURKISH, "cobadeff xxx"),
        ("Ueli", SWISS, ""),
    ]
    .map(|(name, iban, bic)| BankAccount::new(name, iban, bic).unwrap());
    let treasury = Treasury { fund: NOBODY, register: NOBODY, ballots: NOBODY };
    let run = BankRun {
        id: "r".into(),
        first: u64::MAX - 2,
        last: u64::MAX,
        seal: [0; 32],
        time_ms: 1 << 41,
    };
    for (version, number) in [(Version::Third, "03"), (Version::Ninth, "09")] {
        for (payer, currency) in accounts.iter().zip(["EUR", "CHF", "CHF"]) {
            let amounts = (run.first..=run.last).zip([10_000, 7_000_000, 999_999_999_500_000]);
            let cash_outs = amounts.map(|(number, amount)| cash_out(number, amount, currency));
            let payments = &Vec::from_iter(cash_outs.zip(accounts.iter().cloned().cycle()));
            let mut xml = Vec::new();
            let file = BankFile {
                is_one_batch: false,
                keeps_letters: false,
                version,
                treasury,
                run: &run,
                key: "F".repeat(20),
                day: None,
                payer,
                address: Some(ADDRESS),
                payments,
                decimals: 6,
            };
            file.write(&mut xml).unwrap();
            let xml = String::from_utf8(xml).unwrap();
            assert!(xml.contains("<CtrlSum>1000000006.51<") && is_valid(number, &xml), "{xml}");
            assert!(!is_valid(number, &xml.replace(">TRF<", ">TRX<")));
        }
    }
}

fn cash_out(number: u64, amount: u128, currency: &str) -> CashOut {
    let (member, amount, currency) = ("m".into(), Amount(amount), currency.into());
    CashOut {
        number,
        member,
        address: NOBODY,
        amount,
        currency,
        time_ms: 0,
        stage: CashOutStage::Exported,
    }
}

fn file_of<'a>(
    payer: &'a BankAccount,
    address: Option<[&'a str; 4]>,
    payments: &'a [(CashOut, BankAccount)],
) -> BankFile<'a> {
    static RUN: LazyLock<BankRun> =
        LazyLock::new(|| BankRun { id: "r".into(), first: 1, last: 9, seal: [0; 32], time_ms: 0 });
    BankFile {
        is_one_batch: false,
        keeps_letters: false,
        version: Version::Ninth,
        treasury: Treasury { fund: NOBODY, register: NOBODY, ballots: NOBODY },
        run: &RUN,
        key: "1".into(),
        day: None,
        payer,
        address,
        payments,
        decimals: 0,
    }
}

/// The file that pays so many euros to each of the `payees`.
fn checked(
    payer: &str,
    address: Option<[&str; 4]>,
    euros: u128,
    payees: &[&str],
) -> Result<String, Unfit> {
    checked_for("A", payer, address, euros, payees)
}

/// The same, where everyone has this `name`.
fn checked_for(
    name: &str,
    payer: &str,
    address: Option<[&str; 4]>,
    euros: u128,
    payees: &[&str],
) -> Result<String, Unfit> {
    let account = |iban| BankAccount::new(name, iban, "").unwrap();
    let payments =
        (1..).zip(payees).map(|(number, &to)| (cash_out(number, euros, "EUR"), account(to)));
    let (payer, payments) = (account(payer), Vec::from_iter(payments));
    let file = file_of(&payer, address, &payments);
    let mut xml = Vec::new();
    file.write(&mut xml).unwrap();
    file.check().map(|()| String::from_utf8(xml).unwrap())
}

#[test]
fn only_payments_within_sepa_are_marked_so() {
    let xml = checked(IBAN, None, 5, &[TURKISH, IBAN, "PK36SCBL0000001123456702"]).unwrap();
    let [_, sepa, other] = Vec::from_iter(xml.split("<PmtInf>"))[..] else { panic!("{xml}") };
    assert!(sepa.contains(">SEPA<") && sepa.contains("<CtrlSum>5<") && !sepa.contains(TURKISH));
    assert!(!other.contains(">SEPA<") && other.contains("<CtrlSum>10<"));
}

#[test]
fn every_payment_has_only_the_letters_that_all_schemes_take() {
    let (long, cut) = ("ß".repeat(70), "s".repeat(70));
    for (name, written) in [
        ("Zoë Weiß & Søn", "Zoe Weiss + Son"),
        ("Łukasz <Żółć>", "Lukasz Zolc"),
        ("Иван Петров", "Ivan Petrov"),
        (&long, &cut),
    ] {
        let xml =
            checked_for(name, IBAN, Some(["Rue d\u{2019}Été 1", "1", "Köln", "DE"]), 5, &[IBAN])
                .unwrap();
        assert_eq!(xml.matches(&format!("<Nm>{written}<")).count(), 3, "{xml}");
        assert!(xml.is_ascii(), "{xml}");
    }
    assert!(checked_for("Ayşe", IBAN, None, 5, &[TURKISH]).unwrap().contains("<Nm>Ayse<"));
    for name in ["***", "山田 花子", "محمد علي", "Kim 민수", "Saro ✅"] {
        for to in [IBAN, TURKISH] {
            assert!(matches!(checked_for(name, IBAN, None, 5, &[to]), Err(Unfit::Unspellable(_))));
        }
    }
}

proptest! {
    #[test]
    fn a_name_that_passes_the_check_is_written_as_shown_and_any_bank_takes_it(
        name in "[ -~À-ſΑ-ωА-я山田€’]{1,70}",
        to in select(&[IBAN, SWISS, TURKISH][..]),
        currency in select(&["EUR", "CHF"][..]),
    ) {
        let payer = BankAccount::new("Zürich Co-op", SWISS, "").unwrap();
        let payments = [(cash_out(1, 5, currency), BankAccount::new(&name, to, "").unwrap())];
        let (file, mut xml) = (file_of(&payer, Some(ADDRESS), &payments), Vec::new());
        if file.check().is_ok() {
            file.write(&mut xml).unwrap();
            let (xml, shown) = (String::from_utf8(xml).unwrap(), file.written_name(&payments[0]));
            let is_basic = |c: char| c.is_ascii_alphanumeric() || " /-?:().,'+".contains(c);
            prop_assert!(xml.is_ascii() && shown.chars().all(is_basic) && (1..=70).contains(&shown.len()));
            let element = format!("<Nm>{}</Nm>", shown.replace('\'', "&apos;"));
            prop_assert!(xml.contains(&element) && !name.contains('山'), "{}", xml);
        }
    }
}

#[test]
fn a_run_of_an_earlier_release_is_written_again_with_its_letters() {
    let account = BankAccount::new("Ayşe", TURKISH, "").unwrap();
    let (payments, mut xml) = ([(cash_out(1, 5, "TRY"), account.clone())], Vec::new());
    BankFile { keeps_letters: true, ..file_of(&account, None, &payments) }.write(&mut xml).unwrap();
    assert_eq!(String::from_utf8(xml).unwrap().matches("<Nm>Ayşe<").count(), 3);
}

#[test]
fn outside_sepa_a_payment_has_its_limit_too() {
    let payer = BankAccount::new("A", SWISS, "").unwrap();
    for (to, most) in [(SWISS, 9_999_999_999), (TURKISH, 99_999_999_999)] {
        let is_fit = |amount| {
            let payments = [(cash_out(1, amount, "CHF"), BankAccount::new("B", to, "").unwrap())];
            file_of(&payer, None, &payments).check().is_ok()
        };
        assert_eq!([most, most + 1].map(is_fit), [true, false]);
    }
}

#[test]
fn a_file_keeps_its_schemes_rules_or_is_refused() {
    assert!(matches!(checked(IBAN, None, 5, &[SWISS]), Err(Unfit::NoAddress(_))));
    assert_eq!(
        checked(IBAN, Some(["a", "1", "b", "Germany"]), 5, &[SWISS]),
        Err(Unfit::BadAddress)
    );
    assert!(matches!(checked(IBAN, None, 1_000_000_000, &[IBAN]), Err(Unfit::TooLarge(_))));
    assert!(checked(IBAN, None, 999_999_999, &[IBAN]).is_ok());
    assert!(matches!(checked(IBAN, None, 5, &["CH4431999123000889012"]), Err(Unfit::QrIban(_))));
    let swiss = checked(SWISS, Some(ADDRESS), 5, &[IBAN]).unwrap();
    assert!(swiss.contains("<MmbId>00762<") && swiss.contains("<TwnNm>Cologne<"), "{swiss}");
}
