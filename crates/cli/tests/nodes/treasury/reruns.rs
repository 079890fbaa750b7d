//! Commands that are run again, or while another's call is under way.

use marrowgate_treasury::{Change, Officers, Who, on};

use super::*;

/// Ann and Bob decide together.
fn pair(office: &Office, treasury: Address) {
    let [ann, bob] = ["ann", "bob"].map(|key| office.address(key));
    office.run("ann", &format!("treasury officers {treasury} {ann} {bob} --threshold 2"));
}

/// The command that approves what Ann proposes with `words`.
fn approval_of(office: &Office, treasury: Address, words: &str) -> String {
    let proposed = office.run("ann", words);
    format!("treasury approve {treasury} {}", proposed["proposal"].as_str().unwrap())
}

#[test]
fn a_payment_that_those_ahead_of_it_would_fail_is_refused_as_its_dry_run_is() {
    let (office, treasury) = slow_office(1);
    let (ann, dividend) = (office.address("ann"), format!("treasury dividend {treasury}"));
    office.until(office.start("ann", &format!("{dividend} 600 --id q1")), "running");
    office.until(office.start("ann", &format!("{dividend} 300 --id q2")), "waiting");
    for dry in ["--dry-run", ""] {
        office.refuses("ann", &format!("{dividend} 101 --id q3 {dry}"), "will be 1.000000 short");
        for id in ["q1", "Q1", "q2", "Q2", "q²"] {
            office.refuses("ann", &format!("{dividend} 5 --id {id} {dry}"), "under way");
        }
    }
    office.refuses("ann", &format!("{dividend} 600 --id q1 --dry-run"), "under way");
    office.refuses(
        "ann",
        &format!("treasury withdraw {treasury} {ann} 101"),
        "will be 1.000000 short",
    );
    let fits = office.run("ann", &format!("treasury grant {treasury} 0.005 --id fees --dry-run"));
    assert_eq!(fits["obstacles"], json!([]));
    // The first dividend, and the proposal and the approval of the second.
    assert_eq!(block_on(office.network.client(0).open_calls(ann)).unwrap().calls.len(), 3);
}

#[test]
fn a_payout_that_waits_for_a_place_is_counted_for_the_alerts() {
    let (office, first) = slow_office(1);
    let second = office.create(&members(2_000));
    let client = office.network.client(0);
    let contracts = [first, second];
    for contract in contracts {
        let release = office.network.sign(Action::Unreserve { contract });
        block_on(client.send(&release, Wait::FINAL, |_| {})).unwrap();
    }
    let is_counted = |calls: u8| {
        let line = format!("\nmarrowgate_urgent_unplaced_calls {calls}\n");
        block_on(client.metrics()).unwrap().contains(&line)
    };
    let [pay_first, pay_second] = contracts.map(|it| format!("treasury dividend {it} 10 --id q1"));
    office.until(office.start("ann", &pay_first), "running");
    assert!(is_counted(0));
    office.until(office.start("ann", &pay_second), "waiting");
    assert!(is_counted(1));
}

#[test]
fn the_last_approval_gives_its_result_again_and_needs_no_coins_for_that() {
    let office = Office::open();
    let treasury = office.create(&members(2_000));
    pair(&office, treasury);
    let dividend = format!("treasury dividend {treasury} 10 --id q1");
    let proposals = [
        dividend.clone(),
        format!("treasury grant {treasury} 0.001 --id fees"),
        format!("treasury withdraw {treasury} {} 1 --id rent", office.address("member")),
        format!("treasury ballot open {treasury} --id agm Merge?"),
        format!("treasury move {treasury} m00001 {}", office.address("member")),
    ];
    let done = proposals.map(|words| {
        let approve = approval_of(&office, treasury, &words);
        (office.run("bob", &approve), approve)
    });
    let (bob, ann) = (office.address("bob"), office.address("ann"));
    let all_but_a_fee = (office.balance(bob) - Amount(100)).to_coins(6);
    office.run("bob", &format!("transfer {ann} {all_but_a_fee}"));
    let left = office.balance(bob);
    for (first, words) in done.iter().chain([&(done[0].0.clone(), dividend)]) {
        let again = office.run("bob", words);
        assert_eq!((&again["decision"], &again["id"]), (&json!("already_done"), &first["id"]));
        assert_eq!(again["paid"], first["paid"]);
    }
    assert_eq!(office.balance(bob), left);
    let unknown = format!("treasury approve {treasury} {}", Hash::of(b"nothing"));
    office.refuses("bob", &unknown, "no such proposal");
}

