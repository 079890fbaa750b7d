//! A node that serves a forged or a faulty chain.

use marrowgate_audit::{Check, Replay, Report};
use marrowgate_client::api::{BlockOutcomes, BlockSummary, RawBlock, TxStatus};
use marrowgate_ledger::Ledger;
use marrowgate_node::describe_changes;
use marrowgate_state::Store;
use marrowgate_treasury::load;
use marrowgate_types::*;

const BLOCKS: u64 = 8;

fn key(number: u8) -> SecretKey {
    SecretKey::from_seed([number; 32])
}

fn genesis() -> Genesis {
    let producer = |number| Producer { name: format!("p{number}"), key: key(number).address() };
    Genesis {
        name: "audit".into(),
        time: Timestamp(1_000_000),
        params: Params { step_gap_blocks: 1, max_live: 4, ..Params::default() },
        fee_account: key(8).address(),
        producers: (0..4).map(producer).collect(),
        allocations: vec![Allocation { address: key(9).address(), balance: Amount(1 << 90) }],
        rules: Some(Rules::CURRENT),
    }
}

/// Changes the signatures of a certificate.
fn alter(certificate: &mut Certificate, change: impl FnOnce(&mut Vec<(ProducerId, Signature)>)) {
    let mut signatures = certificate.votes().map(|it| (it.voter, it.signature)).collect();
    change(&mut signatures);
    *certificate = Certificate::new(certificate.phase, certificate.block, signatures);
}

fn certify(phase: Phase, block: BlockRef, voters: u8) -> Certificate {
    let vote = |voter: u8| {
        let id = ProducerId(voter.into());
        (id, Vote::sign(genesis().chain(), phase, block, id, &key(voter)).signature)
    };
    Certificate::new(phase, block, (0..voters).map(vote))
}

fn body(nonce: u64, action: Action) -> Body {
    let (chain, sender) = (genesis().chain(), key(9).address());
    Body {
        chain,
        sender,
        nonce: Nonce(nonce),
        expires: None,
        key: None,
        conditions: Conditions::NONE,
        action,
    }
}

fn transfer(nonce: u64) -> Body {
    body(nonce, Action::Transfer { to: key(7).address(), amount: Amount(5) })
}

struct Chain {
    blocks: Vec<(RawBlock, BlockOutcomes)>,
    certificate: Certificate,
}

/// A chain whose block 2 starts a computation of several steps, and parks a call behind it. The
/// producers vote for whatever `forge` makes of a block, and for `extra` in block 3.
#[allow(clippy::disallowed_fields, reason = "this chain has had no change")]
fn chain(extra: &[Transaction], forge: impl Fn(&mut Block)) -> Chain {
    let (genesis, contract) = (genesis(), Address::of_contract(key(9).address(), Nonce(0)));
    let sign = |body: Body| body.sign(&key(9)).unwrap();
    let ledger = Ledger::new(&genesis, Store::in_memory());
    let mut state = ledger.genesis_state().unwrap();
    let (mut last, mut blocks) = (genesis.reference(state.root()), Vec::new());
    for height in 1..=BLOCKS {
        let mut transactions = vec![sign(transfer(100 + height))];
        match height {
            1 => transactions.push(sign(body(0, load::deploy()))),
            2 => transactions.extend([
                sign(body(1, Action::Call(load::write_keys(contract, 5_000, 1)))),
                sign(body(2, Action::Call(load::count(contract)))),
            ]),
            3 => transactions.extend_from_slice(extra),
            _ => {}
        }
        let batch = Batch::new(ProducerId(0), BatchKind::Ordinary, transactions);
        let begun = ledger.begin_block(&state).unwrap();
        let mut block = Block {
            extensions: 0,
            planned: 0,
            handover: None,
            rules: Rules::CURRENT,
            round: Round(height),
            height: Height(height),
            parent: last.hash,
            time: state.time().after_ms(genesis.params.block_time_ms),
            producer: ProducerId(0),
            continuations: begun.continuations().to_vec(),
            batches: vec![batch.hash()],
        };
        forge(&mut block);
        let (next, outcome) =
            ledger.finish_block(&begun, block.time, batch.transactions()).unwrap();
        (last, state) = (block.reference(next.root()), next);
        let served = BlockOutcomes {
            block: BlockSummary::new(last, block.time),
            producer: block.producer,
            continuations: block.continuations.clone(),
            outcomes: describe_changes(&outcome.receipts, true),
            repeats: outcome.repeats.iter().map(|repeat| repeat.id).collect(),
        };
        let (state_root, certificates) = (last.state_root, vec![certify(Phase::Confirm, last, 3)]);
        blocks.push((RawBlock { block, state_root, batches: vec![batch], certificates }, served));
    }
    Chain { blocks, certificate: certify(Phase::Finalize, last, 3) }
}

impl Chain {
    fn audit(&self) -> Report {
        let store = Store::in_memory();
        let mut replay = Replay::new(&genesis(), store.clone(), 0).unwrap();
        let _ =
            self.blocks.iter().try_for_each(|(raw, told)| replay.apply(raw.clone(), told).unwrap());
        assert_eq!(store.dirty_bytes(), 0, "state is piling up in memory");
        replay.finish(Some(&self.certificate)).unwrap()
    }

    fn broken(&self) -> Vec<(Check, u64)> {
        let report = self.audit();
        assert_eq!(report.violations, report.findings.len() as u64);
        report.findings.iter().map(|found| (found.check, found.height.0)).collect()
    }
}

