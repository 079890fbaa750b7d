//! Each day's changes, by a registrar, a clerk and the board.

use super::*;

/// A board of Ann and Bob, and the key `member` with this role.
fn office_with(role: &str, members: &[Member]) -> (Office, Address) {
    let office = Office::open();
    let (treasury, staff) = (office.create(members), office.address("member"));
    office.run("ann", &format!("transfer {staff} 10"));
    office.share_with_bob(treasury);
    office.both_run(&format!("treasury appoint {treasury} {staff} {role}"));
    (office, treasury)
}

fn totals(shown: &Value) -> (u64, &str) {
    (shown["members"].as_u64().unwrap(), shown["total_shares"].as_str().unwrap())
}

#[test]
fn a_registrar_makes_the_days_changes_and_the_board_approves_the_rest() {
    let all = members(2_000);
    let (office, treasury) = office_with("--registrar --changes-a-day 5 --shares-a-day 100", &all);
    let pending = office.run("ann", &format!("treasury dividend {treasury} 1 --id q1"));
    let import = format!("treasury import {treasury} day.csv --changes");
    let own = office.address("bob");
    office.write(
        "day.csv",
        &format!("member,shares,address\nm00000,remove,\nm00001,12,\nx1,5,new\nx2,6,{own}\n"),
    );
    assert_eq!(office.run("member", &format!("{import} --dry-run"))["members_after"], 2_001);
    let done = office.run("member", &import);
    assert_eq!((&done["decision"], totals(&done)), (&json!("done"), (2_001, "2001020")));
    assert_eq!(office.run("member", &import)["decision"], "already_done");
    let joiner = office.run("ann", &format!("treasury statement {treasury} x1"));
    assert!(joiner["address"].as_str().unwrap().parse::<Address>().unwrap().as_member().is_some());

    let transfer = format!("treasury move-shares {treasury} m00009 x1 4 --id form-1");
    assert_eq!(office.run("member", &transfer)["decision"], "done");
    assert_eq!(office.run("member", &transfer)["decision"], "already_done");
    assert_eq!(office.run("ann", &format!("treasury statement {treasury} x1"))["shares"], "9");

    // That was the fifth change today, and a new address needs the board on any day.
    let proposed = office
        .run("member", &format!("treasury rekey {treasury} m00002 {}", office.address("ann")));
    assert_eq!((&proposed["decision"], &proposed["approvals"]), (&json!("pending"), &json!(0)));
    let over =
        office.run("member", &format!("treasury move-shares {treasury} m00009 x1 1 --id form-2"));
    for proposal in [&over, &proposed, &pending].map(|it| it["proposal"].as_str().unwrap()) {
        let approve = format!("treasury approve {treasury} {proposal}");
        assert_eq!(office.both_run(&approve)["decision"], "done");
    }
    let shown = office.run("ann", &format!("treasury show {treasury}"));
    assert_eq!(
        (&shown["dividends"][0]["members"], &shown["staff"][0]["role"]),
        (&json!(2_000), &json!("registrar"))
    );
    office.both_run(&format!("treasury dismiss {treasury} {}", office.address("member")));
    office.write("day.csv", "member,shares\nm00005,7\n");
    office.refuses("member", &import, "only an officer");
}

#[test]
fn what_must_fail_is_refused_when_it_is_proposed() {
    let all = members(5);
    let (office, treasury) = office_with("--clerk", &all);
    let import = format!("treasury import {treasury} day.csv --changes");
    office.write("day.csv", "member,shares\nm00004,remove\n");
    office.both_run(&import);
    for (row, why) in [
        ("nobody,,remove".into(), "line 2: member \"nobody\" is not in the register"),
        (format!("x,{},1", all[1].address), "line 2: member \"m00001\" has this address too"),
        ("m00004,,3".into(), "line 2: member \"m00004\" has left"),
        ("m00001,,1\nm00001,,2".into(), "line 3: member \"m00001\" is already on line 2"),
        ("m00001,,\"1,200\"".into(), "line 2: shares \"1,200\" may have"),
        ("m00001,,+5".into(), "line 2: shares \"+5\" look like a change"),
        ("m00001,,1,200".into(), "line 2: the row has more cells"),
        ("n/a,new,7".into(), "line 2: \"n/a\" stands for a missing value"),
    ] {
        office.write("day.csv", &format!("member,address,shares\n{row}\n"));
        office.refuses("member", &import, why);
    }
    for (words, why) in [
        (format!("move {treasury} nobody {}", office.address("ann")), "is not in the register"),
        (format!("move {treasury} m00000 {}", all[1].address), "the address of member m00001"),
        (format!("move-shares {treasury} m00000 m00001 2 --id t"), "has only 1 shares"),
    ] {
        office.refuses("ann", &format!("treasury {words}"), why);
    }
    assert_eq!(
        office.run("ann", &format!("treasury proposals {treasury}"))["proposals"],
        json!([])
    );
}

