//! Lists, and dividends with terms and a record date.

use marrowgate_treasury::sheet::list::{self, ListOptions};
use marrowgate_treasury::{Dividend, ListPlan, Order, PaymentKind, SharedIds};

use super::*;

impl Office {
    /// Makes Ann and Bob the board, both needed.
    pub(super) fn share_with_bob(&self, treasury: Address) {
        let [ann, bob] = ["ann", "bob"].map(|key| self.address(key));
        self.run("ann", &format!("treasury officers {treasury} {ann} {bob} --threshold 2"));
    }

    /// Has Ann and Bob each run a command.
    pub(super) fn both_run(&self, words: &str) -> Value {
        assert_eq!(self.run("ann", words)["decision"], "pending");
        self.run("bob", words)
    }

    pub(super) fn write(&self, name: &str, text: &str) {
        std::fs::write(self.dir().join(name), text).unwrap();
    }
}

/// Member `n` gets `n + 1` thousandths, of which a tenth is withheld.
fn refunds(members: &[Member]) -> String {
    let mut text = String::from("member,amount,withheld,note\n");
    for Member { id, shares, .. } in members {
        let [amount, withheld] =
            [1_000, 100].map(|each| Amount(u128::from(*shares) * each).to_coins(6));
        writeln!(text, "{id},{amount},{withheld},bought {shares}").unwrap();
    }
    text
}

#[test]
fn a_board_pays_a_list_once_to_members_and_a_leaver_and_follows_a_move() {
    let (office, all) = (Office::open(), members(1_000));
    let treasury = office.create(&all);
    office.write_sheet(&all[1..]);
    office.run("ann", &format!("treasury import {treasury} sheet.csv"));
    office.share_with_bob(treasury);
    let pay = |rest: &str| format!("treasury pay {treasury} list.csv --id refund {rest}");
    let right = pay("--rows 1000 --total 500.5 --total-withheld 50.05 --title Refunds");

    office.write("list.csv", &(refunds(&all[1..]) + "nobody,0.001,0.0001,\n"));
    office.refuses("ann", &right, "line 1001: member \"nobody\" is not in the register");
    office.write("list.csv", &(refunds(&all[1..]) + "m00007,0.001,0.0001,\n"));
    office.refuses("ann", &right, "line 1001: member \"m00007\" is already on line 8");
    office.write("list.csv", &refunds(&all));
    office.refuses("ann", &pay("--rows 1000 --total 500"), "with a total of 500.500000");
    office.refuses("member", &right, "only an officer");
    assert_eq!(office.run("ann", &format!("{right} --dry-run"))["paid"], "450450000");
    let reader = block_on(Reader::open(&office.network.client(0), treasury)).unwrap();
    assert_eq!(block_on(reader.uploads("refund")).unwrap(), []);

    let proposal = office.run("ann", &right)["proposal"].as_str().unwrap().to_owned();
    let listed = &office.run("bob", &format!("treasury proposals {treasury}"))["proposals"][0];
    assert!(
        listed["action"].as_str().unwrap().contains("500.500000 in 1000 rows, 50.050000 withheld")
    );
    assert_eq!(listed["title"], "Refunds");
    let rows = office.run("bob", &format!("treasury approve {treasury} {proposal} --dry-run"));
    assert_eq!(
        (rows["rows"].as_array().unwrap().len(), &rows["paid"]),
        (1_000, &json!("450450000"))
    );
    let new = office.address("member");
    office.both_run(&format!("treasury move {treasury} m00009 {new}"));

    // Bob has his own copy, in another order.
    office.write("list.csv", &refunds(&Vec::from_iter(all.iter().rev().cloned())));
    let paid = office.run("bob", &right);
    assert_eq!((&paid["decision"], &paid["paid"]), (&json!("done"), &json!("450450000")));
    assert_eq!(office.run("ann", &right)["decision"], "already_done");
    assert_eq!(office.balance(treasury), Amount(549_550_000));
    assert_eq!(
        [all[0].address, all[9].address, new].map(|it| office.balance(it).0),
        [900, 0, 9_000]
    );
    office.write("list.csv", &refunds(&all).replace("bought 1\n", "other\n"));
    office.refuses("ann", &right, "already paid, with other rows");

    let statement = office.run("member", &format!("treasury statement {treasury}"));
    let row = &statement["lists"][0];
    assert_eq!(
        (&row["paid"], &row["withheld"], &row["note"]),
        (&json!("9000"), &json!("1000"), &json!("bought 10"))
    );
    let (export, _) = office.text(&format!("treasury export {treasury} --id refund"));
    assert!(
        export.contains(&format!("m00009,{new},0.010000,0.001000,0.000000,0.009000,bought 10\n"))
    );
    office.write("list.csv", &export);
    assert_eq!(office.run("ann", &right)["decision"], "already_done");
    let audit = support::json(
        office.dir(),
        &format!("audit --genesis genesis.json --api {}", office.network.api(0)),
    );
    assert_eq!(
        (&audit["violations"], &audit["dividends"][0]["each_paid_once"]),
        (&json!(0), &json!(true))
    );
}

