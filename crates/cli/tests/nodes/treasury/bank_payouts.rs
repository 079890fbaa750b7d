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
    let credit = "treasury bank return $ --of d --references returned.csv --id r1";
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
