//! A dividend and a list that the bank pays, from the details to the audited books.

use super::*;

const DETAILS: &str = "member,name,iban\nm00001,Zoë & Co,NL91 ABNA 0417 1643 00\nm00002,Ben,BE68539007547034\nm00003,Cy,\n";
const BANK: &str = "--bank details.csv --bank-rows 2 --payer Co-op --iban DE89370400440532013000";

#[test]
fn a_payout_reaches_the_banks_files_once_and_what_comes_back_is_paid_again_once() {
    let office = Office::on(Network::launch(1, 0, |plan| plan.settings.chain.archive = Some(true)));
    let all = Vec::from_iter(members(4).into_iter().map(|it| Member { shares: 1, ..it }));
    let treasury = office.create(&all);
    office.share_with_bob(treasury);
    let run = |words: &str| office.run("ann", &words.replace('$', &treasury.to_string()));
    let refuses = |key, words: &str, why| {
        office.refuses(key, &words.replace('$', &treasury.to_string()), why)
    };
    let approve = |pending: &Value, rest: &str| {
        format!("treasury approve {treasury} {} {rest}", pending["proposal"].as_str().unwrap())
    };
    let read = |file: &Value| {
        std::fs::read_to_string(office.dir().join(file["path"].as_str().unwrap())).unwrap()
    };

    office.write("details.csv", DETAILS);
    let dividend = format!("treasury dividend $ 40.03 --id d --withhold 25 {BANK} --file-rows 1");
    refuses("ann", &dividend.replace("rows 2", "rows 3"), "has 2 rows with an account");
    refuses("ann", &format!("{dividend} --round-to 0.001"), "more decimal places than a bank pays");
    refuses("ann", &dividend, "2 new accounts and 0 changed");
    assert_eq!(run(&format!("{dividend} --dry-run"))["by_bank"], "15000000");
    let pending = run(&format!("{dividend} --new 2"));
    assert_eq!(run(&format!("{dividend} --new 2"))["proposal"], pending["proposal"]);
    office.write("edited.csv", &DETAILS.replace("Ben", "Benno"));
    let rival = format!("{dividend} --new 2").replace("details.csv", "edited.csv");
    refuses("ann", &rival, "first have it revoked");
    refuses("ann", "treasury bank files $ --id d --out files", "no payout named");
    refuses("bob", &approve(&pending, ""), "2 new accounts and 0 changed");
    assert_eq!(
        office.run("bob", &approve(&pending, "--dry-run"))["rows"].as_array().unwrap().len(),
        4
    );
    let paid = office.run("bob", &approve(&pending, "--new 2"));
    assert_eq!((&paid["paid"], &paid["by_bank"]), (&json!("15000000"), &json!("15000000")));
    assert_eq!(
        Vec::from_iter(all.iter().map(|it| office.balance(it.address).0)),
        [7_500_000, 0, 0, 7_500_000]
    );
    assert_eq!(run(&format!("{dividend} --new 2"))["decision"], "already_done");

    let files = run("treasury bank files $ --id d --out files")["files"].take();
    office
        .write("details.csv", &DETAILS.replace("BE68539007547034", "FR1420041010050500013M02606"));
    refuses("ann", &dividend, "already paid");
    let again = run("treasury bank files $ --id d --out again")["files"].take();
    assert_eq!([0, 1].map(|at| read(&files[at])), [0, 1].map(|at| read(&again[at])));
    let [zoe, ben] = ["NL91", "BE68"].map(|it| &files[usize::from(read(&files[1]).contains(it))]);
    let reference = read(zoe).split_once("<EndToEndId>").unwrap().1[..15].to_owned();

    office.write("returned.csv", &format!("Reason;End-to-end ID\nAC04;{reference}\n"));
    let credit =
        "treasury bank return $ --of d --references returned.csv --rows 1 --total 7.5 --id r1";
    office.run("bob", &approve(&run(credit), ""));
    assert_eq!(
        (office.balance(all[1].address).0, &run(credit)["decision"]),
        (7_500_000, &json!("already_done"))
    );
    refuses("ann", &credit.replace("r1", "r2"), "paid again already");
    let replace = format!(
        "treasury bank return $ --of d --rejected {} --id r2 {BANK}",
        ben["path"].as_str().unwrap()
    );
    refuses("ann", &replace, "0 new accounts and 1 changed");
    office.run("bob", &approve(&run(&format!("{replace} --changed 1")), "--changed 1"));
    assert_eq!(run(&format!("{replace} --changed 1"))["decision"], "already_done");
    assert!(
        read(&run("treasury bank files $ --id r2 --out files")["files"][0]).contains("FR142004")
    );
    assert!(run("treasury bank files $ --id d --out third")["files"][0]["path"].is_null());

    office.write("list.csv", "member,amount\nm00000,1\nm00002,2.50\n");
    office.run(
        "bob",
        &approve(&run(&format!("treasury pay $ list.csv --rows 2 --total 3.5 --id l {BANK}")), ""),
    );
    assert_eq!(run("treasury show $")["bank_pots"], json!({ "r2": "7500000", "l": "2500000" }));
    let withdraw = format!("treasury withdraw $ {} 7.5 --from r2 --id w", office.address("member"));
    office.run("bob", &approve(&run(&withdraw), ""));
    let statement = run("treasury statement $ m00002");
    assert!(
        ["dividends", "lists", "returns"].iter().all(|it| statement[it][0]["by_bank"] == true),
        "{statement}"
    );

    let [books, totals] =
        ["books", "totals"].map(|it| office.text(&format!("treasury {it} {treasury}")).0);
    assert!(
        totals
            .contains("12.500000,2.500000,0.000000,10.000000,10.000000,2.500000,2.500000,0.000000"),
        "{totals}"
    );
    assert!(books.trim_end().ends_with(",10.000000,0.000000,0.000000,2.500000"), "{books}");
    let audit = format!(
        "audit --genesis genesis.json --books books.csv --totals totals.csv --api {}",
        office.network.api(0)
    );
    office.write("books.csv", &books);
    office.write("totals.csv", &totals);
    assert_eq!(support::json(office.dir(), &audit)["dividends"][0]["by_bank"], "15000000");
    office.write("books.csv", &books.replace(",15.000000,15.000000", ",14.000000,15.000000"));
    assert!(!command(office.dir(), &audit).output().unwrap().status.success());
}