#[test]
fn an_upload_resumes_after_the_register_has_changed_and_another_is_discarded() {
    let (office, all) = (Office::open(), members(1_000));
    let (treasury, text) = (office.create(&all), refunds(&all));
    let client = office.network.client(0);
    let reader = block_on(Reader::open(&client, treasury)).unwrap();
    let options = ListOptions {
        rows: 1_000,
        total: Amount(500_500_000),
        deductions: [Some(Amount(50_050_000)), None],
        decimals: 6,
        ..Default::default()
    };
    let listed = list::read(text.as_bytes(), &options).unwrap();
    let signer = block_on(client.signer(office.network.devnet.key().clone())).unwrap();
    let send = |call| {
        let sent = signer.sign(Action::Call(call)).unwrap();
        let info = block_on(client.send(&sent, Wait::FINAL, |_| {})).unwrap();
        assert_eq!(info.status, TxStatus::Succeeded);
    };
    let [order, _] = ["kept", "dropped"].map(|id| {
        let plan =
            block_on(ListPlan::read(&reader, id, &listed, SharedIds::Refuse, |_, _| ())).unwrap();
        send(reader.treasury().begin_list(plan.order()));
        plan.calls(reader.treasury()).step_by(3).for_each(send);
        plan.order().clone()
    });
    office.run("ann", &format!("treasury move {treasury} m00001 {}", office.address("member")));
    office.write("list.csv", &text);
    office.run(
        "ann",
        &format!("treasury pay {treasury} list.csv --id kept --rows 1000 --total 500.5 --total-withheld 50.05"),
    );
    assert_eq!(block_on(reader.payment("kept")).unwrap().unwrap().order, order);
    assert_eq!(office.balance(office.address("member")), Amount(1_800));

    office.refuses("ann", &format!("treasury discard {treasury} --id kept"), "no unpaid list");
    office.run("ann", &format!("treasury discard {treasury} --id dropped"));
    assert_eq!(block_on(reader.uploads("dropped")).unwrap(), []);
}

#[test]
fn a_dividend_with_terms_and_a_ballot_keep_their_record_date_through_an_import() {
    let (office, mut all) = (Office::open(), members(4));
    let treasury = office.create(&all);
    office.share_with_bob(treasury);
    let dividend = format!(
        "treasury dividend {treasury} 10.019 --id q1 --round-to 0.01 --minimum 1.5 --withhold 25"
    );
    let ballot = format!("treasury ballot open {treasury} --id agm Agreed?");
    let moving = format!("treasury move {treasury} m00001 {}", office.address("member"));
    for words in [&dividend, &ballot, &moving] {
        assert_eq!(office.run("ann", words)["decision"], "pending");
    }
    all[3].shares = 5;
    office.write_sheet(&all);
    office.both_run(&format!("treasury import {treasury} sheet.csv"));

    let planned = office.run("bob", &format!("{dividend} --dry-run"));
    assert_eq!((&planned["total_shares"], &planned["withheld"]), (&json!("10"), &json!("2250000")));
    for words in [&moving, &dividend, &ballot] {
        assert_eq!(office.run("bob", words)["decision"], "done");
    }
    let addresses = [all[0].address, office.address("member"), all[2].address, all[3].address];
    assert_eq!(addresses.map(|it| office.balance(it).0), [0, 1_500_000, 2_250_000, 3_000_000]);
    let (csv, totals) = office.text(&format!("treasury export {treasury} --id q1"));
    assert!(
        csv.contains(&format!("m00003,{},4,4.000000,1.000000,3.000000", all[3].address)),
        "{csv}"
    );
    assert!(totals.contains("10.019000 = paid 6.750000 + withheld 2.250000 + remainder 1.019000"));
    let shown = office.run("ann", &format!("treasury statement {treasury} m00003"));
    assert_eq!(shown["ballots"][0]["weight"], "4");
}

