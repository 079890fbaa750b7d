//! Operators change a running chain with `marrowgate chain`, and everything that trusts the genesis
//! follows.

mod emergency;

use std::fs;
use std::path::Path;
use std::process::Stdio;

use marrowgate_devnet::Ports;
use marrowgate_node::{Home, Settings};
use marrowgate_types::Height;
use serde_json::Value;
use tempfile::TempDir;

use crate::program::{Ran, command};
use crate::support::{Running, block_on, client, json, refusal, trusting, until};

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

/// Nodes that are set up by the commands of the manual. Node `n` is called `n` and has the home `n`.
struct Operators {
    nodes: Vec<Option<Running>>,
    ports: Vec<u16>,
    hash: String,
    bank: String,
    keep_blocks: u64,
    dir: TempDir,
    _claims: Ports,
}

impl Operators {
    /// Starts a chain of so many `founders`, with homes for `others`.
    fn start(founders: usize, others: usize, block_time: &str) -> Self {
        Self::start_keeping(8, founders, others, block_time)
    }

    fn start_keeping(keep_blocks: u64, founders: usize, others: usize, block_time: &str) -> Self {
        let (dir, mut claims) = (tempfile::tempdir().unwrap(), Ports::default());
        let ports = claims.claim_many(None, 2 * (founders + others)).unwrap();
        for (node, port) in ports.iter().step_by(2).enumerate() {
            json(dir.path(), &format!("init --home {node} --advertise 127.0.0.1:{port}"));
        }
        let bank = text(&json(dir.path(), "key new bank.json")["address"]).to_owned();
        let cards: String = (0..founders).map(|node| format!(" {node}/card.json")).collect();
        let terms = format!("--block-time {block_time} --fee-account {bank} --fund {bank}=1000");
        let genesis = json(dir.path(), &format!("genesis assemble --name coop {terms}{cards}"));
        let (hash, nodes) = (text(&genesis["hash"]).into(), (0..founders + others).map(|_| None));
        let mut this =
            Self { nodes: nodes.collect(), ports, hash, bank, keep_blocks, dir, _claims: claims };
        (0..founders).for_each(|node| this.join(node, 0));
        this.pay(0);
        this
    }

    fn dir(&self) -> &Path {
        self.dir.path()
    }

    fn api(&self, node: usize) -> String {
        format!("http://127.0.0.1:{}", self.ports[2 * node + 1])
    }

    /// Starts a node from the genesis and one seed. It is no archive.
    fn join(&mut self, node: usize, seed: usize) {
        let is_changed = self.dir().join(format!("{seed}/committee")).try_exists().unwrap();
        let pin = if is_changed { trusting(&self.api(seed)) } else { String::new() };
        let (hash, seed, api) = (&self.hash, self.ports[2 * seed], self.ports[2 * node + 1]);
        let settings = format!(
            "--setting api.listen=127.0.0.1:{api} --setting chain.keep_blocks={} \
             --setting chain.checkpoint_blocks=8 --setting peers.listen=127.0.0.1:{} \
             --setting peers.admit_anyone=true",
            self.keep_blocks,
            self.ports[2 * node]
        );
        let options = format!("--home {node} --hash {hash} --seeds 127.0.0.1:{seed} {settings}");
        json(self.dir(), &format!("genesis join genesis.json {options}{pin}"));
        self.run(node, false);
    }

    fn run(&mut self, node: usize, has_trial_rules: bool) {
        let mut start = command(self.dir(), &format!("node --home {node}"));
        start.envs(has_trial_rules.then_some(("MARROWGATE_TRIAL_RULES", "1")));
        let log = fs::File::create(self.dir().join(format!("{node}.log"))).unwrap();
        let started = start.env("MARROWGATE_LOG", "info").stdout(Stdio::null()).stderr(log).spawn();
        self.nodes[node] = Some(Running(started.unwrap()));
    }

    fn stop(&mut self, node: usize) {
        self.nodes[node].take().unwrap().stop();
    }

    /// Changes the settings with which a node next starts.
    fn set(&self, node: usize, change: impl FnOnce(&mut Settings)) {
        let home = self.dir().join(node.to_string());
        let mut settings = Home::new(&home).settings().unwrap();
        change(&mut settings);
        fs::write(home.join("settings.toml"), toml::to_string(&settings).unwrap()).unwrap();
    }

