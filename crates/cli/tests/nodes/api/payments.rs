//! Running a command again pays no second time, and any node can make an outcome certain.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use marrowgate_devnet::Plan;
use marrowgate_treasury::likeness;
use marrowgate_types::{Action, Address, Amount, Hash, Timestamp, Transaction, TxId, encode};
use serde_json::json;

use super::harness::{FINAL, plan, user};
use crate::program::Ran;
use crate::support::{Network, Running, block_on};

impl Network {
    /// Gives `address` one base unit, so that a node which is not current takes payments to it.
    fn introduce(&self, address: Address) {
        block_on(self.send(super::harness::pay(address, 1)));
    }

    fn coins(&self, address: Address) -> u128 {
        let Amount(units) = block_on(self.client(0).account(address)).unwrap().balance;
        units / 1_000_000
    }
}

fn word_after<'a>(ran: &'a Ran, words: &str) -> &'a str {
    let rest = ran.err.split_once(words).unwrap_or_else(|| panic!("{}", ran.err)).1;
    rest.split_whitespace().next().unwrap()
}

pub(super) fn new_treasury(net: &Network) -> serde_json::Value {
    let sheet = format!("member,address,shares\na,{},1\n", user(1).address());
    std::fs::write(net.dir.path().join("sheet.csv"), sheet).unwrap();
    net.json("treasury create sheet.csv --members 1 --total-shares 1")
}

/// A producer, and a follower that has just been cut off from it.
fn cut_off_follower() -> Network {
    let net = Network::start(&Plan { relays: true, ..plan(1, 1) }).lenient_at(1);
    net.devnet.partition(&[&[0], &[1]]);
    net
}

#[test]
fn a_transfer_whose_outcome_is_unknown_is_not_made_again() {
    let (net, shop) = (cut_off_follower(), user(1).address());
    let pay = format!("transfer {shop} 10");
    let first = net.run(&format!("{pay} --timeout 2s --api {}", net.apis(&[1])));
    first.assert_error("is unknown");
    let id: TxId = word_after(&first, "sending transaction").parse().unwrap();
    for again in [pay.clone(), format!("transfer {shop} 10.00 --api {}", net.apis(&[1]))] {
        net.run(&again).assert_error(&format!("unresolved: transaction {id}"));
    }
    net.json(&format!("transfer {shop} 1"));

    net.devnet.heal();
    block_on(net.client(0).wait(id, FINAL, |_| {})).unwrap();
    // Whoever looks the payment up may not be whoever runs the command again.
    assert_eq!(net.json(&format!("status {id}"))["final"], true);
    let refused = net.run(&pay);
    assert_eq!(net.run(&pay).advised_name(), word_after(&first, "add --id"));
    let again = net.json(&format!("{pay} --id {}", refused.advised_name()));
    assert_eq!((&again["id"], &again["sent_before"]), (&json!(id), &json!(true)));
    assert_eq!(net.coins(shop), 11);
    assert_ne!(net.json(&pay)["id"], id.to_string());
    assert_eq!(net.coins(shop), 21);
}

