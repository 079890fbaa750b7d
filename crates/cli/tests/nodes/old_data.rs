//! A devnet that was killed in mid-payout with calls waiting. Every release must carry it on.
//!
//! Never remake the folder to make this test pass: once a format is released, add a folder for the
//! next. Its keys guard nothing. Its blocks are dated in the past, or a node would wait for them:
//!
//! ```sh
//! FAKETIME_DONT_FAKE_MONOTONIC=1 faketime 2020-01-01 \
//!     cargo test -p marrowgate --test nodes make_the_folder -- --ignored
//! ```

use std::fs;
use std::path::Path;
use std::process::Command;

use marrowgate_client::Wait;
use marrowgate_client::api::{CallRequest, ErrorCode, TransactionInfo, TxStatus};
use marrowgate_devnet::Devnet;
use marrowgate_treasury::{Member, Reader};
use marrowgate_types::{Action, Address, Amount, Height, Transaction, TxId, Units};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use crate::support::{Network, PATIENCE, PROGRAM, block_on, client, until};
use crate::treasury::{Office, members};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/format-1");
const MEMBERS: u64 = 1_000;
const FUNDS: Amount = Amount(1_000_000_000);
const DIVIDEND: Amount = Amount(777_000_001);
const PAYEE: Address = Address([7; 32]);
const WITHDRAWALS: u128 = 10;

/// What the folder's maker knew.
#[derive(Serialize, Deserialize)]
struct Story {
    treasury: Address,
    payout: TxId,
    /// What the payout cost in a simulation, which ran it in one piece.
    fee: Amount,
    /// Withdrawals of 1, 2, 3 and so on, in the order of their line.
    waiting: Vec<TxId>,
    /// A height that was final, with the payout unfinished, when the node was killed.
    final_height: Height,
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-R").arg(from).arg(to).status().unwrap().success());
}

pub(crate) fn read_json<T: DeserializeOwned>(file: &Path) -> T {
    serde_json::from_slice(&fs::read(file).unwrap()).unwrap()
}

/// Starts every node of a copy of the devnet in `folder`, as if it were the original.
pub(crate) fn start_copy(folder: &str) -> (TempDir, Devnet) {
    start_changed_copy(folder, |_| ())
}

pub(crate) fn start_changed_copy(folder: &str, change: impl FnOnce(&Path)) -> (TempDir, Devnet) {
    let (scratch, devnet) = open_copy(folder);
    devnet.nodes().iter().for_each(|node| take_for_the_original(node.home()));
    change(scratch.path());
    devnet.start_all().unwrap();
    devnet.wait_ready(PATIENCE).unwrap();
    (scratch, devnet)
}

/// Its files' identities and times would show a node that the test runs on a copy.
pub(crate) fn take_for_the_original(home: &Path) {
    let file = home.join("settings.toml");
    let settings = fs::read_to_string(&file).unwrap();
    fs::write(file, settings.replace("[chain]\n", "[chain]\nrecognise_copies = false\n")).unwrap();
}

/// A copy of the devnet in `folder`, with no node started.
pub(crate) fn open_copy(folder: &str) -> (TempDir, Devnet) {
    let scratch = tempfile::tempdir().unwrap();
    copy(&Path::new(folder).join("."), scratch.path());
    // Git does not keep the modes that key files need.
    let private = Command::new("chmod").args(["-R", "go="]).arg(scratch.path()).status();
    assert!(private.unwrap().success());
    // Another copy may be running at the saved addresses, with the same keys.
    for home in fs::read_dir(scratch.path()).unwrap() {
        let _ = fs::remove_file(home.unwrap().path().join("data/addresses.json"));
    }
    let devnet = Devnet::open(PROGRAM.as_ref(), scratch.path(), None).unwrap();
    (scratch, devnet)
}

#[test]
fn a_node_finishes_the_payout_and_the_line_in_a_folder_of_format_1() {
    assert_eq!(carries_on(start_copy(FOLDER)), Vec::<u64>::new());
}

/// Flips one bit in each record of a home's chain.
pub(crate) fn flip_every_record(home: &Path) {
    for file in fs::read_dir(home.join("data/chain")).unwrap() {
        let path = file.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        // A file's header and each record's frame have 12 bytes, and a frame begins with a length.
        let mut at = 12;
        while let Some(&len) = bytes.get(at..).and_then(|rest| rest.first_chunk()) {
            let len = u32::from_le_bytes(len) as usize;
            bytes
                .get_mut(at + 12 + at % len.max(1))
                .into_iter()
                .for_each(|it| *it ^= 1 << (at % 8));
            at += 12 + len;
        }
        fs::write(path, bytes).unwrap();
    }
}

/// The folder is older than release 0.1.0, whose rules do not give its block 7. So no corrected receipt can be
/// computed again from there to its last final block. In [a released folder](crate::upgrade) flips cost nothing.
#[test]
fn a_flipped_bit_in_every_record_of_format_1_costs_only_receipts_that_cannot_be_computed_again() {
    let refused = carries_on(start_changed_copy(FOLDER, |it| flip_every_record(&it.join("node0"))));
    assert_eq!(refused, Vec::from_iter(7..=28));
}

