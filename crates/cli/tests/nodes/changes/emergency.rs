//! Operators restart a chain that has lost too many producers, by the steps of the manual.

use std::fs;
use std::ops::Range;
use std::time::{Duration, Instant};

use marrowgate_client::api::Status;
use marrowgate_types::{Hash, Height};
use serde_json::Value;

use super::{Operators, text};
use crate::program::{Ran, command};
use crate::support::{Running, block_on, client, json, refusal, until};

impl Operators {
    fn status(&self, node: usize) -> Status {
        block_on(client(&self.api(node)).status()).unwrap()
    }

    fn printed(&self, words: &str) -> String {
        Ran::success(&mut command(self.dir(), words)).out
    }

    fn until_finality_stalls(&self, node: usize) -> Status {
        let lags = |it: &Status| it.confirmed_height.0 > it.final_height.0 + 6;
        until("finality stalls", || Some(self.status(node)).filter(lags))
    }

    /// Stops the `producers`, and returns the names of their cards.
    fn cards(&mut self, producers: Range<usize>) -> String {
        let mut card = |node: usize| {
            self.nodes[node].take().into_iter().for_each(Running::stop);
            json(self.dir(), &format!("chain restart card --home {node} --out {node}.card"));
            format!(" {node}.card")
        };
        producers.map(&mut card).collect()
    }

    /// Has the `producers` restart the chain with those `options`, and starts them again.
    fn restart(&mut self, producers: Range<usize>, options: &str) -> Value {
        let cards = self.cards(producers.clone());
        let made = json(
            self.dir(),
            &format!("chain restart assemble --home 0 --out restart {options}{cards}"),
        );
        producers.for_each(|node| self.join_restart(node, &made));
        made
    }

    fn join_restart(&mut self, node: usize, restart: &Value) {
        self.nodes[node].take().into_iter().for_each(Running::stop);
        let hash = text(&restart["hash"]);
        json(self.dir(), &format!("chain restart join --home {node} --hash {hash} restart"));
        self.run(node, false);
    }

    fn until_told_of_a_restart(&self, node: usize) {
        until("the log", || self.log(node).contains("is on another timeline").then_some(()));
        assert!(self.log(node).contains("chain restart join"));
        until("its doubt", || (!self.status(node).ready || self.status(node).stale).then_some(()));
        assert!(self.status(node).timeline.is_first());
    }
}

#[test]
fn four_of_seven_restart_in_mid_payout_and_everything_that_joins_it_follows() {
    let mut net = Operators::start(7, 2, "200ms");
    // The import looks its transactions up by id, at times later than 8 blocks. This lasts until the restart.
    net.stop(0);
    net.set(0, |it| it.chain.keep_blocks = Some(10_000));
    net.run(0, false);
    net.pay(0);
    net.set(0, |it| it.chain.keep_blocks = Some(8));
    let rows: String = (0..100_000).map(|row| format!("m{row},{}\n", 1 + row % 100)).collect();
    fs::write(net.dir().join("sheet.csv"), format!("member,shares\n{rows}")).unwrap();
    let as_bank = format!("--key bank.json --api {}", net.api(0));
    let totals = "--members 100000 --total-shares 5050000";
    let created = json(net.dir(), &format!("treasury create sheet.csv {totals} {as_bank}"));
    let treasury = text(&created["treasury"]);
    json(net.dir(), &format!("transfer {treasury} 500 {as_bank}"));
    net.join(7, 0);
    let dividend = format!("treasury dividend {treasury} 400 --id q1 {as_bank}");
    json(net.dir(), &format!("{dividend} --wait none"));
    let is_paying = |net: &Operators| {
        !block_on(client(&net.api(0)).computations()).unwrap().computations.is_empty()
    };
    until("the payout", || is_paying(&net).then_some(()));

    (4..7).for_each(|node| net.nodes[node] = None);
    let kept = net.until_finality_stalls(0).confirmed.unwrap();
    let advice = net.printed(&format!("producers --api {}", net.api(0)));
    assert!(advice.contains("of 2, and of 3 with a restart of the chain"), "{advice}");
    assert!(advice.contains("`marrowgate chain restart`"), "{advice}");
    let restart = net.restart(0..4, "--without 4 --without 5 --without 6");
    assert_eq!(restart["lossless"], true);
    let hash = text(&restart["committee"]);
    let accepted = Instant::now();
    until("finality", || (net.status(3).final_height > kept.height).then_some(()));
    println!("blocks were final {:?} after the last acceptance", accepted.elapsed());
    assert!(accepted.elapsed() < Duration::from_secs(30));
    assert!(is_paying(&net), "the payout ended before the restart");
    assert_eq!(block_on(client(&net.api(1)).block(kept.height)).unwrap().hash, kept.hash);

    // A follower, a producer that comes back after all, and an empty node follow only when told to.
    net.run(6, false);
    net.join(8, 1);
    for node in 6..9 {
        net.until_told_of_a_restart(node);
        net.join_restart(node, &restart);
        net.pay(node);
        assert_eq!(net.status(node).producer, None);
    }
    assert_eq!(block_on(client(&net.api(8)).block(Height(1))).unwrap().height, Height(1));
    json(net.dir(), &dividend);
    let against = format!("--genesis genesis.json --api {}", net.api(8));
    let [balance, audit] = [&format!("balance {treasury}"), "audit"].map(|words| {
        let said = refusal(net.dir(), &format!("{words} {against}"));
        assert!(said.contains("restart in epoch 1"), "{said}");
        json(net.dir(), &format!("{words} {against} --committee {hash}"))
    });
    assert_eq!(balance["verified"], true);
    assert_eq!(audit["dividends"][0]["each_paid_once"], true, "{audit}");
    json(net.dir(), "backup --home 8 saved");
    assert_eq!(json(net.dir(), "backup verify saved")["final_quorum"], 3);
    net.change(0..3, "--add 7/card.json");
}

