//! An approval holds only while what it was given on holds, and the officers can stop a payout.

use marrowgate_ledger::Status;
use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_treasury::{
    Change, Decision, Fate, FundAction, Officers, Order, Part, Payment, PaymentKind, Proposal,
    ProposalId, Summary,
};
use marrowgate_types::{Action, Address, Amount, Call, Params, TxId, Units};

use crate::approvals::first_approval;
use crate::chain::*;

const COUNT: u64 = 10_000;
const AMOUNT: Amount = Amount(1 << 80);

/// Two of three officers, with a grant running that takes several blocks.
fn busy() -> (Chain, TxId) {
    let mut chain = Chain::with(&members(COUNT, 8)).with_officers(2);
    let grant = chain.treasury.grant("g", Amount(1), COUNT);
    first_approval::<Payment>(&mut chain, ANN, grant.clone());
    let running = chain.send(BOB, grant);
    chain.sandbox.block();
    (chain, running)
}

fn amend_by_two(chain: &mut Chain, change: Change) {
    let amendment = chain.treasury.amend(&[change]);
    first_approval::<Summary>(chain, ANN, amendment.clone());
    chain.done::<Summary>(BOB, amendment);
}

fn newcomer() -> Change {
    Change::Add(member("new", STRANGER, 1 << 60))
}

#[test]
fn a_waiting_dividend_never_goes_by_a_later_register_than_its_officers_saw() {
    let (mut chain, _) = busy();
    let dividend = chain.bound(chain.treasury.dividend("d", AMOUNT, COUNT));
    let payee = Address([77; 32]);
    let withdrawal = chain.bound(chain.treasury.withdraw("w", payee, Amount(5)));
    let [_, last] = [ANN, BOB].map(|officer| chain.send(officer, dividend.clone()));
    let [_, withdrawn] = [ANN, BOB].map(|officer| chain.send(officer, withdrawal.clone()));
    chain.sandbox.block();
    amend_by_two(&mut chain, newcomer());
    let receipt = chain.fails(last, "has changed since this was signed");
    let call = receipt.call().unwrap();
    assert_eq!(call.steps, 0, "it took the lock before it failed");
    assert!(call.used.0 < 200, "{}", call.used.0);
    // A withdrawal that waits outlasts the change too.
    chain.sandbox.wait(withdrawn);
    assert_eq!(chain.sandbox.balance(payee), Amount(5));
}

/// Otherwise a payout that prepaid what its simulation took would fail in its last step.
#[test]
fn a_call_that_waited_costs_what_it_would_have_without() {
    let mut chain = Chain::with(&members(300, 8)).with_officers(1);
    let treasury = chain.treasury;
    chain.done::<Payment>(ANN, treasury.dividend("first", AMOUNT, 300));
    // Fuel is rounded to units, so it takes many slightly different calls to show a few instructions.
    for length in 1..=64 {
        let (mut waited, id) = (chain.clone(), "d".repeat(length));
        let call = chain.bound(treasury.dividend(&id, AMOUNT, 300));
        let ahead = waited.send(ANN, treasury.grant("g", Amount(1), 300));
        let mut prompt = waited.clone();
        let behind = waited.send(ANN, call.clone());
        prompt.sandbox.wait(ahead);
        let [waited, prompt] = [waited.sandbox.wait(behind), prompt.sandbox.call(ANN, call)]
            .map(|receipt| receipt.call().unwrap().clone());
        assert!(waited.started > Some(waited.held) && !waited.output.is_empty());
        assert_eq!(waited.used, prompt.used, "{id}");
    }
}

#[test]
fn a_first_approval_does_not_pay_alone_because_the_threshold_fell_while_it_waited() {
    let (mut chain, _) = busy();
    let waiting = chain.send(ANN, chain.bound(chain.treasury.withdraw("w", ANN, AMOUNT)));
    let alone = chain.treasury.set_officers(&Officers::sole(ANN));
    first_approval::<Summary>(&mut chain, ANN, alone.clone());
    chain.done::<Summary>(BOB, alone);
    chain.fails(waiting, "lapsed, because the officers have changed");
}

#[test]
fn an_approval_that_arrives_after_a_change_has_lapsed() {
    let mut chain = Chain::with(&members(3, 8));
    let treasury = chain.treasury;
    let moving = Change::Move { id: "m0000000".into(), address: BOB };
    let [amendment, withdrawal] =
        [treasury.amend(&[moving]), treasury.withdraw("w", BOB, AMOUNT)].map(|it| chain.bound(it));
    let row = members(1, 8).remove(0);
    // The row is as it was again, but the late approval may be the very mistake that was undone.
    chain.amend(&[Change::Remove { id: row.id.clone() }]);
    chain.amend(&[Change::Add(row)]);
    chain.refuses(ANN, amendment, "lapsed, because the register has changed");
    chain.with_officers(1).refuses(ANN, withdrawal, "lapsed, because the officers have changed");
}