#[test]
fn officers_with_the_same_changes_approve_one_proposal_though_another_member_changes_between() {
    let (office, treasury) = office_with("--clerk", &members(5));
    office.write("day.csv", "member,shares\nm00000,9\nm00090,1\n");
    let import = format!("treasury import {treasury} day.csv --changes");
    let proposal = office.run("member", &import)["proposal"].take();
    office.refuses(
        "member",
        &format!("treasury approve {treasury} {}", proposal.as_str().unwrap()),
        "can only propose",
    );
    assert_eq!(office.run("ann", &import)["proposal"], proposal);
    office.both_run(&format!("treasury move-shares {treasury} m00003 m00002 1 --id t"));
    let listed = office.run("bob", &format!("treasury proposals {treasury}"));
    assert_eq!(
        (&listed["proposals"][0]["added"], &listed["proposals"][0]["changed"]),
        (&json!(1), &json!(1))
    );
    assert_eq!(totals(&office.run("bob", &import)), (6, "24"));
}

#[test]
fn a_member_can_be_changed_while_another_has_their_earlier_address() {
    let (office, mut all) = (Office::open(), members(3));
    let treasury = office.create(&all);
    (all[0].address, all[1].address) = (all[1].address, all[0].address);
    office.run(
        "ann",
        &format!("treasury correct {treasury} m00000 {} m00001 {}", all[0].address, all[1].address),
    );

    office.write("day.csv", &format!("member,shares\n{},77\n", all[0].id));
    let import = format!("treasury import {treasury} day.csv --changes");
    assert_eq!(office.run("ann", &format!("{import} --dry-run"))["retired"], 0);
    let shares = (77 + all[1].shares + all[2].shares).to_string();
    assert_eq!(totals(&office.run("ann", &format!("{import} --yes"))), (3, &*shares));
}

#[test]
fn a_members_number_in_another_form_makes_no_new_member() {
    let mut all = members(2);
    (all[0].id, all[1].id) = ("1207".into(), "0042".into());
    let office = Office::open();
    let import = format!("treasury import {} day.csv --changes", office.create(&all));
    for (id, twin) in [("1207.0", "1207"), ("01207", "1207"), ("1.207", "1207"), ("42", "0042")] {
        office.write("day.csv", &format!("member,shares\n{id},30\n"));
        office.refuses("ann", &import, &format!("but {twin:?} is"));
    }
    office.write("day.csv", "member,shares,address\n1207,30,\n1208,1,\n42,1,new\n");
    assert_eq!(office.run("ann", &format!("{import} --yes"))["members"], 4);
}

#[test]
fn only_the_stated_totals_tell_a_joiner_from_a_total() {
    let office = Office::on(Network::launch(1, 0, |_| ()));
    let import = format!("treasury import {} day.csv --changes", office.create(&members(5)));
    let stating = |members, shares| format!("{import} --members {members} --total-shares {shares}");
    for label in ["Ergebnis", "Total", "2027", "m00027", "02-Jan"] {
        office.write("day.csv", &format!("member,shares\nm00001,7\n{label},7\n"));
        office.refuses("ann", &stating(5, 20), &format!("line 3: {label:?} would join"));
        let skipping = format!("{} --skip-rows 3 --dry-run", stating(5, 20));
        assert_eq!(office.run("ann", &skipping)["added"], 0);
        assert_eq!(office.run("ann", &format!("{} --dry-run", stating(6, 27)))["added"], 1);
    }
    office.write("day.csv", "member,shares\nm00004,2\n");
    office.refuses("ann", &stating(5, 17), "line 2: \"m00004\" would be left with 2 of their 5");
    // A row that leaves out its last cell hides the comma that has cut its number.
    office.write("day.csv", "member,shares,note\nm00004,1,200\n");
    office.refuses("ann", &stating(5, 1_210), "line 2: \"m00004\" would be left with 1 of their 5");
}

#[test]
fn a_members_number_in_another_form_does_not_replace_them_in_a_whole_sheet() {
    let office = Office::on(Network::launch(1, 0, |_| ()));
    let mut all = members(2);
    (all[0].id, all[1].id) = ("1207".into(), "1208.0".into());
    let import = format!("treasury import {} sheet.csv --dry-run", office.create(&all));
    for id in ["1207.0", "１２０７", "1.207"] {
        all[0].id = id.into();
        office.write_sheet(&all);
        office.refuses("ann", &import, "in place of member \"1207\"");
    }
    (all[0].id, all[1].id) = ("1207".into(), "1208".into());
    office.write_sheet(&all);
    office.refuses("ann", &import, "run `treasury rename` first");
}

#[test]
fn a_joiner_who_may_be_a_corrected_id_gets_an_account_only_if_that_is_denied() {
    let office = Office::on(Network::launch(1, 0, |_| ()));
    let import = format!("treasury import {} day.csv --changes", office.create(&members(5)));
    office.write("day.csv", "member,shares\nm00003,remove\nm00030,1\n");
    office.refuses("ann", &import, "line 3: \"m00030\" would get a new account");
    office.write("day.csv", "member,shares,address\nm00003,remove,\nm00030,1,new\n");
    assert_eq!(office.run("ann", &import)["added"], 1);
    office.write("day.csv", "member,shares\nm00004,remove\nm00040,5\n");
    office.refuses("ann", &import, "line 3: \"m00040\" would get a new account");
    assert_eq!(office.run("ann", &format!("{import} --new-people"))["added"], 1);
}