#[test]
fn a_card_binds_nobody_and_a_start_voids_it() {
    let mut net = Operators::start(4, 0, "200ms");
    net.stop(0);
    let card = |out| format!("chain restart card --home 0 --out {out}");
    assert!(refusal(net.dir(), &card("0/key.json")).contains("another name"));
    assert!(refusal(net.dir(), &card("0/timeline")).contains("another name"));
    assert!(refusal(net.dir(), &card("nodir/0.card")).contains("nodir/0.card"));
    assert_eq!(json(net.dir(), &card("again.card"))["sound"], true);
    let cards = net.cards(0..4);
    let read = |file| fs::read(net.dir().join(file)).unwrap();
    assert_eq!(read("again.card"), read("0.card"));
    let made = json(net.dir(), &format!("chain restart assemble --home 0 --out restart{cards}"));

    (0..4).for_each(|node| net.run(node, false));
    net.pay(0);
    net.stop(0);
    let join = format!("chain restart join --home 0 --hash {} restart", text(&made["hash"]));
    assert!(refusal(net.dir(), &join).contains("declares no loss"));
    fs::rename(net.dir().join("0/data"), net.dir().join("aside")).unwrap();
    assert_eq!(json(net.dir(), &join)["votes"], false);
    let kept = json(net.dir(), "backup verify --partial --genesis genesis.json aside");
    assert!(kept["final_height"].as_u64() > made["height"].as_u64(), "{kept}");
}

