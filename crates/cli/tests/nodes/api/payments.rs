//! Running a command again pays no second time, and any node can make an outcome certain.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use marrowgate_testkit::devnet::Plan;
use marrowgate_treasury::likeness;
use marrowgate_types::{Address, Amount, Hash, Transaction, TxId, encode};
use serde_json::json;

use super::harness::{FINAL, plan, user};
use crate::program::Ran;
use crate::support::{Network, Running, block_on};

impl Network {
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
    net.json("treasury create sheet.csv")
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
    let again = net.json(&pay);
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
    assert_eq!(net.json(&format!("cancel {id}"))["cancelled"], true);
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
    [1, 2].iter().for_each(|&node| net.devnet.node(node).kill().unwrap());
    block_on(net.until_cut_off(0));
    let sent = net.json(&format!("transfer {shop} 99.999945 --key payer.json --wait none"));
    let id = sent["id"].as_str().unwrap();
    let cancel = net.run(&format!("cancel {id} --key payer.json --wait none"));
    assert!(cancel.succeeded && cancel.out.contains("may still lose"), "{}", cancel.err);
    net.devnet.start_all().unwrap();
    let cancel = word_after(&cancel, "sending transaction").parse().unwrap();
    let won = block_on(net.client(0).wait(cancel, FINAL, |_| {})).unwrap().failure.is_none();
    assert_eq!(net.coins(shop), if won { 0 } else { 99 });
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
    net.json(&pay);
    assert_eq!(net.coins(shop), 10);
}

#[test]
fn a_transfer_whose_caller_has_died_is_not_made_again() {
    let (net, shop) = (Network::start(&plan(1, 0)), user(1).address());
    let (pay, (_, nobody)) = (format!("transfer {shop} 10"), std::io::pipe().unwrap());
    Ran::of(net.command(&pay).stdout(nobody)).assert_error("standard output");
    assert_eq!(net.json(&pay)["sent_before"], true);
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
fn a_node_that_is_cut_off_takes_a_payment_to_a_key_but_none_to_a_register_that_it_has_missed() {
    let net = Network::start(&Plan { relays: true, ..plan(1, 1) });
    net.devnet.partition(&[&[0], &[1]]);
    let register = new_treasury(&net)["register"].take();
    block_on(net.until_cut_off(1));
    let hasty = format!("1 --wait none --timeout 1s --api {}", net.apis(&[1]));
    net.run(&format!("transfer {} {hasty}", register.as_str().unwrap()))
        .assert_error("nothing was sent");
    net.json(&format!("transfer {} {hasty}", user(1).address()));
}

/// The transfer of 10 coins that releases before 0.3.0 make for this name.
fn as_released(net: &Network, name: &str, to: Address) -> Transaction {
    let hash = Hash::of(&encode(&("marrowgate.transfer", likeness(name), 0u32)));
    let draw = u64::from_le_bytes(*hash.0.first_chunk().unwrap());
    net.sign_with_nonce(1 << 52 | draw >> 12, super::harness::pay(to, 10_000_000))
}

#[test]
fn a_name_pays_once_in_any_spelling_and_with_any_release() {
    let (net, shop) = (Network::start(&plan(1, 0)), user(1).address());
    let was_paid =
        |name| net.json(&format!("transfer {shop} 10 --id {name}"))["sent_before"].take();
    let released = |name| block_on(net.client.send(&as_released(&net, name, shop), FINAL, |_| {}));
    assert_eq!(["Straße", "STRASSE", "straße"].map(was_paid), [false, true, true]);
    assert!(released("strasse").is_err());
    for name in ["Maß", "rent"] {
        released(name).unwrap();
        assert_eq!(was_paid(name), true);
    }
    assert_eq!(net.coins(shop), 30);
}

#[test]
fn a_named_payment_is_the_transaction_that_earlier_releases_look_for() {
    let (net, shop) = (Network::start(&plan(1, 0)), user(1).address());
    for name in ["rent", "Straße", "2027 Q1", "Maß 2"] {
        let mut pay = net.command(&format!("transfer {shop} 10 --json --id"));
        let paid = Ran::success(pay.arg(name)).json();
        assert_eq!(paid["id"], json!(as_released(&net, name, shop).id()), "{name}");
    }
}

#[test]
fn a_name_in_another_spacing_is_neither_paid_nor_called_paid() {
    let (net, shop) = (Network::start(&plan(1, 0)), user(1).address());
    let pay = |name| Ran::of(net.command(&format!("transfer {shop} 10 --json --id")).arg(name));
    for (first, twin) in
        [("2027 Q1", "2027Q1"), ("2027Q2", "2027 q2"), ("1 23", "12 3"), ("Maß1", "MASS 1")]
    {
        assert_eq!(pay(first).json()["sent_before"], false);
        pay(twin).assert_error("only in its spaces");
        assert_eq!(pay(first).json()["sent_before"], true);
    }
    assert_eq!(net.coins(shop), 40);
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
    pay(10, "rent May").assert_error("too few coins");
    assert_eq!(pay(1, "rentMay").json()["sent_before"], false);
}

#[test]
fn a_transfer_that_was_not_waited_for_is_not_made_again_until_it_has_ended() {
    let (net, shop) = (cut_off_follower(), user(1).address());
    let pay = format!("transfer {shop} 10 --wait none");
    let id = net.json(&format!("{pay} --api {}", net.apis(&[1])))["id"].take();
    let again = net.run(&pay);
    again.assert_error(&format!("unresolved: transaction {}", id.as_str().unwrap()));
    again.assert_error("--id");
    net.devnet.heal();
    block_on(net.client(0).wait(id.as_str().unwrap().parse().unwrap(), FINAL, |_| {})).unwrap();
    net.json(&pay);
    net.json(&format!("transfer {shop} 10"));
    assert_eq!(net.coins(shop), 30);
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
