//! An archive's history of an account, against the balances that the chain itself gives.

use std::collections::BTreeMap;

use marrowgate_client::Wait;
use marrowgate_client::api::{AccountEntry, Change, ErrorCode, Reason};
use marrowgate_treasury::Reader;
use marrowgate_types::{Action, Address, Amount, Call, Height};

use crate::support::{Network, block_on, until};
use crate::treasury::{Office, members};

/// All of an account's entries, read in pages of `limit` transactions.
fn history(network: &Network, node: usize, address: Address, limit: usize) -> Vec<AccountEntry> {
    let (mut entries, mut cursor) = (Vec::new(), None);
    loop {
        let client = network.client(node);
        let page = block_on(client.account_history(address, cursor.as_deref(), limit)).unwrap();
        entries.extend(page.entries);
        if !page.more {
            return entries;
        }
        cursor = Some(page.cursor);
    }
}

fn sum(entries: &[AccountEntry]) -> Amount {
    let total = |is_in| {
        let side = entries.iter().filter(|it| matches!(it.amount, Change::In(_)) == is_in);
        side.map(|entry| entry.amount.size()).sum::<Amount>()
    };
    total(true) - total(false)
}

#[test]
fn a_late_archive_tells_which_transaction_changed_each_balance_and_its_entries_add_up() {
    let mut office = Office::on(Network::launch(1, 1, |plan| {
        plan.params.block_time_ms = 100;
        plan.settings.chain.checkpoint_blocks = 8;
    }));
    // More members than a call pays directly, so that their credits are staged.
    let members = members(600);
    let treasury = office.create(&members);
    office.network.pay_through(0, Wait::FINAL);
    let network = &office.network;
    let (payee, sender) = (Address([9; 32]), network.devnet.key().address());
    let sent = block_on(async {
        let reader = Reader::open(&network.client, treasury).await.unwrap();
        let (calls, basis) = (reader.treasury(), reader.basis(treasury).await.unwrap());
        let withdrawal = Call { value: Amount(3), ..calls.withdraw("w", payee, Amount(7)) };
        let failing = Call { method: "missing".into(), ..withdrawal.clone() };
        let sound = calls.withdraw("x", payee, Amount(7));
        let calls = [calls.dividend("q1", Amount(5_000_000), 600), withdrawal, failing, sound];
        let sent =
            calls.map(|call| network.sign(Action::Call(marrowgate_treasury::on(call, basis))));
        network.client.send_all(&sent, Wait::FINAL, drop).await.unwrap();
        sent
    });
    let late = network.devnet.node(1);
    late.kill().unwrap();
    late.wipe().unwrap();
    let long_after = Height(network.heights(0).1.0 + 70);
    until("a long chain", || (network.heights(0).1 > long_after).then_some(()));
    late.start().unwrap();

    let fee_account = network.devnet.genesis().fee_account;
    for address in [sender, fee_account, treasury, payee, members[0].address, members[599].address]
    {
        let entries = history(network, 1, address, 1_000);
        assert_eq!(sum(&entries), block_on(network.client.account(address)).unwrap().balance);
        assert_eq!(entries, history(network, 0, address, 3));
    }
    let paid = history(network, 1, members[599].address, 9);
    let paid: Vec<_> = paid.iter().map(|it| (it.transaction, it.reason, it.counterparty)).collect();
    assert_eq!(paid, [(Some(sent[0].id()), Reason::Payment, Some(treasury))]);
    let payments = history(network, 1, treasury, 9);
    let payments = payments.iter().filter(|it| it.reason == Reason::Payment);
    let payees: BTreeMap<_, _> =
        payments.map(|it| (it.transaction.unwrap(), it.counterparty)).collect();
    assert_eq!(payees, [(sent[0].id(), None), (sent[3].id(), Some(payee))].into());

    // A cursor lasts, through a restart too, and gives only what has happened since.
    let cursor = block_on(network.client(1).account_history(payee, None, 9)).unwrap().cursor;
    late.restart().unwrap();
    let transfer = network.sign(Action::Transfer { to: payee, amount: Amount(11) });
    block_on(network.client(1).send(&transfer, Wait::FINAL, |_| ())).unwrap();
    let since = block_on(network.client(1).account_history(payee, Some(&cursor), 9)).unwrap();
    let since: Vec<_> = since.entries.iter().map(|it| (it.amount, it.counterparty)).collect();
    assert_eq!(since, [(Change::In(Amount(11)), Some(sender))]);
}