#[test]
fn a_treasurers_likely_slips_are_named() {
    let office = Office::on(Network::launch(1, 0, |_| ()));
    let treasury = office.create(&members(3));
    let dividend = format!("treasury dividend {treasury} 6 --id d --minimum");
    office.refuses("ann", &format!("{dividend} 3.01"), "no member gets anything");
    assert_eq!(office.run("ann", &format!("{dividend} 3"))["paid"], "3000000");
    office.write("day.csv", "member,shares\nNaN,3\n");
    office.refuses("ann", &format!("treasury import {treasury} day.csv --changes"), "missing id");

    office.share_with_bob(treasury);
    let pay = |id: &str| {
        format!(
            "treasury pay {treasury} list.csv --rows 1 --total 4.2 --total-withheld 0 --id {id}"
        )
    };
    std::fs::write(office.dir().join("list.csv"), b"member;amount;note\nm00001;4,20;R\xfcck\n")
        .unwrap();
    office.refuses("ann", &pay("a"), "the note is not in UTF-8: save the file as");
    office.write("list.csv", "member,amount,withheld\nm00001,4.20, $-   \n");
    office.run("ann", &pay("a"));
    office.write("list.csv", "member,amount\nm00002,4.20\n");
    office.both_run(&pay("a"));
    assert_eq!(
        office.run("ann", &format!("treasury proposals {treasury}"))["proposals"],
        json!([])
    );
    let unpaid = office.run("ann", &format!("treasury show {treasury}"))["unpaid_lists"].take();
    assert_eq!(unpaid, json!([{ "id": "a", "uploaded": 1, "rows": 1 }]));
    assert!(office.text(&pay("b")).1.contains("pays AGAIN"));
    assert!(office.text(&format!("treasury proposals {treasury}")).0.contains("pays AGAIN"));
}

#[test]
fn a_list_does_not_guess_whom_it_means_by_an_id_that_two_members_have_had() {
    let (office, mut all) = (Office::on(Network::launch(1, 0, |_| ())), members(3));
    let (treasury, leaver, newcomer) =
        (office.create(&all), all[0].address, office.address("member"));
    all[0].address = newcomer;
    for sheet in [&all[1..], &all] {
        office.write_sheet(sheet);
        office.run("ann", &format!("treasury import {treasury} sheet.csv --yes"));
    }
    let pay = |rest: &str| format!("treasury pay {treasury} list.csv --rows 2 --total 3 {rest}");
    office.write("list.csv", "member,amount\nm00001,1\nm00000,2\n");
    office.refuses("ann", &pay("--id a"), "line 3: two members have had the id \"m00000\"");
    office.run("ann", &pay("--id a --latest-holders"));
    assert_eq!(office.run("ann", &pay("--id a"))["decision"], "already_done");
    office.write("list.csv", &format!("member,amount\n{leaver},1\n{},2\n", office.address("bob")));
    office.refuses("ann", &pay("--id b"), "is not in the register");
    office.write("list.csv", &format!("member,amount\nm00000,1\n{newcomer},2\n"));
    office.refuses("ann", &pay("--id b --latest-holders"), "is already on line 2");
    office.write("list.csv", &format!("member,amount\n{leaver},1\n{newcomer},2\n"));
    office.run("ann", &pay("--id b"));
    assert_eq!([leaver, newcomer].map(|it| office.balance(it).0), [1_000_000, 4_000_000]);
    office.run("ann", &format!("treasury move {treasury} m00000 {}", office.address("bob")));
    assert_eq!(office.run("ann", &pay("--id b"))["decision"], "already_done");
    let statement = office.run("ann", &format!("treasury statement {treasury} {leaver}"));
    assert_eq!(statement["lists"].as_array().unwrap().last().unwrap()["paid"], "1000000");
    assert_eq!(office.run("ann", &format!("treasury totals {treasury}"))["members"], 3);
}