/// What the audit finds when the node changes its answers about block 3 of a sound chain.
fn lie(change: impl FnOnce(&mut RawBlock, &mut BlockOutcomes)) -> Vec<(Check, u64)> {
    let mut chain = chain(&[], |_| ());
    let (raw, served) = &mut chain.blocks[2];
    change(raw, served);
    chain.broken()
}

/// What the audit finds when the producers agree on a changed block 4.
fn collude(forge: impl Fn(&mut Block)) -> Vec<(Check, u64)> {
    let fourth = |block: &mut Block| {
        if block.height == Height(4) {
            forge(block);
        }
    };
    chain(&[], fourth).broken()
}

#[test]
fn a_sound_chain_passes_and_its_computation_is_run_again() {
    let chain = chain(&[], |_| ());
    let report = chain.audit();
    assert_eq!((&report.findings, report.complete), (&vec![], true));
    assert_eq!((report.height.0, report.state_root), (BLOCKS, chain.certificate.block.state_root));
    assert_eq!((report.transactions, report.computations, report.computations_rerun), (11, 1, 1));
}

#[test]
fn a_block_that_is_out_of_place_or_has_other_batches_is_caught() {
    assert_eq!(lie(|raw, _| raw.block.parent = BlockHash::ZERO), [(Check::Block, 3)]);
    assert_eq!(lie(|raw, _| raw.batches.clear()), [(Check::Block, 3)]);
    assert_eq!(collude(|block| block.time.0 -= 1_999), [(Check::Block, 4)]);
}

#[test]
#[allow(clippy::disallowed_fields, reason = "this chain has had no change")]
fn a_block_over_its_budget_is_caught() {
    let code = vec![0; MAX_CODE_BYTES];
    let heavy = body(3, Action::Deploy { code, reads: vec![] }).sign(&key(9)).unwrap();
    let count = genesis().params.ordinary_units.0 / heavy.size_units().0 + 1;
    assert_eq!(chain(&vec![heavy; count as usize], |_| ()).broken(), [(Check::Block, 3)]);
}

#[test]
fn a_forged_signature_or_another_chains_transaction_is_caught() {
    let foreign = Body { chain: ChainId::ZERO, ..transfer(4) };
    let extra = [transfer(3).sign(&key(6)).unwrap(), foreign.sign(&key(9)).unwrap()];
    assert_eq!(chain(&extra, |_| ()).broken(), [(Check::Signature, 3); 2]);
}

#[test]
fn a_short_forged_or_misplaced_certificate_is_caught() {
    let caught = [(Check::Certificate, 3)];
    assert_eq!(lie(|raw, _| alter(&mut raw.certificates[0], |it| it.truncate(2))), caught);
    assert_eq!(
        lie(|raw, _| alter(&mut raw.certificates[0], |it| it[0].1 = Signature::ZERO)),
        caught
    );
    let other = certify(Phase::Confirm, genesis().reference(Hash::ZERO), 3);
    assert_eq!(lie(|raw, _| raw.certificates = vec![other]), caught);
}

#[test]
fn a_chain_that_is_only_confirmed_or_ends_elsewhere_is_caught() {
    let mut chain = chain(&[], |_| ());
    let last = chain.certificate.block;
    chain.certificate = certify(Phase::Confirm, last, 4);
    assert_eq!(chain.broken(), [(Check::Certificate, BLOCKS)]);
    chain.certificate = certify(Phase::Finalize, BlockRef { hash: BlockHash::ZERO, ..last }, 4);
    assert_eq!(chain.broken(), [(Check::Certificate, BLOCKS)]);
}

#[test]
fn a_wrong_root_is_caught_and_ends_the_replay() {
    let mut chain = chain(&[], |_| ());
    let (raw, served) = &mut chain.blocks[2];
    (raw.state_root, served.block.state_root) = (Hash::ZERO, Hash::ZERO);
    raw.certificates = vec![certify(Phase::Confirm, raw.block.reference(Hash::ZERO), 3)];
    assert_eq!(chain.broken(), [(Check::P1, 3)]);
    assert_eq!((chain.audit().height, chain.audit().complete), (Height(2), false));
}

#[test]
fn a_misreported_hidden_or_invented_outcome_is_caught() {
    let caught = [(Check::P1, 3)];
    assert_eq!(lie(|_, served| served.outcomes[0].status = TxStatus::Failed), caught);
    assert_eq!(lie(|_, served| served.outcomes[0].fee = Amount::ZERO), caught);
    assert_eq!(lie(|_, served| served.outcomes.clear()), caught);
    assert_eq!(lie(|_, served| served.outcomes.push(served.outcomes[0])), caught);
    assert_eq!(lie(|_, served| served.repeats.push(served.outcomes[0].id)), caught);
    assert_eq!(lie(|_, served| served.block.hash = BlockHash::ZERO), caught);
}

#[test]
fn an_omitted_skipped_repeated_or_forged_step_is_caught() {
    let not_due = (Check::Continuations, 4);
    assert_eq!(collude(|block| block.continuations.clear()), [(Check::P4, 4), not_due]);
    assert_eq!(collude(|block| block.continuations[0].step += 1), [(Check::P5, 4), not_due]);
    assert_eq!(collude(|block| block.continuations[0].step -= 1), [(Check::P5, 4), not_due]);
    assert_eq!(collude(|block| block.continuations[0].after = Some(Hash::ZERO)), [not_due]);
}
