//! The books and the members' totals, and an auditor's check of both.

use std::time::{Duration, SystemTime};

use super::*;

/// Waits until the chain's time has passed a whole second that is still to come, and returns that second.
fn next_second(office: &Office) -> String {
    let time = SystemTime::now() + Duration::from_secs(1);
    let ms = time.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_millis() as u64;
    let client = office.network.client(0);
    let has_passed =
        || block_on(client.status()).unwrap().r#final.filter(|it| it.time.0 > ms + 1_000);
    support::until("the second to pass", has_passed);
    humantime::format_rfc3339_seconds(time).to_string()
}

#[test]
fn the_books_reconcile_and_an_auditor_finds_any_change_to_them_or_to_the_totals() {
    let office = Office::on(Network::launch(1, 0, |plan| plan.settings.chain.archive = Some(true)));
    let (all, [ann, bob, new]) =
        (members(4), ["ann", "bob", "member"].map(|key| office.address(key)));
    let treasury = office.create(&all);
    office.run("ann", &format!("treasury dividend {treasury} 100 --id last-year"));
    office.share_with_bob(treasury);
    let from = next_second(&office);

    office.run("bob", &format!("transfer {treasury} 7.5 --memo =dues"));
    office.both_run(&format!("treasury dividend {treasury} 200 --id q1 --withhold 25"));
    office.both_run(&format!("treasury move {treasury} m00001 {new}"));
    office.both_run(&format!("treasury rename {treasury} m00002 m2"));
    office.write("list.csv", "member,amount,retained,paid\nm00001,10,4,6\nm2,1,0,1\n");
    office.both_run(&format!("treasury pay {treasury} list.csv --id refund --rows 2 --total 11"));
    let long = "tax-".repeat(12);
    office.both_run(&format!("treasury withdraw {treasury} {bob} 50 --id {long} --title Tax"));
    let client = office.network.client(0);
    let to = block_on(Reader::open(&client, treasury)).unwrap().treasury().register;
    let stray = office.network.sign(Action::Transfer { to, amount: Amount(3_000_000) });
    block_on(client.send(&stray, Wait::FINAL, |_| {})).unwrap();
    office.both_run(&format!("treasury recover {treasury}"));
    let to = next_second(&office);
    office.both_run(&format!("treasury withdraw {treasury} {bob} 1 --id next-year"));

    let dates = format!("{treasury} --from {from} --to {to}");
    let (books, summary) = office.text(&format!("treasury books {dates}"));
    let rows = Vec::from_iter(
        marrowgate_treasury::printed_rows(&books).skip(1).map(|it| it[1..10].join("|")),
    );
    let (none, both) = ("0.000000|0.000000", format!("{ann} {bob}"));
    let expected = [
        format!("opening|opening balance|0.000000|900.000000|{none}||{treasury}|"),
        format!("deposit|=dues|7.500000|907.500000|{none}||{bob}|"),
        format!("dividend|q1|-150.000000|757.500000|50.000000|0.000000|||{both}"),
        format!("list|refund|-7.000000|750.500000|0.000000|4.000000|||{both}"),
        format!("withdrawal|{long}|-50.000000|700.500000|{none}|Tax|{bob}|{both}"),
    ];
    assert_eq!(rows[..5], expected);
    assert!(
        rows[5].starts_with("received||3.000000|703.500000") && rows[6].starts_with("closing"),
        "{books}"
    );
    assert!(books.contains("\"'=dues\"") && summary.contains("703.500000"), "{summary}");
    let whole = office.run("ann", &format!("treasury books {treasury}"));
    assert_eq!(
        (&whole["opening"], &whole["closing"]),
        (&json!("0"), &json!(office.balance(treasury)))
    );

    let (totals, _) = office.text(&format!("treasury totals {dates}"));
    let slip = |id| totals.lines().find(|line| line.starts_with(id)).unwrap().splitn(3, ',').last();
    assert_eq!(totals.lines().count(), 5);
    assert_eq!(
        slip("m00001,"),
        Some("50.000000,10.000000,4.000000,36.000000,40.000000,10.000000,10.000000,0.000000")
    );
    assert_eq!(
        slip("m2,"),
        Some("61.000000,15.000000,0.000000,46.000000,60.000000,15.000000,1.000000,0.000000")
    );

    let audit = format!(
        "audit --genesis genesis.json --api {} --books books.csv --totals totals.csv",
        office.network.api(0)
    );
    let audit = |books: &str, totals: &str| {
        office.write("books.csv", books);
        office.write("totals.csv", totals);
        Ran::of(&mut command(office.dir(), &audit))
    };
    let out = audit(&books, &totals).out;
    assert!(out.contains("totals.csv agrees with the chain"));
    let as_released =
        totals.lines().map(|it| Vec::from_iter(it.split(',').take(6)).join(",") + "\n");
    assert!(audit(&books, &String::from_iter(as_released)).out.contains("totals.csv agrees"));
    let list = out.lines().find(|line| line.contains("\"refund\"")).unwrap();
    assert!(list.starts_with("list") && list.contains("to 2 members; every listed"), "{list}");
    let without =
        |kind| String::from_iter(books.split_inclusive('\n').filter(|line| !line.contains(kind)));
    for (books, totals, why) in [
        (without(",withdrawal,"), totals.clone(), "lack or misstate the withdrawal of -50"),
        (without(",received,"), totals.clone(), "misstate what else came in"),
        (books.replace(&both, &ann.to_string()), totals.clone(), "lack or misstate the dividend"),
        (books.replace("900.000000", "901.000000"), totals.clone(), "the opening balance is 900"),
        (books.replace("750.500000", "750.400000"), totals.clone(), "the balance on line 5"),
        (books.clone(), totals.replace("61.0", "16.0"), "of the totals should be m2,"),
    ] {
        let ran = audit(&books, &totals);
        assert!(
            ran.out.contains(why) && !ran.out.contains("agrees"),
            "{why}: {}{}",
            ran.out,
            ran.err
        );
    }
}

