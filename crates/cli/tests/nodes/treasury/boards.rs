//! A board of several officers, with large imports, junk and late copies of approvals.

use std::io::{self, Read};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use marrowgate_treasury::{Change, MAX_PIECE_BYTES, RegisterAction};
use marrowgate_types::{Call, Transaction};

use super::*;

/// Two of Ann, Bob and a third decide.
fn board(office: &Office, members: &[Member]) -> Reader {
    let treasury = office.create(members);
    let [ann, bob, cat] = ["ann", "bob", "member"].map(|key| office.address(key));
    office.run("ann", &format!("treasury officers {treasury} {ann} {bob} {cat} --threshold 2"));
    block_on(Reader::open(&office.network.client(0), treasury)).unwrap()
}

fn send_as_bob(office: &Office, treasury: Address, calls: impl Iterator<Item = Call>) {
    let (client, key) = (office.network.client(0), office.dir().join("bob"));
    let signer = block_on(client.signer(marrowgate_keyfile::read(&key).unwrap())).unwrap();
    let reader = block_on(Reader::open(&client, treasury)).unwrap();
    let bind = |call: Call| {
        if call.method == "propose" { block_on(reader.bind(call)).unwrap() } else { call }
    };
    let sent: Vec<_> = calls.map(|call| signer.sign(Action::Call(bind(call))).unwrap()).collect();
    let outcomes = block_on(client.send_all(&sent, Wait::FINAL, drop)).unwrap();
    assert!(outcomes.iter().all(|outcome| outcome.status == TxStatus::Succeeded));
}

fn approve(treasury: Address, proposed: &Value) -> String {
    format!("treasury approve {treasury} {} --yes", proposed["proposal"].as_str().unwrap())
}

#[test]
fn a_board_changes_the_shares_of_fifteen_thousand_members_whatever_one_officer_publishes() {
    let (office, mut all) = (Office::on(Network::launch(1, 0, |_| ())), members(15_000));
    let reader = board(&office, &all);
    let (parts, treasury) = (reader.treasury(), reader.treasury().fund);
    all.iter_mut().for_each(|member| member.shares = 7);
    office.write_sheet(&all);
    let import = format!("treasury import {treasury} sheet.csv --yes");
    let approve = approve(treasury, &office.run("ann", &import));
    assert_eq!(office.run("bob", &format!("{approve} --dry-run"))["total_shares_after"], "105000");

    let action = block_on(reader.proposals()).unwrap().register.remove(0).action;
    let RegisterAction::Import { root, .. } = action else { panic!("{action:?}") };
    // A proposer who publishes harmless rows in place of the true ones gets no approval.
    let lie = parts.publish(root, 0, &encode(&([&all[0].id].as_slice(), &all[..0])));
    office.run(
        "ann",
        &format!("contract call {} publish --input {}", lie.contract, hex::encode(lie.input)),
    );
    office.refuses("bob", &approve, "not the ones that it loads");
    office.run("ann", &import);

    send_as_bob(
        &office,
        treasury,
        (0..700).map(|index| parts.publish(root, index, &[1; MAX_PIECE_BYTES])),
    );
    office.refuses("bob", &approve, "not the ones that it loads");
    office.run("ann", &import);
    office.run("bob", &format!("{approve} --dry-run"));

    send_as_bob(
        &office,
        treasury,
        (0..200).map(|index| parts.publish(root, index, &[1; MAX_PIECE_BYTES])),
    );
    let done = office.run("bob", &import);
    assert_eq!((&done["total_shares"], &done["half_loaded"]), (&json!("105000"), &json!(false)));
    assert!(block_on(reader.published(root)).unwrap().is_empty());
}

#[test]
fn one_officers_large_proposals_keep_no_other_from_approving_a_payment_or_revoking() {
    let office = Office::on(Network::launch(1, 0, |_| ()));
    let (parts, shop) = (board(&office, &members(1)).treasury(), members(2)[1].address);
    let treasury = parts.fund;
    let withdraw =
        |id| office.run("ann", &format!("treasury withdraw {treasury} {shop} 1 --id {id}"));
    let (kept, regretted) = (withdraw("kept"), withdraw("regretted"));
    let moving = office.run("ann", &format!("treasury move {treasury} m00000 {shop}"));
    let junk = |n| parts.amend(&vec![Change::Remove { id: format!("{n:0130}") }; 32]);
    send_as_bob(&office, treasury, (0..100).map(junk));

    for proposed in [regretted, moving] {
        let proposal = proposed["proposal"].as_str().unwrap();
        office.run("ann", &format!("treasury revoke {treasury} {proposal}"));
    }
    assert_eq!(office.run("bob", &approve(treasury, &kept))["decision"], "done");
    assert_eq!(office.balance(shop), Amount(1_000_000));
}

