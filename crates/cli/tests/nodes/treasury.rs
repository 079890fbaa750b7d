//! A treasurer, officers and a member at the command line, against real nodes.

mod accounts;
mod american_banks;
mod bank;
mod bank_payouts;
mod boards;
mod counts;
mod daily;
mod elections;
mod gateway;
mod lists;
mod motions;
mod record_dates;
mod reruns;
mod safety;
mod secret;
mod year;

use std::fmt::Write;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::Stdio;

use marrowgate_client::Wait;
use marrowgate_client::api::{Level, TxStatus};
use marrowgate_treasury::{ImportPlan, Member, Reader, Register};
use marrowgate_types::{Action, Address, Amount, Hash, Params, TxId, Units, encode};
use serde_json::{Value, json};

use crate::program::{Ran, command};
use crate::support::{self, Network, Running, block_on};

/// A devnet, with the key files `ann` (which is rich), `bob` and `member` in its folder.
pub(crate) struct Office {
    pub(crate) network: Network,
}

impl Office {
    fn open() -> Self {
        Self::on(Network::launch(3, 0, |_| ()))
    }

    pub(crate) fn on(network: Network) -> Self {
        let office = Self { network };
        marrowgate_keyfile::write(&office.dir().join("ann"), office.network.devnet.key()).unwrap();
        for name in ["bob", "member"] {
            support::json(office.dir(), &format!("key new {name}"));
        }
        office.run("ann", &format!("transfer {} 100", office.address("bob")));
        office.prove("bob");
        office
    }

    /// Signs a transaction with a key, so that a board may need it.
    fn prove(&self, key: &str) {
        self.run(key, &format!("transfer {} 0", self.address("ann")));
    }

    fn dir(&self) -> &Path {
        self.network.dir.path()
    }

    fn words(&self, key: &str, words: &str) -> String {
        format!("{words} {} --key {key} --api {}", self.counts_for(words), self.network.api(0))
    }

    fn run(&self, key: &str, words: &str) -> Value {
        support::json(self.dir(), &self.words(key, words))
    }

    #[track_caller]
    fn refuses(&self, key: &str, words: &str, cause: &str) {
        let refusal = support::refusal(self.dir(), &self.words(key, words));
        assert!(refusal.contains(cause), "{refusal}");
    }

    /// Standard output and standard error without `--json`.
    fn text(&self, words: &str) -> (String, String) {
        let ran = Ran::success(&mut command(self.dir(), &self.words("ann", words)));
        (ran.out, ran.err)
    }

    fn address(&self, key: &str) -> Address {
        marrowgate_keyfile::read(&self.dir().join(key)).unwrap().address()
    }

    fn balance(&self, address: Address) -> Amount {
        block_on(self.network.client(0).account(address)).unwrap().balance
    }

    /// The transaction that a command sends or follows, without waiting for it.
    fn start(&self, key: &str, words: &str) -> TxId {
        serde_json::from_value(self.run(key, &format!("{words} --wait none"))["id"].take()).unwrap()
    }

    /// Runs `work` while two of three producers are paused.
    fn without_blocks<T>(&self, work: impl FnOnce() -> T) -> T {
        (1..3).for_each(|node| self.network.devnet.node(node).pause().unwrap());
        let done = work();
        (1..3).for_each(|node| self.network.devnet.node(node).resume().unwrap());
        done
    }

    fn spawn(&self, key: &str, words: &str) -> Running {
        let mut command = command(self.dir(), &self.words(key, words));
        command.arg("--json").stdout(Stdio::piped()).stderr(Stdio::piped());
        Running(command.spawn().unwrap())
    }

    /// Starts a command, and returns it with its transaction once the node has that.
    fn pending(&self, key: &str, words: &str) -> (Running, TxId) {
        let mut child = self.spawn(key, words);
        let mut lines = BufReader::new(child.0.stderr.as_mut().unwrap()).lines();
        let call =
            lines.find_map(|it| it.unwrap().strip_prefix("sending transaction ")?.parse().ok());
        let (call, client) = (call.unwrap(), self.network.client(0));
        support::until("it to be pending", || block_on(client.transaction(call)).unwrap());
        (child, call)
    }

    /// Has commands send before a block holds any of them, and returns what each then follows.
    fn race(&self, commands: [(&str, &str); 2]) -> [TxId; 2] {
        let racers = self.without_blocks(|| {
            commands.map(|(key, words)| self.pending(key, &format!("{words} --wait none")))
        });
        racers.map(|(child, _)| followed_by(child))
    }

