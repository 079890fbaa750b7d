//! Four producers of each released format, killed in mid-payout, carry on under this release.
//!
//! `tests/make-four-producers` made the folders. Three withdrawals wait behind the payout, two ballots
//! are open and a dividend has one approval of two. Node 3 stopped some blocks before the others, and
//! nodes 0 and 1 are locked on a confirmed block that is not final. `tests/move-four-producers` carried
//! the folder of format 1 on into format 2, and that one into format 3. The folder of format 3 also
//! holds a backup, which node 0 made while it ran, some steps before it was killed.

use std::fs;
use std::path::Path;

use marrowgate_client::Wait;
use marrowgate_client::api::TxStatus;
use marrowgate_devnet::Devnet;
use marrowgate_types::{Address, Amount, Height, TxId};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::old_data::{flip_every_record, open_copy, read_json, start_changed_copy, start_copy};
use crate::program::{Ran, command};
use crate::support::{self, PATIENCE, block_on, client, until};

const DATA: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data");
const COIN: u128 = 1_000_000;
/// The dividend that was paid, the one that was running, and the one that was proposed.
const DIVIDENDS: [u128; 3] = [1_234_567_891, 777_000_001, 55_500_000];

#[derive(Deserialize)]
struct Story {
    treasury: Address,
    payee: Address,
    payout: TxId,
    pending: String,
    waiting: Vec<TxId>,
    locked: Value,
}

struct Row {
    address: Address,
    shares: u128,
}

fn sheet(dir: &Path) -> Vec<Row> {
    let text = fs::read_to_string(dir.join("sheet.csv")).unwrap();
    let row = |line: &str| {
        let cells: Vec<_> = line.split(',').collect();
        Row { address: cells[1].parse().unwrap(), shares: cells[2].parse().unwrap() }
    };
    text.lines().skip(1).map(row).collect()
}

/// Later releases may add fields, but must not change or drop one.
#[track_caller]
fn assert_keeps(old: &Value, new: &Value) {
    match (old, new) {
        (Value::Object(old), Value::Object(_)) => {
            old.iter().for_each(|(name, value)| assert_keeps(value, &new[name]));
        }
        (Value::Array(old), Value::Array(new)) if old.len() == new.len() => {
            old.iter().zip(new).for_each(|(old, new)| assert_keeps(old, new));
        }
        _ => assert_eq!(old, new),
    }
}

/// The blocks that the old release served, with the one that its producers were locked on.
fn old_blocks(dir: &Path) -> Vec<Value> {
    let mut blocks: Vec<Value> = read_json(&dir.join("blocks.json"));
    blocks.push(read_json::<Story>(&dir.join("story.json")).locked);
    blocks
}

fn assert_the_past_is_served(devnet: &Devnet, dir: &Path, blocks: &[Value], top: Height) {
    let story: Story = read_json(&dir.join("story.json"));
    let statuses: Vec<Value> = read_json(&dir.join("statuses.json"));
    let mut tops = Vec::new();
    for node in devnet.nodes() {
        until("finality", || node.status().filter(|it| it.final_height >= top));
        let client = client(node.api());
        block_on(async {
            for old in blocks {
                let height = Height(old["height"].as_u64().unwrap());
                assert_keeps(old, &json!(client.block(height).await.unwrap()));
            }
            for old in &statuses {
                let id = old["id"].as_str().unwrap().parse().unwrap();
                let mut new = json!(client.transaction(id).await.unwrap().unwrap());
                // These describe the reply, and not the transaction.
                for field in ["height", "age_ms", "stale"] {
                    new[field] = old[field].clone();
                }
                assert_keeps(old, &new);
            }
            tops.push(client.block(top).await.unwrap().state_root);
        });
        let export = format!("treasury export {} --id q1 --api {}", story.treasury, node.api());
        let export = Ran::success(&mut command(dir, &export)).out;
        assert_eq!(export, fs::read_to_string(dir.join("q1.csv")).unwrap());
    }
    assert!(tops.iter().all(|root| *root == tops[0]));
}

/// Starts the four homes of a folder as if they were the originals. None of their blocks may be lost.
fn upgrade(folder: &str) {
    let (scratch, devnet) = start_copy(&format!("{DATA}/{folder}"));
    carry_on(&devnet, scratch.path(), &old_blocks(scratch.path()));
}

#[test]
fn four_producers_with_different_tails_end_their_work_exactly_and_serve_their_past() {
    upgrade("format-1-four-producers");
}

#[test]
fn so_do_four_of_format_1_with_a_flipped_bit_in_every_record_of_each() {
    let (scratch, devnet) = start_changed_copy(&format!("{DATA}/format-1-four-producers"), |dir| {
        (0..4).for_each(|node| flip_every_record(&dir.join(format!("node{node}"))));
    });
    carry_on(&devnet, scratch.path(), &old_blocks(scratch.path()));
}

#[test]
fn so_do_four_of_format_2() {
    upgrade("format-2-four-producers");
}

#[test]
fn so_do_four_of_format_3() {
    upgrade("format-3-four-producers");
}

#[test]
fn so_do_four_whose_payout_is_frozen_across_both_moves() {
    upgrade("format-2-moved");
}