#[test]
fn a_copy_of_an_approval_that_arrives_after_its_revocation_counts_for_nothing() {
    let office = Office::on(Network::launch(1, 0, |_| ()));
    let (reader, client) = (board(&office, &members(1)), office.network.client(0));
    let (treasury, bob) = (reader.treasury().fund, office.address("bob"));
    let handover = format!("treasury officers {treasury} {bob} --threshold 1");
    let withdraw = format!("treasury withdraw {treasury} {bob} 1 --id w");
    for command in [handover, withdraw] {
        let before = office.intercept("ann", &command);
        let proposal = office.run("ann", &command)["proposal"].take();
        let after = office.intercept("ann", &command);
        office.run("ann", &format!("treasury revoke {treasury} {}", proposal.as_str().unwrap()));
        for late in [before, after] {
            _ = block_on(client.send(&late, Wait::FINAL, |_| {}));
        }
        assert_eq!(
            office.run("bob", &format!("treasury proposals {treasury}"))["proposals"],
            json!([])
        );
    }
}

#[test]
fn a_revocation_holds_in_every_order_of_its_officers_calls() {
    let office = Office::on(Network::launch(1, 0, |_| ()));
    let (reader, client) = (board(&office, &members(1)), office.network.client(0));
    let (treasury, shop) = (reader.treasury().fund, members(2)[1].address);
    let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    for (id, order) in orders.into_iter().enumerate() {
        let withdraw = |coins| format!("treasury withdraw {treasury} {shop} {coins} --id {id}");
        let wrong = office.run("ann", &withdraw(100));
        let revoke = format!("treasury revoke {treasury} {}", wrong["proposal"].as_str().unwrap());
        let calls = [withdraw(100), revoke, withdraw(10)].map(|it| office.intercept("ann", &it));
        for index in order {
            _ = block_on(client.send(&calls[index], Wait::FINAL, |_| {}));
        }
        office.refuses("bob", &approve(treasury, &wrong), "no such proposal");
    }
    assert_eq!(office.balance(shop), Amount::ZERO);
}

#[test]
fn a_revocation_that_overtakes_its_approval_voids_it() {
    let office = Office::on(Network::launch(1, 0, |_| ()));
    let (reader, client) = (board(&office, &members(1)), office.network.client(0));
    let (treasury, shop) = (reader.treasury().fund, members(2)[1].address);
    let proposed = office.run("ann", &format!("treasury withdraw {treasury} {shop} 1 --id w"));
    let late = office.intercept("bob", &format!("treasury withdraw {treasury} {shop} 1 --id w"));
    let revoke = format!("treasury revoke {treasury} {}", proposed["proposal"].as_str().unwrap());
    office.refuses("bob", &revoke, "you have not approved");
    _ = block_on(client.send(&late, Wait::FINAL, |_| {}));
    assert_eq!(office.balance(shop), Amount::ZERO);
    assert_eq!(office.run("bob", &approve(treasury, &proposed))["decision"], "done");
}

impl Office {
    /// The transaction that a command signs, when a gateway keeps it from the node.
    pub(super) fn intercept(&self, key: &str, words: &str) -> Transaction {
        let (api, (keep, kept)) = (self.network.devnet.node(0).api().to_string(), mpsc::channel());
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let words = format!("{words} --key {key} --api http://{}", listener.local_addr().unwrap());
        let node = api.trim_start_matches("http://").to_owned();
        std::thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let (node, keep) = (TcpStream::connect(&node).unwrap(), keep.clone());
                std::thread::spawn(move || relay(&client, &node, &keep));
            }
        });
        let _running = Running(command(self.dir(), &words).stderr(Stdio::null()).spawn().unwrap());
        let body: Vec<u8> = kept.recv_timeout(Duration::from_secs(120)).unwrap();
        borsh::from_slice::<Vec<Transaction>>(&body).unwrap().remove(0)
    }
}