#[test]
fn an_approval_is_sent_while_another_officers_first_one_runs() {
    let office = Office::on(Network::launch(1, 0, |plan| {
        plan.params = Params { block_units: Units(250), max_live: 1, ..plan.params };
    }));
    let treasury = office.create(&members(2));
    pair(&office, treasury);
    let choices: String = (0..16).map(|n| format!(" --choice {n}{}", "Ж".repeat(45))).collect();
    let open = format!("treasury ballot open {treasury} --id agm Who?{choices}");
    let first = office.start("ann", &open);
    let client = office.network.client(0).at(Level::Confirmed);
    let has_begun = || block_on(client.transaction(first)).unwrap()?.started_height;
    support::until("the first approval to begin", has_begun);
    assert_eq!(office.run("bob", &open)["decision"], "done");
    let first = block_on(client.transaction(first)).unwrap().unwrap();
    assert!(first.ended_height > first.started_height, "it was no long call");
}

#[test]
fn an_approver_must_confirm_the_return_of_a_retired_address() {
    let (office, members) = (Office::open(), members(5));
    let (treasury, lost) = (office.create(&members), members[0].address);
    office.run("ann", &format!("treasury rekey {treasury} m00000 {}", office.address("member")));
    pair(&office, treasury);
    let correction = format!("treasury correct {treasury} m00000 {lost}");
    office.refuses("ann", &correction, "add --not-lost");
    let approve = approval_of(&office, treasury, &format!("{correction} --not-lost"));
    let (listed, _) = office.text(&format!("treasury proposals {treasury}"));
    assert!(listed.contains(&format!("{lost}, which was retired")), "{listed}");
    office.refuses("bob", &approve, "brings BACK");
    assert_eq!(office.run("bob", &format!("{approve} --yes"))["decision"], "done");
}

#[test]
fn a_leavers_statement_has_their_votes_by_any_address_even_once_their_id_is_anothers() {
    let (office, mut members) = (Office::open(), members(4));
    let spare = members.pop().unwrap().address;
    members[0].address = office.address("bob");
    let treasury = office.create(&members);
    office.run("ann", &format!("treasury ballot open {treasury} --id agm Merge?"));
    office.run("bob", &format!("treasury ballot vote {treasury} --id agm yes"));
    office.run("ann", &format!("treasury move {treasury} m00000 {}", office.address("member")));
    members[0].address = spare;
    for sheet in [&members[1..], &members[..]] {
        office.write_sheet(sheet);
        office.run("ann", &format!("treasury import {treasury} sheet.csv --yes"));
        let statement = office.run("bob", &format!("treasury statement {treasury}"));
        assert_eq!(statement["ballots"][0]["choice"], "yes", "{statement}");
    }
}

#[test]
fn no_sheet_gives_a_member_another_treasurys_register_or_ballots() {
    let (office, mut members) = (Office::open(), members(3));
    let (treasury, other) = (office.create(&members), office.create(&members));
    let other = block_on(Reader::open(&office.network.client(0), other)).unwrap().treasury();
    let (import, rekey) = (
        format!("treasury import {treasury} sheet.csv"),
        format!("treasury rekey {treasury} m00001"),
    );
    for address in [other.register, other.ballots] {
        members[1].address = address;
        office.write_sheet(&members);
        for words in ["treasury create sheet.csv", &import, &format!("{rekey} {address}")] {
            office.refuses("ann", words, "\"m00001\" would be stranded");
        }
    }
    assert_eq!(office.run("ann", &format!("{rekey} {}", other.fund))["decision"], "done");
}

