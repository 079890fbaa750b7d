//! Changes of the producers and the parameters: who decides them, and what they leave alone.

use marrowgate_ledger::sandbox::{SUPPLY, Sandbox};
use marrowgate_ledger::{Cause, Obstacle, READY_MS, Refusal, Status};
use marrowgate_types::{
    Action, Address, Amount, BadChange, Block, BlockHash, BlockRef, Body, Certificate, Change,
    ChangeStep, Conditions, Handover, Hash, Params, Phase, Producer, ProducerId, Restart, Round,
    Rules, SecretKey, Signature, Timeline, Transaction, TxId, Units, epoch_stamp,
};

use crate::puppet::*;

fn producer(number: u8) -> Producer {
    Producer { name: number.to_string(), key: SecretKey::from_seed([number; 32]).address() }
}

fn key(number: u8) -> Address {
    producer(number).key
}

/// A chain of producers 0 to 3, who have no coins.
fn four(params: Params) -> Sandbox {
    let mut chain = Sandbox::with_producers(params, (0..4).map(producer).collect());
    chain.block();
    chain
}

fn id(chain: &Sandbox, change: &Change) -> Hash {
    change.id(chain.state().epoch().committee.chain(), chain.state().epoch().stamp())
}

fn take(chain: &mut Sandbox, sender: u8, step: ChangeStep) -> Result<(), Obstacle> {
    let sent = chain.send(key(sender), Action::Change(step));
    let receipt = chain.wait(sent);
    match receipt.failure().map(|it| &it.cause) {
        None => {
            assert_eq!(receipt.fee, Amount::ZERO);
            Ok(())
        }
        Some(Cause::CannotChange(obstacle)) => Err(*obstacle),
        Some(Cause::CannotPay { .. }) => Err(Obstacle::NoSeat),
        Some(other) => panic!("{other}"),
    }
}

fn approve(chain: &mut Sandbox, sender: u8, change: &Change) -> Result<(), Obstacle> {
    let epoch = chain.state().epoch().stamp();
    take(chain, sender, ChangeStep::Propose { epoch, change: change.clone() })
}

fn ready(chain: &mut Sandbox, node: u8, change: &Change) -> Result<(), Obstacle> {
    let proposal = id(chain, change);
    take(chain, node, ChangeStep::Ready { proposal, run: Hash([node; 32]) })
}

fn is_decided(chain: &Sandbox) -> bool {
    chain.state().decision(chain.state().epoch().number + 1).unwrap().is_some()
}

fn decide(chain: &mut Sandbox, change: &Change) {
    (0..3).for_each(|it| approve(chain, it, change).unwrap());
    (0..3).for_each(|it| ready(chain, it, change).unwrap());
}

/// The handover that the last block would give if it were final. The ledger checks no signature.
fn handover(chain: &Sandbox) -> Handover {
    let state = chain.state();
    let (round, hash) = (Round::first_of(state.epoch().number).next(), BlockHash::ZERO);
    let block = BlockRef { round, height: state.height(), hash, state_root: state.root() };
    state.prove_decision(&Certificate::new(Phase::Finalize, block, [])).unwrap().unwrap()
}

fn hand_over(chain: &mut Sandbox) {
    let (state, handover) = (chain.state().clone(), handover(chain));
    let begun = state.ledger().begin_block(&state).unwrap();
    chain.adopt(
        state.ledger().finish_with(&begun, state.next_slot_start(), Some(&handover), []).unwrap(),
    );
}

fn with(params: Params) -> Change {
    Change::Params(Box::new(params))
}

#[test]
fn a_change_needs_a_final_quorum_of_approvals_and_of_the_next_committees_nodes() {
    let (mut chain, change) = (four(Params::default()), Change::RemoveProducer(key(0)));
    assert_eq!(approve(&mut chain, 9, &change), Err(Obstacle::NoSeat));
    for sender in [0, 1, 1] {
        approve(&mut chain, sender, &change).unwrap();
    }
    assert_eq!(ready(&mut chain, 0, &change), Err(Obstacle::NoSeat), "the leaver does not count");
    (1..4).for_each(|it| ready(&mut chain, it, &change).unwrap());
    assert!(!is_decided(&chain), "two have approved");

    chain.advance_time(READY_MS);
    approve(&mut chain, 2, &change).unwrap();
    ready(&mut chain, 1, &change).unwrap();
    assert!(!is_decided(&chain), "only one node has been heard lately");
    ready(&mut chain, 2, &change).unwrap();
    assert!(is_decided(&chain));

    assert_eq!(approve(&mut chain, 3, &Change::Steward(alice())), Err(Obstacle::UnderWay));
    assert_eq!(chain.state().epoch().committee.size(), 4, "nothing changes before the handover");
    hand_over(&mut chain);
    assert_eq!(chain.state().epoch().committee.names(), ["1", "2", "3"]);
    assert_eq!(approve(&mut chain, 0, &Change::Steward(alice())), Err(Obstacle::NoSeat));
}

