//! Chains and backups that releases from 0.4.0 on made. They must replay to the same roots and receipts.
//!
//! Never remake one to make a test pass. Most of rules 4 show a bug, which must stay in those rules.
//! The key among them guards nothing. `docs/internals/old-data.md` says how they were made.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use marrowgate_client::Wait;
use marrowgate_client::api::TxStatus;
use marrowgate_devnet::Ports;
use marrowgate_ledger::Ledger;
use marrowgate_state::Store;
use marrowgate_store::LoggedBlock;
use marrowgate_store::packing::{pack, unpack};
use marrowgate_types::{Address, Amount, Genesis, Height, Rules, TxId};
use serde::Deserialize;

use crate::old_data::read_json;
use crate::support::{Running, block_on, client, json, until};

const CHAINS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/format-4-chains");
const FIFTH_CHAINS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/rules-5-chains");
const SIXTH_CHAINS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/rules-6-chains");
const DATA: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data");

/// A cooperative's year that a release backed up amid a dividend. The paths are under `DATA`.
struct Year {
    backups: &'static str,
    /// Its recording, less the extension.
    chain: &'static str,
    rules: Rules,
}

const FOURTH_YEAR: Year =
    Year { backups: "format-4-year", chain: "format-4-chains/year", rules: Rules::FOURTH };
const FIFTH_YEAR: Year =
    Year { backups: "rules-5-year", chain: "rules-5-chains/backed-up-year", rules: Rules::FIFTH };
const SIXTH_YEAR: Year =
    Year { backups: "rules-6-year", chain: "rules-6-chains/year", rules: Rules::SIXTH };

/// What must come of the calls that were open when the year was backed up.
#[derive(Deserialize)]
struct Story {
    calls: Vec<TxId>,
    balances: BTreeMap<Address, Amount>,
}

fn packed_blocks(file: &Path) -> Vec<Vec<u8>> {
    let bytes = fs::read(file).unwrap();
    let (mut rest, mut blocks) = (&bytes[..], Vec::new());
    while !rest.is_empty() {
        blocks.push(borsh::BorshDeserialize::deserialize(&mut rest).unwrap());
    }
    blocks
}

/// Returns the rules on which the chain began.
fn replay(file: &Path, last: Rules) -> Rules {
    let genesis: Genesis = read_json(&file.with_extension("json"));
    let (chain, ledger) = (genesis.chain(), Ledger::new(&genesis, Store::in_memory()));
    let (mut state, mut parent) = (ledger.genesis_state().unwrap(), genesis.hash());
    for packed in packed_blocks(file) {
        let stored = unpack(chain, &packed).unwrap();
        let at = format!("block {} of {}", stored.block.height, file.display());
        assert_eq!(stored.block.parent, parent, "{at}");
        assert_eq!(state.misfit(&stored.block).unwrap(), None, "{at}");
        let (after, outcome) =
            ledger.run_block(&state, &stored.block, stored.transactions()).unwrap();
        assert_eq!(outcome.receipts, stored.outcome.receipts, "{at}");
        assert_eq!(after.root(), stored.reference.state_root, "{at}");
        (state, parent) = (after, stored.reference.hash);
        // Seals hash these bytes.
        assert!(pack(chain, &LoggedBlock { outcome: outcome.into(), ..stored }) == packed, "{at}");
    }
    assert_eq!((state.rules(), state.epoch().rules), (last, last), "{}", file.display());
    genesis.first_rules()
}

fn replay_all(folder: &str, last: Rules) -> BTreeSet<Rules> {
    let files = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let chains: Vec<PathBuf> = files.filter(|it| it.extension().unwrap() == "packed").collect();
    assert!(chains.iter().any(|it| it.ends_with("year.packed")));
    chains.iter().map(|file| replay(file, last)).collect()
}

#[test]
fn every_chain_of_rules_4_replays_to_the_same_roots_and_receipts() {
    assert_eq!(replay_all(CHAINS, Rules::FOURTH), [Rules::FOURTH].into());
}

#[test]
fn so_does_every_chain_that_began_on_rules_5_or_moved_to_them() {
    assert_eq!(replay_all(FIFTH_CHAINS, Rules::FIFTH), [Rules::FOURTH, Rules::FIFTH].into());
}