#[test]
fn of_two_votes_that_wait_to_replace_a_third_the_later_stands() {
    let (office, treasury) = slow_office(1);
    office.run("ann", &format!("treasury move {treasury} m00000 {}", office.address("ann")));
    let ballot = |verb, id| format!("treasury ballot {verb} {treasury} --id {id}");
    for words in
        [ballot("open", "old Which?"), ballot("close", "old"), ballot("open", "agm Merge?")]
    {
        office.run("ann", &words);
    }
    let client = office.network.client(0);
    office.run("ann", &ballot("vote", "agm no"));
    office.until(office.start("ann", &ballot("tally", "old")), "running");
    let [first, second] = ["agm yes", "agm no"].map(|it| office.start("ann", &ballot("vote", it)));
    office.until(first, "waiting");
    assert_eq!(block_on(client.wait(second, Wait::FINAL, |_| {})).unwrap().failure, None);
}

#[test]
fn a_finished_move_or_change_of_officers_run_again_proposes_nothing() {
    let office = Office::open();
    let treasury = office.create(&members(2));
    let moving = format!("treasury move {treasury} m00001 {}", office.address("member"));
    office.run("ann", &moving);
    pair(&office, treasury);
    let [ann, bob] = ["ann", "bob"].map(|key| office.address(key));
    for words in [moving, format!("treasury officers {treasury} {bob} {ann} --threshold 2")] {
        assert_eq!(office.run("ann", &words)["decision"], "already_done");
    }
}

#[test]
fn a_lapsed_proposal_is_not_called_done_because_the_same_was_done_earlier() {
    let (office, members) = (Office::open(), members(2));
    let treasury = office.create(&members);
    pair(&office, treasury);
    let moving = |id, to: Address| format!("treasury move {treasury} {id} {to} --not-lost");
    let make = |words: &str| office.run("bob", &(approval_of(&office, treasury, words) + " --yes"));
    let (there, back) = (office.address("member"), members[1].address);
    let [away, home] = [there, back].map(|to| moving("m00001", to));
    for words in [&away, &home, &away, &home] {
        make(words);
    }
    let approve = approval_of(&office, treasury, &away);
    make(&moving("m00001", office.address("bob")));
    office.refuses("bob", &approve, "has lapsed");
}

#[test]
fn nor_is_one_that_was_revoked_or_that_a_change_of_officers_ended() {
    let (office, members) = (Office::open(), members(2));
    let treasury = office.create(&members);
    pair(&office, treasury);
    let make = |words: &str| office.run("bob", &(approval_of(&office, treasury, words) + " --yes"));
    let [ann, bob, there] = ["ann", "bob", "member"].map(|key| office.address(key));
    let [away, home] = [there, members[1].address]
        .map(|to| format!("treasury move {treasury} m00001 {to} --not-lost"));
    for words in [&away, &home, &away, &home] {
        make(words);
    }
    let approve = approval_of(&office, treasury, &away);
    office.run("ann", &approve.replace("approve", "revoke"));
    office.refuses("bob", &approve, "no such proposal");
    assert_eq!(approval_of(&office, treasury, &away), approve);
    make(&format!("treasury officers {treasury} {ann} {bob} {there} --threshold 2"));
    office.refuses("bob", &approve, "no such proposal");
}