    /// Waits until one of two calls runs, and the other waits behind it.
    fn running_and_spare(&self, [one, other]: [TxId; 2]) -> (TxId, TxId) {
        let client = self.network.client(0);
        support::until("a spare", || block_on(client.lines()).unwrap().lines.pop());
        let running = block_on(client.computations()).unwrap().computations[0].id;
        (running, if running == one { other } else { one })
    }

    fn until(&self, call: TxId, status: &str) {
        let look = || self.run("ann", &format!("status {call}"))["status"] == status;
        support::until(status, || look().then_some(()));
    }

    /// Nothing has left the treasury, and no call is left that could change that.
    #[track_caller]
    fn assert_nothing_is_paid(&self, treasury: Address) {
        let client = self.network.client(0);
        assert!(block_on(client.lines()).unwrap().lines.is_empty());
        assert!(block_on(client.computations()).unwrap().computations.is_empty());
        assert_eq!(self.balance(treasury), Amount(1_000_000_000));
    }

    fn write_sheet(&self, members: &[Member]) {
        let mut sheet = String::from("member,address,shares\n");
        for Member { id, address, shares } in members {
            writeln!(sheet, "{id},{address},{shares}").unwrap();
        }
        std::fs::write(self.dir().join("sheet.csv"), sheet).unwrap();
    }

    /// Creates a treasury of `members` that holds 1,000 coins.
    pub(crate) fn create(&self, members: &[Member]) -> Address {
        self.write_sheet(members);
        let created = self.run("ann", "treasury create sheet.csv");
        assert_eq!(created["members"], members.len());
        let treasury = created["treasury"].as_str().unwrap().parse().unwrap();
        self.run("ann", &format!("transfer {treasury} 1000"));
        treasury
    }
}

/// The transaction that a command names at its end.
fn followed_by(mut child: Running) -> TxId {
    let mut printed: Value = serde_json::from_reader(child.0.stdout.take().unwrap()).unwrap();
    serde_json::from_value(printed["id"].take()).unwrap()
}

/// Member `n` has `n + 1` shares.
pub(crate) fn members(count: u64) -> Vec<Member> {
    let address = |index: u64| Address(Hash::of(&encode(&index)).0);
    (0..count)
        .map(|n| Member { id: format!("m{n:05}"), address: address(n), shares: n + 1 })
        .collect()
}

#[test]
fn a_treasurer_pays_a_dividend_once_and_exports_it_after_the_register_has_changed() {
    let (office, mut members) = (Office::open(), members(4_500));
    members[0].id = "=1+1".into();
    let treasury = office.create(&members);
    let part =
        |member: &Member| Amount(777_500_000 * u128::from(member.shares) / (4_500 * 4_501 / 2));
    let paid: Amount = members.iter().map(part).sum();
    let mut csv = String::from("member,address,shares,amount\n");
    for it in &members {
        let id = it.id.replace("=1+1", "\"'=1+1\"");
        writeln!(csv, "{id},{},{},{}", it.address, it.shares, part(it).to_coins(6)).unwrap();
    }

    let (planned, notes) = office.text(&format!("treasury dividend {treasury} 777.5 --dry-run"));
    assert_eq!(planned, csv);
    assert!(notes.contains("fee") && !notes.contains("blocks"), "{notes}");
    let dividend = format!("treasury dividend {treasury} 777.5 --id q1");
    office.refuses("bob", &dividend, "only an officer");
    office.refuses(
        "ann",
        &format!("treasury dividend {treasury} 1001 --id q1"),
        "holds too little",
    );
    office.refuses(
        "ann",
        &format!("treasury export {treasury} --id q1"),
        "no dividend with the id",
    );
    for decision in ["done", "already_done"] {
        let sent = office.run("ann", &dividend);
        assert_eq!((&sent["decision"], &sent["paid"]), (&json!(decision), &json!(paid)));
    }
    let addresses: Vec<_> = members.iter().map(|member| member.address).collect();
    let balances = block_on(office.network.client(0).balances(&addresses)).unwrap().balances;
    assert!(balances.into_iter().eq(members.iter().map(part)));

    members.truncate(4_000);
    members[1].shares = 9;
    (members[2].address, members[3].address) = (members[3].address, members[2].address);
    office.write_sheet(&members);
    let import = format!("treasury import {treasury} sheet.csv --yes");
    office.refuses("ann", &import, "a sheet changes none");
    let rows = members[2..4].iter().map(|it| format!("{} {}", it.id, it.address));
    office.run("ann", &format!("treasury correct {treasury} {}", Vec::from_iter(rows).join(" ")));
    let update = office.run("ann", &import);
    assert_eq!(
        ["added", "changed", "removed", "members"].map(|name| &update[name]),
        [0, 1, 500, 4_000]
    );
    let (exported, totals) = office.text(&format!("treasury export {treasury} --id q1"));
    assert_eq!(exported, csv);
    let remainder = Amount(777_500_000) - paid;
    let sum =
        format!("777.500000 = paid {} + remainder {}", paid.to_coins(6), remainder.to_coins(6));
    assert!(totals.contains(&sum), "{totals}");

    let withdraw = format!("treasury withdraw {treasury} {} 1.25", office.address("member"));
    office.run("ann", &withdraw);
    office.refuses("ann", &withdraw, "give --id and a new name");
    office.run("ann", &format!("{withdraw} --id second"));
    assert_eq!(office.balance(office.address("member")), Amount(2_500_000));
    assert_eq!(office.balance(treasury), Amount(997_500_000) - paid);
}