#[test]
fn an_import_does_not_guess_that_a_pending_payment_follows_an_id() {
    let (office, mut all) = (Office::on(Network::launch(1, 0, |_| ())), members(3));
    let treasury = office.create(&all);
    office.share_with_bob(treasury);
    let dividend = format!("treasury dividend {treasury} 6 --id d");
    office.run("ann", &dividend);
    all[0].address = office.address("member");
    office.write_sheet(&all);
    let import = format!("treasury import {treasury} sheet.csv");
    office.refuses("ann", &import, "treasury rekey");
    office.both_run(&format!("treasury rekey {treasury} m00000 {}", all[0].address));
    office.run("bob", &dividend);
    assert_eq!(office.balance(all[0].address), Amount(1_000_000));
}

#[test]
fn officers_who_run_one_nameless_withdrawal_pay_it_once_whenever_they_do() {
    let office = Office::open();
    let (treasury, roofer) = (office.create(&members(2)), members(3)[2].address);
    let [ann, bob, third] = ["ann", "bob", "member"].map(|key| office.address(key));
    office.run("ann", &format!("transfer {third} 10"));
    office.run("ann", &format!("treasury officers {treasury} {ann} {bob} {third} --threshold 2"));
    let withdraw = format!("treasury withdraw {treasury} {roofer} 7");
    let client = office.network.client(0);
    let [first, second] = ["ann", "bob"].map(|key| office.intercept(key, &withdraw));
    block_on(client.send(&first, Wait::FINAL, |_| {})).unwrap();
    office.refuses("member", &withdraw, "has been proposed");
    block_on(client.send(&second, Wait::FINAL, |_| {})).unwrap();
    office.refuses("member", &withdraw, "was paid in the last");
    assert_eq!(office.balance(roofer), Amount(7_000_000));
}

#[test]
fn reading_the_registers_storage_gives_what_its_views_give() {
    let (office, all) = (Office::open(), members(2_500));
    let treasury = office.create(&all);
    // The id m00003 passes to another member. After a second rename, only its trace shows that.
    office.run("ann", &format!("treasury rename {treasury} m00003 interim"));
    office.run("ann", &format!("treasury rename {treasury} interim renamed"));
    office.run("ann", &format!("treasury rename {treasury} m00004 m00003"));
    let client = office.network.client(0);
    let reader = block_on(Reader::open(&client, treasury)).unwrap();

    let order = Order { id: "d".into(), kind: PaymentKind::Dividend, amount: Amount(999_999_937) };
    let mut rows = Vec::new();
    let viewed = reader.each_row(&order, false, |row| {
        rows.push(row);
        Ok::<_, marrowgate_treasury::Error>(())
    });
    block_on(viewed).unwrap();
    assert_eq!(rows.len(), all.len());
    assert_eq!(
        block_on(reader.dry_run(&order)).unwrap(),
        Dividend::of_order(&order, rows).unwrap()
    );

    let ids = all.iter().map(|it| &it.id).filter(|&id| id != "m00004");
    let text =
        String::from("member,amount\n") + &String::from_iter(ids.map(|id| format!("{id},1\n")));
    let options = ListOptions { rows: 2_499, total: Amount(2_499), ..Default::default() };
    let listed = list::read(text.as_bytes(), &options).unwrap();
    let read = |shared| block_on(ListPlan::read(&reader, "l", &listed, shared, |_, _| ()));
    let refusal = read(SharedIds::Refuse).err().expect("an id has been two members'");
    assert!(refusal.to_string().contains("m00003"), "{refusal}");
    let revision = block_on(reader.summary()).unwrap().revision;
    let payees = block_on(reader.each_payee(&Vec::from_iter(listed.ids()))).unwrap();
    let first_run = block_on(client.params()).unwrap().first_run_units();
    let by_views = ListPlan::new("l", &listed, (revision, payees), first_run).unwrap();
    assert_eq!(read(SharedIds::PayLatest).unwrap().order(), by_views.order());
}