#[test]
fn a_seat_is_given_only_to_a_node_that_is_ready() {
    let (mut chain, change) = (four(Params::default()), Change::AddProducer(producer(4)));
    approve(&mut chain, 0, &change).unwrap();
    assert_eq!(approve(&mut chain, 1, &change), Err(Obstacle::NewcomerNotReady));
    ready(&mut chain, 4, &change).unwrap();
    (1..3).for_each(|it| approve(&mut chain, it, &change).unwrap());
    chain.advance_time(READY_MS);
    (0..4).for_each(|it| ready(&mut chain, it, &change).unwrap());
    assert!(!is_decided(&chain), "the newcomer has fallen silent");
    ready(&mut chain, 4, &change).unwrap();
    assert_eq!(handover(&chain).decision.run, Some(Hash([4; 32])));
}

#[test]
fn an_approval_counts_for_one_proposal_of_one_epoch() {
    let (mut chain, [first, second]) =
        (four(Params::default()), [alice(), bob()].map(Change::Steward));
    approve(&mut chain, 0, &first).unwrap();
    approve(&mut chain, 3, &first).unwrap();
    approve(&mut chain, 0, &second).unwrap();
    let approvals = |chain: &Sandbox, change| {
        let open = chain.state().proposals().unwrap();
        Some(open.into_iter().find(|it| it.0 == id(chain, change))?.1.approvals)
    };
    assert_eq!(
        approvals(&chain, &first),
        Some([ProducerId(3)].into()),
        "the others' approvals stay"
    );

    let proposal = id(&chain, &first);
    decide(&mut chain, &second);
    hand_over(&mut chain);
    assert_eq!((chain.state().steward(), approvals(&chain, &first)), (bob(), None));
    for replayed in
        [ChangeStep::Approve { proposal }, ChangeStep::Propose { epoch: 0, change: first }]
    {
        assert_eq!(take(&mut chain, 3, replayed), Err(Obstacle::NotOpen));
    }
}

#[test]
fn a_block_enters_an_epoch_only_with_the_proof_of_its_own_branchs_decision() {
    let [mut chain, mut rival] = [(); 2].map(|()| four(Params::default()));
    let undecided = chain.state().clone();
    decide(&mut chain, &Change::Steward(alice()));
    decide(&mut rival, &Change::Steward(bob()));
    let child = |epoch, handover: Option<Handover>| Block {
        rules: chain.rules(),
        round: Round::first_of(epoch).next(),
        height: chain.state().height().next(),
        parent: BlockHash::ZERO,
        time: chain.state().next_slot_start(),
        producer: ProducerId(0),
        continuations: Vec::new(),
        extensions: 0,
        planned: 0,
        batches: Vec::new(),
        handover: handover.map(Box::new),
    };
    let (own, fits) = (handover(&chain), |block| chain.state().misfit(&block).unwrap().is_none());
    assert!(fits(child(0, None)) && fits(child(1, Some(own.clone()))));
    assert!(
        !fits(child(1, None))
            && !fits(child(0, Some(own.clone())))
            && !fits(child(2, Some(own.clone())))
    );
    assert!(!fits(child(1, Some(handover(&rival)))));
    assert!(!fits(child(1, Some(Handover { decision: own.decision.clone(), ..handover(&rival) }))));
    assert!(undecided.misfit(&child(1, Some(own))).unwrap().is_some());
    assert!(
        !fits(Block { rules: chain.rules().next(), ..child(0, None) }),
        "nobody has approved them"
    );
}

#[test]
fn calls_that_run_or_wait_end_at_the_price_that_they_began_with() {
    let fees = |unit_price: Option<u128>| {
        let mut chain = four(Params::default());
        let contract = puppets(&mut chain, 1, 1_000)[0];
        let running = send(&mut chain, alice(), script().idle(200_000).on(contract));
        chain.block();
        let waiting = send(&mut chain, bob(), script().idle(30_000).on(contract));
        if let Some(price) = unit_price {
            let (unit_price, block_units) = (Amount(price), Units(50_000));
            decide(&mut chain, &with(Params { unit_price, block_units, ..Params::default() }));
            hand_over(&mut chain);
            assert_eq!(chain.receipt(running).unwrap().status, Status::Running);
        }
        let later = send(&mut chain, alice(), script().idle(100).on(contract));
        let fees = [running, waiting, later].map(|it| chain.wait(it).fee.0);
        assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));
        fees
    };
    let [running, waiting, later] = fees(None);
    assert_eq!(fees(Some(5)), [running, waiting, 5 * later]);
}