/// An office whose budget is so small that a payout to its treasury outlasts the test.
fn slow_office(producers: usize) -> (Office, Address) {
    let office = Office::on(
        Network::launch(producers, 0, |plan| {
            plan.params = Params { block_units: Units(250), max_live: 1, ..plan.params };
        })
        .lenient_at(0),
    );
    let treasury = office.create(&members(20_000));
    (office, treasury)
}

#[test]
fn repeating_a_running_or_waiting_dividend_follows_it_so_that_a_cancel_stops_it_for_good() {
    let (office, treasury) = slow_office(1);
    let [ann, bob] = ["ann", "bob"].map(|key| office.address(key));
    office.run("ann", &format!("treasury officers {treasury} {ann} {bob} --threshold 1"));
    let dividend = |id| format!("treasury dividend {treasury} 10 --id {id}");
    let [first, second] = [("q1", "running"), ("q2", "waiting")].map(|(id, status)| {
        let call = office.start("ann", &dividend(id));
        office.until(call, status);
        assert_eq!(["ann", "bob"].map(|key| office.start(key, &dividend(id))), [call; 2]);
        call
    });
    office.refuses("ann", &format!("treasury dividend {treasury} 11 --id q2"), "under way");
    office.run("ann", &format!("cancel {first}"));
    // The second outlasts that cancel, and its payout begins.
    office.until(second, "running");
    assert_eq!(["ann", "bob"].map(|key| office.start(key, &dividend("q2"))), [second; 2]);
    assert_eq!(office.run("ann", &format!("status {second}"))["status"], "running");
    office.run("ann", &format!("cancel {second}"));
    office.assert_nothing_is_paid(treasury);

    let again = office.start("ann", &dividend("q1"));
    assert_ne!(again, first);
    office.until(again, "running");
}

#[test]
fn a_third_approval_of_a_waiting_dividend_does_not_outlive_the_cancel_of_the_second() {
    let (office, treasury) = slow_office(1);
    let [ann, bob, cat] = ["ann", "bob", "member"].map(|key| office.address(key));
    office.run("ann", &format!("transfer {cat} 100"));
    office.run("ann", &format!("treasury officers {treasury} {ann} {bob} {cat} --threshold 2"));
    let dividend = |id| format!("treasury dividend {treasury} 10 --id {id}");
    let proposal = office.run("ann", &dividend("q2"))["proposal"].take();
    let approve = format!("treasury approve {treasury} {}", proposal.as_str().unwrap());
    office.run("ann", &dividend("q1"));
    let ahead = office.start("bob", &dividend("q1"));
    office.until(ahead, "running");
    let call = office.start("bob", &approve);
    office.until(call, "waiting");
    for key in ["bob", "member"] {
        assert_eq!([&approve, &dividend("q2")].map(|words| office.start(key, words)), [call; 2]);
    }
    for call in [call, ahead] {
        office.run("bob", &format!("cancel {call}"));
    }
    office.assert_nothing_is_paid(treasury);
}

