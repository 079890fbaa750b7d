//! Elections, and the withdrawal of a ballot.

use super::*;

#[test]
fn a_board_withdraws_a_mistake_and_members_elect_two_of_two_thousand() {
    let (office, mut all) = (Office::open(), members(30));
    for (member, key) in all.iter_mut().zip(["ann", "bob", "member"]) {
        member.address = office.address(key);
    }
    let treasury = office.create(&all);
    office.run("ann", &format!("transfer {} 1", all[2].address));
    office.share_with_bob(treasury);
    let ballot = |verb: &str, rest: &str| format!("treasury ballot {verb} {treasury} --id {rest}");

    office.both_run(&ballot("open", "slip Whom?"));
    assert_eq!(office.both_run(&ballot("withdraw", "slip"))["stage"], "withdrawn");
    office.refuses("member", &ballot("vote", "slip yes"), "withdrawn");

    let names = String::from_iter((1..=2_000).map(|at| format!("Name-{at},North\n")));
    let rules =
        "--candidates all.csv --candidate-count 2000 --seats 2 --one-member-one-vote --quorum 10%";
    let open = ballot("open", &format!("board Whom? {rules}"));
    office.write("all.csv", &format!("candidate,region\n{names}name-7,South\n"));
    office.refuses("ann", &open, "line 2002: \"name-7\" is also on line 8");
    office.write("all.csv", &format!("candidate,region\n{names}Other,South\n"));
    office.refuses("ann", &open, "at most 2000 rows");
    office.write("all.csv", "Ada\nBen\ncandidate\nDi\nEve\nFay\n");
    office.refuses("ann", &open, "line 2: this row stands above the header");
    for total in ["Total", "Grand total:", "Total candidates: 2"] {
        office.write("all.csv", &format!("candidate\nAda\nSuma Rao\n{total}\n"));
        office.refuses("ann", &open.replace("2000", "2"), "rows\n  line 4: ");
    }
    office.write("all.csv", "candidate\nAda\nBen\n");
    office.refuses("ann", &open.replace("--candidate-count 2000", ""), "Add --candidate-count N");
    office.refuses("ann", &open.replace("2000 --seats 2", "2 --seats 3"), "more seats than");
    office.write("all.csv", &format!("candidate,region\n{names}"));
    office.refuses("member", &open, "only an officer");
    let proposed = office.run("ann", &open);
    let approve = format!("treasury approve {treasury} {}", proposed["proposal"].as_str().unwrap());
    assert_eq!(office.run("bob", &format!("{approve} --dry-run"))["choices"][1_999], "Name-2000");
    assert_eq!(office.run("bob", &approve)["seats"], 2);
    assert_eq!(office.run("ann", &open)["decision"], "already_done");

    office.refuses("ann", &ballot("vote", "board Name-1 Name-2 Name-3"), "at most 2");
    office.refuses("ann", &ballot("vote", "board Name-1 name-1"), "given twice");
    office.refuses("ann", &ballot("vote", "board Nobody"), "is no candidate");
    office.run("ann", &ballot("vote", "board Name-2000 Name-3"));
    office.run("bob", &ballot("vote", "board name-2000"));
    office.run("member", &ballot("vote", "board Name-9 Name-10"));
    office.run("member", &ballot("vote", "board --abstain"));
    let statement = office.run("ann", &format!("treasury statement {treasury}"));
    assert_eq!(statement["ballots"][1]["marks"], json!(["Name-3", "Name-2000"]));

    office.both_run(&ballot("close", "board"));
    let result = office.run("bob", &ballot("tally", "board"));
    assert_eq!(result["chosen"], json!(["Name-2000", "Name-3"]));
    assert_eq!([&result["turnout"]["members"], &result["abstained"]["members"]], [3, 1]);
    let (shown, _) = office.text(&ballot("show", "board"));
    assert!(shown.contains("Name-2000: 2 votes") && shown.contains("all 2 seats are filled"));
}

#[test]
fn a_withdrawal_that_the_close_has_overtaken_is_shown_as_impossible() {
    let office = Office::on(Network::launch(1, 0, |_| ()));
    let treasury = office.create(&members(3));
    office.share_with_bob(treasury);
    let ballot = |verb: &str| format!("treasury ballot {verb} {treasury} --id agm");
    let obstacle = || {
        office.run("ann", &format!("treasury proposals {treasury}"))["proposals"][0]["obstacle"]
            .take()
    };
    office.both_run(&format!("{} Agreed?", ballot("open")));
    office.run("ann", &ballot("withdraw"));
    assert!(obstacle().is_null());
    office.both_run(&ballot("close"));
    assert_eq!(obstacle(), "the ballot is closed");
}

#[test]
fn a_ballot_past_its_deadline_is_shown_as_closed() {
    let office = Office::on(Network::launch(1, 0, |_| ()));
    let treasury = office.create(&members(3));
    let ballot = |verb: &str| format!("treasury ballot {verb} {treasury} --id agm");
    let mut ahead = std::time::Duration::from_secs(1);
    support::until("it opens before its deadline", || {
        ahead *= 2;
        let closes = humantime::format_rfc3339_seconds(std::time::SystemTime::now() + ahead);
        let open = office.words("ann", &format!("{} Agreed? --closes {closes}", ballot("open")));
        Ran::of(&mut command(office.dir(), &open)).succeeded.then_some(())
    });
    let stage = || office.run("ann", &ballot("show"))["stage"].take();
    support::until("it is closed", || (stage() == "closed, and not tallied yet").then_some(()));
}