#[test]
fn so_do_four_whose_payout_has_run_under_every_release() {
    upgrade("format-3-moved");
}

/// Runs a command on backups that have no manifest. It says that only if they have no other flaw.
fn run_without_manifest(dir: &Path, words: &str) {
    assert!(support::refusal(dir, words).contains("There are sound blocks up to"));
    support::json(dir, &format!("{words} --partial"));
}

#[test]
fn so_do_four_that_have_lost_every_disk_and_restore_one_backup_of_format_3() {
    let (scratch, devnet) = open_copy(&format!("{DATA}/format-3-four-producers"));
    let dir = scratch.path();
    devnet.nodes().iter().for_each(|node| fs::remove_dir_all(node.home().join("data")).unwrap());
    // Another copy may be running at the saved addresses, with the same keys.
    fs::remove_file(dir.join("backup/addresses.json")).unwrap();
    run_without_manifest(dir, "backup verify backup --genesis genesis.json");
    run_without_manifest(dir, "restore --home node0 backup");
    support::restart_chain(dir, devnet.nodes());
    devnet.wait_ready(PATIENCE).unwrap();

    let backup: Value = read_json(&dir.join("backup.json"));
    let saved = backup["final_height"].as_u64().unwrap() as usize;
    carry_on(&devnet, dir, &old_blocks(dir)[..saved]);
}

#[test]
fn so_do_four_that_restore_the_copies_which_formats_1_and_2_called_backups() {
    for format in [1, 2] {
        let (scratch, devnet) = open_copy(&format!("{DATA}/format-{format}-four-producers"));
        let dir = scratch.path();
        for (at, node) in devnet.nodes().iter().enumerate() {
            fs::remove_file(node.home().join("data/addresses.json")).ok();
            fs::rename(node.home().join("data"), dir.join(format!("copy{at}"))).unwrap();
        }
        for at in 0..4 {
            run_without_manifest(dir, &format!("restore --home node{at} copy0 copy1 copy2 copy3"));
        }
        support::restart_chain(dir, devnet.nodes());
        devnet.wait_ready(PATIENCE).unwrap();
        // A restore takes only final blocks from a backup, so the locked one may be made anew.
        let final_blocks: Vec<Value> = read_json(&dir.join("blocks.json"));
        carry_on(&devnet, dir, &final_blocks);
    }
}

/// Takes each action that the old release lacked. The three contracts work side by side, to save time.
/// Returns the amounts of its payouts.
fn use_the_new_features(
    run: &(impl Fn(&str, &str) -> Value + Sync),
    dir: &Path,
    api: &str,
    treasury: Address,
) -> Vec<u128> {
    let run = |key, verb: &str, rest: &str| run(key, &format!("treasury {verb} {treasury} {rest}"));
    let decide =
        |verb, rest: &str| ["key", "bob"].map(|officer| run(officer, verb, rest))[1].take();
    let id = run("m2", "statement", "")["member"].take();
    let row = format!("member,amount,candidate,name,iban\n{id},2,Ada,Ada,DE89370400440532013000\n");
    fs::write(dir.join("one.csv"), row).unwrap();
    fs::write(dir.join("day.csv"), "member,shares\njoiner,1\n").unwrap();
    decide("bank offer", "--currency EUR");
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let slate = "--candidates one.csv --candidate-column candidate --candidate-count 1";
            decide("ballot open", &format!("--id board Whom? {slate} --one-member-one-vote"));
            run("m3", "ballot vote", "--id board Ada");
            decide("ballot close", "--id board");
            assert_eq!(run("bob", "ballot tally", "--id board")["chosen"], json!(["Ada"]));
        });
        scope.spawn(|| {
            decide("ballot open", "--id slip Whom? --quorum 10%");
            assert_eq!(decide("ballot withdraw", "--id slip")["stage"], "withdrawn");
        });
        scope.spawn(|| {
            decide("ballot open", "--id quorate Whom? --quorum 10%");
            run("m3", "ballot vote", "--id quorate --abstain");
            let withdraw = format!("treasury ballot withdraw {treasury} --id quorate");
            let refusal = support::refusal(dir, &format!("{withdraw} --key key.json --api {api}"));
            assert!(refusal.contains("members have voted"), "{refusal}");
        });
        scope.spawn(|| {
            let list = "one.csv --id refund --rows 1 --total 2 --ignore-column iban";
            assert_eq!(decide("pay", list)["paid"], "2000000");
            let unpaid = run("key", "pay", &list.replace("refund", "spare"))["proposal"].take();
            run("key", "revoke", unpaid.as_str().unwrap());
            run("key", "discard", "--id spare");
        });
        scope.spawn(|| {
            let shown = run("key", "show", "");
            let members = shown["members"].as_u64().unwrap() + 1;
            let shares = shown["total_shares"].as_str().unwrap().parse::<u64>().unwrap() + 1;
            let changes = format!("day.csv --changes --members {members} --total-shares {shares}");
            assert_eq!(decide("import", &changes)["decision"], "done");
            let registrar = support::json(dir, "key show m3.json")["address"].take();
            let registrar = registrar.as_str().unwrap();
            decide(
                "appoint",
                &format!("{registrar} --registrar --changes-a-day 1 --shares-a-day 1"),
            );
            let transfer = format!("joiner {} 1 --id form", id.as_str().unwrap());
            assert_eq!(run("m3", "move-shares", &transfer)["decision"], "done");
            assert_eq!(decide("dismiss", registrar)["decision"], "done");
        });
        for coins in ["0.5", "0.25"] {
            run("m2", "cash-out", coins);
        }
        let asked = run("m2", "statement", "")["cash_outs"].take();
        let [first, second] = [0, 1].map(|at| asked[at]["reference"].as_str().unwrap());
        assert_eq!(run("m2", "cash-out", &format!("--cancel {second}"))["credited"], "250000");
        let payer = "--payer Us --iban DE89370400440532013000";
        let export =
            |rest: &str| run("bob", "bank export", &format!("one.csv --id r {payer} {rest}"));
        let code = export("--dry-run")["new_payees"]["code"].take();
        assert_eq!(
            export(&format!("--out r.xml --new-payees {}", code.as_str().unwrap()))["total"],
            "500000"
        );
        scope.spawn(|| assert_eq!(decide("bank stop", "")["decision"], "done"));
        assert_eq!(decide("bank return", &format!("{first} --id back"))["paid"], "500000");
    });
    let terms = "4000 --id q4 --round-to 0.01 --minimum 0.02 --withhold 25";
    assert_eq!(decide("dividend", terms)["decision"], "done");
    vec![2 * COIN, 4_000 * COIN]
}