    fn log(&self, node: usize) -> String {
        fs::read_to_string(self.dir().join(format!("{node}.log"))).unwrap_or_default()
    }

    /// The words that run `chain` with the key of producer `node`, through that node.
    fn chain(&self, node: usize, words: &str) -> String {
        format!("chain {words} --key {node}/key.json --api {}", self.api(node))
    }

    fn show(&self, node: usize) -> Value {
        json(self.dir(), &format!("chain show --api {}", self.api(node)))
    }

    /// Has the first of `producers` propose a change and all the others approve it.
    fn change(&self, producers: std::ops::Range<usize>, change: &str) {
        let mut last = json(self.dir(), &self.chain(producers.start, &format!("propose {change}")));
        for node in producers.skip(1) {
            last = json(
                self.dir(),
                &self.chain(node, &format!("approve {}", text(&last["proposal"]))),
            );
        }
        assert_eq!(last["state"], "in_effect", "{change}");
    }

    /// Makes a transfer final through `node`, and returns its fee.
    fn pay(&self, node: usize) -> u128 {
        let (api, to) = (self.api(node), marrowgate_types::Address([7; 32]));
        block_on(client(&api).status()).unwrap();
        text(&json(self.dir(), &format!("transfer {to} 1 --key bank.json --api {api}"))["fee"])
            .parse()
            .unwrap()
    }

    fn until_healthy(&self, node: usize) {
        until("healthy producers", || {
            let all = block_on(client(&self.api(node)).producers()).unwrap().producers;
            all.iter().all(|it| it.healthy).then_some(())
        });
    }
}

impl Drop for Operators {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in 0..self.nodes.len() {
                let log = self.log(node);
                let tail = log.lines().skip(log.lines().count().saturating_sub(25));
                eprintln!("--- node {node}\n{}", tail.collect::<Vec<_>>().join("\n"));
            }
        }
    }
}

#[test]
fn every_founder_is_replaced_and_a_trusted_committee_proves_everything() {
    let mut net = Operators::start(4, 5, "100ms");
    let height =
        |net: &Operators, node| block_on(client(&net.api(node)).status()).unwrap().final_height;
    until("a sealed segment", || (height(&net, 0) > Height(90)).then_some(()));
    for founder in 0..4 {
        let newcomer = founder + 4;
        net.join(newcomer, newcomer - 1);
        net.change(founder..newcomer, &format!("--add {newcomer}/card.json"));
        net.pay(newcomer);
        net.change(founder + 1..newcomer + 1, &format!("--remove {founder}"));
        net.pay(founder);
        assert_eq!(block_on(client(&net.api(founder)).status()).unwrap().producer, None);
        net.until_healthy(newcomer);
        net.stop(founder);
    }
    let shown = net.show(4);
    let names = shown["producers"].as_array().unwrap().iter().map(|it| text(&it["name"]));
    assert_eq!(names.collect::<Vec<_>>(), ["4", "5", "6", "7"]);
    assert!(
        refusal(
            net.dir(),
            &format!("chain propose --set unit_price=2 --key 0/key.json --api {}", net.api(4))
        )
        .contains("no seat")
    );

    // A newcomer comes back from its own disk, and another from an empty one.
    net.stop(4);
    net.run(4, false);
    net.stop(5);
    fs::remove_dir_all(net.dir().join("5/data")).unwrap();
    net.run(5, false);
    net.pay(5);
    net.until_healthy(6);

    let sealed_by_newcomers = Height(height(&net, 6).0.next_multiple_of(64) + 30);
    until("a further segment", || (height(&net, 6) > sealed_by_newcomers).then_some(()));
    net.join(8, 7);
    net.pay(8);
    let (api, bank) = (net.api(8), &net.bank);
    let (against, pin) = (format!("--genesis genesis.json --api {api}"), trusting(&net.api(6)));
    assert!(
        Ran::success(&mut command(net.dir(), &format!("status --api {api}")))
            .out
            .contains(&pin[13..])
    );
    for words in [&format!("balance {bank}"), "audit"] {
        assert!(refusal(net.dir(), &format!("{words} {against}")).contains("--committee HASH"));
    }
    let balance = json(net.dir(), &format!("balance {bank} {against}{pin}"));
    assert_eq!(balance["verified"], true, "{balance}");
    assert_eq!(block_on(client(&api).block(Height(1))).unwrap().height, Height(1));
    json(net.dir(), &format!("audit {against}{pin}"));

    let of_follower = json(net.dir(), "backup --home 8 fetched");
    assert_eq!(of_follower["unverified"], serde_json::json!([]), "newcomers' seals count");

    json(net.dir(), "backup --home 6 saved");
    json(net.dir(), "backup verify saved");
    net.stop(7);
    fs::remove_dir_all(net.dir().join("7/data")).unwrap();
    json(net.dir(), "restore --home 7 saved");
    net.run(7, false);
    net.pay(7);
    net.until_healthy(7);
}