#[test]
fn repeats_of_a_pending_dividend_are_all_stopped_by_one_cancel() {
    let (office, treasury) = slow_office(3);
    let dividend = format!("treasury dividend {treasury} 10 --id q1");
    let start = |tip| office.start("ann", &format!("{dividend} --tip {tip}"));
    let client = office.network.client(0);
    let running = || block_on(client.computations()).unwrap().computations.pop();
    // A first try waits for a block to hold its proposal, which then outlasts the cancel.
    let first = start("0");
    support::until("the first try to begin", running);
    office.run("ann", &format!("cancel {first}"));
    let mut calls = office.without_blocks(|| ["0.000001", "0.000002"].map(start));
    assert_ne!(calls[0], calls[1]);
    let winner = support::until("the payout to begin", running).id;
    calls.sort_by_key(|&call| call == winner);
    office.until(calls[0], "failed");
    office.refuses("ann", &format!("cancel {}", calls[0]), &format!("{winner} took its place"));
    office.run("ann", &format!("cancel {winner}"));
    office.assert_nothing_is_paid(treasury);
}

#[test]
fn first_tries_that_each_propose_a_dividend_at_once_are_all_stopped_by_one_cancel() {
    for other in ["ann", "bob"] {
        let (office, treasury) = slow_office(3);
        let [ann, bob] = ["ann", "bob"].map(|key| office.address(key));
        office.run("ann", &format!("treasury officers {treasury} {ann} {bob} --threshold 1"));
        let dividend = format!("treasury dividend {treasury} 10 --id q1 --wait none");
        let client = office.network.client(0);
        let tries = office.without_blocks(|| {
            let tries = [("ann", "0.000001"), (other, "0.000002")]
                .map(|(key, tip)| office.spawn(key, &format!("{dividend} --tip {tip}")));
            let node = office.network.devnet.node(0);
            support::until("both proposals", || node.status().filter(|it| it.pending == 2));
            tries
        });
        let calls = tries.map(followed_by);
        let running = || block_on(client.computations()).unwrap().computations.pop();
        let payout = support::until("the payout to begin", running).id;
        let sender = block_on(client.transaction(payout)).unwrap().unwrap().sender;
        office.run(if sender == ann { "ann" } else { "bob" }, &format!("cancel {payout}"));
        calls.into_iter().for_each(|call| office.until(call, "failed"));
        office.assert_nothing_is_paid(treasury);
    }
}

#[test]
fn of_two_officers_who_send_the_last_approval_at_once_the_second_does_not_pay_when_the_first_cancels()
 {
    let (office, treasury) = slow_office(3);
    let [ann, bob, cat] = ["ann", "bob", "member"].map(|key| office.address(key));
    office.run("ann", &format!("transfer {cat} 100"));
    office.run("ann", &format!("treasury officers {treasury} {ann} {bob} {cat} --threshold 2"));
    let client = office.network.client(0);
    // The first pair finds the fund free, and the second waits behind the first.
    let payers = ["q1", "q2"].map(|id| {
        let dividend = format!("treasury dividend {treasury} 10 --id {id}");
        let proposal = office.run("ann", &dividend)["proposal"].take();
        [dividend, format!("treasury approve {treasury} {}", proposal.as_str().unwrap())]
    });
    let status = |call| block_on(client.transaction(call)).unwrap().unwrap();
    let [_, [first, spare]] = payers.map(|[dividend, approve]| {
        let calls = office.race([("bob", &dividend), ("member", &approve)]);
        let mut calls = calls.map(|call| {
            support::until("a block", || {
                Some(status(call)).filter(|it| it.status != TxStatus::Pending)
            })
        });
        calls.sort_by_key(|call| call.waiting.as_ref().map(|waiting| waiting.place));
        calls
    });
    let key = |sender| if sender == bob { "bob" } else { "member" };
    assert!(first.waiting.is_some());
    office.run(key(first.sender), &format!("cancel {}", first.id));
    let running = block_on(client.computations()).unwrap().computations.remove(0).id;
    office.run(key(status(running).sender), &format!("cancel {running}"));
    office.until(spare.id, "failed");
    assert!(status(spare.id).failure.unwrap().message.contains("lapsed"));
    office.assert_nothing_is_paid(treasury);
}

