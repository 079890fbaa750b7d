//! Cash-outs, from a member's request to the bank's file and the books.

use super::*;

#[test]
fn a_cash_out_reaches_one_file_and_is_credited_again_at_most_once() {
    let (office, mut all) = (
        Office::on(Network::launch(1, 0, |plan| plan.settings.chain.archive = Some(true))),
        members(3),
    );
    for (member, key) in all.iter_mut().zip(["member", "bob"]) {
        member.address = office.address(key);
    }
    let (treasury, member) = (office.create(&all), all[0].address);
    office.run("ann", &format!("transfer {member} 100"));
    office.share_with_bob(treasury);
    let ask = |rest: &str| format!("treasury cash-out {treasury} {rest}");
    let bank = |verb: &str, rest: &str| format!("treasury bank {verb} {treasury} {rest}");
    office.refuses("member", &ask("5"), "takes no cash-outs");
    office.run("ann", &bank("offer", "--currency eur --minimum 2"));
    office.refuses("member", &ask("5.001"), "in multiples of 0.01");
    office.refuses("ann", &ask("5"), "only a member");
    for words in ["12.5 --id may", "12.5 --id may", "7", "3"] {
        office.run("member", &ask(words));
    }
    office.run("bob", &ask("20"));
    let own =
        || office.run("member", &format!("treasury statement {treasury}"))["cash_outs"].take();
    let [first, second, third] =
        [0, 1, 2].map(|at| own()[at]["reference"].as_str().unwrap().to_owned());
    assert_eq!(office.run("member", &ask(&format!("--cancel {third}")))["credited"], "3000000");
    office.refuses("ann", &bank("return", &format!("{first} --id r")), "in no file for the bank");

    let payer = "--payer Co-op --iban DE89370400440532013000";
    let export = |rest: &str| bank("export", &format!("details.csv {payer} --id {rest}"));
    office.write("details.csv", "member,name,iban\nm00000,Zoë & Co,NL91 ABNA 0417 1643 01\n");
    office.refuses("ann", &export("may --out a.xml"), "line 2: the IBAN is not valid");
    office.write("details.csv", "member,name,iban\nm00000,Zoë & Co,NL91 ABNA 0417 1643 00\n");
    office.refuses("ann", &export("may --out a.xml"), "member \"m00001\"");
    office.refuses("member", &export("may --out a.xml --cancel-missing"), "only an officer");
    assert_eq!(office.run("ann", &export("may --out a.xml --cancel-missing"))["total"], "19500000");
    office.refuses("ann", &export("june --out b.xml"), "no cash-out is waiting");
    office.run("member", &ask("4"));
    assert_eq!(office.run("bob", &export("MAY --out b.xml"))["closed_before"], true);
    let [one, again] =
        ["a.xml", "b.xml"].map(|it| std::fs::read_to_string(office.dir().join(it)).unwrap());
    assert_eq!(one, again);
    assert!(one.contains(">12.50<") && one.contains(&second) && !one.contains(&third), "{one}");
    office.refuses("member", &ask(&format!("--cancel {first}")), "in a file for the bank");

    let (before, credit) = (office.balance(member), bank("return", &format!("{first} --id r")));
    assert_eq!(office.both_run(&credit)["paid"], "12500000");
    assert_eq!(office.run("ann", &credit)["decision"], "already_done");
    office.refuses(
        "ann",
        &bank("return", &format!("{first} {second} --id s")),
        "credited again already",
    );
    assert_eq!(office.balance(member), before + Amount(12_500_000));

    let column = |csv: &str, at| {
        Vec::from_iter(csv.lines().skip(1).map(|it| it.split(',').nth(at).unwrap())).join(" ")
    };
    let (listed, _) = office.text(&bank("list", ""));
    assert_eq!(column(&listed, 5), "returned exported cancelled cancelled asked");
    let (books, _) = office.text(&format!("treasury books {treasury}"));
    let kinds = "cash-out cash-out cash-out cash-out cancelled cancelled cash-out returns";
    assert_eq!(column(&books, 1), format!("opening deposit {kinds} closing"));
    let audit =
        format!("audit --genesis genesis.json --books books.csv --api {}", office.network.api(0));
    office.write("books.csv", &books);
    support::json(office.dir(), &audit);
    office.write("books.csv", &books.replace("cash-out 2", "cash-out 9"));
    assert!(!command(office.dir(), &audit).output().unwrap().status.success());
}