#[test]
fn a_stolen_key_loses_its_seat_within_five_blocks_while_the_thief_uses_it() {
    let mut net = Operators::start(4, 1, "300ms");
    net.stop(3);
    fs::copy(net.dir().join("3/key.json"), net.dir().join("4/key.json")).unwrap();
    fs::remove_file(net.dir().join("4/card.json")).unwrap();
    net.join(4, 0);
    net.pay(4);
    net.until_healthy(0);

    let proposed = json(net.dir(), &net.chain(0, "propose --remove 3"));
    let approve = format!("approve {}", text(&proposed["proposal"]));
    json(net.dir(), &net.chain(1, &approve));
    let last = json(net.dir(), &net.chain(2, &approve));
    let status = format!("status {} --api {}", text(&last["id"]), net.api(2));
    let approved = json(net.dir(), &status)["height"].as_u64().unwrap();
    let first = net.show(2)["changes"][0]["first_height"].as_u64().unwrap();
    println!("the key was out {} blocks after the last approval", first - approved);
    assert!(first <= approved + 5);
    net.pay(4);
    assert_eq!(block_on(client(&net.api(4)).status()).unwrap().producer, None);
    let steal = format!("chain propose --remove 0 --key 4/key.json --api {}", net.api(0));
    assert!(refusal(net.dir(), &steal).contains("no seat"));
}

#[test]
fn prices_the_pace_and_the_steward_change_and_a_bad_change_is_refused() {
    let net = Operators::start(4, 1, "200ms");
    let refused = |node, words: &str| {
        let said = refusal(net.dir(), &net.chain(node, words));
        assert!(!said.contains("may still take effect"), "{said}");
        said
    };
    assert!(refused(0, "propose --set block_units=250").contains("steps can be due"));
    assert!(refused(0, "propose --set decimals=2").contains("fixed for the life"));
    assert!(refused(0, "propose --remove nobody").contains("no producer is called"));
    assert!(refused(0, "propose --add 1/card.json").contains("needs a new key"));
    assert!(refused(0, "propose --rules 8").contains("lacks rules 8"));

    let fee = net.pay(0);
    let ran =
        Ran::success(command(net.dir(), &net.chain(0, "propose --set unit_price=3")).arg("--json"));
    let approve = format!("approve {}", text(&ran.json()["proposal"]));
    json(net.dir(), &net.chain(1, "propose --remove 3"));
    let second = Ran::success(&mut command(net.dir(), &net.chain(1, &approve)));
    assert!(second.err.contains("takes back your approval to take the seat"), "{}", second.err);
    assert!(second.err.contains("fewer than four"), "{}", second.err);
    assert!(second.err.contains("change unit_price from 1 to 3"), "{}", second.err);
    assert!(second.out.contains("approved by 2 of the 3"), "{}", second.out);
    assert_eq!(net.pay(0), fee, "two of four change nothing");
    assert_eq!(json(net.dir(), &net.chain(2, &approve))["state"], "in_effect");
    assert_eq!(net.pay(2), 3 * fee);

    let steward = marrowgate_types::Address([9; 32]);
    net.change(0..3, &format!("--steward {steward}"));
    net.change(1..4, "--profile fast");
    let shown = net.show(3);
    assert_eq!((text(&shown["steward"]), &shown["epoch"]), (&*steward.to_string(), &3.into()));
    assert_eq!(
        (&shown["params"]["block_time_ms"], text(&shown["params"]["unit_price"])),
        (&300.into(), "3")
    );

    // Its node has never been started.
    let absent = json(net.dir(), &net.chain(0, "propose --add 4/card.json"));
    assert!(
        refused(1, &format!("approve {}", text(&absent["proposal"])))
            .contains("has not said that it is ready")
    );
    json(
        net.dir(),
        &format!("audit --genesis genesis.json --api {}{}", net.api(1), trusting(&net.api(1))),
    );
}