/// Gives the heights of the blocks whose receipts the node refuses.
fn carries_on((scratch, devnet): (TempDir, Devnet)) -> Vec<u64> {
    let story: Story = read_json(&scratch.path().join("story.json"));
    let node = devnet.node(0);
    let client = client(node.api());
    let outcome = |id| block_on(self::client(node.api()).wait(id, Wait::FINAL, |_| ())).unwrap();

    let payout = outcome(story.payout);
    let withdrawals: Vec<TransactionInfo> = story.waiting.iter().copied().map(outcome).collect();
    assert_eq!((payout.status, payout.fee), (TxStatus::Succeeded, story.fee));
    assert!(withdrawals.iter().all(|it| it.status == TxStatus::Succeeded));
    let (first, landed) = (payout.started_height.unwrap(), payout.ended_height.unwrap());
    assert!(first < story.final_height && story.final_height.0 + 5 < landed.0);
    // A node that cannot use its checkpoint says so, and replays from the genesis instead.
    assert!(
        ["unusable", "damaged", "unreadable"].iter().all(|it| !node.log().contains(it)),
        "{}",
        node.log()
    );

    let members = members(MEMBERS);
    let total: u128 = members.iter().map(|member| u128::from(member.shares)).sum();
    let part = |member: &Member| Amount(DIVIDEND.0 * u128::from(member.shares) / total);
    let withdrawn: Amount = (1..=WITHDRAWALS).map(Amount).sum();
    let left = FUNDS - members.iter().map(part).sum() - withdrawn;
    let expected = members.iter().map(|member| (member.address, part(member)));
    let (addresses, amounts): (Vec<_>, Vec<_>) =
        expected.chain([(PAYEE, withdrawn), (story.treasury, left)]).unzip();
    block_on(async {
        assert_eq!(client.balances(&addresses).await.unwrap().balances, amounts);
        let (mut steps, mut included, mut refused) = (Vec::new(), Vec::new(), Vec::new());
        for height in (1..=withdrawals[withdrawals.len() - 1].ended_height.unwrap().0).map(Height) {
            let continuations = match client.block_outcomes(height).await {
                Err(error) if error.code() == Some(ErrorCode::HistoryUnavailable) => {
                    refused.push(height.0);
                    client.raw_block(height).await.unwrap().block.continuations
                }
                outcomes => {
                    let block = outcomes.and(client.block(height).await).unwrap();
                    included.extend(block.transactions.into_iter().filter(|_| height > first));
                    block.continuations
                }
            };
            steps.extend(continuations.iter().filter(|_| height > first).map(|it| it.step));
        }
        assert!(steps.into_iter().eq(1..=landed.0 - first.0));
        assert_eq!(included, story.waiting);
        refused
    })
}

#[test]
#[ignore = "it replaces the committed folder"]
fn make_the_folder() {
    let office = Office::on(Network::launch(1, 0, |plan| {
        (plan.params.block_units, plan.params.max_live) = (Units(250), 1);
        plan.settings.chain.checkpoint_blocks = 8;
    }));
    let (treasury, network) = (office.create(&members(MEMBERS)), &office.network);
    // The first use of a word of nonces costs more, and a simulation leaves that out.
    let opener = network.sign(Action::Transfer { to: PAYEE, amount: Amount::ZERO });
    let (payout, fee, waiting) = block_on(async {
        let client = network.client(0);
        client.send(&opener, Wait::FINAL, |_| ()).await.unwrap();
        let calls = Reader::open(&client, treasury).await.unwrap().treasury();
        let call = calls.dividend("q1", DIVIDEND, MEMBERS);
        let caller = Some(network.devnet.key().address());
        let request = CallRequest { caller, ..CallRequest::new(&call.method, call.input.clone()) };
        let fee = client.simulate(call.contract, &request).await.unwrap().fee;
        let withdraw = |amount| calls.withdraw(&format!("w{amount}"), PAYEE, Amount(amount));
        let calls = [call].into_iter().chain((1..=WITHDRAWALS).map(withdraw));
        let sent: Vec<_> = calls.map(|call| network.sign(Action::Call(call))).collect();
        client.submit(&sent).await.unwrap();
        (sent[0].id(), fee, sent[1..].iter().map(Transaction::id).collect())
    });
    // By then its credits are a layer, and the last checkpoint holds that and the line.
    let final_height = until("the middle of the payout", || {
        let live = block_on(network.client(0).computations()).unwrap();
        let midway = live.computations.first().is_some_and(|it| it.step >= 18);
        (midway && live.height.0 % 8 >= 2).then_some(live.height)
    });
    network.devnet.node(0).kill().unwrap();

    let _ = fs::remove_dir_all(FOLDER);
    fs::create_dir_all(FOLDER).unwrap();
    for name in ["genesis.json", "key.json", "node0"] {
        copy(&network.dir.path().join(name), FOLDER.as_ref());
    }
    let story = Story { treasury, payout, fee, waiting, final_height };
    let story = serde_json::to_string_pretty(&story).unwrap() + "\n";
    fs::write(Path::new(FOLDER).join("story.json"), story).unwrap();
}