/// A sole officer whose dividend `d` has left 10 coins to the bank for each of three members, in one file.
struct Banked {
    office: Office,
    treasury: Address,
    members: Vec<Member>,
    file: String,
    references: Vec<String>,
}

impl Banked {
    fn new() -> Self {
        let office = Office::on(Network::launch(1, 0, |_| ()));
        let members = Vec::from_iter(members(3).into_iter().map(|it| Member { shares: 1, ..it }));
        let treasury = office.create(&members);
        office.write("details.csv", &DETAILS.replace("m00003,Cy,", "m00000,Cy,BE68539007547034"));
        let bank = BANK.replace("rows 2", "rows 3");
        office.run("ann", &format!("treasury dividend {treasury} 30 --id d {bank} --new 3"));
        let files =
            office.run("ann", &format!("treasury bank files {treasury} --id d --out files"));
        let file = files["files"][0]["path"].as_str().unwrap().to_owned();
        let text = std::fs::read_to_string(office.dir().join(&file)).unwrap();
        let references = text.split("<EndToEndId>").skip(1).map(|it| it[..15].to_owned()).collect();
        Self { office, treasury, members, file, references }
    }

    fn credit(&self, rest: &str) -> String {
        format!("treasury bank return {} --of d {rest}", self.treasury)
    }

    /// Credits the first payment from a report, which needs no totals.
    fn credit_first(&self) {
        self.report(&self.references[..1]);
        self.office.run("ann", &self.credit("--report report.xml --id first"));
    }

    fn report(&self, references: &[String]) {
        let rows = String::from_iter(references.iter().map(|it| {
            format!(
                "<TxInfAndSts><OrgnlEndToEndId>{it}</OrgnlEndToEndId><TxSts>RJCT</TxSts>\
                 <StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf></TxInfAndSts>"
            )
        }));
        let text = format!(
            "<Document><CstmrPmtStsRpt><OrgnlPmtInfAndSts>{rows}</OrgnlPmtInfAndSts></CstmrPmtStsRpt></Document>"
        );
        self.office.write("report.xml", &text);
    }

    /// What the members hold, in whole coins and in order of size.
    fn coins(&self) -> Vec<u128> {
        let mut all = Vec::from_iter(
            self.members.iter().map(|it| self.office.balance(it.address).0 / 1_000_000),
        );
        all.sort_unstable();
        all
    }
}

#[test]
fn a_slip_in_a_list_of_returns_credits_nobody_whom_the_bank_has_paid() {
    let it = Banked::new();
    let [first, second] = [0, 1].map(|at| &it.references[at]);
    it.office.refuses("ann", &it.credit(&format!("{first} --id r")), "it would still pay them");
    let stated = "--rows 1 --total 10 --id r";
    let mistyped = first.replace("00000001", "00000002");
    it.office.refuses("ann", &it.credit(&format!("{mistyped} {stated}")), "a typing error");
    it.office.write("r.csv", &format!("reference,status\n{first},returned\n{second},paid\n"));
    it.office.refuses(
        "ann",
        &it.credit(&format!("--references r.csv {stated}")),
        "2 payments of 20",
    );
    assert_eq!(it.coins(), [0, 0, 0]);
}