/// Passes requests on, up to a submission, whose body it keeps.
fn relay(client: &TcpStream, mut node: &TcpStream, keep: &Sender<Vec<u8>>) -> io::Result<()> {
    let (mut replies, mut back) = (node.try_clone()?, client.try_clone()?);
    std::thread::spawn(move || io::copy(&mut replies, &mut back));
    let mut requests = BufReader::new(client);
    loop {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            if requests.read_line(&mut head)? == 0 {
                return node.shutdown(Shutdown::Both);
            }
        }
        let length =
            head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        let mut body = vec![0; length.unwrap_or(0)];
        requests.read_exact(&mut body)?;
        if head.starts_with("POST /v1/transactions?") {
            _ = keep.send(body);
        } else {
            io::Write::write_all(&mut node, &[head.as_bytes(), &body].concat())?;
        }
    }
}

#[test]
fn a_running_grant_is_still_counted_when_the_fund_could_not_pay_it_to_the_present_members() {
    let (office, treasury) = slow_office(1);
    let grant = office.start("ann", &format!("treasury grant {treasury} 0.05 --id all"));
    office.until(grant, "running");
    office.write_sheet(&members(20_001));
    office.run("ann", &format!("treasury import {treasury} sheet.csv --yes"));
    office.refuses("ann", &format!("treasury dividend {treasury} 600 --id q1 --dry-run"), "short");
    office.until(grant, "running");
}

#[test]
fn an_approval_is_not_sent_behind_the_revocation_that_removes_its_proposal() {
    let (office, treasury) = slow_office(1);
    let [ann, bob, shop] = ["ann", "bob", "member"].map(|key| office.address(key));
    office.run("ann", &format!("treasury officers {treasury} {ann} {bob} --threshold 2"));
    let proposed = office.run("ann", &format!("treasury withdraw {treasury} {shop} 7 --id rent"));
    let on_it =
        |verb| format!("treasury {verb} {treasury} {}", proposed["proposal"].as_str().unwrap());
    let dividend = format!("treasury dividend {treasury} 10 --id q1");
    office.run("ann", &dividend);
    office.until(office.start("bob", &dividend), "running");
    office.until(office.start("ann", &on_it("revoke")), "waiting");
    office.refuses("bob", &format!("{} --wait none", on_it("approve")), "is being revoked");
    assert_eq!(block_on(office.network.client(0).open_calls(bob)).unwrap().calls.len(), 1);
}

#[test]
fn an_undo_is_not_called_done_while_its_officer_approves_the_mistake() {
    let (office, members) = (Office::open(), members(2));
    let treasury = board(&office, &members).treasury().fund;
    let [ann, bob, cat] = ["ann", "bob", "member"].map(|key| office.address(key));
    let officers = |whom: String| format!("treasury officers {treasury} {whom} --threshold 2");
    office.run("ann", &format!("transfer {cat} 1"));
    office.prove("member");
    let move_to = |address| format!("treasury move {treasury} m00000 {address}");
    let import = format!("treasury import {treasury} sheet.csv --yes");
    for (mistake, undo) in [
        (officers(format!("{bob} {cat}")), officers(format!("{ann} {bob} {cat}"))),
        (move_to(bob), move_to(members[0].address)),
        (move_to(bob), import.clone()),
        (import.clone(), move_to(members[0].address)),
        (import.clone(), import),
    ] {
        office.write_sheet(&members[1..]);
        let proposed = office.run("ann", &mistake);
        let revoke =
            format!("treasury revoke {treasury} {}", proposed["proposal"].as_str().unwrap());
        office.write_sheet(&members);
        office.refuses("ann", &undo, &revoke);
        assert_eq!(office.run("bob", &undo)["decision"], "already_done");
        let of_another = format!("treasury move {treasury} m00001 {}", members[1].address);
        assert_eq!(office.run("ann", &of_another)["decision"], "already_done");
        office.run("ann", &revoke);
        assert_eq!(office.run("ann", &undo)["decision"], "already_done");
    }
}