#[test]
fn a_backup_from_before_two_of_five_left_says_so_and_a_restart_carries_it_on() {
    let mut net = Operators::start(5, 0, "200ms");
    json(net.dir(), "backup --home 0 saved");
    net.change(0..4, "--remove 4");
    net.change(0..3, "--remove 3");
    (0..5).for_each(|node| net.stop(node));
    let warning = "never final unless 4 of them still have their keys";
    assert!(net.printed("backup verify saved").contains(warning));
    let refused =
        |net: &Operators, words: &str| refusal(net.dir(), &format!("chain restart {words}"));
    for node in 0..3 {
        fs::remove_dir_all(net.dir().join(format!("{node}/data"))).unwrap();
        let restored = net.printed(&format!("restore --home {node} saved"));
        assert!(restored.contains(warning) && restored.contains("chain restart`"), "{restored}");
    }
    net.run(0, false);
    until("the reason", || net.log(0).contains("chain restart card").then_some(()));
    assert!(refused(&net, "card --home 0 --out 0.card").contains("stop it first"));

    let cards = net.cards(0..3);
    let mut damaged = fs::read(net.dir().join("2.card")).unwrap();
    *damaged.last_mut().unwrap() ^= 1;
    fs::write(net.dir().join("damaged"), damaged).unwrap();
    let (other, assemble) = (Hash([7; 32]), "assemble --home 0 --out restart");
    let right = format!("{assemble} --without 3 --without 4");
    json(net.dir(), &format!("chain restart {right} --may-lose-blocks{cards}"));
    for (words, reason) in [
        (format!("{assemble} --may-lose-blocks{cards}"), "--without"),
        (format!("{right}{cards}"), "--may-lose-blocks"),
        (format!("{assemble} --without nobody{cards}"), "no producer is called"),
        (format!("{right} --may-lose-blocks 0.card 1.card 1.card"), "Get more cards"),
        (format!("{right} --may-lose-blocks 0.card 1.card damaged"), "damaged"),
        (format!("join --home 0 --hash {other} restart"), "Compare it"),
        (format!("join --home 0 --hash {other}"), "name its file"),
        ("plan --home 0 --without 3 4".into(), "chain restart card"),
        (format!("accept --home 0 --hash {other} 0.card"), "chain restart card"),
    ] {
        let said = refused(&net, &words);
        assert!(said.contains(reason), "{words}: {said}");
    }
    net.restart(0..3, "--without 3 --without 4 --may-lose-blocks");
    net.pay(0);
}

#[test]
fn one_continuous_backup_spans_a_change_a_crash_a_state_sync_and_an_emergency_restart() {
    const SENDER: usize = 5;
    let mut net = Operators::start_keeping(10_000, 4, 2, "100ms");
    net.join(SENDER, 0);
    net.set(SENDER, |it| (it.backup.to, it.backup.state_blocks) = (Some("../saved".into()), 16));
    net.nodes[SENDER] = None;
    net.run(SENDER, false);
    let pay_and_back_up = |net: &Operators| {
        net.pay(0);
        let (paid, sender) = (net.status(0).final_height.0, net.api(SENDER));
        until("the backup", || {
            let metrics = block_on(client(&sender).metrics()).unwrap();
            let saved = metrics.lines().find_map(|it| it.strip_prefix("marrowgate_backup_height "));
            (saved?.parse::<u64>().unwrap() >= paid).then_some(paid)
        })
    };
    pay_and_back_up(&net);

    net.join(4, 0);
    net.change(0..4, "--add 4/card.json");
    net.nodes[SENDER] = None;
    net.run(SENDER, false);
    let saved = pay_and_back_up(&net);

    net.nodes[SENDER] = None;
    fs::remove_dir_all(net.dir().join("5/data")).unwrap();
    let skipped = Height(saved.max(64) + 24);
    until("blocks to skip", || (net.status(0).final_height > skipped).then_some(()));
    net.run(SENDER, false);
    pay_and_back_up(&net);
    assert!(net.log(SENDER).contains("fetched a final state"));

    (3..5).for_each(|node| net.nodes[node] = None);
    net.until_finality_stalls(0);
    let restart = net.restart(0..3, "--without 3 --without 4");
    net.until_told_of_a_restart(SENDER);
    net.join_restart(SENDER, &restart);
    let saved = pay_and_back_up(&net);

    net.nodes.fill_with(|| None);
    assert_eq!(json(net.dir(), "backup verify saved")["producers"].as_array().unwrap().len(), 3);
    for node in 0..3 {
        fs::remove_dir_all(net.dir().join(format!("{node}/data"))).unwrap();
        let restored = json(net.dir(), &format!("restore --home {node} saved"));
        assert!(restored["final_height"].as_u64() >= Some(saved), "{restored}");
        assert_eq!(restored["unverified"], serde_json::json!([]));
    }
    let restart = net.restart(0..3, "--may-lose-blocks");
    let hash = text(&restart["committee"]);
    net.pay(1);
    let against = format!("--genesis genesis.json --committee {hash} --api {}", net.api(1));
    assert_eq!(json(net.dir(), &format!("audit {against}"))["complete"], true);
    let paid =
        json(net.dir(), &format!("balance {} {against}", marrowgate_types::Address([7; 32])));
    assert_eq!(paid["balance"], "6000000");
}
