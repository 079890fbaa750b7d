//! Cash-outs, from a member's request to the bank's file and the books.

use std::time::{Duration, SystemTime};

use super::*;

impl Office {
    /// A `bank export` with the code that confirms its new payees, if it has any.
    fn confirmed(&self, export: &str) -> String {
        let planned = self.run("ann", &format!("{export} --dry-run"));
        let code = planned["new_payees"]["code"].as_str();
        code.map_or(export.into(), |code| format!("{export} --new-payees {code}"))
    }

    fn export(&self, words: &str) -> Value {
        self.run("ann", &self.confirmed(words))
    }
}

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
    office.both_run(&bank("offer", "--currency eur --minimum 2"));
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
    let (planned, _) = office.text(&export("may --dry-run --cancel-missing"));
    assert!(planned.contains("-4 of \"m00001\"") && planned.contains("NL91ABNA"), "{planned}");
    office.refuses("member", &export("may --out a.xml --cancel-missing"), "only an officer");
    assert_eq!(office.export(&export("may --out a.xml --cancel-missing"))["total"], "19500000");
    office.refuses("ann", &export("june --out b.xml"), "no cash-out is waiting");
    office.run("member", &ask("4"));
    assert_eq!(office.run("bob", &export("MAY --out b.xml"))["closed_before"], true);
    let [one, again] =
        ["a.xml", "b.xml"].map(|it| std::fs::read_to_string(office.dir().join(it)).unwrap());
    assert_eq!(one, again);
    assert!(one.contains(">12.50<") && one.contains(&second) && !one.contains(&third), "{one}");
    office.refuses("member", &ask(&format!("--cancel {first}")), "in a file for the bank");

    let (before, credit) = (office.balance(member), bank("return", &format!("{first} --id r")));
    office.run("ann", &bank("return", &format!("{first} --id twice")));
    let obstacle = || {
        office.run("ann", &format!("treasury proposals {treasury}"))["proposals"][0]["obstacle"]
            .take()
    };
    assert!(obstacle().is_null());
    assert_eq!(office.both_run(&credit)["paid"], "12500000");
    assert_eq!(obstacle(), "one of these has been credited again already");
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

const DETAILS: &str =
    "member,name,iban\nm00000,Ada,NL91ABNA0417164300\nm00001,Ben,BE68539007547034\n";

/// A treasury whose first member has asked for 5 euros, and the start of a command that exports.
fn with_a_request() -> (Office, Address, Vec<Member>, String) {
    let (office, mut all) = (Office::open(), members(3));
    all[0].address = office.address("ann");
    let treasury = office.create(&all);
    office.run("ann", &format!("treasury bank offer {treasury} --currency EUR"));
    office.run("ann", &format!("treasury cash-out {treasury} 5"));
    office.write("details.csv", DETAILS);
    let payer = "--payer Co-op --iban DE89370400440532013000";
    (office, treasury, all, format!("treasury bank export {treasury} details.csv {payer} --id"))
}

#[test]
fn no_change_of_ids_or_details_gives_a_cash_out_another_payee() {
    let (office, treasury, _, export) = with_a_request();
    let read = |name: &str| std::fs::read_to_string(office.dir().join(name)).unwrap();
    office.export(&format!("{export} may --out a.xml"));
    office.run("ann", &format!("treasury cash-out {treasury} 6"));
    let june = format!("{export} june --out c.xml");
    let asked = office.run("ann", &format!("{june} --dry-run"));
    for row in ["m00001 X", "m00000 m00001"] {
        office.run("ann", &format!("treasury rename {treasury} {row}"));
    }
    office.run("ann", &format!("{export} may --out b.xml"));
    assert_eq!(read("a.xml"), read("b.xml"));

    office.refuses("ann", &june, "may mean someone else");
    let row = format!("{},Ada,NL91ABNA0417164300\n", asked["cash_outs"][0]["reference"]);
    office.write("details.csv", &format!("{row}{DETAILS}"));
    office.refuses("ann", &june, "above the header");
    office.write("details.csv", &format!("Our members\n{DETAILS}{row}"));
    office.run("ann", &june);
    assert!(read("c.xml").contains("NL91ABNA0417164300"));

    let mut names = std::fs::read_dir(office.dir()).unwrap().map(|it| it.unwrap().path());
    let record = names.find(|it| it.to_string_lossy().contains("bank-run-may-")).unwrap();
    let changed = std::fs::read_to_string(&record).unwrap().replace("Ada", "Ben");
    std::fs::write(&record, changed).unwrap();
    office.refuses("ann", &format!("{export} may --out d.xml"), "has been changed");
    std::fs::remove_file(record).unwrap();
    office.refuses("ann", &format!("{export} may --out d.xml"), "only its record says whom");
}

