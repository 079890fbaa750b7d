//! The day's changes: batches, transfers of shares, a registrar and a clerk.

use marrowgate_treasury::{
    BEYOND_REGISTRAR, Ballot, Batch, BatchPlan, Change, Decision, FundAction, MAX_BATCH_CHANGES,
    Member, Part, Payment, Post, Proposal, ProposalId, Quota, RegisterAction, Role, ShareTransfer,
    Summary, Who,
};
use marrowgate_types::{Address, Amount, encode};

use crate::approvals::first_approval;
use crate::chain::*;

/// The clerk or the registrar.
const REG: Address = STRANGER;
const BOBS: Address = Address([0x21; 32]);

fn appointment(chain: &Chain, role: Option<Role>) -> RegisterAction {
    let post: Post = chain.view(chain.treasury.register, "post", REG);
    RegisterAction::Appoint { address: REG, role, after: post.appointments }
}

/// Two members, a board of which two must approve, and someone with this role.
fn office(role: Role) -> Chain {
    let mut chain = Chain::with(&[member("ann", OLD, 30), member("bob", BOBS, 10)]);
    chain
        .done::<Summary>(ANN, chain.treasury.propose_to_register(&appointment(&chain, Some(role))));
    chain.with_officers(2)
}

fn by_board(chain: &mut Chain, action: &RegisterAction) -> Summary {
    first_approval::<Summary>(chain, ANN, chain.treasury.propose_to_register(action));
    chain.done(BOB, chain.treasury.propose_to_register(action))
}

fn set(id: &str, shares: u64) -> Change {
    Change::SetShares { id: id.into(), shares }
}

fn remove(id: &str) -> Change {
    Change::Remove { id: id.into() }
}

fn transfer(id: &str, shares: u64) -> RegisterAction {
    RegisterAction::MoveShares(ShareTransfer {
        id: id.into(),
        from: "ann".into(),
        to: "bob".into(),
        shares,
    })
}

fn shares_of(chain: &Chain, id: &str) -> Option<u64> {
    let found: Option<Member> = chain.view(chain.treasury.register, "member", Who::Id(id.into()));
    found.map(|member| member.shares)
}

#[test]
fn a_clerk_proposes_anything_and_approves_nothing() {
    let mut chain = office(Role::Clerk);
    let treasury = chain.treasury;
    let dividend = treasury.dividend("d", Amount(40), 2);
    let Decision::<Payment>::Pending { proposal, approvals: 0, .. } =
        chain.run(REG, dividend.clone())
    else {
        panic!("a clerk's word counted")
    };
    chain.refuses(REG, treasury.approve(Part::Fund, proposal, 2), "its staff can only propose");
    assert_eq!(
        first_approval::<Payment>(&mut chain, ANN, treasury.approve(Part::Fund, proposal, 2)),
        proposal
    );
    assert!(matches!(chain.run(REG, dividend), Decision::<Payment>::Pending { approvals: 1, .. }));
    assert!(!chain.run::<bool>(REG, treasury.revoke_all(Part::Fund, proposal)));
    chain.done::<Payment>(BOB, treasury.approve(Part::Fund, proposal, 2));

    chain.run::<Decision<Ballot>>(REG, treasury.open_ballot("b", &yes_or_no(None)));
    chain.refuses(REG, treasury.enter(&transfer("t", 1)), "no registrar's");
    let Decision::<Payment>::Pending { proposal, .. } =
        chain.run(REG, treasury.withdraw("w", REG, Amount(1)))
    else {
        panic!("a clerk withdrew money")
    };
    assert!(chain.run::<bool>(CAT, treasury.revoke_all(Part::Fund, proposal)));
    let pending: Vec<Proposal<FundAction>> =
        chain.view(treasury.fund, "proposals", None::<ProposalId>);
    assert_eq!(pending, []);
}

#[test]
fn a_late_appointment_does_not_undo_a_dismissal() {
    let mut chain = office(Role::Clerk);
    let (promotion, dismissal) =
        (appointment(&chain, Some(Role::Registrar(Quota::default()))), appointment(&chain, None));
    by_board(&mut chain, &dismissal);
    chain.refuses(ANN, chain.treasury.propose_to_register(&promotion), "lapsed");
    chain.refuses(REG, chain.treasury.withdraw("w", REG, Amount(1)), "only an officer");
}