#[test]
fn a_revocation_that_finds_no_proposal_says_whether_that_was_paid() {
    let office = Office::open();
    let (treasury, shop) = (office.create(&members(2)), office.address("member"));
    pair(&office, treasury);
    let withdraw = format!("treasury withdraw {treasury} {shop} 1 --id rent");
    let revoke = approval_of(&office, treasury, &withdraw).replace("approve", "revoke");
    office.run("ann", &revoke);
    office.refuses("ann", &revoke, "it was revoked");
    office.run("bob", &approval_of(&office, treasury, &withdraw));
    office.refuses("ann", &revoke, "too late, because the withdrawal \"rent\"");
    let approve =
        approval_of(&office, treasury, &format!("treasury move {treasury} m00001 {shop}"));
    office.run("bob", &approve);
    office.refuses("ann", &approve.replace("approve", "revoke"), "too late");
}

#[test]
fn an_approval_that_was_not_the_last_says_when_run_again_that_another_has_finished() {
    let office = Office::open();
    let treasury = office.create(&members(2));
    pair(&office, treasury);
    for words in [
        format!("treasury move {treasury} m00001 {}", office.address("member")),
        format!("treasury ballot open {treasury} --id agm Merge?"),
    ] {
        let approve = approval_of(&office, treasury, &words);
        let (last, again) = (office.run("bob", &approve), office.run("ann", &approve));
        assert_eq!((&again["decision"], &again["id"]), (&json!("already_done"), &last["id"]));
    }
}

#[test]
fn the_rerun_of_an_unnamed_withdrawal_is_refused_and_its_name_carries_it_on() {
    let office = Office::on(Network::launch(1, 0, |_| ()));
    let (treasury, shop) = (office.create(&members(2)), office.address("member"));
    pair(&office, treasury);
    let client = office.network.client(0);
    // Gives the last result, and the command that the refusal of a rerun advises.
    let lands_unseen_and_then = |key, verb, coins: u8| {
        let withdraw = format!("treasury withdraw {treasury} {shop} {coins}");
        block_on(client.send(&office.intercept("ann", &withdraw), Wait::FINAL, |_| {})).unwrap();
        let listed = office.run("bob", &format!("treasury proposals {treasury}"));
        let proposal = listed["proposals"][0]["proposal"].as_str().unwrap();
        let last = office.run(key, &format!("treasury {verb} {treasury} {proposal}"));
        let refused = Ran::of(&mut command(office.dir(), &office.words("ann", &withdraw)));
        (last, format!("{withdraw} --id {}", refused.advised_name()))
    };
    let (paid, rerun) = lands_unseen_and_then("bob", "approve", 1);
    let again = office.run("ann", &rerun);
    assert_eq!((&again["decision"], &again["id"]), (&json!("already_done"), &paid["id"]));
    let (pending, rerun) = lands_unseen_and_then("ann", "approve", 2);
    let again = office.run("ann", &rerun);
    assert_eq!((&again["decision"], &again["proposal"]), (&json!("pending"), &pending["proposal"]));
    office
        .run("ann", &format!("treasury revoke {treasury} {}", again["proposal"].as_str().unwrap()));
    let (_, rerun) = lands_unseen_and_then("ann", "revoke", 2);
    assert_eq!(office.run("ann", &rerun)["decision"], "pending");
    assert_eq!(office.balance(shop), Amount(1_000_000));
}

#[test]
fn every_payment_ahead_is_counted_however_many_one_officer_has_sent() {
    let (office, treasury) = slow_office(1);
    let (client, shop) = (office.network.client(0), office.address("member"));
    let reader = block_on(Reader::open(&client, treasury)).unwrap();
    let (parts, basis) = (reader.treasury(), block_on(reader.basis(treasury)).unwrap());
    office
        .until(office.start("ann", &format!("treasury dividend {treasury} 500 --id d")), "running");
    let withdraw =
        |n| Action::Call(on(parts.withdraw(&format!("w{n}"), shop, Amount(12_000_000)), basis));
    let calls = Vec::from_iter((0..40).map(|n| office.network.sign(withdraw(n))));
    block_on(client.submit(&calls)).unwrap();
    calls.iter().for_each(|call| office.until(call.id(), "waiting"));
    let grant = format!("treasury grant {treasury} 0.003 --id g --dry-run");
    office.refuses("ann", &grant, "will be 40.000000 short");
}