#[test]
fn a_cancel_ends_the_recorded_approvals_and_the_spare_one() {
    let (mut chain, running) = busy();
    let (treasury, grant) = (chain.treasury, chain.treasury.grant("g", Amount(1), COUNT));
    let pending = |chain: &Chain| -> Vec<Proposal<FundAction>> {
        chain.view(treasury.fund, "proposals", None::<ProposalId>)
    };
    let proposal = pending(&chain)[0].id;
    let spare = chain.send(CAT, chain.bound(grant.clone()));
    let nonce = chain.sandbox.receipt(running).unwrap().nonce;
    chain.sandbox.send(BOB, Action::Cancel { nonce });
    chain.fails(spare, "lapsed, because an officer's call was cancelled");
    assert_eq!(pending(&chain), []);
    chain.refuses(CAT, chain.bound(treasury.approve(Part::Fund, proposal, COUNT)), "lapsed");

    let again = chain.bound(grant);
    first_approval::<Payment>(&mut chain, CAT, again.clone());
    assert_eq!(chain.sandbox.balance(treasury.fund), WEALTH);
    chain.done::<Payment>(ANN, again);
}

fn cancel(chain: &mut Chain, id: TxId) {
    let (sender, nonce) = chain.sandbox.receipt(id).map(|it| (it.sender, it.nonce)).unwrap();
    chain.sandbox.send(sender, Action::Cancel { nonce });
    chain.fails(id, "cancelled");
}

#[test]
fn cancelling_a_last_approval_that_only_waits_ends_the_spare_one_and_a_strangers_cancel_nothing() {
    let (chain, running) = busy();
    let treasury = chain.treasury;
    for call in [treasury.dividend("d", AMOUNT, COUNT), treasury.withdraw("w", ANN, AMOUNT)] {
        let (mut chain, call) = (chain.clone(), chain.bound(call));
        let [junk, _, last, spare] =
            [STRANGER, ANN, BOB, CAT].map(|sender| chain.send(sender, call.clone()));
        chain.sandbox.block();
        cancel(&mut chain, junk);
        assert!(matches!(output(&chain.clone().sandbox.wait(last)), Decision::<Payment>::Done(_)));

        cancel(&mut chain, last);
        chain.fails(spare, "lapsed");
        assert_eq!(chain.sandbox.wait(running).status, Status::Succeeded);
        assert_eq!(chain.sandbox.balance(treasury.fund), WEALTH - Amount(COUNT.into()));
    }
}

#[test]
fn a_cancel_ends_no_other_proposal_but_a_stop_ends_all() {
    let mut chain = Chain::with(&members(COUNT, 8)).with_officers(2);
    let (fund, rent) = (chain.treasury.fund, chain.treasury.withdraw("w", NEWER, Amount(5)));
    let grant = chain.treasury.grant("g", Amount(1), COUNT);
    let proposals = [rent, grant.clone()].map(|it| first_approval::<Payment>(&mut chain, ANN, it));
    let fates = |chain: &Chain| proposals.map(|id| chain.view::<Fate>(fund, "fate", id));
    let computation = chain.send(BOB, grant);
    let own = chain.send(CAT, chain.treasury.withdraw("own", CAT, Amount(1)));
    chain.sandbox.block();
    cancel(&mut chain, own);
    assert_eq!(fates(&chain), [Fate::Pending; 2]);

    let mut stopped = chain.clone();
    cancel(&mut chain, computation);
    assert_eq!(fates(&chain), [Fate::Pending, Fate::Lapsed]);
    for officer in [ANN, CAT] {
        stopped.sandbox.send(officer, Action::Stop { contract: fund, computation });
    }
    stopped.fails(computation, "stopped");
    assert_eq!(fates(&stopped), [Fate::Lapsed; 2]);
}

#[test]
fn a_recorded_approval_outlasts_any_number_of_waiting_calls_but_not_its_own_cancel() {
    let mut chain = Chain::with(&members(3 * COUNT, 8)).with_officers(2);
    let treasury = chain.treasury;
    let rent = treasury.withdraw("w", NEWER, Amount(5));
    let [grant, other] = ["g", "h"].map(|id| treasury.grant(id, Amount(1), 3 * COUNT));
    let proposals = [rent, grant.clone(), other.clone()]
        .map(|it| first_approval::<Payment>(&mut chain, ANN, it));
    let cancelled = chain.send(BOB, grant);
    chain.sandbox.block();
    cancel(&mut chain, cancelled);
    chain.send(BOB, other);
    let own =
        Vec::from_iter((0..70).map(|_| chain.send(CAT, treasury.withdraw("own", CAT, AMOUNT))));
    chain.sandbox.block();
    for &id in &own {
        let nonce = chain.sandbox.receipt(id).unwrap().nonce;
        chain.sandbox.send(CAT, Action::Cancel { nonce });
    }
    own.into_iter().for_each(|id| _ = chain.fails(id, "cancelled"));
    let fates = [0, 1].map(|at| chain.view::<Fate>(treasury.fund, "fate", proposals[at]));
    assert_eq!(fates, [Fate::Pending, Fate::Lapsed]);
}