#[test]
fn a_top_up_buys_no_units_above_its_greatest_price() {
    let (pinned, max_price) = (Amount(100), Amount(1));
    let mut start = four(Params { unit_price: pinned, ..Params::default() });
    let contract = puppets(&mut start, 1, 0)[0];
    let running = send(&mut start, alice(), script().idle(200_000).on(contract));
    start.block();
    decide(&mut start, &with(Params { unit_price: max_price, ..Params::default() }));
    hand_over(&mut start);
    let nonce = start.receipt(running).unwrap().nonce;
    let prepaid = start.state().open_call(alice(), nonce).unwrap().unwrap().max_units;
    let over = Cause::OverMaxPrice { unit_price: pinned, max_price };
    for (added, limit, cause) in [(1, 1, Some(over)), (1, 100, None), (0, 1, None)] {
        let mut chain = start.clone();
        let top_up = Action::TopUp { nonce, max_units: prepaid + Units(added), tip: Amount(1) };
        let conditions = Conditions { max_price: Some(limit), ..Conditions::NONE };
        let body = Body { conditions, ..chain.transaction(alice(), top_up).body().clone() };
        let sent = Transaction::new(body, Signature::ZERO).unwrap();
        let refusal = chain.state().admit(&sent, chain.state().time()).unwrap().err();
        assert_eq!(refusal, cause.clone().map(Refusal::OverMaxPrice));
        let id = chain.submit(sent);
        assert_eq!(chain.wait(id).failure().map(|it| it.cause.clone()), cause);
    }
}

#[test]
fn smaller_blocks_never_have_more_steps_due_than_fit() {
    let wide =
        Params { max_live: 4, step_gap_blocks: 2, block_units: Units(500), ..Params::default() };
    let narrow = with(Params { max_live: 2, block_units: Units(250), ..wide.clone() });
    let mut chain = four(wide);
    let contracts = puppets(&mut chain, 3, 0);
    let start = |chain: &mut Sandbox, at: usize| {
        let id = send(chain, alice(), script().forever().on(contracts[at]));
        chain.block();
        id
    };
    let live: Vec<TxId> = (0..3).map(|at| start(&mut chain, at)).collect();
    assert_eq!(approve(&mut chain, 0, &narrow), Err(Obstacle::NoRoom));
    for ended in [live[0], live[2]] {
        cancel(&mut chain, ended);
        chain.block();
    }
    start(&mut chain, 0);
    decide(&mut chain, &narrow);
    let third = start(&mut chain, 2);
    assert!(matches!(chain.receipt(third).unwrap().status, Status::Waiting(_)), "it would not fit");
    hand_over(&mut chain);
    for _ in 0..6 {
        chain.block();
        assert_eq!(chain.continuations().len(), 1);
    }
}

#[test]
fn a_node_refuses_an_unsound_change_with_the_reason_and_takes_few_free_steps_at_once() {
    let mut chain = four(Params::default());
    let mut judge = |change, reserved| {
        let step =
            chain.transaction(key(0), Action::Change(ChangeStep::Propose { epoch: 0, change }));
        let mut admission = marrowgate_ledger::Admission::new(chain.state());
        admission.admit(&step, chain.state().time(), Amount(reserved)).unwrap()
    };
    assert!(matches!(judge(Change::AddProducer(producer(1)), 0), Err(Refusal::BadChange(_))));
    assert_eq!(judge(Change::Steward(alice()), 7), Ok(Amount(1)));
    assert_eq!(judge(Change::Steward(alice()), 8), Err(Refusal::StepsPending));
}

/// Begins a timeline with a block that holds these `transactions`. The `card` sets it apart from others.
fn restart(chain: &mut Sandbox, card: u8, transactions: &[Transaction]) {
    let state = chain.state().clone();
    let (round, hash) = (Round::first_of(state.epoch().number), BlockHash::ZERO);
    let restart = Restart {
        base: BlockRef { round, height: state.height(), hash, state_root: state.root() },
        time: state.time(),
        parent: state.epoch().committee.hash(),
        leavers: Vec::new(),
        cards: vec![(key(0), Hash([card; 32]))],
        sound: Vec::new(),
        neighbours: Vec::new(),
    };
    let (ledger, time) = (state.ledger(), state.next_slot_start());
    let (begun, handover) = (ledger.begin_block(&state).unwrap(), restart.into_handover());
    chain.adopt(ledger.finish_with(&begun, time, Some(&handover), transactions).unwrap());
}