#[test]
fn a_revocation_that_waits_is_counted_as_the_fund_will_count_it() {
    let (office, treasury) = slow_office(1);
    pair(&office, treasury);
    let withdraw = format!("treasury withdraw {treasury} {} 400 --id w", office.address("member"));
    let approve = approval_of(&office, treasury, &withdraw);
    let dividend =
        approval_of(&office, treasury, &format!("treasury dividend {treasury} 500 --id d"));
    office.until(office.start("bob", &dividend), "running");
    office.until(office.start("ann", &approve.replace("approve", "revoke")), "waiting");
    office.until(office.start("bob", &withdraw), "waiting");
    let fits = office.run("ann", &format!("treasury grant {treasury} 0.015 --id g --dry-run"));
    assert_eq!(fits["balance"], json!(Amount(500_000_000)));
    office.refuses("ann", &withdraw, "your revocation");
}

#[test]
fn a_vote_replaces_one_that_another_program_sent_and_that_still_waits() {
    let (office, treasury) = slow_office(1);
    office.run("ann", &format!("treasury move {treasury} m00000 {}", office.address("ann")));
    let ballot = |verb, id| format!("treasury ballot {verb} {treasury} --id {id}");
    for (verb, id) in [("open", "old Which?"), ("close", "old"), ("open", "agm Merge?")] {
        office.run("ann", &ballot(verb, id));
    }
    let client = office.network.client(0);
    let parts = block_on(Reader::open(&client, treasury)).unwrap().treasury();
    office.until(office.start("ann", &ballot("tally", "old")), "running");
    let early = office.network.sign(Action::Call(parts.vote("agm", 0)));
    block_on(client.submit(std::slice::from_ref(&early))).unwrap();
    office.until(early.id(), "waiting");
    assert_eq!(office.run("ann", &ballot("vote", "agm no"))["status"], "succeeded");
}

#[test]
fn an_undo_that_comes_before_its_mistake_has_landed_still_undoes_it() {
    // Each command ends just after a block, so the mistake has nearly a whole slot to wait.
    let office = Office::on(Network::launch(1, 0, |plan| plan.params.block_time_ms = 2_000));
    let treasury = office.create(&members(1));
    let (right, wrong) = (office.address("member"), office.address("bob"));
    let move_to = |address| format!("treasury move {treasury} m00000 {address}");
    office.run("ann", &move_to(right));
    let mistake = office.start("ann", &move_to(wrong));
    office.run("ann", &(move_to(right) + " --not-lost"));
    office.until(mistake, "succeeded");
    let reader = block_on(Reader::open(&office.network.client(0).at(Level::Confirmed), treasury));
    let member = block_on(reader.unwrap().member(&Who::Id("m00000".into()))).unwrap();
    assert_eq!(member.unwrap().address, right);
}

#[test]
fn an_undo_voids_a_mistake_that_reaches_the_chain_only_after_it() {
    let (office, members) = (Office::open(), members(2));
    let (treasury, client) = (office.create(&members), office.network.client(0));
    let reader = block_on(Reader::open(&client, treasury)).unwrap();
    let (calls, [ann, bob]) = (reader.treasury(), ["ann", "bob"].map(|key| office.address(key)));
    let moving = calls.amend(&[Change::Move { id: "m00000".into(), address: bob }]);
    for (mistake, undo) in [
        (moving.clone(), format!("treasury move {treasury} m00000 {}", members[0].address)),
        (moving, format!("treasury import {treasury} sheet.csv")),
        (
            calls.set_officers(&Officers::sole(bob)),
            format!("treasury officers {treasury} {ann} --threshold 1"),
        ),
    ] {
        let held_back = office.network.sign(Action::Call(block_on(reader.bind(mistake)).unwrap()));
        assert_eq!(office.run("ann", &undo)["decision"], "already_done");
        let late = block_on(client.send(&held_back, Wait::FINAL, |_| {})).unwrap();
        assert!(late.failure.is_some_and(|it| it.message.contains("voided")), "{undo}");
    }
}