#[test]
fn a_spare_approval_whose_command_was_killed_does_not_outlive_a_cancel() {
    let (office, treasury) = slow_office(3);
    let [ann, bob] = ["ann", "bob"].map(|key| office.address(key));
    office.run("ann", &format!("treasury officers {treasury} {ann} {bob} --threshold 1"));
    let dividend = format!("treasury dividend {treasury} 10 --id q1");
    // Without a record date, each command would first propose, and wait for a block.
    office.run("ann", &format!("treasury appoint {treasury} {} --clerk", office.address("member")));
    office.run("ann", &format!("transfer {} 1", office.address("member")));
    office.run("member", &dividend);
    let sent = office.without_blocks(|| {
        ["ann", "bob"].map(|key| office.pending(key, &dividend)).map(|(_killed, call)| call)
    });
    let (first, spare) = office.running_and_spare(sent);
    assert_eq!(["ann", "bob"].map(|key| office.start(key, &dividend)), [first; 2]);
    office.run(if first == sent[0] { "ann" } else { "bob" }, &format!("cancel {first}"));
    office.until(spare, "failed");
    office.assert_nothing_is_paid(treasury);
}

#[test]
fn of_two_tallies_that_are_sent_at_once_the_second_ends_with_a_cancel_of_the_first() {
    let (office, treasury) = slow_office(3);
    let ballot = |verb| format!("treasury ballot {verb} {treasury} --id agm");
    office.run("ann", &format!("{} Merge?", ballot("open")));
    office.run("ann", &ballot("close"));
    let sent =
        office.without_blocks(|| [(); 2].map(|()| office.pending("ann", &ballot("tally")).1));
    let (first, spare) = office.running_and_spare(sent);
    office.run("ann", &format!("cancel {first}"));
    office.until(spare, "failed");
    office.assert_nothing_is_paid(treasury);
}

#[test]
fn a_dry_runs_max_fee_is_exactly_what_the_largest_call_for_the_dividend_needs() {
    let office = Office::open();
    let treasury = office.create(&members(300));
    let [ann, officer] = ["ann", "member"].map(|key| office.address(key));
    office.run("ann", &format!("treasury officers {treasury} {ann} {officer} --threshold 1"));
    let dividend =
        format!("treasury dividend {treasury} 10 --tip 0.000003 --id {}", "q".repeat(64));
    let max_fee = office.run("ann", &format!("{dividend} --dry-run"))["max_fee"].take();
    let max_fee: Amount = serde_json::from_value(max_fee).unwrap();
    office.run("ann", &format!("transfer {officer} {}", (max_fee - Amount(1)).to_coins(6)));
    office.refuses("member", &dividend, "has too few coins");
    office.refuses("member", &format!("{dividend} --dry-run"), "has too few coins");
    office.run("ann", &format!("transfer {officer} 0.000001"));
    assert_eq!(office.run("member", &dividend)["decision"], "done");
}

#[test]
fn an_older_sheet_cannot_undo_a_move_but_another_move_can() {
    let (office, mut members) = (Office::open(), members(4));
    let (treasury, lost, new) =
        (office.create(&members), members[2].address, office.address("member"));
    let import = format!("treasury import {treasury} sheet.csv");
    let move_to =
        |address| office.run("ann", &format!("treasury move {treasury} m00002 {address}"));
    move_to(new);
    let before = office.balance(office.address("ann"));
    let cause = format!("line 4: address {lost} was retired when member \"m00002\" was moved");
    office.refuses("ann", &import, &cause);
    office.refuses("ann", &format!("{import} --dry-run"), &cause);
    assert_eq!(office.balance(office.address("ann")), before, "something was sent");

    members[2].address = Address([9; 32]);
    office.write_sheet(&members);
    office.refuses("ann", &import, "treasury rekey");
    move_to(members[2].address);
    office.run("ann", &format!("treasury dividend {treasury} 10 --id q1"));
    assert_eq!([lost, members[2].address].map(|it| office.balance(it).0), [0, 3_000_000]);

    for verb in ["move", "rekey"] {
        office.refuses(
            "ann",
            &format!("treasury {verb} {treasury} m00002 {lost}"),
            "add --not-lost",
        );
    }
    office.run("ann", &format!("treasury rekey {treasury} m00002 {lost} --not-lost"));
    office.refuses("ann", &import, &format!("has the address {lost}"));
    members[2].address = lost;
    office.write_sheet(&members);
    assert_eq!(office.run("ann", &import)["decision"], "already_done");
}