#[test]
fn the_books_have_a_list_that_pays_no_cash_and_an_auditor_finds_any_altered_cell() {
    let office = Office::on(Network::launch(1, 0, |plan| plan.settings.chain.archive = Some(true)));
    let (treasury, client) = (office.create(&members(2)), office.network.client(0));
    office.write("list.csv", "member,amount,withheld,retained,paid\nm00001,10,4,6,0\n");
    office.run("ann", &format!("treasury pay {treasury} list.csv --id refund --rows 1 --total 10"));
    let to = block_on(Reader::open(&client, treasury)).unwrap().treasury().register;
    let stray = office.network.sign(Action::Transfer { to, amount: Amount(3_000_000) });
    block_on(client.send(&stray, Wait::FINAL, |_| {})).unwrap();
    office.run("ann", &format!("treasury recover {treasury}"));

    let (books, _) = office.text(&format!("treasury books {treasury}"));
    let rows = Vec::from_iter(marrowgate_treasury::printed_rows(&books));
    assert_eq!(rows[3][1..7].join("|"), "list|refund|0.000000|1000.000000|4.000000|6.000000");
    let audit =
        format!("audit --genesis genesis.json --api {} --books books.csv", office.network.api(0));
    let passes = |rows: &[Vec<String>]| {
        office.write("books.csv", &String::from_iter(rows.iter().map(|it| it.join(",") + "\n")));
        Ran::of(&mut command(office.dir(), &audit)).out.contains("agrees")
    };
    assert!(passes(&rows) && !passes(&[&rows[..3], &rows[4..]].concat()));
    // The opening, the list, the money that was recovered, and the closing.
    for (line, column) in [1, 3, 4, 5].into_iter().flat_map(|it| (0..13).map(move |at| (it, at))) {
        let mut altered = rows.clone();
        altered[line][column] = "7.000000".into();
        assert!(!passes(&altered), "{} of {}", rows[0][column], rows[line][1]);
    }
}

#[test]
fn books_must_be_whole_up_to_their_closing_time_and_may_be_printed_early() {
    let office = Office::on(Network::launch(1, 0, |plan| plan.settings.chain.archive = Some(true)));
    let treasury = office.create(&members(4));
    office.run("ann", &format!("treasury dividend {treasury} 100 --id q1"));
    let print = |what, to: &str| office.text(&format!("treasury {what} {treasury} --to {to}")).0;
    let early = ["books", "totals"].map(|what| print(what, "2999-12-31"));
    office.run("ann", &format!("treasury dividend {treasury} 50 --id q2"));
    let to = next_second(&office);
    let [books, totals] = ["books", "totals"].map(|what| print(what, &to));
    let audit = format!(
        "audit --genesis genesis.json --api {} --books books.csv --totals totals.csv",
        office.network.api(0)
    );
    let audit = |books: &str, totals: &str| {
        office.write("books.csv", books);
        office.write("totals.csv", totals);
        Ran::of(&mut command(office.dir(), &audit)).out
    };

    // The last payment is deleted, and the closing line takes the balance and height of the one before.
    let mut rows = Vec::from_iter(marrowgate_treasury::printed_rows(&books));
    let closing = rows.len() - 2;
    rows.remove(closing);
    for column in [4, 12] {
        rows[closing][column] = rows[closing - 1][column].clone();
    }
    let cut = String::from_iter(rows.iter().map(|row| row.join(",") + "\n"));
    let out = audit(&cut, &totals);
    assert!(
        out.contains("lack or misstate the dividend of -50") && !out.contains("agrees"),
        "{out}"
    );

    let closed = marrowgate_treasury::printed_rows(&early[0]).last().unwrap().remove(0);
    for (books, totals, end) in [(&books, &totals, &to), (&early[0], &early[1], &closed)] {
        let (out, end) = (audit(books, totals), end.trim_end_matches('Z'));
        let span = format!("totals.csv agrees with the chain from the genesis to {end}.");
        assert!(out.contains(&span), "{out}");
    }
    assert!(audit(&books, &early[1]).contains("line 2 of the totals should be"));
}
