//! Operators restart a chain that has lost too many producers, by the steps of the manual.

use std::fs;
use std::ops::Range;
use std::time::{Duration, Instant};

use marrowgate_client::api::Status;
use marrowgate_types::{Hash, Height};

use super::{Operators, text};
use crate::program::{Ran, command};
use crate::support::{block_on, client, json, refusal, until};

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

    /// Stops the `signers` and has them sign a restart. Returns its hash and their files.
    fn sign_restart(&mut self, signers: Range<usize>, without: &str) -> (String, String) {
        signers.clone().for_each(|node| self.stop(node));
        let terms = |node| format!("--home {node} --without {without}");
        let plan = json(self.dir(), &format!("chain restart plan {}", terms(signers.start)));
        let hash = text(&plan["hash"]);
        let sign = |node| {
            let terms = terms(node);
            json(
                self.dir(),
                &format!("chain restart sign {terms} --hash {hash} --out {node}.pledge"),
            );
            format!(" {node}.pledge")
        };
        (hash.into(), signers.map(sign).collect())
    }

    fn accept(&mut self, node: usize, hash: &str, files: &str) {
        json(self.dir(), &format!("chain restart accept --home {node} --hash {hash}{files}"));
        self.run(node, false);
    }

    fn until_stopped_for_a_restart(&mut self, node: usize) {
        let exit = until("the stop", || self.nodes[node].as_mut().unwrap().0.try_wait().unwrap());
        assert_eq!(exit.code(), Some(78));
        assert!(self.log(node).contains("chain restart accept"));
    }
}

#[test]
fn four_of_seven_restart_in_mid_payout_and_everything_that_accepts_it_follows() {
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
    assert!(advice.contains("of 2, and of 3 with an emergency restart"), "{advice}");
    assert!(advice.contains("`marrowgate chain restart`"), "{advice}");
    let (hash, files) = &net.sign_restart(0..4, "4 5 6");
    (0..4).for_each(|node| net.accept(node, hash, files));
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
        net.until_stopped_for_a_restart(node);
        net.accept(node, hash, "");
        net.pay(node);
        assert_eq!(net.status(node).producer, None);
    }
    assert_eq!(block_on(client(&net.api(8)).block(Height(1))).unwrap().height, Height(1));
    json(net.dir(), &dividend);
    let against = format!("--genesis genesis.json --api {}", net.api(8));
    let [balance, audit] = [&format!("balance {treasury}"), "audit"].map(|words| {
        let said = refusal(net.dir(), &format!("{words} {against}"));
        assert!(said.contains("emergency restart"), "{said}");
        json(net.dir(), &format!("{words} {against} --committee {hash}"))
    });
    assert_eq!(balance["verified"], true);
    assert_eq!(audit["dividends"][0]["each_paid_once"], true, "{audit}");
    json(net.dir(), "backup --home 8 saved");
    assert_eq!(json(net.dir(), "backup verify saved")["final_quorum"], 3);
    net.change(0..3, "--add 7/card.json");
}

#[test]
fn a_pledge_that_cannot_be_written_binds_nobody_and_plan_says_who_has_signed() {
    let mut net = Operators::start(5, 0, "200ms");
    net.pay(0);
    (3..5).for_each(|node| net.stop(node));
    net.until_finality_stalls(0);
    net.stop(0);
    let plan = "chain restart plan --home 0 --without 3 4";
    let planned = json(net.dir(), plan);
    let hash = text(&planned["hash"]);
    let sign = |out| format!("chain restart sign --home 0 --without 3 4 --hash {hash} --out {out}");

    assert!(refusal(net.dir(), &sign("0/restarts")).contains("another name"));
    let said = refusal(net.dir(), &sign("nodir/0.pledge"));
    assert!(!net.dir().join("0/restarts").try_exists().unwrap(), "the producer is bound");
    assert!(said.contains("nothing was signed") && said.contains("nodir/0.pledge"), "{said}");
    assert_eq!(json(net.dir(), plan)["signed"], false);
    assert!(net.printed(plan).contains("nothing. Sign only once"));

    json(net.dir(), &sign("0.pledge"));
    assert_eq!(json(net.dir(), plan)["signed"], true);
    let said = net.printed(plan);
    assert!(said.contains("votes no more") && !said.contains("nothing"), "{said}");
    json(net.dir(), &sign("again.pledge"));
    let read = |file| fs::read(net.dir().join(file)).unwrap();
    assert_eq!(read("again.pledge"), read("0.pledge"));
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
        assert!(
            restored.contains(warning) && restored.contains("chain restart` if 3"),
            "{restored}"
        );
        assert!(refused(&net, &format!("plan --home {node} --without 3 4")).contains("restored"));
        net.run_with(node, "--trust-disk", false);
    }
    (0..3).for_each(|node| _ = net.until_finality_stalls(node));
    assert!(refused(&net, "plan --home 0 --without 3 4").contains("stop it first"));

    let (hash, files) = &net.sign_restart(0..3, "3 4");
    let mut damaged = fs::read(net.dir().join("2.pledge")).unwrap();
    *damaged.last_mut().unwrap() ^= 1;
    fs::write(net.dir().join("damaged"), damaged).unwrap();
    let other = Hash([7; 32]);
    for (words, reason) in [
        ("plan --home 0 --without 2 3 4".to_owned(), "needs a majority"),
        ("plan --home 0 --without 0 4".into(), "keeps its seat"),
        ("plan --home 0 --without nobody".into(), "no producer is called"),
        ("plan --home 0 --without 2 4".into(), "no second one"),
        (format!("sign --home 0 --without 3 4 --hash {other} --out x"), "another hash"),
        (format!("accept --home 0 --hash {other}{files}"), "another restart"),
        (format!("accept --home 0 --hash {hash} 0.pledge 1.pledge 1.pledge"), "majority of 3"),
        (format!("accept --home 0 --hash {hash} 0.pledge 1.pledge damaged"), "is damaged"),
    ] {
        let said = refused(&net, &words);
        assert!(said.contains(reason), "{words}: {said}");
    }
    net.run(0, false);
    until("the reason", || net.log(0).contains("has signed an emergency restart").then_some(()));
    assert!(!net.status(0).ready);
    net.stop(0);
    (0..3).for_each(|node| net.accept(node, hash, files));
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
    let (hash, files) = &net.sign_restart(0..3, "3 4");
    (0..3).for_each(|node| net.accept(node, hash, files));
    net.until_stopped_for_a_restart(SENDER);
    net.accept(SENDER, hash, "");
    let saved = pay_and_back_up(&net);

    net.nodes.fill_with(|| None);
    assert_eq!(json(net.dir(), "backup verify saved")["producers"].as_array().unwrap().len(), 3);
    for node in 0..3 {
        fs::remove_dir_all(net.dir().join(format!("{node}/data"))).unwrap();
        let restored = json(net.dir(), &format!("restore --home {node} saved"));
        assert!(restored["final_height"].as_u64() >= Some(saved), "{restored}");
        assert_eq!(restored["unverified"], serde_json::json!([]));
        net.run_with(node, "--trust-disk", false);
    }
    net.pay(1);
    let against = format!("--genesis genesis.json --committee {hash} --api {}", net.api(1));
    assert_eq!(json(net.dir(), &format!("audit {against}"))["complete"], true);
    let paid =
        json(net.dir(), &format!("balance {} {against}", marrowgate_types::Address([7; 32])));
    assert_eq!(paid["balance"], "6000000");
}