#[test]
fn cancelling_a_spare_approval_leaves_the_one_ahead_of_it_even_in_the_same_block() {
    let (mut chain, _) = busy();
    let call = chain.bound(chain.treasury.withdraw("w", NEWER, Amount(5)));
    let [_, real, spare] = [ANN, BOB, CAT].map(|sender| chain.send(sender, call.clone()));
    chain.sandbox.block();
    let is_cancelled = |chain: &Chain, id| -> bool {
        let (receipt, kind) =
            (chain.sandbox.receipt(id).unwrap(), PaymentKind::Withdrawal { to: NEWER });
        let place = (receipt.sender, receipt.nonce, receipt.call().unwrap().held);
        let order = Order { id: "w".into(), kind, amount: Amount(5) };
        chain.view(chain.treasury.fund, "is_cancelled", (order, 0u32, place))
    };
    let mut other_way = chain.clone();
    cancel(&mut other_way, real);
    cancel(&mut chain, spare);
    assert!(is_cancelled(&other_way, spare) && !is_cancelled(&chain, real));
    chain.sandbox.wait(real);
    assert_eq!(chain.sandbox.balance(NEWER), Amount(5));
}

#[test]
fn a_cancel_in_the_register_ends_an_import_but_cannot_put_off_an_officers_removal() {
    let all = members(40, 64);
    let params = Params { block_units: Units(600), max_live: 4, ..Params::default() };
    let mut chain = Chain::deployed_on(Sandbox::with_params(params));
    let treasury = chain.treasury;
    chain.run_all(treasury.init(&Officers::sole(ANN)).map(|call| (ANN, call)));
    chain.import(&chain.plan(&all));
    let mut chain = chain.with_officers(2);
    let import = treasury.begin_import(&chain.plan(&all[1..]));
    let removal = treasury.set_officers(&Officers { addresses: vec![ANN, CAT], threshold: 2 });
    let [import, removal] =
        [import, removal].map(|call| first_approval::<Summary>(&mut chain, ANN, call));
    let leaves: Vec<_> = all[..32].iter().map(|it| Change::Remove { id: it.id.clone() }).collect();
    first_approval::<Summary>(&mut chain, ANN, treasury.amend(&leaves));
    let long = chain.send(BOB, treasury.amend(&leaves));
    chain.sandbox.send(ANN, Action::Stop { contract: treasury.register, computation: long });
    chain.sandbox.send(CAT, Action::Stop { contract: treasury.register, computation: long });
    chain.fails(long, "stopped");
    chain.refuses(CAT, treasury.approve(Part::Register, import, 0), "lapsed");
    chain.done::<Summary>(CAT, treasury.approve(Part::Register, removal, 0));
}

#[test]
fn an_abandoned_move_does_not_outlive_a_later_one() {
    let mut chain = Chain::with(&members(3, 8)).with_officers(2);
    let treasury = chain.treasury;
    let to = |byte| Change::Move { id: "m0000000".into(), address: Address([byte; 32]) };
    let abandoned = treasury.amend(&[to(1)]);
    let proposal = first_approval::<Summary>(&mut chain, ANN, abandoned.clone());
    amend_by_two(&mut chain, to(2));
    chain.refuses(CAT, treasury.approve(Part::Register, proposal, 0), "lapsed");
    first_approval::<Summary>(&mut chain, CAT, abandoned);
}

#[test]
fn the_board_stops_the_payout_of_an_officer_whom_it_has_removed() {
    let (mut chain, computation) = busy();
    let treasury = chain.treasury;
    let without_bob = treasury.set_officers(&Officers { addresses: vec![ANN, CAT], threshold: 2 });
    chain.send(ANN, without_bob.clone());
    assert!(matches!(chain.run(CAT, without_bob), Decision::<Summary>::Done(_)));
    let stop = Action::Stop { contract: treasury.fund, computation };
    for sender in [STRANGER, BOB, ANN, ANN] {
        chain.sandbox.send(sender, stop.clone());
    }
    chain.sandbox.block();
    assert_eq!(chain.sandbox.receipt(computation).unwrap().status, Status::Running);
    chain.sandbox.send(CAT, stop);
    assert_eq!(chain.sandbox.wait(computation).failure().unwrap().cause.code(), "stopped");
    assert_eq!(chain.sandbox.balance(treasury.fund), WEALTH);
}