#[test]
fn a_registrar_acts_alone_up_to_each_days_limits() {
    let mut chain = office(Role::Registrar(Quota { changes: 4, shares: 50 }));
    let treasury = chain.treasury;
    let day =
        chain.batch(REG, vec![Change::Add(member("cy", NEW, 20)), set("ann", 25), remove("bob")]);
    assert_eq!(chain.done::<Summary>(REG, treasury.enter(&day)).total_shares, 45);
    assert!(matches!(chain.run(REG, treasury.enter(&day)), Decision::<Summary>::AlreadyDone(_)));
    for changes in [vec![set("ann", 41)], vec![set("ann", 26), set("cy", 21)]] {
        let over = chain.batch(REG, changes);
        chain.refuses(REG, treasury.enter(&over), "over the registrar's limits");
    }
    let last = chain.batch(REG, vec![Change::Add(member("bob", BOBS, 15))]);
    chain.done::<Summary>(REG, treasury.enter(&last));
    chain.refuses(REG, treasury.enter(&transfer("t", 1)), "over the registrar's limits");
    chain.sandbox.advance_time(24 * 60 * 60 * 1_000);
    chain.done::<Summary>(REG, treasury.enter(&transfer("t", 1)));
    assert_eq!(
        ["ann", "bob", "cy"].map(|id| shares_of(&chain, id)),
        [Some(24), Some(16), Some(20)]
    );
}

#[test]
fn a_registrar_cannot_send_a_members_money_elsewhere() {
    let mut chain = office(Role::Registrar(Quota { changes: 99, shares: 999 }));
    let (treasury, leaving) = (chain.treasury, chain.batch(REG, vec![remove("bob")]));
    chain.done::<Summary>(REG, treasury.enter(&leaving));
    for changes in [
        vec![Change::Move { id: "ann".into(), address: REG }],
        vec![remove("ann"), Change::Add(member("ann", REG, 30))],
        vec![Change::Leave { id: "ann".into() }, Change::Add(member("anne", OLD, 30))],
        vec![Change::Add(member("bob", REG, 1))],
        vec![Change::Add(member("rob", BOBS, 1))],
        vec![Change::Retire { address: BOBS }],
    ] {
        let batch = chain.batch(REG, changes.clone());
        for action in [batch, RegisterAction::Amend(changes)] {
            chain.refuses(REG, treasury.enter(&action), BEYOND_REGISTRAR);
        }
    }
    chain.refuses(REG, treasury.enter(&appointment(&chain, Some(Role::Clerk))), BEYOND_REGISTRAR);
}

#[test]
fn a_batch_outlasts_changes_to_other_members_and_is_made_whole_or_not_at_all() {
    let mut chain = office(Role::Clerk);
    let treasury = chain.treasury;
    let joining = chain.batch(REG, vec![Change::Add(member("cy", NEW, 1)), set("ann", 31)]);
    let stale = chain.batch(REG, vec![Change::Add(member("dan", NEWER, 1)), set("bob", 12)]);
    by_board(&mut chain, &RegisterAction::Amend(vec![set("bob", 11)]));
    by_board(&mut chain, &joining);
    first_approval::<Summary>(&mut chain, ANN, treasury.propose_to_register(&stale));
    chain.refuses(BOB, treasury.propose_to_register(&stale), "member bob has changed");
    let tried =
        chain.sandbox.view(treasury.register, "rehearse", &encode(&(&stale, None::<Address>)));
    assert!(tried.unwrap_err().to_string().contains("member bob has changed"));
    assert_eq!(["cy", "dan", "bob"].map(|id| shares_of(&chain, id)), [Some(1), None, Some(11)]);

    let RegisterAction::Batch(batch) = chain.batch(REG, vec![set("ann", 1), set("bob", 1)]) else {
        panic!()
    };
    let missing = BatchPlan::of_changes(vec![set("ann", 2)], batch.revision, false).unwrap().batch;
    for (batch, why) in [
        (Batch { changes: 1, ..batch }, "more changes"),
        (Batch { changes: 3, ..batch }, "fewer"),
        (missing, "not been uploaded"),
    ] {
        let call = treasury.propose_to_register(&RegisterAction::Batch(batch));
        first_approval::<Summary>(&mut chain, ANN, call.clone());
        chain.refuses(BOB, call, why);
    }
}