#[test]
fn so_does_every_chain_that_began_on_rules_6_or_moved_to_them() {
    assert_eq!(replay_all(SIXTH_CHAINS, Rules::SIXTH), [Rules::FIFTH, Rules::SIXTH].into());
}

#[test]
fn a_single_backup_of_format_4_restores_a_chain_that_ends_its_dividend_under_rules_5() {
    carry_on(&FOURTH_YEAR, "backup");
}

#[test]
fn so_does_a_continuous_backup_of_format_4() {
    carry_on(&FOURTH_YEAR, "continuous");
}

#[test]
fn a_single_backup_of_rules_5_restores_a_chain_that_ends_its_dividend_under_rules_6() {
    carry_on(&FIFTH_YEAR, "backup");
}

#[test]
fn so_does_a_continuous_backup_of_rules_5() {
    carry_on(&FIFTH_YEAR, "continuous");
}

#[test]
fn a_single_backup_of_rules_6_restores_a_restarted_chain_that_ends_its_dividend() {
    carry_on(&SIXTH_YEAR, "backup");
}

#[test]
fn so_does_a_continuous_backup_of_rules_6() {
    carry_on(&SIXTH_YEAR, "continuous");
}

/// Moves the chain to the next rules amid its dividend, if there are any.
fn carry_on(year: &Year, backup: &str) {
    let [backups, chain] = [year.backups, year.chain].map(|it| format!("{DATA}/{it}"));
    let next = year.rules.next().min(Rules::CURRENT);
    let (scratch, mut claims) = (tempfile::tempdir().unwrap(), Ports::default());
    let (dir, ports) = (scratch.path(), claims.claim_many(None, 3).unwrap());
    let genesis = format!("{chain}.json");
    let hash = read_json::<Genesis>(genesis.as_ref()).hash();
    json(dir, "init --home home");
    fs::copy(format!("{backups}/producer.json"), dir.join("home/key.json")).unwrap();
    fs::set_permissions(dir.join("home/key.json"), fs::Permissions::from_mode(0o600)).unwrap();
    fs::remove_file(dir.join("home/card.json")).unwrap();
    let [api, peers, founder] = [0, 1, 2].map(|at| format!("127.0.0.1:{}", ports[at]));
    let settings =
        format!("--seeds {founder} --setting api.listen={api} --setting peers.listen={peers}");
    json(dir, &format!("genesis join {genesis} --home home --hash {hash} {settings}"));
    // From 0.6.0 on, an operator keeps these with the key.
    for name in ["timeline", "committee"].into_iter().filter(|_| year.rules >= Rules::SIXTH) {
        fs::copy(format!("{backups}/{name}"), dir.join("home").join(name)).unwrap();
    }
    json(dir, &format!("backup verify {backups}/{backup}"));
    json(dir, &format!("restore --home home {backups}/{backup}"));
    let node = Running::start(dir, "node --home home --trust-disk");
    let api = format!("http://{api}");
    until("the node", || block_on(client(&api).status()).ok().filter(|it| it.ready));
    if next > year.rules {
        json(dir, &format!("chain propose --rules {next} --key home/key.json --api {api}"));
    }

    let story: Story = read_json(format!("{backups}/story.json").as_ref());
    block_on(async {
        let client = client(&api);
        for id in story.calls {
            let call = client.wait(id, Wait::FINAL, |_| ()).await.unwrap();
            let last = client.raw_block(call.ended_height.unwrap()).await.unwrap().block;
            assert_eq!((call.status, last.rules), (TxStatus::Succeeded, next));
        }
        let (addresses, due): (Vec<_>, Vec<_>) = story.balances.into_iter().unzip();
        assert_eq!(client.balances(&addresses).await.unwrap().balances, due);
        // The recording went on for a moment after the backups were made.
        let recorded = packed_blocks(format!("{chain}.packed").as_ref());
        for (height, packed) in (1..).map(Height).zip(&recorded[..recorded.len() - 2]) {
            assert!(client.packed_block(height).await.unwrap() == *packed, "block {height}");
        }
    });
    json(dir, &format!("audit --genesis {genesis} --api {api}{}", crate::support::trusting(&api)));
    node.stop();
}
