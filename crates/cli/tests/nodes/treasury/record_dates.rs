//! A record date that is kept ahead of a dividend and a ballot, and the exports of the register and the statements.

use super::*;

#[test]
fn a_dividend_and_a_ballot_go_by_a_record_date_whatever_has_changed_since() {
    let office = Office::on(Network::launch(1, 0, |_| ()));
    let all = Vec::from_iter(members(3).into_iter().map(|it| Member { shares: 1, ..it }));
    let treasury = office.create(&all);
    let words = |words: &str| format!("treasury {}", words.replace('$', &treasury.to_string()));
    let run = |command: &str| office.run("ann", &words(command));
    let refuses = |command: &str, why| office.refuses("ann", &words(command), why);

    let kept = run("record-date $ --id 2026");
    assert_eq!((&kept["decision"], &kept["members"]), (&json!("done"), &json!(3)));
    let then = office.text(&words("members $")).0;
    office.write("changes.csv", "member,shares\nm00000,remove\nm00001,9\n");
    run("import $ changes.csv --changes --yes");
    let moved = Address([7; 32]);
    run(&format!("rekey $ m00001 {moved} m00002 {}", office.address("member")));
    let again = run("record-date $ --id 2026");
    assert_eq!(
        (&again["decision"], &again["record_ms"]),
        (&json!("already_done"), &kept["record_ms"])
    );
    run("record-date $ --id 2027");
    assert_eq!(run("show $")["record_dates"].as_array().unwrap().len(), 2);
    let then = then.replace(&all[2].address.to_string(), &office.address("member").to_string());
    let then = then.replace(&all[1].address.to_string(), &moved.to_string());
    assert_eq!(office.text(&words("members $ --record 2026")).0, then);
    office.write("now.csv", &office.text(&words("members $")).0);
    let revision = run("show $")["revision"].take();
    run("import $ now.csv --members 2 --total-shares 10");
    assert_eq!(run("show $")["revision"], revision, "the export is the register");

    refuses("dividend $ 3 --id d --record 2025", "no record date is named");
    assert_eq!(run("dividend $ 3 --record 2026 --dry-run")["rows"].as_array().unwrap().len(), 3);
    let payees = [all[0].address, moved, office.address("member")];
    let before = payees.map(|it| office.balance(it).0);
    let gains = || [0, 1, 2].map(|at| (office.balance(payees[at]).0 - before[at]) / 1_000_000);
    assert_eq!(run("dividend $ 3 --id d --record 2026")["decision"], "done");
    assert_eq!(run("dividend $ 3 --id d --record 2026")["decision"], "already_done");
    refuses("dividend $ 3 --id d --record 2027", "another record date");
    assert_eq!(gains(), [1, 1, 1]);

    office.write("details.csv", "member,name,iban\nm00002,Cy,BE68539007547034\n");
    let bank =
        "--bank details.csv --bank-rows 1 --new 1 --payer Co-op --iban DE89370400440532013000";
    assert_eq!(run(&format!("dividend $ 6 --id e --record 2026 {bank}"))["by_bank"], "2000000");
    assert_eq!(run("bank files $ --id e --out files")["files"][0]["total"], "2000000");
    assert_eq!(gains(), [3, 3, 1]);
    let statements = run("statements $");
    let own = statements["rows"].as_array().unwrap().iter().filter(|it| it["member"] == "m00002");
    assert_eq!(
        Vec::from_iter(own.map(|it| json!([it["payment"], it["paid"], it["paid_to"]]))),
        [json!(["d", "1000000", office.address("member")]), json!(["e", "2000000", "bank"])]
    );

    office.share_with_bob(treasury);
    let open = "ballot open $ --id b Sell? --record 2026";
    assert_eq!(run(open)["decision"], "pending");
    refuses(&open.replace("2026", "2027"), "another record date");
    assert_eq!(office.run("bob", &words(open))["decision"], "done");
    refuses(&open.replace("2026", "2027"), "another record date");
    assert_eq!(run("ballot show $ --id b")["total_shares"], "3");
}