#[test]
fn only_the_board_changes_the_currency_and_a_file_has_one() {
    let (office, treasury, _, export) = with_a_request();
    office.share_with_bob(treasury);
    let offer = |code: &str| format!("treasury bank offer {treasury} --currency {code}");
    let ask = |coins: &str| format!("treasury cash-out {treasury} {coins}");
    let proposed = office.run("ann", &offer("JPY"));
    assert_eq!(proposed["decision"], "pending");
    for code in ["EUO", "XAU", "HRK"] {
        office.refuses("ann", &offer(code), "no currency in use");
    }
    assert!(office.text(&ask("6 --id six")).1.contains("EUR from the bank"));
    let proposal = proposed["proposal"].as_str().unwrap();
    office.run("bob", &format!("treasury approve {treasury} {proposal}"));
    assert_eq!(office.run("ann", &ask("6 --id six"))["sent_before"], true);
    office.refuses("ann", &ask("7.5"), "in JPY");
    assert!(office.text(&ask("7")).1.contains("JPY from the bank"));
    assert_eq!(office.run("ann", &format!("treasury show {treasury}"))["set_aside"], "18000000");
    for (currency, total) in [("EUR", "11000000"), ("JPY", "7000000")] {
        let run = office.export(&format!("{export} {currency} --out {currency}.xml"));
        assert_eq!([&run["currency"], &run["total"]], [currency, total]);
    }
    office.both_run(&format!("treasury bank stop {treasury}"));
    office.refuses("ann", &ask("8"), "takes no cash-outs");
}

#[test]
fn a_run_keeps_its_payer_and_its_date() {
    let (office, _, _, export) = with_a_request();
    let [date, later] = [30, 60].map(|days| {
        let time = humantime::format_rfc3339(SystemTime::now() + Duration::from_hours(24 * days));
        format!(" --date {:.10}", time.to_string())
    });
    office.export(&format!("{export} may --out a.xml{date}"));
    let again = format!("{export} may --out b.xml{date}");
    for (first, other) in [
        ("Co-op", "Other"),
        ("DE89370400440532013000", "BE68539007547034"),
        ("--payer", "--bic COBADEFF --payer"),
        (&date, &later),
        (&date, ""),
    ] {
        office.refuses("ann", &again.replace(first, other), "was closed with --payer \"Co-op\"");
    }
    office.run("ann", &again);
    let [one, other] = ["a.xml", "b.xml"].map(|it| std::fs::read(office.dir().join(it)).unwrap());
    assert_eq!(one, other);
    office.refuses("ann", &format!("{export} june --out c.xml --date 2020-01-31"), "has passed");
    office.refuses("ann", &format!("{export} june --out c.xml --date 2999-01-31"), "a year ahead");
}

#[test]
fn an_import_does_not_guess_that_a_leavers_cash_out_follows_their_id() {
    let (office, treasury, mut all, export) = with_a_request();
    all[0].address = office.address("bob");
    office.write_sheet(&all);
    let import = format!("treasury import {treasury} sheet.csv --yes");
    for words in [&import, &format!("{import} --changes")] {
        office.refuses("ann", words, "treasury rekey");
    }
    office.write("day.csv", "member,shares\nm00000,remove\n");
    office.run("ann", &format!("treasury import {treasury} day.csv --changes"));
    office.run("ann", &import);
    office.refuses("ann", &format!("{export} may --out a.xml"), "may mean someone else");
}