#[test]
fn a_file_with_a_credited_payment_is_not_written_again_and_its_rest_can_be_credited() {
    let it = Banked::new();
    it.credit_first();
    it.office.run("ann", &format!("treasury bank files {} --id d --out again", it.treasury));
    assert_eq!(std::fs::read_dir(it.office.dir().join("again")).unwrap().count(), 0);
    let rest = it.credit(&format!("--rejected {} --id rest", it.file));
    it.office.refuses("ann", &rest, "the bank may have paid the rest");
    it.office.run("ann", &format!("{rest} --rows 3 --total 30"));
    assert_eq!(it.coins(), [10, 10, 10]);
}

#[test]
fn a_report_that_repeats_a_credited_return_credits_the_others_once() {
    let it = Banked::new();
    it.credit_first();
    it.report(&it.references[..2]);
    let credit = it.credit("--report report.xml --id second");
    for decision in ["done", "already_done"] {
        assert_eq!(it.office.run("ann", &credit)["decision"], decision);
    }
    assert_eq!(it.coins(), [0, 10, 10]);
    let shown = it.office.run("ann", &format!("treasury show {}", it.treasury));
    assert_eq!(shown["bank_pots"], json!({ "d": "10000000" }));
}

#[test]
fn an_unproved_entry_is_held_back_by_itself_and_the_next_step_is_checked_against_the_report() {
    let it = Banked::new();
    let entry = |at: usize, side: &str, mark: &str, code: &str| {
        format!(
            "<Ntry><Amt Ccy=\"EUR\">10</Amt><CdtDbtInd>{side}</CdtDbtInd>{mark}<Sts>BOOK</Sts><NtryDtls><TxDtls>\
             <Refs><EndToEndId>{}</EndToEndId></Refs><RtrInf><Rsn><Cd>{code}</Cd></Rsn></RtrInf></TxDtls>\
             </NtryDtls></Ntry>",
            it.references[at]
        )
    };
    let report = |entries: &[String]| {
        let text = format!("<BkToCstmrStmt><Stmt>{}</Stmt></BkToCstmrStmt>", entries.concat());
        it.office.write("report.xml", &format!("<Document>{text}</Document>"));
    };
    let reversal = |at| entry(at, "DBIT", "<RvslInd>true</RvslInd>", "AC04");
    let back = |at, code| entry(at, "CRDT", "", code);
    report(&[back(0, "AC04"), back(1, "MS03"), back(2, "AC04"), reversal(2)]);
    let credit = it.credit("--report report.xml --id first");
    it.office.refuses("ann", &credit, "2 of its entries are held back");
    assert_eq!(it.coins(), [0, 0, 10]);
    let by_hand =
        |at: usize| it.credit(&format!("{} --rows 1 --total 10 --id r{at}", it.references[at]));
    it.office.refuses("ann", &by_hand(2), "show that it has paid");
    it.office.run("ann", &by_hand(1));
    assert_eq!(it.coins(), [0, 10, 10]);
    report(&[reversal(0).replace("<Sts>", "<BookgDt><Dt>2027-06-01</Dt></BookgDt><Sts>")]);
    it.office.refuses("ann", &it.credit("--report report.xml --id later"), "may have it TWICE");
}

#[test]
fn a_treasury_pays_in_one_currency_until_its_board_changes_that() {
    let it = Banked::new();
    let (treasury, bank) = (&it.treasury, BANK.replace("rows 2", "rows 3"));
    let dividend = format!("treasury dividend {treasury} 30 --id e {bank} --dry-run");
    let in_kronor = format!("{dividend} --currency SEK");
    it.office.refuses("ann", &in_kronor, "worth one EUR, but this would pay SEK");
    it.office.run("ann", &format!("treasury bank offer {treasury} --currency SEK"));
    assert_eq!(it.office.run("ann", &dividend)["currency"], "SEK");
    let again = it.credit(&format!("--rejected {} --id r {bank} --dry-run", it.file));
    assert_eq!(it.office.run("ann", &again)["currency"], "EUR");
    it.office.refuses("ann", &format!("{again} --currency SEK"), "came back in EUR");
}

#[test]
fn a_payout_whose_record_is_lost_still_reaches_its_members() {
    let it = Banked::new();
    let all = it.credit("--all --rows 3 --total 30 --id r --records nowhere");
    let mut command = command(it.office.dir(), &it.office.words("ann", &all));
    Ran::success(command.env("XDG_STATE_HOME", it.office.dir().join("elsewhere")));
    assert_eq!(it.coins(), [10, 10, 10]);
}

#[test]
fn a_shared_account_is_counted_and_a_bad_row_names_the_details_own_option() {
    let it = Banked::new();
    let bank = BANK.replace("rows 2", "rows 3");
    let dividend = format!("treasury dividend {} 30 --id e {bank} --dry-run", it.treasury);
    assert_eq!(it.office.run("ann", &dividend)["shared"], 2);
    it.office.write("details.csv", &DETAILS.replace("m00003,Cy,", "sum,Cy,BE68539007547034"));
    it.office.refuses("ann", &dividend, "its line to --bank-skip-rows");
}