#[test]
fn a_transfer_that_a_dead_node_holds_is_cancelled_through_another() {
    let (net, shop) = (cut_off_follower(), user(1).address());
    let pay = format!("transfer {shop} 10");
    let mut command = net.command(&format!("{pay} --api {}", net.apis(&[1])));
    let mut killed = Running(command.stderr(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(killed.0.stderr.take().unwrap()).lines();
    let id: TxId = lines
        .find_map(|it| it.unwrap().strip_prefix("sending transaction ")?.parse().ok())
        .unwrap();
    let pending = || (net.devnet.node(1).status()?.pending == 1).then_some(());
    crate::support::until("the follower to hold it", pending);
    net.run(&pay).assert_error("still running");
    drop(killed);
    net.devnet.node(1).kill().unwrap();

    let refused = net.run(&pay);
    let nonce = word_after(&refused, "cancel --nonce").trim_end_matches(['`', ':']).to_owned();
    let cancel = net.run(&format!("--json cancel {id}"));
    assert!(cancel.succeeded && cancel.err.contains("withdraws its open approvals"));
    assert_eq!(cancel.json()["cancelled"], true);
    assert_eq!(net.json(&format!("cancel --nonce {nonce}"))["cancelled"], true);
    let made = net.json(&pay);
    net.devnet.heal();
    net.devnet.node(1).start().unwrap();
    let late = block_on(net.client(1).wait(id, FINAL, |_| {})).unwrap();
    assert_eq!((late.failure.unwrap().code.as_str(), net.coins(shop)), ("nonce_used", 10));
    assert_eq!(net.json(&format!("cancel {id} --api {}", net.apis(&[1])))["cancelled"], true);
    net.run(&format!("cancel --nonce {}", made["nonce"])).assert_error("too late");
}

#[test]
fn a_cancel_in_a_halt_says_that_it_may_lose_and_is_paid_from_what_it_frees() {
    let (net, shop) = (Network::start(&plan(3, 0)), user(1).address());
    let payer = net.json("key new payer.json")["address"].take();
    net.json(&format!("transfer {} 100", payer.as_str().unwrap()));
    net.introduce(shop);
    [1, 2].iter().for_each(|&node| net.devnet.node(node).kill().unwrap());
    block_on(net.until_cut_off(0));
    // All that the payer has. A command needs a name for that, which only a current node can look up.
    let key = marrowgate_keyfile::read(&net.dir.path().join("payer.json")).unwrap();
    let signer = marrowgate_client::Signer::new(net.devnet.genesis().chain(), key);
    let sent = signer
        .sign_with(marrowgate_types::Nonce(1 << 52), super::harness::pay(shop, 99_999_945))
        .unwrap();
    let hasty = net.client(0).with_patience(std::time::Duration::ZERO);
    block_on(hasty.submit(std::slice::from_ref(&sent))).expect_err("it only stores it");
    let id = sent.id();
    let cancel = net.run(&format!("cancel {id} --key payer.json --wait none"));
    assert!(cancel.succeeded && cancel.out.contains("may still lose"), "{}", cancel.err);
    net.devnet.start_all().unwrap();
    let cancel = word_after(&cancel, "sending transaction").parse().unwrap();
    let won = block_on(net.client(0).wait(cancel, FINAL, |_| {})).unwrap().failure.is_none();
    assert_eq!(net.coins(shop), if won { 0 } else { 99 });
}

/// A job means to pay 10 coins once. It gives a name if it is told to, and is tried again on a new machine
/// once its key has more. What the key has beyond the 10 coins lies around the fee, which is 57 at most.
#[test]
fn a_job_pays_once_whatever_its_payment_leaves_and_needs_a_name_only_for_the_last_units() {
    let net = Network::start(&plan(1, 0));
    let story = |spare: u8| {
        let (key, shop) = (format!("{spare}.json"), user(100 + spare).address());
        let payer = net.json(&format!("key new {key}"))["address"].take();
        let payer: Address = serde_json::from_value(payer).unwrap();
        block_on(net.send(super::harness::pay(payer, 10_000_000 + u128::from(spare))));
        let run = |machine: &str, more: &str| {
            let mut command = net.command(&format!("transfer {shop} 10 --key {key} {more}"));
            Ran::of(command.env("XDG_STATE_HOME", net.dir.path().join(format!("{machine}{spare}"))))
        };
        let first = run("office", "");
        let name = if first.err.contains("Add --id NAME") { "--id job" } else { "" };
        assert!(name.is_empty() || spare <= 57 && net.coins(shop) == 0, "{spare}");
        let is_paid = first.succeeded || !name.is_empty() && run("office", name).succeeded;
        assert_eq!((is_paid, net.coins(shop)), (spare >= 55, 10 * u128::from(is_paid)), "{spare}");
        block_on(net.send(super::harness::pay(payer, 50_000_000)));
        run("laptop", name);
        assert_eq!(net.coins(shop), 10, "{spare}");
    };
    std::thread::scope(|scope| {
        for spare in [0, 42, 43, 54, 55, 56, 57, 58, 110] {
            scope.spawn(move || story(spare));
        }
    });
}

#[test]
fn a_named_transfer_pays_once_from_any_machine() {
    let (net, shop) = (Network::start(&plan(1, 0)), user(1).address());
    let pay = format!("transfer {shop} 10 --id Rent-1");
    let ids = std::thread::scope(|scope| {
        [(); 4].map(|()| scope.spawn(|| net.json(&pay)["id"].take())).map(|it| it.join().unwrap())
    });
    let again = net.json(&format!("transfer {shop} 10 --id rent-1"));
    assert!(ids.iter().all(|id| *id == again["id"]) && again["sent_before"] == json!(true));
    net.run(&format!("transfer {shop} 11 --id Rent-1")).assert_error("belongs to another");
    assert!(!Ran::of(net.command(&format!("transfer {shop} 10 --id")).arg("Rent-1 ")).succeeded);
    assert_eq!(net.coins(shop), 10);
}

#[test]
fn a_named_transfer_that_was_cancelled_can_be_made_once_more() {
    let net = Network::start(&Plan { relays: true, ..plan(1, 1) }).lenient_at(1);
    let shop = user(1).address();
    let pay = format!("transfer {shop} 10 --id rent");
    let through_follower = net.command(&format!("{pay} --timeout 2s --api {}", net.apis(&[1])));
    net.devnet.partition(&[&[0], &[1]]);
    let first = Ran::of(&mut { through_follower });
    net.json(&format!("cancel --nonce {}", word_after(&first, "cancel --nonce")));
    assert_eq!(net.json(&pay)["sent_before"], false);
    net.devnet.heal();
    let id = word_after(&first, "sending transaction").parse().unwrap();
    assert!(block_on(net.client(1).wait(id, FINAL, |_| {})).unwrap().failure.is_some());
    assert_eq!((net.json(&pay)["sent_before"].take(), net.coins(shop)), (json!(true), 10));
}

#[test]
fn a_transfer_to_where_money_would_be_stranded_is_refused() {
    let net = Network::start(&plan(1, 0));
    let made = new_treasury(&net);
    let to = |part: &str| format!("transfer {} 1", made[part].as_str().unwrap());
    net.run(&to("register")).assert_error("register");
    net.run(&to("ballots")).assert_error("ballots");
    net.run(&format!("transfer {} 1", Address([0; 32]))).assert_error("zero address");
    net.json(&to("treasury"));
}

#[test]
#[cfg(target_os = "linux")]
fn a_transfer_whose_result_could_not_be_printed_is_not_made_again() {
    let (net, shop) = (Network::start(&plan(1, 0)), user(1).address());
    let (pay, full) = (format!("transfer {shop} 10"), std::fs::File::create("/dev/full").unwrap());
    Ran::of(net.command(&pay).stdout(full)).assert_error("standard output");
    net.run(&pay).assert_error("has not been shown");
    assert_eq!(net.coins(shop), 10);
}

#[test]
fn a_transfer_whose_caller_has_died_is_not_made_again() {
    let (net, shop) = (Network::start(&plan(1, 0)), user(1).address());
    let (pay, (_, nobody)) = (format!("transfer {shop} 10"), std::io::pipe().unwrap());
    Ran::of(net.command(&pay).stdout(nobody)).assert_error("standard output");
    let refused = net.run(&pay);
    let (rerun, (_, nobody)) =
        (format!("{pay} --id {}", refused.advised_name()), std::io::pipe().unwrap());
    Ran::of(net.command(&rerun).stdout(nobody)).assert_error("standard output");
    assert_eq!(net.run(&pay).advised_name(), refused.advised_name());
    assert_eq!(net.json(&rerun)["sent_before"], true);
    assert_eq!(net.coins(shop), 10);
}

#[test]
fn the_name_that_a_transfer_prints_first_finishes_it_from_another_machine() {
    let (net, shop) = (cut_off_follower(), user(1).address());
    let pay = format!("transfer {shop} 10 --json");
    let first = net.run(&format!("{pay} --timeout 2s --api {}", net.apis(&[1])));
    let mut elsewhere = net.command(&format!("{pay} --id {}", word_after(&first, "add --id")));
    Ran::success(elsewhere.env("XDG_STATE_HOME", net.dir.path().join("elsewhere")));
    net.devnet.heal();
    let id = word_after(&first, "sending transaction").parse().unwrap();
    block_on(net.client(1).wait(id, FINAL, |_| {})).unwrap();
    // The first transaction has lost its nonce, but its payment was made.
    net.run(&pay).assert_error("has not been shown");
    assert_eq!(net.coins(shop), 10);
}

#[test]
fn of_like_transfers_that_are_started_together_on_one_machine_only_one_is_sent() {
    let (net, shop) = (cut_off_follower(), user(1).address());
    let pay = format!("transfer {shop} 10 --wait none --timeout 2s --api {}", net.apis(&[1]));
    let runs = std::thread::scope(|scope| {
        [(); 8].map(|()| scope.spawn(|| net.run(&pay))).map(|it| it.join().unwrap())
    });
    let (sent, refused): (Vec<_>, Vec<_>) =
        runs.iter().partition(|it| it.err.contains("sending transaction"));
    assert_eq!(sent.len(), 1);
    for run in refused {
        assert_eq!(run.advised_name(), word_after(sent[0], "add --id"));
    }
}

#[test]
fn a_call_with_money_follows_the_rule_of_a_transfer() {
    let net = Network::start(&plan(1, 0));
    let code = r#"(module (memory (export "memory") 1) (func (export "dues")))"#;
    let deploy = Action::Deploy { code: wat::parse_str(code).unwrap(), reads: Vec::new() };
    let contract = block_on(net.send(deploy)).contract.unwrap();
    let (pay, (_, nobody)) =
        (format!("contract call {contract} dues --value 10"), std::io::pipe().unwrap());
    Ran::of(net.command(&pay).stdout(nobody));
    let name = net.run(&pay).advised_name().to_owned();
    let again = net.json(&format!("{pay} --id {name} --max-units 5000"));
    assert_eq!((&again["sent_before"], net.coins(contract)), (&json!(true), 10));
    net.run(&format!("{pay}0 --id {name}")).assert_error("belongs to another");

    let ids = std::thread::scope(|scope| {
        let run = |units| net.json(&format!("{pay} --id dues --max-units {units}"))["id"].take();
        [1_000, 2_000, 3_000].map(|it| scope.spawn(move || run(it))).map(|it| it.join().unwrap())
    });
    assert!(ids.iter().all(|id| *id == ids[0]), "{ids:?}");
    net.json(&pay);
    assert_eq!(net.coins(contract), 30);
}

#[test]
fn a_command_whose_standard_error_is_closed_does_its_work() {
    let (net, shop) = (Network::start(&plan(1, 0)), user(1).address());
    let treasury = new_treasury(&net)["treasury"].take();
    let treasury = treasury.as_str().unwrap();
    for words in [
        format!("transfer {treasury} 5"),
        format!("treasury dividend {treasury} 5 --id q1"),
        format!("treasury export {treasury} --id q1"),
    ] {
        let (reader, nobody) = std::io::pipe().unwrap();
        drop(reader);
        Ran::success(net.command(&words).stderr(nobody));
    }
    assert_eq!(net.coins(shop), 5);
}

#[test]
fn the_note_of_an_earlier_release_stops_a_like_transfer() {
    let (net, shop) = (Network::start(&plan(1, 0)), user(1).address());
    let sent = block_on(net.send(super::harness::pay(shop, 10_000_000)));
    let (chain, intent) = (net.devnet.genesis().chain(), format!("transfer 10.000000 to {shop}"));
    let note = json!({
        "id": sent.id, "chain": chain, "sender": sent.sender, "nonce": sent.nonce, "intent": intent
    });
    let folder = net.dir.path().join("state/marrowgate/unresolved");
    std::fs::create_dir_all(&folder).unwrap();
    std::fs::write(folder.join(format!("{}.json", sent.id)), note.to_string()).unwrap();
    net.run(&format!("transfer {shop} 10")).assert_error("and then delete");
    assert_eq!(net.coins(shop), 10);
}

#[test]
#[cfg(unix)]
fn nothing_is_paid_while_the_notes_of_earlier_payments_cannot_be_read() {
    let (net, shop) = (Network::start(&plan(1, 0)), user(1).address());
    let state = tempfile::tempdir().unwrap();
    // A link to itself fails every look-up, whoever runs the test.
    std::os::unix::fs::symlink("marrowgate", state.path().join("marrowgate")).unwrap();
    let mut pay = net.command(&format!("transfer {shop} 10"));
    Ran::of(pay.env("XDG_STATE_HOME", state.path())).assert_error("cannot look for notes");
    assert_eq!(net.coins(shop), 0);
}

#[test]
fn a_cancel_whose_outcome_is_unknown_advises_the_same_cancel_and_not_its_own() {
    let net = cut_off_follower();
    let cancel = net.run(&format!("cancel --nonce 7 --timeout 2s --api {}", net.apis(&[1])));
    assert_eq!(word_after(&cancel, "cancel --nonce"), "7");
}

#[test]
fn payments_that_a_cut_off_node_only_stores_go_on_to_the_next_node() {
    let net = cut_off_follower();
    block_on(net.until_cut_off(1));
    // A list is sent with no read before it, which would move the client by itself.
    let sent = [0, 1]
        .map(|it| net.sign_with_nonce(1 << 52 | it, super::harness::pay(user(1).address(), 10)));
    let client = marrowgate_client::Client::new(&net.apis(&[1, 0])).unwrap();
    block_on(client.submit(&sent)).unwrap();
    assert!(block_on(net.client(0).transaction(sent[0].id())).unwrap().is_some());
}

#[test]
fn a_node_that_is_cut_off_stores_a_payment_only_to_an_address_that_it_knows() {
    let net = Network::start(&Plan { relays: true, ..plan(1, 1) });
    let known = user(2).address();
    net.json(&format!("transfer {known} 1 --api {}", net.apis(&[1])));
    net.devnet.partition(&[&[0], &[1]]);
    let register = new_treasury(&net)["register"].take();
    block_on(net.until_cut_off(1));
    let hasty = format!("1 --wait none --timeout 1s --api {}", net.apis(&[1]));
    // To this node a new key's address is like that of a register which it has missed.
    for unknown in [register.as_str().unwrap(), &user(1).address().to_string()] {
        net.run(&format!("transfer {unknown} {hasty}")).assert_error("only a current node knows");
    }
    net.run(&format!("transfer {known} {hasty}")).assert_error("is unknown");
    assert_eq!(net.devnet.node(1).status().unwrap().pending, 1);
}

/// The transfer of 10 coins that releases before 0.3.0 make for this name.
fn as_released(net: &Network, name: &str, to: Address) -> Transaction {
    let hash = Hash::of(&encode(&("marrowgate.transfer", likeness(name), 0u32)));
    let draw = u64::from_le_bytes(*hash.0.first_chunk().unwrap());
    net.sign_with_nonce(1 << 52 | draw >> 12, super::harness::pay(to, 10_000_000))
}

/// The stub with which 0.3.0 used the nonce of `key` to say `message`.
fn stub_as_released(net: &Network, key: &str, message: u64) -> Transaction {
    let sender = net.signer.address();
    let nonce = as_released(net, key, sender).body().nonce;
    net.signer.sign_until(nonce, Some(Timestamp(message)), super::harness::pay(sender, 0)).unwrap()
}

#[test]
fn a_new_name_is_plain_and_other_words_go_in_the_title() {
    let (net, shop) = (Network::start(&plan(1, 0)), user(1).address());
    let pay = |name| Ran::of(net.command(&format!("transfer {shop} 10 --json --id")).arg(name));
    for name in ["2027 Q1", "Straße", "MA\u{4AE}-2027", "2027/1"] {
        pay(name).assert_error("--title");
    }
    assert_eq!(net.coins(shop), 0);
    let paid = net.json(&format!("transfer {shop} 10 --id MAY-2027 --title Straße"));
    assert_eq!((&paid["name"], &paid["title"]), (&json!("MAY-2027"), &json!("Straße")));
    assert_eq!(paid["id"], json!(as_released(&net, "may-2027", shop).id()));
    pay("MA\u{4AE}-2027").assert_error("--title");
    assert_eq!(net.coins(shop), 10);
}

#[test]
fn what_the_third_release_paid_is_found_by_its_stubs() {
    let (net, shop) = (Network::start(&plan(1, 0)), user(1).address());
    let pay = |name| Ran::of(net.command(&format!("transfer {shop} 10 --json --id")).arg(name));
    let (ligature, spaced) = ("O\u{FB03}ce", "rent of the hall for the month of May");
    let (first, bare) = (as_released(&net, ligature, shop), spaced.replace(' ', ""));
    for sent in [
        stub_as_released(&net, "office", first.body().nonce.0),
        first,
        stub_as_released(&net, &bare, 1 << 47),
        as_released(&net, spaced, shop),
    ] {
        block_on(net.client.send(&sent, FINAL, |_| {})).unwrap();
    }
    for name in [ligature, "OFFICE", spaced] {
        assert_eq!(pay(name).json()["sent_before"], true, "{name}");
    }
    let hyphened = spaced.replace(' ', "-");
    for twin in [&bare, &hyphened] {
        pay(twin).assert_error("only in its spaces");
    }
    assert_eq!(net.coins(shop), 20);
}

#[test]
fn a_name_that_an_earlier_release_paid_is_found_in_its_usual_spellings() {
    let (net, shop) = (Network::start(&plan(1, 0)), user(1).address());
    let pay = |name| Ran::of(net.command(&format!("transfer {shop} 10 --json --id")).arg(name));
    for name in ["2027 Q1", "rent March 2027", "Straße1", "Maß"] {
        block_on(net.client.send(&as_released(&net, name, shop), FINAL, |_| {})).unwrap();
    }
    for twin in ["2027Q1", "2027 Q 1", "rentMarch2027", "Straße 1", "STRASSE 1"] {
        pay(twin).assert_error("only in its spaces");
    }
    for twin in ["STRASSE1", "MASS"] {
        assert_eq!(pay(twin).json()["sent_before"], true);
    }
    assert_eq!(net.coins(shop), 40);
}

#[test]
fn a_long_name_that_an_earlier_release_paid_is_found_in_capitals() {
    let (net, shop) = (Network::start(&plan(1, 0)), user(1).address());
    for name in ["Zuschuss Fußball 2027", "μισθος μαιος 2027", "Maß für die große Straße im Mai"]
    {
        block_on(net.client.send(&as_released(&net, name, shop), FINAL, |_| {})).unwrap();
        let mut pay = net.command(&format!("transfer {shop} 10 --json --id"));
        assert_eq!(
            Ran::success(pay.arg(name.to_uppercase())).json()["sent_before"],
            true,
            "{name}"
        );
    }
    assert_eq!(net.coins(shop), 30);
}

#[test]
fn a_payment_that_is_refused_for_want_of_money_leaves_its_name_free() {
    let (net, shop) = (Network::start(&plan(1, 0)), user(1).address());
    let payer = net.json("key new payer.json")["address"].take();
    net.json(&format!("transfer {} 5", payer.as_str().unwrap()));
    let pay = |coins, name| {
        Ran::of(
            net.command(&format!("transfer {shop} {coins} --key payer.json --json --id")).arg(name),
        )
    };
    pay(10, "rentMay").assert_error("too few coins");
    assert_eq!(pay(1, "rentMay").json()["sent_before"], false);
}

#[test]
fn a_transfer_that_was_not_waited_for_is_not_made_again_until_its_outcome_is_shown() {
    let (net, shop) = (cut_off_follower(), user(1).address());
    let pay = format!("transfer {shop} 10 --wait none");
    // The follower acknowledges it only if it has yet to notice that it is cut off.
    let first = net.run(&format!("{pay} --timeout 2s --api {}", net.apis(&[1])));
    let id = json!(word_after(&first, "sending transaction"));
    let again = net.run(&pay);
    again.assert_error(&format!("unresolved: transaction {}", id.as_str().unwrap()));
    again.assert_error("--id");
    net.devnet.heal();
    block_on(net.client(0).wait(id.as_str().unwrap().parse().unwrap(), FINAL, |_| {})).unwrap();
    net.run(&pay).assert_error("has not been shown");
    net.json(&format!("status {}", id.as_str().unwrap()));
    net.json(&format!("transfer {shop} 10"));
    assert_eq!(net.coins(shop), 20);
}

#[test]
fn a_name_that_shares_its_nonce_with_another_is_refused_and_not_called_paid() {
    let (net, shop) = (Network::start(&plan(1, 0)), user(1).address());
    let names = ["rent-8aeffea084913", "rent-a0080a7ca1daa"];
    assert_eq!(as_released(&net, names[0], shop).id(), as_released(&net, names[1], shop).id());
    net.json(&format!("transfer {shop} 10 --id {}", names[0]));
    net.run(&format!("transfer {shop} 10 --id {}", names[1])).assert_error("an id of its own");
}

#[test]
fn a_transfer_is_refused_for_want_of_money_only_before_it_is_sent() {
    let (net, shop) = (Network::start(&plan(1, 0)), user(1).address());
    let payer = net.json("key new payer.json")["address"].take();
    let pay = format!("transfer {shop} 10 --key payer.json");
    net.run(&pay).assert_error("too few coins");
    net.json(&format!("transfer {} 15", payer.as_str().unwrap()));
    let made = net.json(&pay)["id"].as_str().unwrap().parse().unwrap();
    assert_eq!(net.coins(shop), 10);
    // The money is gone, and the same bytes are still no refusal to a client that never sent them.
    let signed = block_on(net.client.signed_transaction(made)).unwrap().unwrap();
    let (body, signature) = signed.transaction.into_parts();
    block_on(net.client(0).submit(&[Transaction::new(body, signature).unwrap()])).unwrap();
}