#[test]
fn a_proposal_of_a_lost_timeline_fits_no_epoch_of_the_one_that_stands() {
    let (mut chain, change) = (four(Params::default()), Change::Steward(key(3)));
    let (mut changed, mut rival) = (chain.clone(), chain.clone());
    decide(&mut changed, &Change::Steward(alice()));
    hand_over(&mut changed);
    restart(&mut rival, 1, &[]);
    restart(&mut chain, 2, &[]);
    for lost in [changed, rival] {
        let [theirs, ours] = [&lost, &chain].map(|it| it.state().epoch().clone());
        assert_eq!(theirs.number, ours.number);
        let step = ChangeStep::Propose { epoch: theirs.stamp(), change: change.clone() };
        assert_eq!(take(&mut chain, 0, step), Err(Obstacle::NotOpen));
        approve(&mut chain, 0, &change).unwrap();
        let step = ChangeStep::Approve { proposal: id(&lost, &change) };
        assert_eq!(take(&mut chain, 1, step), Err(Obstacle::NotOpen));
    }
    decide(&mut chain, &change);
    assert!(is_decided(&chain));
}

#[test]
fn a_stamp_is_the_epochs_number_on_the_first_timeline_and_under_earlier_rules() {
    assert_eq!(epoch_stamp(3, Rules::SEVENTH, Timeline::FIRST), 3);
    assert_eq!(epoch_stamp(3, Rules::SIXTH, Timeline(Hash([1; 32]))), 3);
    assert_eq!(epoch_stamp(3, Rules::SEVENTH, Timeline(Hash([1; 32]))), 0x0101_0101_0101_0102);
}

#[test]
fn no_step_counts_in_a_restarts_first_block() {
    let (mut chain, change) = (four(Params::default()), Change::Steward(alice()));
    let step = chain.transaction(key(0), Action::Change(ChangeStep::Propose { epoch: 0, change }));
    let sent = step.id();
    restart(&mut chain, 1, &[step]);
    let cause = chain.wait(sent).failure().map(|it| it.cause.clone());
    assert_eq!(cause, Some(Cause::CannotChange(Obstacle::UnderWay)));
}

#[test]
fn an_emergency_restart_cannot_be_proposed() {
    let restart = Change::Restart(vec![ProducerId(3)]);
    assert_eq!(approve(&mut four(Params::default()), 0, &restart), Err(Obstacle::Unsound));
}

#[test]
fn smaller_blocks_leave_room_for_a_reserved_computation() {
    let wide =
        Params { max_live: 4, step_gap_blocks: 2, block_units: Units(500), ..Params::default() };
    let narrow = with(Params { max_live: 2, block_units: Units(250), ..wide.clone() });
    let mut chain = four(wide);
    let contracts = puppets(&mut chain, 3, 0);
    chain.reserve(&contracts[2..]);
    let start = |chain: &mut Sandbox, at: usize| {
        let id = send(chain, alice(), script().forever().on(contracts[at]));
        chain.block();
        id
    };
    let [_, second] = [0, 1].map(|at| start(&mut chain, at));
    assert_eq!(approve(&mut chain, 0, &narrow), Err(Obstacle::NoRoom));
    cancel(&mut chain, second);
    decide(&mut chain, &narrow);
    start(&mut chain, 1);
    hand_over(&mut chain);
    let reserved = start(&mut chain, 2);
    assert_eq!(chain.receipt(reserved).unwrap().status, Status::Running);
}

#[test]
fn a_price_may_not_rise_until_all_the_money_would_not_fill_a_block() {
    let params = Params { ordinary_units: Units(50_000_000), ..Params::default() };
    let (mut genesis, most) = (four(params.clone()).state().ledger().genesis().clone(), Amount(7));
    genesis.allocations.truncate(1);
    genesis.allocations[0].balance = most.checked_times(params.ordinary_units).unwrap();
    let priced = |price| with(Params { unit_price: Amount(price), ..params.clone() });
    assert_eq!(priced(7).check_price(Amount(1), &genesis), Ok(()));
    assert_eq!(priced(8).check_price(Amount(1), &genesis), Err(BadChange::Unpayable { most }));
    assert_eq!(priced(8).check_price(Amount(9), &genesis), Ok(()));
}