#[test]
fn a_number_that_a_spreadsheet_has_rewritten_cancels_no_cash_out() {
    let (office, treasury, _, export) = with_a_request();
    office.write("day.csv", &format!("member,shares,address\n2,1,{}\n", office.address("bob")));
    office.run("ann", &format!("treasury import {treasury} day.csv --changes"));
    office.run("bob", &format!("treasury cash-out {treasury} 5"));
    office.write("details.csv", &DETAILS.replace("m00001", "2.0"));
    let export = format!("{export} may --out a.xml --cancel-missing");
    office.refuses("ann", &export, "line 3: \"2.0\" may be member \"2\"");
    office.write("details.csv", &(DETAILS.replace("m00001", "2.0") + "2,Bob,\n"));
    assert_eq!(office.export(&export)["without_details"], 1);
}

#[test]
fn an_id_pays_nobody_if_another_member_has_it_with_more_or_fewer_zeros() {
    let (office, treasury, _, export) = with_a_request();
    let [leaver, newcomer] = ["bob", "member"].map(|it| office.address(it));
    let change = |rows: String| {
        office.write("day.csv", &format!("member,shares,address\n{rows}\n"));
        office.run("ann", &format!("treasury import {treasury} day.csv --changes --yes"));
    };
    let pay = |ids: &[&str]| {
        office.write("list.csv", &format!("member,amount\n{},1\n", ids.join(",1\n")));
        format!(
            "treasury pay {treasury} list.csv --id a --dry-run --rows {0} --total {0}",
            ids.len()
        )
    };
    change(format!("1007,1,{leaver}"));
    office.run("bob", &format!("treasury cash-out {treasury} 5"));
    change("1007,remove,".into());
    change(format!("01007,1,{newcomer}"));
    office.write("details.csv", &DETAILS.replace("m00001", "1007"));
    // A small register is read whole, and in a larger one each spelling is looked up.
    for group in ["a", "b"] {
        office.refuses("ann", &pay(&["1007"]), "line 2: \"1007\" may mean \"01007\"");
        office.refuses("ann", &pay(&["01007"]), "may mean \"1007\"");
        office.refuses("ann", &format!("{export} may --dry-run"), "may mean someone else");
        office.run("ann", &pay(&["1007", "01007"]));
        change(String::from_iter((0..9).map(|at| format!("{group}{at},1,new\n"))));
    }
    for (old, new) in [("01007", "008"), ("008", "8")] {
        office.run("ann", &format!("treasury rename {treasury} {old} {new}"));
    }
    office.run("ann", &pay(&["8"]));
    change("123456789012345,1,".into());
    change("123456789012345,remove,".into());
    office.run("ann", &format!("treasury rename {treasury} 8 0123456789012345"));
    change("0543210987654321,1,".into());
    office.write("day.csv", "member,shares,address\n543210987654321,5,\n");
    let import = format!("treasury import {treasury} day.csv --changes --yes");
    office.refuses("ann", &import, "0543210987654321");
    office.refuses("ann", &pay(&["123456789012345"]), "may mean \"0123456789012345\"");
}