#[test]
fn an_approval_can_read_the_most_cancels_within_what_it_prepays() {
    let mut chain = Chain::with(&members(COUNT, 8)).with_officers(2);
    let (treasury, rent) =
        (chain.treasury, chain.treasury.withdraw(&"r".repeat(64), NEWER, Amount(5)));
    let proposal = first_approval::<Payment>(&mut chain, ANN, rent.clone());
    let approval = treasury.approve(Part::Fund, proposal, 0);
    let signed_early = [rent, approval].map(|it| chain.bound(it));
    for count in 0..64 {
        let grant = treasury.grant(&format!("g{count}"), Amount(1), COUNT);
        first_approval::<Payment>(&mut chain, ANN, grant.clone());
        let running = chain.send(CAT, grant);
        chain.sandbox.block();
        let nonce = chain.sandbox.receipt(running).unwrap().nonce;
        chain.sandbox.send(CAT, Action::Cancel { nonce });
        chain.fails(running, "cancel");
    }
    for approval in signed_early {
        let mut chain = chain.clone();
        let receipt = chain.call(BOB, approval);
        assert_eq!((receipt.failure(), chain.sandbox.balance(NEWER)), (None, Amount(5)));
    }
}

/// Loses the blocks in which `event` happened one way and `approval` was signed. It then happens another way.
#[track_caller]
fn signed_on_lost_blocks(mut chain: Chain, approval: Call, event: impl Fn(&mut Chain, bool)) {
    let mut lost = chain.clone();
    event(&mut lost, true);
    let copy = lost.bound(approval.clone());
    chain.sandbox.halt(60_000);
    event(&mut chain, false);
    chain.refuses(ANN, copy, "a restart has lost");
    assert_eq!(chain.call(ANN, approval).failure(), None);
}

fn begin_and_cancel(chain: &mut Chain, call: Call) {
    let id = chain.send(ANN, call);
    chain.sandbox.block();
    cancel(chain, id);
}

#[test]
fn a_cancel_ends_a_copy_that_counts_a_lost_cancel_in_its_place() {
    let chain = Chain::with(&members(5_000, 8));
    let grant = |id| chain.treasury.grant(id, Amount(1), 5_000);
    signed_on_lost_blocks(chain.clone(), grant("g"), |chain, is_lost| {
        begin_and_cancel(chain, grant(if is_lost { "other" } else { "g" }));
    });
}

#[test]
fn an_approval_for_a_lost_board_does_not_count_for_the_next() {
    let chain = Chain::with(&members(10, 8));
    let withdrawal = chain.treasury.withdraw("w", BOB, Amount(5));
    signed_on_lost_blocks(chain, withdrawal, |chain, is_lost| {
        *chain = chain.clone().with_officers(if is_lost { 3 } else { 1 });
    });
}

#[test]
fn an_approval_for_a_lost_register_does_not_count_for_another() {
    let mut chain = Chain::with(&members(10, 8));
    let treasury = chain.treasury;
    let leaves = |id: &str| [Change::Remove { id: id.into() }];
    let dividend = treasury.dividend("d", Amount(900), 10);
    for approval in [dividend.clone(), treasury.amend(&[rename("m0000003", "ada")])] {
        signed_on_lost_blocks(chain.clone(), approval, |chain, is_lost| {
            chain.amend(&leaves(if is_lost { "m0000001" } else { "m0000002" }));
        });
    }
    let mut lost = chain.clone();
    lost.amend(&leaves("m0000001"));
    chain.refuses(ANN, lost.bound(dividend), "a restart has lost");
}

#[test]
fn an_approval_outlasts_a_restart_that_has_lost_nothing_which_bears_on_it() {
    let mut chain = Chain::with(&members(5_000, 8)).with_officers(1);
    let treasury = chain.treasury;
    begin_and_cancel(&mut chain, treasury.grant("before", Amount(1), 5_000));
    let amendment = chain.bound(treasury.amend(&[rename("m0000003", "ada")]));
    let mut lost = chain.clone();
    lost.amend(&[rename("m0000001", "ben")]);
    let withdrawal = lost.bound(treasury.withdraw("w", BOB, Amount(5)));

    chain.sandbox.halt(60_000);
    chain.amend(&[rename("m0000002", "cy")]);
    begin_and_cancel(&mut chain, treasury.grant("after", Amount(1), 5_000));
    chain.done::<Summary>(ANN, amendment);
    chain.done::<Payment>(ANN, withdrawal);
}