#[test]
fn the_index_by_account_survives_restarts_and_is_made_again_if_damaged() {
    let mut network = Network::launch(1, 0, |plan| {
        plan.params.block_time_ms = 20;
        plan.settings.chain.archive = Some(true);
    });
    let sender = network.devnet.key().address();
    network.pay_through(0, Wait::FINAL);
    until("a save", || (network.heights(0).1 > Height(1_030)).then_some(()));
    network.pay_through(0, Wait::FINAL);
    let entries = history(&network, 0, sender, 7);
    assert_eq!(entries.iter().filter(|it| it.reason == Reason::Transfer).count(), 40);
    let node = network.devnet.node(0);
    node.restart().unwrap();
    assert_eq!(history(&network, 0, sender, 7), entries);
    // How full the machine's disk is has nothing to do with the index.
    let warns = |line: &str| line.contains("WARN") && !line.contains("the disk is filling");
    assert!(!node.log().lines().any(warns), "{}", node.log());
    let fee_account = block_on(network.client(0).genesis()).unwrap().fee_account;
    let income = history(&network, 0, fee_account, 7);
    let node = network.devnet.node(0);
    node.kill().unwrap();
    std::fs::remove_dir_all(node.home().join("data/accounts/lines")).unwrap();
    node.start().unwrap();
    assert_eq!(history(&network, 0, sender, 7), entries);
    assert_eq!(history(&network, 0, fee_account, 7), income);
    let node = network.devnet.node(0);
    node.kill().unwrap();
    let run = node.home().join("data/accounts/index/run-0000000000");
    std::fs::write(&run, vec![7; std::fs::read(&run).unwrap().len()]).unwrap();
    node.start().unwrap();
    assert_eq!(history(&network, 0, sender, 7), entries);
}

#[test]
fn an_index_by_account_that_a_restore_left_in_place_is_not_believed() {
    let mut network = Network::launch(1, 0, |plan| {
        plan.params.block_time_ms = 20;
        plan.settings.chain.archive = Some(true);
    });
    let (dir, sender) = (network.dir.path().to_owned(), network.devnet.key().address());
    until("a final block", || (network.heights(0).1 > Height::ZERO).then_some(()));
    crate::support::json(&dir, "backup --home node0 copy");
    network.pay_through(0, Wait::FINAL);
    until("a save", || (network.heights(0).1 > Height(1_030)).then_some(()));
    history(&network, 0, sender, 1_000);
    let node = network.devnet.node(0);
    node.kill().unwrap();
    let data = node.home().join("data");
    std::fs::rename(data.join("accounts"), dir.join("copy/accounts")).unwrap();
    std::fs::remove_dir_all(&data).unwrap();
    std::fs::rename(dir.join("copy"), data).unwrap();
    node.start_trusting_disk().unwrap();
    let payee = Address([9; 32]);
    let transfer = network.sign(Action::Transfer { to: payee, amount: Amount(11) });
    block_on(network.client(0).send(&transfer, Wait::FINAL, |_| ())).unwrap();
    assert_eq!(sum(&history(&network, 0, payee, 9)), Amount(11));
}

#[test]
fn a_node_that_is_no_archive_says_whom_to_ask() {
    let network = Network::launch(1, 0, |plan| plan.settings.chain.archive = Some(false));
    let refusal = block_on(network.client.account_history(Address([9; 32]), None, 9)).unwrap_err();
    assert_eq!(refusal.code(), Some(ErrorCode::HistoryUnavailable));
}