/// Finishes what the old release began, and demands exact balances and the same `old_blocks`. The
/// audit at the end replays every block from the genesis, and compares each state root.
fn carry_on(devnet: &Devnet, dir: &Path, old_blocks: &[Value]) {
    let api = devnet.node(3).api();
    let story: Story = read_json(&dir.join("story.json"));
    let (treasury, client) = (story.treasury, client(api));
    let run = |key: &str, words: &str| {
        support::json(dir, &format!("{words} --key {key}.json --api {api}"))
    };

    for &id in [&story.payout].into_iter().chain(&story.waiting) {
        let outcome = block_on(client.wait(id, Wait::FINAL, |_| ())).unwrap();
        assert_eq!(outcome.status, TxStatus::Succeeded, "{outcome:?}");
    }
    let listed = run("bob", &format!("treasury proposals {treasury}")).to_string();
    assert!(!listed.contains(&story.pending), "the move lapses every pending approval");
    let again = run("key", &format!("treasury dividend {treasury} 55.5 --id q3"));
    assert_eq!(again["decision"], "pending");
    run("bob", &format!("treasury approve {treasury} {}", again["proposal"].as_str().unwrap()));

    // Members 1 and 2 voted yes before.
    run("m2", &format!("treasury ballot vote {treasury} --id agm no"));
    run("m3", &format!("treasury ballot vote {treasury} --id agm no"));
    // Its deadline fell while the chain stood still.
    run("m3", &format!("treasury ballot vote {treasury} --id timed yes"));
    for officer in ["key", "bob"] {
        run(officer, &format!("treasury ballot close {treasury} --id agm"));
    }
    run("bob", &format!("treasury ballot tally {treasury} --id agm"));
    let members = sheet(dir);
    let shown = run("bob", &format!("treasury ballot show {treasury} --id agm"));
    let (yes, no) = (members[0].shares, members[1].shares + members[2].shares);
    let tally = json!([
        { "choice": "yes", "shares": yes.to_string(), "voters": 1 },
        { "choice": "no", "shares": no.to_string(), "voters": 2 },
    ]);
    assert_keeps(&tally, &shown["tally"]);

    let total: u128 = members.iter().map(|member| member.shares).sum();
    let owed = |member: &Row| {
        COIN + DIVIDENDS.iter().map(|amount| amount * member.shares / total).sum::<u128>()
    };
    let left = 10_000 * COIN - 6 * COIN - members.iter().map(owed).sum::<u128>();
    // The first three have paid fees.
    let expected = members[3..].iter().map(|member| (member.address, owed(member)));
    let expected = expected.chain([(story.payee, 6 * COIN), (treasury, left)]);
    let (addresses, amounts): (Vec<_>, Vec<_>) =
        expected.map(|(address, amount)| (address, Amount(amount))).unzip();
    let balances = block_on(client.balances(&addresses)).unwrap();
    assert_eq!(balances.balances, amounts);

    assert_the_past_is_served(devnet, dir, old_blocks, balances.height);
    let later = use_the_new_features(&run, dir, api, treasury);
    let trusted = support::trusting(api);
    let audit = support::json(dir, &format!("audit --api {api} --genesis genesis.json{trusted}"));
    let dividends = audit["dividends"].as_array().unwrap().iter();
    let dividends = dividends.map(|it| (it["amount"].clone(), it["each_paid_once"].clone()));
    let amounts = DIVIDENDS.into_iter().chain(later);
    assert!(dividends.eq(amounts.map(|it| (json!(it.to_string()), json!(true)))), "{audit}");
}