#[test]
fn nor_if_another_member_has_it_in_another_case() {
    let (office, treasury, _, export) = with_a_request();
    let import = |rows: &str| {
        office.write("day.csv", &format!("member,shares,address\n{rows}\n"));
        format!("treasury import {treasury} day.csv --changes --yes")
    };
    let pay = format!("treasury pay {treasury} list.csv --id a --dry-run --rows 1 --total 1");
    office.run("ann", &import("zoë,1,new\nNo 7,1,new"));
    office.refuses("ann", &import("No\u{a0}7,2,"), "but \"No 7\" is");
    // The first has few spellings, which are looked up. For the second the register is read.
    for (id, twin) in [("m00000", "M00000"), ("zoë", "ZOË")] {
        office.refuses("ann", &import(&format!("{twin},1,")), &format!("but {id:?} is"));
        office.run("ann", &import(&format!("{twin},1,new")));
        let doubt = format!("line 2: {id:?} may mean {twin:?}");
        office.write("list.csv", &format!("member,amount\n{id},1\n"));
        office.refuses("ann", &pay, &doubt);
        office.refuses("ann", &import(&format!("{id},remove,")), &doubt);
        office.run("ann", &import(&format!("{id},9,\n{twin},1,")));
    }
    office.refuses("ann", &format!("{export} may --dry-run"), "may mean someone else");
}

#[test]
fn details_that_were_renumbered_before_the_register_pay_nobody() {
    let (office, treasury, _, export) = with_a_request();
    let (may, june) = (format!("{export} may --out a.xml"), format!("{export} june --dry-run"));
    let shifted = DETAILS.replace("m00001", "m00003");
    office.write("details.csv", &shifted);
    office.refuses("ann", &may, "never had, such as \"m00003\"");
    office.export(&format!("{may} --ignore-unknown-ids"));

    office.write("day.csv", &format!("member,shares,address\nbob,1,{}\n", office.address("bob")));
    let import = format!("treasury import {treasury} day.csv --changes --yes");
    office.run("ann", &import);
    for key in ["ann", "bob"] {
        office.run(key, &format!("treasury cash-out {treasury} 6"));
    }
    let details = |rows: &str| {
        let rows = rows.replace("OLD", "NL91ABNA0417164300").replace("NEW", "BE68539007547034");
        office.write("details.csv", &format!("member,name,iban\n{rows}\n"));
    };
    details("m00000,Bob,NEW\nbob,Ada,OLD");
    office.refuses("ann", &june, "paid them under another name and IBAN");
    office.refuses("ann", &june, "this IBAN was that of member \"m00000\"");
    // Neither a new bank nor a joint account raises a doubt.
    details("m00000,ADA,NEW\nbob,Bob,NEW");
    office.run("ann", &june);
    details("m00000,Ada,OLD\nbob,Bob,OLD");
    let reference = office.run("ann", &june)["cash_outs"][0]["reference"].take();

    office.share_with_bob(treasury);
    assert_eq!(
        office.run("ann", &format!("treasury rename {treasury} m00000 X"))["decision"],
        "pending"
    );
    office.refuses("ann", &june, "a pending proposal changes who has this id");
    details(&format!("m00000,Ada,OLD\nbob,Bob,OLD\n{reference},Ada,OLD"));
    office.run("ann", &june);
}

#[test]
fn a_code_confirms_only_the_payees_that_were_seen_and_each_only_once() {
    let (office, treasury, _, export) = with_a_request();
    let may = format!("{export} may --out a.xml");
    office.refuses("ann", &may, "--new-payees");
    let confirmed = office.confirmed(&may);
    office.write("details.csv", &DETAILS.replace("Ada", "Dan"));
    office.refuses("ann", &confirmed, "not those of your code");
    office.write("details.csv", DETAILS);
    office.run("ann", &format!("treasury cash-out {treasury} 6"));
    assert_eq!(office.run("ann", &confirmed)["total"], "5000000");
    assert_eq!(office.run("ann", &confirmed.replace("a.xml", "b.xml"))["closed_before"], true);
    assert_eq!(office.run("ann", &format!("{export} june --out c.xml"))["total"], "6000000");
}

