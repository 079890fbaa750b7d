//! The Rust client, through restarts and losses of its node.

use std::collections::BTreeSet;

use marrowgate_client::api::{ErrorCode, Event, TxStatus, Verdict, limits};
use marrowgate_client::{Error, NonceUse, verify_balance};
use marrowgate_ledger::Ledger;
use marrowgate_state::Store;
use marrowgate_types::{Action, Address, Amount, Epochs, Hash, Height, Phase, Transaction, encode};

use super::harness::{FINAL, call, endless, pay, plan, until, user};
use crate::support::Network;

fn member(index: u128) -> Address {
    Address(Hash::of(&encode(&index)).0)
}

fn payments(net: &Network, count: u128) -> Vec<Transaction> {
    (0..count).map(|index| net.signer.sign(pay(member(index), index + 1)).unwrap()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn many_transactions_take_effect_once_though_their_node_is_killed() {
    let net = Network::start(&plan(1, 1));
    let (client, node) = (net.client(1), net.devnet.node(1));
    let count = limits::BALANCE_ADDRESSES as u128 + 7;
    let transactions = payments(&net, count);
    let sending = client.send_all(&transactions, FINAL, |_| {});
    let faults = async {
        for index in [1_000, 20_000] {
            until(async || client.transaction(transactions[index].id()).await.unwrap()).await;
            node.restart().unwrap();
        }
    };
    let (outcomes, ()) = tokio::join!(sending, faults);
    for (outcome, transaction) in outcomes.unwrap().iter().zip(&transactions) {
        let expected = (transaction.id(), TxStatus::Succeeded, true);
        assert_eq!((outcome.id, outcome.status, outcome.r#final), expected);
    }
    let members: Vec<_> = (0..count).map(member).collect();
    let balances = client.balances(&members).await.unwrap().balances;
    assert!(balances.into_iter().eq((1..=count).map(Amount)));
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_node_loses_with_its_disk_is_sent_again() {
    let net = Network::start(&plan(1, 1));
    let (client, producer, follower) = (net.client(1), net.devnet.node(0), net.devnet.node(1));
    producer.kill().unwrap();
    let transactions = payments(&net, 3);
    let fault = async {
        until(async || (client.status().await.unwrap().pending == 3).then_some(())).await;
        follower.kill().unwrap();
        follower.wipe().unwrap();
        net.devnet.start_all().unwrap();
    };
    let (one, rest, ()) = tokio::join!(
        client.send(&transactions[0], FINAL, |_| {}),
        client.send_all(&transactions[1..], FINAL, |_| {}),
        fault
    );
    assert!(one.is_ok() && rest.is_ok(), "{one:?} {rest:?}");
    let balances = client.balances(&[0, 1, 2].map(member)).await.unwrap().balances;
    assert_eq!(balances, [1, 2, 3].map(Amount));
}

#[tokio::test]
async fn a_node_that_joined_by_state_sync_knows_open_calls_and_claims_nothing_of_the_past() {
    let mut plan = plan(1, 1);
    plan.settings.chain.archive = Some(false);
    let net = Network::start(&plan);
    let (joiner, node) = (net.client(1), net.devnet.node(1));
    node.kill().unwrap();
    node.wipe().unwrap();
    let past = payments(&net, 1).remove(0);
    net.client.send(&past, FINAL, |_| {}).await.unwrap();
    let contract = net.deploy_load().await;
    let running = net.begin(endless(contract), TxStatus::Running).await;
    let waiting = net.begin(call(contract, "count", vec![], 1_000), TxStatus::Waiting).await;
    let long_after = Height(waiting.height.0 + 140);
    until(async || (net.client.status().await.unwrap().final_height > long_after).then_some(()))
        .await;
    node.start().unwrap();
    assert!(joiner.wait_until_ready().await.unwrap().first_height > waiting.height);

    assert_eq!(joiner.transaction(past.id()).await.unwrap(), None);
    let resent = joiner.send(&past, FINAL, |_| {}).await;
    assert!(matches!(resent, Err(Error::OutcomeUnknown { .. })), "{resent:?}");
    assert_eq!(joiner.block(Height(1)).await.unwrap(), net.client.block(Height(1)).await.unwrap());
    let seen = joiner.transaction(waiting.id).await.unwrap().unwrap().waiting.unwrap();
    assert_eq!((seen.behind, seen.place), (Some(running.id), 1));
    net.send(Action::Cancel { nonce: running.nonce }).await;
    let released = joiner.wait(waiting.id, FINAL, |_| {}).await.unwrap();
    assert_eq!(released.result, Some("1".into()));
}

#[tokio::test]
async fn events_give_each_final_block_and_outcome_once_across_a_restart() {
    let net = Network::start(&plan(1, 0));
    let transactions = payments(&net, 1_200);
    let mut events = net.client.events(Height::ZERO);
    let (mut last_final, mut seen) = (Height::ZERO, Vec::new());
    for half in transactions.chunks(600) {
        net.client.submit(half).await.unwrap();
        let expected = seen.len() + half.len();
        while seen.len() < expected {
            match events.next().await.unwrap() {
                Event::Outcomes(piece) => {
                    assert_eq!(piece.block.height, last_final.next());
                    seen.extend(piece.outcomes.iter().map(|outcome| outcome.id));
                }
                Event::Final(block) => {
                    assert_eq!(block.height, last_final.next());
                    last_final = block.height;
                }
                Event::Confirmed(block) => assert!(block.height > last_final),
            }
        }
        net.devnet.node(0).restart().unwrap();
    }
    seen.sort();
    assert!(seen.into_iter().eq(transactions.iter().map(Transaction::id).collect::<BTreeSet<_>>()));
}

#[tokio::test]
async fn statuses_survive_the_loss_of_the_index() {
    let net = Network::start(&plan(1, 0));
    let paid = net.send(pay(member(0), 1)).await;
    let running = net.begin(endless(net.deploy_load().await), TxStatus::Running).await;
    let node = net.devnet.node(0);
    node.kill().unwrap();
    std::fs::remove_dir_all(node.home().join("data/history")).unwrap();
    node.start().unwrap();
    let again = net.client.transaction(paid.id).await.unwrap().unwrap();
    assert_eq!((again.outcome(), again.ended_height), (paid.outcome(), paid.ended_height));
    let by_nonce = net.client.nonce_use(running.sender, running.nonce).await.unwrap();
    let NonceUse::By(by_nonce) = by_nonce else { panic!("{by_nonce:?}") };
    assert_eq!(by_nonce.progress.map(|live| live.id), Some(running.id));
}

#[tokio::test]
async fn a_large_loser_pays_for_its_size_and_its_nonce_still_leads_to_the_winner() {
    let net = Network::start(&plan(1, 0));
    let large = net.sign_with_nonce(5, call(member(0), "none", vec![0; 4_000], 100));
    let cancel = net.sign_with_nonce(6, Action::Cancel { nonce: large.body().nonce });
    let (sender, rivals) = (net.signer.address(), [large, cancel]);
    let before = net.client.account(sender).await.unwrap().balance;
    let outcomes = net.client.send_all(&rivals, FINAL, |_| {}).await.unwrap();
    let fees = rivals.each_ref().map(|it| Amount(it.size_units().0.into()));
    let ended = Vec::from_iter(outcomes.iter().map(|it| (it.status, it.fee)));
    assert_eq!(ended, [(TxStatus::Failed, fees[0]), (TxStatus::Succeeded, fees[1])]);
    let loser = net.client.transaction(rivals[0].id()).await.unwrap().unwrap();
    let failure = loser.failure.unwrap();
    assert_eq!((&*failure.code, failure.winner), ("nonce_used", Some(rivals[1].id())));
    let user = net.client.nonce_use(sender, loser.nonce).await.unwrap();
    assert!(matches!(user, NonceUse::By(user) if user.id == rivals[1].id()));
    assert_eq!(net.client.try_submit(&rivals).await.unwrap(), [Verdict::Known, Verdict::Known]);
    assert_eq!(net.client.account(sender).await.unwrap().balance, before - fees[0] - fees[1]);
}

#[tokio::test]
async fn the_loser_of_a_nonce_names_the_winner_and_a_retry_is_harmless() {
    let net = Network::start(&plan(1, 0));
    let rivals =
        [net.sign_with_nonce(5, pay(member(0), 1)), net.sign_with_nonce(5, pay(member(0), 2))];
    let outcomes = net.client.send_all(&rivals, FINAL, |_| {}).await.unwrap();
    let statuses: Vec<_> = outcomes.iter().map(|outcome| outcome.status).collect();
    assert_eq!(statuses, [TxStatus::Succeeded, TxStatus::Failed]);
    let loser = net.client.transaction(rivals[1].id()).await.unwrap().unwrap();
    assert_eq!(loser.failure.unwrap().winner, Some(rivals[0].id()));
    let listed = net.client.block_outcomes(loser.ended_height.unwrap()).await.unwrap();
    assert!(listed.repeats.contains(&loser.id));
    assert!(listed.outcomes.iter().all(|outcome| outcome.id != loser.id));
    let brief = net.client.brief_outcomes(listed.block.height).await.unwrap();
    assert_eq!(brief.expand(|_| Some(rivals[0].id())), Some(listed));

    assert_eq!(net.client.try_submit(&rivals).await.unwrap(), [Verdict::Known, Verdict::Known]);
    let late = net.client.submit(&[net.sign_with_nonce(5, pay(member(0), 3))]).await.unwrap_err();
    assert_eq!(late.code(), Some(ErrorCode::NonceUsed));
    assert!(late.to_string().contains(&rivals[0].id().to_string()));
    assert_eq!(net.client.account(member(0)).await.unwrap().balance, Amount(1));
    assert_eq!(net.client.next_nonce(net.signer.address()).await.unwrap().0, 6);
}

#[tokio::test]
async fn a_released_call_that_finds_no_place_does_not_become_waiting_again() {
    let mut plan = plan(1, 0);
    plan.params.max_live = 1;
    let net = Network::start(&plan);
    let (one, other) = (net.deploy_load().await, net.deploy_load().await);
    let running = net.begin(endless(one), TxStatus::Running).await;
    net.begin(endless(other), TxStatus::Waiting).await;
    let behind = net.begin(endless(one), TxStatus::Waiting).await;
    net.send(Action::Cancel { nonce: running.nonce }).await;
    until(async || {
        let waiting = net.client.transaction(behind.id).await.unwrap()?.waiting?;
        waiting.message.contains("no place").then_some(())
    })
    .await;
    let last = net.send(Action::Cancel { nonce: behind.nonce }).await.ended_height.unwrap();
    let mut statuses = Vec::new();
    for height in (1..=last.0).map(Height) {
        let outcomes = net.client.block_outcomes(height).await.unwrap().outcomes;
        statuses.extend(outcomes.iter().filter(|it| it.id == behind.id).map(|it| it.status));
    }
    assert_eq!(statuses, [TxStatus::Waiting, TxStatus::Failed]);
}

#[tokio::test]
async fn no_part_of_a_balance_proof_can_be_changed() {
    let net = Network::start(&plan(1, 0));
    let (address, genesis) = (user(1).address(), net.devnet.genesis());
    net.send(pay(address, 7)).await;
    let honest = net.client.balance_proof(address).await.unwrap();
    assert_eq!(verify_balance(&honest, address, genesis).unwrap().balance, Amount(7));
    assert_eq!(net.client.verified_balance(member(9), genesis).await.unwrap().balance, Amount(0));
    assert!(verify_balance(&honest, net.signer.address(), genesis).is_err());
    let mut forged = vec![honest; 6];
    forged[0].balance = Amount(8);
    forged[1].height = forged[1].height.next();
    forged[2].certificate.block.state_root = Hash::ZERO;
    forged[3].certificate = marrowgate_types::Certificate::new(
        forged[3].certificate.phase,
        forged[3].certificate.block,
        [],
    );
    forged[4].certificate.phase = Phase::Confirm;
    *forged[5].proof.0.last_mut().unwrap() ^= 1;
    assert!(forged.iter().all(|proof| verify_balance(proof, address, genesis).is_err()));
}

#[tokio::test]
async fn raw_blocks_replay_to_the_certified_roots() {
    let net = Network::start(&plan(1, 0));
    net.begin(endless(net.deploy_load().await), TxStatus::Running).await;
    let last = net.send(pay(member(0), 1)).await.ended_height.unwrap();
    let genesis = net.client.genesis().await.unwrap();
    let (ledger, committee) =
        (Ledger::new(genesis, Store::in_memory()), Epochs::new(genesis).committee().clone());
    let mut state = ledger.genesis_state().unwrap();
    assert_eq!(net.client.block(Height::ZERO).await.unwrap().state_root, state.root());
    while state.height() < last {
        let raw = net.client.raw_block(state.height().next()).await.unwrap();
        let begun = ledger.begin_block(&state).unwrap();
        let transactions = raw.batches.iter().flat_map(|batch| batch.transactions());
        state = ledger.finish_block(&begun, raw.block.time, transactions).unwrap().0;
        let certificate = raw.certificates.last().expect("a lone producer certifies every block");
        certificate.verify(&committee, certificate.phase, committee.majority()).unwrap();
        assert_eq!(certificate.block, raw.block.reference(state.root()));
    }
}

#[tokio::test]
async fn a_senders_open_calls_are_listed_in_pages() {
    let net = Network::start(&plan(1, 0));
    let contract = net.deploy_load().await;
    let running = net.begin(endless(contract), TxStatus::Running).await;
    let count = || net.sign(call(contract, "count", vec![], 1_000));
    let waiting: Vec<_> = (0..limits::PAGE_ENTRIES + 5).map(|_| count()).collect();
    net.client.submit(&waiting).await.unwrap();
    let listed = async || net.client.open_calls(running.sender).await.unwrap().calls;
    let calls = until(async || Some(listed().await).filter(|it| it.len() > waiting.len())).await;
    let expected = waiting.iter().map(|it| (it.id(), TxStatus::Waiting));
    let expected = [(running.id, TxStatus::Running)].into_iter().chain(expected);
    assert!(calls.iter().map(|it| (it.id, it.status)).eq(expected));
    assert_eq!(net.client.open_calls(contract).await.unwrap().calls, []);
}

#[tokio::test]
async fn the_activity_can_be_limited_to_the_latest_block() {
    let net = Network::start(&plan(1, 0));
    let all = async || Some(net.client.activity().await.unwrap().blocks).filter(|it| it.len() > 2);
    let last = until(all).await.pop().unwrap();
    let blocks = net.http("/v1/activity?limit=1", None).await.1["blocks"].take();
    assert_eq!(blocks.as_array().unwrap().len(), 1);
    assert!(blocks[0]["height"].as_u64().unwrap() >= last.height.0);
    assert!(net.client.time().await.unwrap() >= last.time);
}