#[test]
fn neither_a_dry_run_nor_a_former_officer_finishes_a_recovery_or_calls_it_done() {
    let office = Office::open();
    let treasury = board(&office, &members(1)).treasury();
    let (fund, client) = (treasury.fund, office.network.client(0));
    let stray = office.network.sign(Action::Transfer { to: treasury.ballots, amount: Amount(70) });
    block_on(client.send(&stray, Wait::FINAL, |_| {})).unwrap();
    let proposed = office.run("ann", &format!("treasury recover {fund}"));
    let proposal: Hash = serde_json::from_value(proposed["proposal"].clone()).unwrap();
    // The last approval, without the call to the ballots that the command adds.
    let bob = marrowgate_keyfile::read(&office.dir().join("bob")).unwrap();
    let approval = treasury.approve(marrowgate_treasury::Part::Register, proposal.0, 0);
    let approval = block_on(Reader::new(&client, treasury).bind(approval)).unwrap();
    let approval = block_on(client.signer(bob)).unwrap().sign(Action::Call(approval)).unwrap();
    block_on(client.send(&approval, Wait::FINAL, |_| {})).unwrap();
    let approve = format!("treasury approve {fund} {proposal}");
    office.run("ann", &format!("{approve} --dry-run"));
    for key in ["ann", "bob"] {
        office
            .run(key, &format!("treasury officers {fund} {} --threshold 1", office.address("ann")));
    }
    office.refuses("bob", &approve, "the ballots still hold their part");
    assert_eq!(office.balance(treasury.ballots), Amount(70));
    assert_eq!(office.run("ann", &approve)["recovered"], "70");
}

#[test]
fn a_board_cannot_come_to_need_a_key_that_has_never_signed() {
    let office = Office::open();
    let treasury = office.create(&members(1));
    let [ann, bob, new] = ["ann", "bob", "member"].map(|key| office.address(key));
    let officers =
        |whom: &str, needed| format!("treasury officers {treasury} {whom} --threshold {needed}");
    office.run("ann", &format!("transfer {new} 1"));
    for words in [officers(&format!("{ann} {new}"), 2), officers(&new.to_string(), 1)] {
        office.refuses("ann", &words, &format!("never signed a transaction ({new})"));
    }
    office.run("ann", &officers(&format!("{ann} {bob} {new}"), 2));
    let client = office.network.client(0);
    let reader = block_on(Reader::open(&client, treasury)).unwrap();
    let by_hand = reader.treasury().set_officers(&marrowgate_treasury::Officers::sole(new));
    let by_hand = office.network.sign(Action::Call(block_on(reader.bind(by_hand)).unwrap()));
    block_on(client.send(&by_hand, Wait::FINAL, |_| {})).unwrap();
    let proposal = Hash(block_on(reader.proposals()).unwrap().register[0].id);
    let approve = format!("treasury approve {treasury} {proposal}");
    office.refuses("bob", &approve, "never signed");
    office.prove("member");
    assert_eq!(office.run("bob", &approve)["decision"], "done");
}

#[test]
fn two_of_three_officers_upgrade_the_fund_which_then_pays_as_before() {
    let office = Office::on(Network::launch(1, 0, |_| ()));
    let fund = board(&office, &members(3)).treasury().fund;
    let code = || block_on(office.network.client(0).code(fund)).unwrap();
    // The same code, with an empty custom section called `v`.
    let (old, new) = (code(), [code(), vec![0, 2, 1, b'v']].concat());
    std::fs::write(office.dir().join("new.wasm"), &new).unwrap();
    let upgrade = format!("contract upgrade {fund} new.wasm");

    assert_eq!(office.run("ann", &upgrade)["approvals"], 1);
    assert_eq!(office.run("ann", &upgrade)["approvals"], 1);
    office.run("ann", &format!("contract upgrade {fund} --withdraw"));
    assert_eq!(office.run("bob", &upgrade)["upgraded"], false);
    assert_eq!(code(), old);
    assert_eq!(office.run("ann", &upgrade)["upgraded"], true);
    assert_eq!(code(), new);
    assert_eq!(office.run("bob", &upgrade)["id"], Value::Null, "a rerun sends nothing");

    let payee = office.address("member");
    let (before, words) =
        (office.balance(payee), format!("treasury withdraw {fund} {payee} 1 --id a"));
    office.run("bob", &approve(fund, &office.run("ann", &words)));
    assert!(office.balance(payee) > before);
}