#[test]
fn no_address_is_changed_unasked_while_a_payout_runs_that_will_pay_the_old_one() {
    let (office, treasury) = slow_office(1);
    let reader = block_on(Reader::open(&office.network.client(0), treasury)).unwrap();
    let (members, new) = (block_on(reader.members()).unwrap(), office.address("member"));
    pair(&office, treasury);
    let moving = format!("treasury move {treasury} {} {new}", members[0].id);
    let approve = approval_of(&office, treasury, &moving);
    let grant = approval_of(&office, treasury, &format!("treasury grant {treasury} 0.002 --id g"));
    let payout = office.start("bob", &grant);
    office.until(payout, "running");
    for words in
        [&moving, &approve, &format!("treasury correct {treasury} {} {new}", members[0].id)]
    {
        office.refuses("bob", words, "will pay 0.002000 to the old address of member");
        office.refuses("bob", words, &format!("treasury stop {treasury} {payout}"));
    }
    assert_eq!(office.run("bob", &format!("{approve} --despite-payout"))["decision"], "done");
}

#[test]
fn a_running_grant_is_priced_by_the_members_of_its_start() {
    let (office, treasury) = slow_office(1);
    let reader = block_on(Reader::open(&office.network.client(0), treasury)).unwrap();
    let members = block_on(reader.members()).unwrap();
    let grant = office.start("ann", &format!("treasury grant {treasury} 0.002 --id g"));
    office.until(grant, "running");
    office.write_sheet(&members[3..]);
    office.run("ann", &format!("treasury import {treasury} sheet.csv"));
    let left = 1_000_000_000 - 2_000 * members.len();
    let planned = office.run("ann", &format!("treasury grant {treasury} 0.000001 --dry-run"));
    assert_eq!(planned["balance"], left.to_string());
    assert_eq!(office.run("ann", &format!("status {grant}"))["status"], "running");
}

#[test]
fn the_rerun_of_a_recovery_that_waits_behind_a_tally_says_that_it_is_done() {
    let (office, treasury) = slow_office(1);
    let client = office.network.client(0);
    let ballots = block_on(Reader::open(&client, treasury)).unwrap().treasury().ballots;
    let mistake = office.network.sign(Action::Transfer { to: ballots, amount: Amount(70) });
    block_on(client.send(&mistake, Wait::FINAL, |_| {})).unwrap();
    let ballot = |verb| format!("treasury ballot {verb} {treasury} --id agm");
    office.run("ann", &format!("{} Merge?", ballot("open")));
    office.run("ann", &ballot("close"));
    pair(&office, treasury);
    let approve = approval_of(&office, treasury, &format!("treasury recover {treasury}"));
    office.until(office.start("ann", &ballot("tally")), "running");
    office.until(office.start("bob", &approve), "waiting");
    let again = office.run("bob", &approve);
    assert_eq!((&again["decision"], &again["recovered"]), (&json!("already_done"), &json!("70")));
}

#[test]
fn a_payout_is_still_counted_and_followed_when_a_move_has_lapsed_its_proposal() {
    let (office, treasury) = slow_office(1);
    pair(&office, treasury);
    let dividend = format!("treasury dividend {treasury} 900 --id q1");
    let payout = office.start("bob", &approval_of(&office, treasury, &dividend));
    office.until(payout, "running");
    for key in ["ann", "bob"] {
        let to = office.address("member");
        office.run(key, &format!("treasury move {treasury} m00000 {to} --despite-payout"));
    }
    office.refuses("ann", &format!("treasury grant {treasury} 0.01 --id g --dry-run"), "short");
    assert_eq!(office.start("ann", &dividend), payout);
}