#[test]
fn each_change_of_an_id_or_an_address_has_its_command_and_a_rerun_changes_nothing() {
    let (office, all) = (Office::open(), members(40));
    let (treasury, [a, b]) = (office.create(&all), [all[0].address, all[1].address]);
    let words = |verb: &str, more: &str| format!("treasury {verb} {treasury} {more}");
    let number = |name: &str| office.run("ann", &words("statement", name))["number"].take();
    let twice = |verb: &str, more: &str| {
        let decisions = [0; 2].map(|_| office.run("ann", &words(verb, more))["decision"].take());
        assert_eq!(decisions, ["done", "already_done"], "{verb} {more}");
    };
    for (gone, step) in
        [("sheet.csv --restore", "--undo"), ("sheet.csv --same-people", "treasury rekey")]
    {
        office.refuses("ann", &words("import", gone), step);
    }
    office.refuses("ann", &words("bank assign", "00000000-1"), "treasury rekey --lost");
    let (first, second, new) = (number("m00000"), number("m00001"), Address([9; 32]));

    office.refuses("ann", &words("rename", "m00000 m00001 m00001 m00000"), "by their address");
    twice("rename", &format!("{a} m00001 {b} m00000"));
    twice("correct", &format!("m00001 {b} m00000 {a}"));
    assert_eq!(
        [number("m00001"), number(&b.to_string()), number("m00000")],
        [first.clone(), first.clone(), second]
    );
    twice("rekey", &format!("m00001 {new}"));
    office.refuses("ann", &words("rekey", &format!("m00001 {b}")), "retired");
    office.write("day.csv", "member,shares\nm00001,remove\n");
    office.run("ann", &words("import", "day.csv --changes --yes"));
    office.refuses("ann", &words("rekey", &format!("m00002 {new}")), "left");
    twice("readmit", &format!("{new} --as back --shares 1"));
    assert_eq!(number("back"), first);

    let rows = String::from_iter(all[2..].iter().map(|it| format!("{0};N-{0}\r\n", it.id)));
    office.write("ids.csv", &format!("\u{feff}Member;New\r\n{rows}"));
    office.refuses("ann", &words("rename", "--file ids.csv --rows 37"), "has 38 rows");
    let last = number("m00039");
    twice("rename", "--file ids.csv --rows 38");
    assert_eq!(number("N-m00039"), last);
}

#[test]
fn two_officers_approve_an_import_that_is_interrupted_and_then_a_withdrawal() {
    let (office, members) = (Office::open(), members(300));
    let (treasury, [ann, bob]) =
        (office.create(&members[..20]), ["ann", "bob"].map(|key| office.address(key)));
    office.run("ann", &format!("treasury officers {treasury} {ann} {bob} --threshold 2"));
    let approve = |proposed: &Value| {
        assert_eq!(proposed["decision"], "pending");
        let listed = office.run("bob", &format!("treasury proposals {treasury}"));
        assert_eq!(listed["proposals"][0]["proposal"], proposed["proposal"]);
        office.run(
            "bob",
            &format!("treasury approve {treasury} {}", proposed["proposal"].as_str().unwrap()),
        )
    };

    let client = office.network.client(0);
    let reader = block_on(Reader::open(&client, treasury)).unwrap();
    let revision = block_on(reader.summary()).unwrap().revision;
    office.write_sheet(&members);
    let import = format!("treasury import {treasury} sheet.csv");
    // The command makes so few changes at once. These calls load them in chunks, as it does for more.
    let register = Register { revision, members: members[..20].into(), former: Vec::new() };
    let plan = ImportPlan::between(&register, &members).unwrap();
    let begin = block_on(reader.bind(reader.treasury().begin_import(&plan))).unwrap();
    let (register, input) = (begin.contract, hex::encode(begin.input));
    for key in ["ann", "bob"] {
        office.run(key, &format!("contract call {register} propose_on --input {input}"));
    }
    let chunks = reader.treasury().chunks(&plan).step_by(3);
    let some: Vec<_> = chunks.map(|call| office.network.sign(Action::Call(call))).collect();
    block_on(office.network.client(0).send_all(&some, Wait::FINAL, drop)).unwrap();
    office.refuses("ann", &format!("treasury dividend {treasury} 1 --id q1"), "half loaded");
    office.refuses("ann", &format!("treasury statement {treasury} nobody"), "half loaded");
    let resumed = office.run("bob", &import);
    assert_eq!((&resumed["members"], &resumed["half_loaded"]), (&json!(300), &json!(false)));
    assert!(resumed["added"].as_u64().unwrap() < 280);
    assert_eq!(office.run("bob", &import)["decision"], "already_done");

    let to = members[0].address;
    let proposed = office.run("ann", &format!("treasury withdraw {treasury} {to} 2"));
    assert_eq!(office.balance(to), Amount::ZERO);
    assert_eq!(approve(&proposed)["decision"], "done");
    assert_eq!(office.balance(to), Amount(2_000_000));
}