#[cfg(debug_assertions)]
#[test]
fn new_rules_start_once_enough_producers_have_them_and_a_node_that_lacks_them_stops() {
    let mut net = Operators::start(4, 0, "100ms");
    let upgrade = |net: &mut Operators, node| {
        net.stop(node);
        net.run(node, true);
        net.pay(node);
    };
    upgrade(&mut net, 0);
    upgrade(&mut net, 1);
    let mut propose = command(net.dir(), &net.chain(0, "propose --rules 8 --json"));
    let proposed = Ran::success(propose.env("MARROWGATE_TRIAL_RULES", "1")).json();
    let approve = format!("approve {}", text(&proposed["proposal"]));
    json(net.dir(), &net.chain(1, &approve));
    assert_eq!(json(net.dir(), &net.chain(2, &approve))["state"], "waiting_for_nodes");
    assert_eq!(net.show(0)["rules"], 7);

    upgrade(&mut net, 2);
    until("the new rules", || (net.show(0)["rules"] == 8).then_some(()));
    let exit = until("the stop", || net.nodes[3].as_mut().unwrap().0.try_wait().unwrap());
    assert_eq!(exit.code(), Some(78));
    let release = format!("install release \"{}\"", env!("CARGO_PKG_VERSION"));
    assert!(net.log(3).contains("rules 8") && net.log(3).contains(&release));

    net.run(3, true);
    net.pay(3);
    net.until_healthy(3);
    json(net.dir(), &format!("audit --genesis genesis.json --api {}", net.api(3)));
}

#[test]
fn the_last_long_slot_before_a_shorter_block_time_is_not_taken_for_a_stop() {
    let net = Operators::start(1, 0, "5s");
    net.change(0..1, "--set block_time_ms=100");
    let status = || block_on(client(&net.api(0)).status()).unwrap();
    let last = status().confirmed_height;
    until("the next block", || {
        let status = status();
        assert_eq!(status.reason, None);
        (status.confirmed_height > last).then_some(())
    });
}

#[test]
fn the_fee_accounts_history_adds_up_when_a_call_outlasts_a_price() {
    let mut net = Operators::start(1, 0, "100ms");
    net.stop(0);
    net.set(0, |it| (it.chain.keep_blocks, it.chain.archive) = (None, Some(true)));
    net.run(0, false);
    let code = wat::parse_str(r#"(module (func (export "spin") (loop (br 0))))"#).unwrap();
    fs::write(net.dir().join("spin.wasm"), code).unwrap();
    let run =
        |words: &str| json(net.dir(), &format!("{words} --key bank.json --api {}", net.api(0)));
    let contract = run("contract deploy spin.wasm");

    for price in [5, 2] {
        let options = "--max-units 50000000 --wait none";
        let call = run(&format!("contract call {} spin {options}", text(&contract["contract"])));
        let id = text(&call["id"]);
        until("a lock", || (run(&format!("status {id}"))["status"] == "running").then_some(()));
        net.change(0..1, &format!("--set unit_price={price}"));
        run(&format!("cancel {id}"));

        let history = run("history");
        let entries = history["entries"].as_array().unwrap().iter();
        let sum: i128 = entries.map(|it| text(&it["amount"]).parse::<i128>().unwrap()).sum();
        assert_eq!(sum.to_string(), text(&run("balance")["balance"]), "at a price of {price}");
    }
}

#[test]
fn a_newcomer_that_is_seated_while_down_finds_the_others_through_a_follower() {
    let mut net = Operators::start(4, 2, "200ms");
    net.join(4, 0);
    net.pay(4);
    net.join(5, 4);
    let proposed = json(net.dir(), &net.chain(0, "propose --add 5/card.json"));
    let approve = format!("approve {}", text(&proposed["proposal"]));
    json(net.dir(), &net.chain(1, &approve));
    net.stop(5);
    // It must manage with its seed alone.
    _ = fs::remove_file(net.dir().join("5/data/addresses.json"));
    assert_eq!(json(net.dir(), &net.chain(2, &approve))["state"], "in_effect");
    net.run(5, false);
    net.pay(5);
    net.until_healthy(0);
}