/// Writes a record as release 0.4.0 did, of a run "may" that pays the first request.
fn write_old_record(office: &Office) -> String {
    let record = json!({
        "secret": Hash([7; 32]),
        "instruction": { "payer": ["Co-op", "DE89370400440532013000", ""], "day": null },
        "payees": { "1": ["Ada", "NL91ABNA0417164300", ""] },
    })
    .to_string();
    let seal = Hash::of(record.as_bytes()).to_string();
    office.write(&format!("bank-run-may-{seal:.8}.json"), &record);
    // A block's time may lag the clock, and no later request must seem older than the record.
    let (client, written) = (office.network.client(0), SystemTime::now());
    crate::support::until("a block that is later than the record", || {
        let time = block_on(client.status()).ok()?.confirmed?.time;
        (SystemTime::UNIX_EPOCH + Duration::from_millis(time.0) > written).then_some(())
    });
    record
}

#[test]
fn a_record_of_the_fourth_release_puts_each_request_from_before_it_in_doubt() {
    let (office, treasury, _, export) = with_a_request();
    let ask = |coins| office.run("ann", &format!("treasury cash-out {treasury} {coins}"));
    ask(6);
    let planned = office.run("ann", &format!("{export} may --dry-run"));
    let [first, second] = [0, 1].map(|at| planned["cash_outs"][at]["reference"].as_str().unwrap());
    // A block's time may also be ahead of the clock.
    let held = block_on(office.network.client(0).status()).unwrap().confirmed.unwrap().time;
    let held = SystemTime::UNIX_EPOCH + Duration::from_millis(held.0 + 20);
    crate::support::until("the block's time", || (SystemTime::now() > held).then_some(()));
    write_old_record(&office);
    ask(7);
    let june = format!("{export} june --out a.xml --unpaid {first}");
    office.refuses("ann", &june, second);
    assert_eq!(office.export(&format!("{june},{second}"))["total"], "18000000");
}

#[test]
fn the_treasurers_word_settles_only_the_requests_that_it_names_and_is_asked_for_once() {
    for (verdict, june) in [("--paid", "6000000"), ("--unpaid", "11000000")] {
        let (office, treasury, _, export) = with_a_request();
        let reference =
            office.run("ann", &format!("{export} may --dry-run"))["cash_outs"][0]["reference"]
                .take();
        let word = format!("{verdict} {}", reference.as_str().unwrap());
        write_old_record(&office);
        office.run("ann", &format!("treasury cash-out {treasury} 6"));
        office.refuses("ann", &format!("{export} june --out a.xml"), "--paid or --unpaid");
        if verdict == "--paid" {
            assert_eq!(
                office.run("ann", &format!("{export} may --out a.xml {word}"))["put_back"],
                true
            );
        }
        assert_eq!(office.export(&format!("{export} june --out a.xml {word}"))["total"], june);
        office.run("ann", &format!("treasury cash-out {treasury} 7"));
        assert_eq!(office.export(&format!("{export} july --out b.xml"))["total"], "7000000");
        let settled = office.run("ann", &format!("treasury bank settle {treasury} --id june"));
        assert_eq!(settled["freed"], june);
    }
}

#[test]
fn a_record_of_the_fourth_release_closes_no_run_and_keeps_its_message_id() {
    let (office, treasury, _, export) = with_a_request();
    let record = write_old_record(&office);
    let [may, june] = ["may", "june"].map(|id| format!("{export} {id} --out {id}.xml"));
    for words in [&june, &may] {
        office.refuses("ann", words, "Release 0.4.0 did not note what became of a record");
    }
    let client = office.network.client(0);
    let parts = block_on(Reader::open(&client, treasury)).unwrap().treasury();
    let closing = parts.close_bank_run("may", 1, 1, Hash::of(record.as_bytes()).0);
    let closing = office.network.sign(Action::Call(closing));
    assert!(block_on(client.send(&closing, Wait::FINAL, |_| {})).unwrap().failure.is_none());
    office.refuses("ann", &june, "no cash-out is waiting");
    assert_eq!(office.run("ann", &may)["closed_before"], true);
    assert!(
        std::fs::read_to_string(office.dir().join("may.xml")).unwrap().contains("-RUN-1</MsgId>")
    );
}