#[test]
fn every_approver_sees_an_imports_rows_and_a_large_one_needs_a_yes() {
    let (office, all) = (Office::open(), members(300));
    let treasury = office.create(&all);
    let officers = format!("{} {}", office.address("ann"), office.address("bob"));
    office.run("ann", &format!("treasury officers {treasury} {officers} --threshold 2"));
    let mut cut = all[..100].to_vec();
    cut[7].shares += 1_000_000;
    office.write_sheet(&cut);
    let import = format!("treasury import {treasury} sheet.csv");
    office.refuses("ann", &import, "removes 200 of the 300 members");
    assert_eq!(
        office.run("bob", &format!("treasury proposals {treasury}"))["proposals"],
        json!([])
    );

    let planned = office.run("ann", &format!("{import} --dry-run"));
    let proposal = office.run("ann", &format!("{import} --yes"))["proposal"].take();
    let approve = format!("treasury approve {treasury} {}", proposal.as_str().unwrap());
    assert_eq!(office.run("bob", &format!("{approve} --dry-run"))["changes"], planned["changes"]);
    let listed = office.text(&format!("treasury proposals {treasury}")).0;
    let row = format!("{:?}, shares {} -> {}", cut[7].id, all[7].shares, cut[7].shares);
    assert!(listed.contains(&row) && listed.contains("300 -> 100"), "{listed}");
    office.refuses("bob", &approve, "--yes");

    office.run("ann", &format!("{import} --yes"));
    let done = office.run("bob", &format!("{approve} --yes"));
    assert_eq!((&done["members"], &done["half_loaded"]), (&json!(100), &json!(false)));
}

#[test]
fn a_member_who_lost_a_key_is_moved_then_votes_and_reads_a_statement() {
    let office = Office::open();
    let (treasury, new_address) = (office.create(&members(4)), office.address("member"));
    office.run("ann", &format!("treasury dividend {treasury} 10 --id q1"));
    let ballot = |key, verb: &str, rest: &str| {
        office.run(key, &format!("treasury ballot {verb} {treasury} --id agm {rest}"))
    };
    ballot("ann", "open", "Merge? --choice for --choice against");
    office.run("ann", &format!("treasury move {treasury} m00002 {new_address}"));
    let vote = format!("treasury ballot vote {treasury} --id agm");
    office.refuses("member", &format!("{vote} for"), "has too few coins (0.000000)");
    office.run("ann", &format!("treasury grant {treasury} 0.5 --id fees"));

    office.refuses("member", &format!("{vote} maybe"), "the choices are");
    office.refuses("bob", &format!("{vote} for"), "nobody who was a member");
    let fee: Amount =
        serde_json::from_value(ballot("member", "vote", "against")["fee"].clone()).unwrap();
    office.refuses("ann", &format!("treasury ballot tally {treasury} --id agm"), "still open");
    ballot("ann", "close", "");
    let result = json!([
        { "choice": "for", "shares": "0", "voters": 0 },
        { "choice": "against", "shares": "3", "voters": 1 },
    ]);
    assert_eq!(ballot("ann", "tally", "")["tally"], result);
    assert_eq!(ballot("member", "show", "")["tally"], result);

    let statement = office.run("member", &format!("treasury statement {treasury}"));
    assert_eq!((&statement["member"], &statement["shares"]), (&json!("m00002"), &json!("3")));
    assert_eq!(statement["balance"], json!(Amount(500_000) - fee));
    let vote = json!({ "ballot": "agm", "weight": "3", "total_shares": "10", "choice": "against", "marks": ["against"], "tracker": null });
    assert_eq!(statement["ballots"], json!([vote]));
    let (text, _) = office.text(&format!("treasury statement {treasury} m00002"));
    assert!(text.contains("q1: 3.000000 = 10.000000 × 3 / 10"), "{text}");
    office.refuses("bob", &format!("treasury statement {treasury}"), "no such member");
    office.refuses("bob", &format!("treasury show {new_address}"), "is not a treasury");
}