#[test]
fn shares_move_once_under_each_name() {
    let mut chain = office(Role::Clerk);
    let treasury = chain.treasury;
    assert_eq!(by_board(&mut chain, &transfer("Form-7", 12)).total_shares, 40);
    let again = treasury.propose_to_register(&transfer("form-7", 12));
    assert!(matches!(chain.run(CAT, again), Decision::<Summary>::AlreadyDone(_)));
    chain.refuses(
        ANN,
        treasury.propose_to_register(&transfer("form-7", 1)),
        "used for another transfer",
    );
    let too_many = treasury.propose_to_register(&transfer("8", 19));
    first_approval::<Summary>(&mut chain, ANN, too_many.clone());
    chain.refuses(BOB, too_many, "has only 18 shares");
    assert_eq!(["ann", "bob"].map(|id| shares_of(&chain, id)), [Some(18), Some(22)]);
}

#[test]
fn the_dearest_batch_fits_its_units_and_one_view() {
    const VIEW_UNITS: u64 = 2_000_000;
    let all = members(MAX_BATCH_CHANGES as u64 + 1, 64);
    let mut chain = Chain::with(&all);
    let renamed = |it: &Member| rename(&it.id, &it.id.replace('m', "n"));
    let batch = chain.batch(ANN, all[1..].iter().map(renamed).collect());
    chain.amend(&[set(&all[0].id, 1)]);
    let call = chain.treasury.propose_to_register(&batch);
    assert!(call.max_units.0 <= VIEW_UNITS);
    assert_eq!(chain.done::<Summary>(ANN, call).members, all.len() as u64);
}

#[test]
fn a_treasury_of_the_first_release_gets_a_registrar() {
    let mut chain = released(&[member("ann", OLD, 30), member("bob", NEWER, 10)]);
    chain.sandbox.upgrade();
    chain.sandbox.fund(REG, Amount(1 << 40));
    let role = Role::Registrar(Quota { changes: 9, shares: 9 });
    chain
        .done::<Summary>(ANN, chain.treasury.propose_to_register(&appointment(&chain, Some(role))));
    let batch = chain.batch(REG, vec![set("ann", 31), Change::Add(member("cy", NEW, 1))]);
    for action in [batch, transfer("t", 2)] {
        chain.done::<Summary>(REG, chain.treasury.enter(&action));
    }
    assert_eq!(["ann", "bob", "cy"].map(|id| shares_of(&chain, id)), [Some(29), Some(12), Some(1)]);
}

#[test]
fn the_staff_cannot_give_a_proposal_other_rows_than_the_board_has_read() {
    let chain = office(Role::Clerk);
    let treasury = chain.treasury;
    for (part, call) in [
        (Part::Fund, treasury.dividend("d", Amount(400), 2)),
        (Part::Ballots, treasury.open_ballot("b", &yes_or_no(None))),
    ] {
        let mut chain = chain.clone();
        let propose = |chain: &mut Chain| match chain.run::<Decision<()>>(REG, call.clone()) {
            Decision::Pending { proposal, .. } => proposal,
            _ => panic!("the clerk has decided it"),
        };
        let id = propose(&mut chain);
        assert!(chain.run::<bool>(REG, treasury.revoke_all(part, id)));
        assert_eq!(propose(&mut chain), id, "the rows are the same");
        by_board(&mut chain, &RegisterAction::Amend(vec![set("bob", 970)]));

        let mut by_an_officer = chain.clone();
        assert!(by_an_officer.run::<bool>(ANN, treasury.revoke_all(part, id)));
        by_an_officer.refuses(REG, call.clone(), "under a new id");

        assert!(chain.run::<bool>(REG, treasury.revoke_all(part, id)));
        [REG, ANN].into_iter().for_each(|it| chain.refuses(it, call.clone(), "under a new id"));
    }
}
