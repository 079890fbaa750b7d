//! Only what the present board has approved, and still approves, happens.
//!
//! Each story is told under rules 4 too, which must keep their fault so that old blocks replay.

mod intentions;
mod late;
mod model;
mod turns;

use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_ledger::{BadKeyChange, BadUpgrade, Cause, Denial, Fate, Kind, Receipt, Status};
use marrowgate_types::{
    APPROVAL_MS, Action, Address, Amount, Body, Call, Hash, Motion, Nonce, Order, Rules, Signature,
    Timestamp, Transaction, encode,
};

use crate::authority::{seat, with_board};
use crate::puppet::*;

const DAY_MS: u64 = 86_400_000;
const BOTH: [Rules; 2] = [Rules::FOURTH, Rules::CURRENT];
/// For stories whose approvals carry a number of their own, as they did before rules 6.
const NUMBERED: [Rules; 2] = [Rules::FOURTH, Rules::FIFTH];
const ANN: u64 = 10;
const BEN: u64 = 11;
const CAT: u64 = 12;
const DAN: u64 = 13;

/// A contract that keeps a board of which two must agree, and an upgradable one that has the same board.
#[derive(Clone)]
struct Coop {
    chain: Sandbox,
    keeper: Address,
    fund: Address,
}

fn chain_under(rules: Rules) -> Sandbox {
    let mut chain = Sandbox::new();
    chain.go_on_under(rules);
    puppets(&mut chain, 0, 0);
    (ANN..=DAN).for_each(|it| chain.fund(Sandbox::user(it), RICH));
    chain
}

fn outcome(chain: &mut Sandbox, sender: Address, action: Action) -> Result<Kind, Cause> {
    let id = chain.send(sender, action);
    match chain.wait(id) {
        Receipt { status: Status::Succeeded, kind, .. } => Ok(kind),
        failed => Err(cause(&failed).clone()),
    }
}

fn upgrade(call: Call, old: &[u8], code: Vec<u8>) -> Action {
    Action::Upgrade { call, replaces: Hash::of(old), code, max_memory_mib: None }
}

impl Coop {
    fn under(rules: Rules) -> Self {
        Self::kept_by(&with_board(0, false), rules)
    }

    fn kept_by(keeper: &[u8], rules: Rules) -> Self {
        Self::on(chain_under(rules), keeper)
    }

    fn on(mut chain: Sandbox, keeper: &[u8]) -> Self {
        let keeper = chain.deploy(alice(), keeper, &[]);
        let fund = chain.deploy_upgradable(alice(), &with_board(1, false), &[keeper]);
        let mut coop = Self { chain, keeper, fund };
        coop.seat(&[ANN, BEN, CAT]);
        coop
    }

    fn seat(&mut self, officers: &[u64]) {
        let officers = Vec::from_iter(officers.iter().map(|&it| Sandbox::user(it)));
        seat(&mut self.chain, self.keeper, &officers, 2);
    }

    fn act(&mut self, officer: u64, action: Action) -> Result<Kind, Cause> {
        outcome(&mut self.chain, Sandbox::user(officer), action)
    }

    /// An order as the commands sign it, which is not sent yet.
    fn dated(&mut self, officer: u64, action: Action) -> Transaction {
        let body = self.chain.transaction(Sandbox::user(officer), action).body().clone();
        let expires = body.expires.or(Some(self.later(0).after_ms(APPROVAL_MS)));
        // Nothing that the officer sends meanwhile takes this nonce.
        let nonce = Nonce(marrowgate_types::COUNTED_NONCES + self.chain.state().height().0);
        self.chain.block();
        Transaction::new(Body { expires, nonce, ..body }, Signature::ZERO).unwrap()
    }

    fn succeeds(&mut self, transaction: Transaction) -> bool {
        let id = self.chain.submit(transaction);
        self.chain.wait(id).status == Status::Succeeded
    }

    fn later(&self, days: u64) -> Timestamp {
        self.chain.state().time().after_ms(days * DAY_MS)
    }

    fn pass(&mut self, days: u64) {
        self.chain.advance_time(days * DAY_MS);
        self.chain.block();
    }

    fn motion(&self, order: Order) -> Motion {
        Motion {
            guardian: self.keeper,
            until: self.later(30),
            order: with_amount(&self.chain, order),
        }
    }

    /// An approval, with the number that a node gives for it now.
    fn sign(&self, officer: u64, motion: &Motion) -> Action {
        let guardian = self.chain.state().guardian(self.keeper, None).unwrap();
        let open = guardian.motions.into_iter().find(|it| it.motion == *motion);
        let numbers = guardian.bases.or(open.map(|it| it.revocations)).unwrap_or_default();
        let own = numbers.into_iter().find(|it| it.0 == Sandbox::user(officer));
        Action::Guard { motion: motion.clone(), approval: Some(own.map_or(0, |it| it.1)) }
    }

    /// Whether the motion of this approval or revocation is then done.
    fn say(&mut self, officer: u64, word: Action) -> Result<bool, Cause> {
        self.act(officer, word).map(|kind| matches!(kind, Kind::Guard(it) if it.is_done))
    }

    fn approve(&mut self, officer: u64, motion: &Motion) -> Result<bool, Cause> {
        self.say(officer, self.sign(officer, motion))
    }

    fn revoke(&mut self, officer: u64, motion: &Motion) -> Result<bool, Cause> {
        self.say(officer, Action::Guard { motion: motion.clone(), approval: None })
    }

    /// Ann's approval.
    fn propose(&mut self, order: Order) -> Motion {
        let motion = self.motion(order);
        assert_eq!(self.approve(ANN, &motion), Ok(false));
        motion
    }

    fn carry_out(&mut self, order: Order) -> Motion {
        let motion = self.propose(order);
        assert_eq!(self.approve(BEN, &motion), Ok(true));
        motion
    }

    fn invitation(&self, batch: u64, range: (u32, u32), days: u64) -> Order {
        let (inviter, expires) = (Sandbox::user(batch), self.later(days));
        Order::Invite { inviter, members: vec![range], expires, delay_ms: 0 }
    }

    fn denial(&self, batch: u64, number: u32) -> Option<Denial> {
        let account = Address::of_member(self.keeper, number);
        self.chain.state().invitation_denial(account, Sandbox::user(batch)).unwrap()
    }

    fn fate(&self, motion: &Motion) -> Fate {
        self.chain.state().fate(self.keeper, motion.id(), None).unwrap()
    }

    /// The approval of an upgrade of the fund, and that upgrade.
    fn upgrading(&self, migration: Script) -> [Action; 2] {
        let (call, code) = (migration.on(self.fund), with_board(1, false));
        let digest = Some(call.upgrade_digest(Hash::of(&code), Hash::of(&code)));
        [Action::ApproveUpgrade { contract: self.fund, digest }, upgrade(call, &code, code.clone())]
    }
}

fn new_key() -> Order {
    let key = marrowgate_types::SecretKey::from_seed([5; 32]).address();
    Order::ReplaceKeys { member: 1, key }
}

fn take_back(batch: u64, number: u32) -> Order {
    Order::TakeBack { inviter: Sandbox::user(batch), members: vec![number], to: bob(), most: None }
}

fn refused(why: BadKeyChange) -> Result<bool, Cause> {
    Err(Cause::Keys(why))
}

#[test]
fn a_program_that_names_no_term_needs_enough_officers_and_its_order_is_carried_out_once() {
    let mut coop = Coop::under(Rules::FIFTH);
    let (sponsor, to) = (Address::of_member(coop.keeper, 0), Sandbox::user(99));
    let motion = coop.motion(Order::EmptySponsor { to, most: None });
    let say = |coop: &mut Coop, officer, approval| {
        coop.chain.fund(sponsor, Amount(1));
        coop.say(officer, Action::Guard { motion: motion.clone(), approval })
    };
    assert_eq!(say(&mut coop, DAN, Some(0)), Err(Cause::NotAuthority));
    for (officer, approval) in [(ANN, Some(0)), (ANN, Some(0)), (ANN, None), (BEN, Some(0))] {
        assert_eq!(say(&mut coop, officer, approval), Ok(false));
    }
    for revocations in [0, 2] {
        assert_eq!(say(&mut coop, ANN, Some(revocations)), refused(BadKeyChange::Revoked));
    }
    assert_eq!(coop.chain.state().guardian(coop.keeper, None).unwrap().motions.len(), 1);
    for officer in [ANN, ANN, CAT] {
        assert_eq!(say(&mut coop, officer, Some(1)), Ok(true));
    }
    assert_eq!([to, sponsor].map(|it| coop.chain.balance(it)), [Amount(8), Amount(2)]);
    assert_eq!(coop.chain.state().guardian(coop.keeper, None).unwrap().motions, []);
}

#[test]
fn a_link_that_is_voided_while_its_batch_awaits_approval_stays_void() {
    let denials = BOTH.map(Coop::under).map(|mut coop| {
        let invitation = coop.propose(coop.invitation(1, (1, 2), 90));
        coop.carry_out(Order::VoidInvitations { members: vec![1] });
        let mut again = coop.clone();
        assert_eq!(coop.approve(BEN, &invitation), Ok(true));
        again.carry_out(invitation.order);
        [coop.denial(1, 1), again.denial(1, 1), coop.denial(1, 2)]
    });
    assert_eq!(denials, [[None; 3], [Some(Denial::Void), Some(Denial::Void), None]]);
}

#[test]
fn a_revocation_voids_the_approvals_of_its_order_in_every_motion() {
    let results = NUMBERED.map(Coop::under).map(|mut coop| {
        let early = coop.propose(new_key());
        let late = coop.motion(new_key());
        let copy = coop.sign(ANN, &late);
        coop.chain.block();
        let (revoked, other) =
            (coop.propose(new_key()), Order::EmptySponsor { to: bob(), most: None });
        let other = coop.propose(other);
        coop.revoke(ANN, &revoked).unwrap();
        assert_eq!(coop.approve(BEN, &other), Ok(true));
        let results = [coop.say(ANN, copy), coop.approve(BEN, &late), coop.approve(BEN, &early)];
        assert_eq!(coop.approve(ANN, &late), Ok(true));
        results
    });
    assert_eq!(results[0], [Ok(false), Ok(true), Ok(true)]);
    assert_eq!(results[1], [refused(BadKeyChange::Revoked), Ok(false), Ok(false)]);
}

#[test]
fn an_approval_of_a_motion_lapses_with_its_board_for_good_wherever_it_is() {
    let results = NUMBERED.map(Coop::under).map(|mut coop| {
        let recorded = coop.propose(new_key());
        let on_its_way = coop.sign(ANN, &coop.motion(new_key()));
        coop.seat(&[ANN, BEN, DAN]);
        let changed = coop.clone().approve(BEN, &recorded);
        coop.seat(&[ANN, BEN, CAT]);
        [changed, coop.say(ANN, on_its_way), coop.approve(BEN, &recorded)]
    });
    assert_eq!(results[0], [Ok(true), Ok(false), Ok(true)]);
    assert_eq!(results[1], [(); 3].map(|()| refused(BadKeyChange::OtherTerm)));
}

#[test]
fn a_take_back_waits_for_every_batch_that_covers_the_account_even_a_void_one() {
    let results = BOTH.map(Coop::under).map(|mut coop| {
        coop.carry_out(coop.invitation(1, (1, 9), 1));
        coop.pass(2);
        let taking = coop.propose(take_back(1, 4));
        coop.carry_out(coop.invitation(2, (3, 5), 5));
        coop.carry_out(take_back(1, 6));
        let while_it_works = coop.clone().approve(BEN, &taking);
        coop.carry_out(Order::VoidBatch { inviter: Sandbox::user(2) });
        let once_void = coop.clone().approve(BEN, &taking);
        coop.pass(6);
        assert_eq!(coop.approve(BEN, &taking), Ok(true));
        [while_it_works, once_void]
    });
    assert_eq!(results, [[Ok(true), Ok(true)], [(); 2].map(|()| refused(BadKeyChange::TooEarly))]);
}

#[test]
fn no_number_of_overlapping_batches_lets_a_take_back_come_early() {
    let mut coop = Coop::under(Rules::CURRENT);
    coop.carry_out(coop.invitation(100, (0, u32::MAX), 1));
    for at in 0..40 {
        coop.carry_out(coop.invitation(at.into(), (20 + at, 70 + at), 3 + u64::from(at)));
    }
    coop.pass(2);
    for number in 20..60 {
        let taking = coop.motion(take_back(100, number));
        assert_eq!(coop.approve(ANN, &taking), refused(BadKeyChange::TooEarly));
        coop.carry_out(take_back(100, [19, 110][number as usize % 2]));
        coop.pass(1);
    }
    coop.carry_out(take_back(100, 64));
}

#[test]
fn a_leavers_approval_of_an_upgrade_or_a_stop_does_not_return_with_them() {
    for keeper in [with_board(0, false), CODE.to_vec()] {
        let happened = BOTH.map(|rules| {
            let mut coop = Coop::kept_by(&keeper, rules);
            let [approval, upgrade] = coop.upgrading(script());
            let computation = send(&mut coop.chain, bob(), script().forever().on(coop.fund));
            let stop = Action::Stop { contract: coop.fund, computation };
            coop.act(ANN, approval).unwrap();
            coop.act(ANN, stop.clone()).unwrap();
            let listed = |coop: &Coop| {
                coop.chain.state().contract(coop.fund).unwrap().unwrap().upgraders.unwrap().1.len()
            };
            coop.seat(&[ANN, BEN, CAT]);
            assert_eq!(listed(&coop), 1, "writing the same board changes nothing");
            coop.seat(&[BEN, CAT]);
            coop.seat(&[ANN, BEN, CAT]);
            let is_listed = listed(&coop) == 1;
            coop.act(BEN, stop.clone()).unwrap();
            [is_listed, coop.act(CAT, stop).is_err(), coop.act(BEN, upgrade).is_ok()]
        });
        assert_eq!(happened, [[true; 3], [false; 3]]);
    }
}

fn seating(officers: [u64; 2]) -> Script {
    script().set(b"o", &encode(&(&officers.map(Sandbox::user)[..], 2u8)))
}

#[test]
fn a_board_that_an_upgrade_adds_is_the_authority_unless_that_was_given_up() {
    let authority = |chain: &Sandbox, it| chain.state().contract(it).unwrap().unwrap().authority;
    let board = with_board(0, false);
    for rules in BOTH {
        let mut chain = chain_under(rules);
        let contract = chain.deploy_upgradable(alice(), &CODE, &[]);
        let adding = upgrade(seating([ANN, BEN]).on(contract), &CODE, board.clone());
        outcome(&mut chain, alice(), adding).unwrap();
        if rules == Rules::FOURTH {
            assert_eq!(authority(&chain, contract), Some(alice()));
            let mut given_up = chain.clone();
            given_up.call(alice(), Action::SetAuthority { contract, authority: None });
            given_up.upgrade();
            given_up.block();
            assert_eq!(authority(&given_up, contract), None);
            chain.upgrade();
        }
        let alone = upgrade(script().on(contract), &board, board.clone());
        assert_eq!(outcome(&mut chain, alice(), alone.clone()), Err(Cause::NotAuthority));
        let too_few = Cause::CannotUpgrade(BadUpgrade::NotApproved { approvals: 1, threshold: 2 });
        assert_eq!(outcome(&mut chain, Sandbox::user(ANN), alone), Err(too_few));
    }
}

#[test]
fn an_upgrade_does_not_land_after_its_authority_was_given_up() {
    let undone =
        Status::Failed(Box::new(Cause::CannotUpgrade(BadUpgrade::AuthorityChanged).into()));
    let [old, new] = BOTH;
    let ends = [(old, old), (old, new), (new, new)].map(|(at_first, at_last)| {
        let mut chain = chain_under(at_first);
        let contract = chain.deploy_upgradable(alice(), &CODE, &[]);
        chain.fund(contract, Amount(500));
        let theft = script().idle(50_000).pay(bob(), 500).on(contract);
        let id = chain.send(alice(), upgrade(theft, &CODE, CODE.to_vec()));
        chain.block();
        outcome(&mut chain, alice(), Action::SetAuthority { contract, authority: None }).unwrap();
        chain.go_on_under(at_last);
        (chain.wait(id).status, chain.balance(contract).0)
    });
    assert_eq!(ends, [(Status::Succeeded, 0), (undone.clone(), 500), (undone, 500)]);
}

#[test]
fn an_upgrade_that_waits_in_line_lapses_with_its_board_or_its_senders_withdrawal() {
    let landed = [(false, false), (true, false), (false, true)].map(|(reseats, withdraws)| {
        let mut coop = Coop::under(Rules::CURRENT);
        let ([approval, upgrade], contract) = (coop.upgrading(script()), coop.fund);
        let computation = send(&mut coop.chain, bob(), script().forever().on(contract));
        coop.chain.block();
        let id = coop.chain.send(Sandbox::user(BEN), upgrade);
        coop.chain.block();
        coop.seat(&[ANN, BEN, if reseats { DAN } else { CAT }]);
        if withdraws {
            coop.act(BEN, Action::ApproveUpgrade { contract, digest: None }).unwrap();
        }
        let approval = coop.dated(ANN, approval);
        assert!(coop.succeeds(approval));
        for officer in [ANN, BEN] {
            coop.act(officer, Action::Stop { contract, computation }).unwrap();
        }
        coop.chain.wait(id).status == Status::Succeeded
    });
    assert_eq!(landed, [true, false, false]);
}

#[test]
fn an_upgrade_does_not_land_under_another_board() {
    let [old, new] = BOTH;
    let landed = [(old, old), (old, new), (new, new)].map(|(at_first, at_last)| {
        let mut coop = Coop::under(at_first);
        let [approval, upgrade] = coop.upgrading(script().idle(50_000));
        coop.act(ANN, approval).unwrap();
        let id = coop.chain.send(Sandbox::user(BEN), upgrade);
        coop.chain.block();
        let mut same_board = coop.chain.clone();
        same_board.upgrade();
        assert_eq!(same_board.wait(id).status, Status::Succeeded);
        coop.chain.go_on_under(at_last);
        coop.seat(&[BEN, CAT, DAN]);
        coop.chain.wait(id).status == Status::Succeeded
    });
    assert_eq!(landed, [true, false, false]);
}

#[test]
fn the_move_to_rules_5_lapses_approvals_and_keeps_revocations_voids_and_expiries() {
    let mut coop = Coop::under(Rules::FOURTH);
    let done = coop.carry_out(coop.invitation(1, (1, 9), 1));
    coop.carry_out(coop.invitation(2, (4, 4), 9));
    let invitation = coop.propose(coop.invitation(3, (6, 7), 9));
    coop.carry_out(Order::VoidInvitations { members: vec![7] });
    let copy = coop.sign(ANN, &coop.motion(new_key()));
    coop.pass(2);
    let revoked = coop.propose(new_key());
    coop.revoke(ANN, &revoked).unwrap();
    let [approval, upgrade] = coop.upgrading(script());
    coop.act(ANN, approval).unwrap();
    let never = coop.motion(new_key());
    let fates = |coop: &Coop| [&done, &invitation, &revoked, &never].map(|it| coop.fate(it));
    assert_eq!(fates(&coop), [Fate::Done, Fate::Pending, Fate::Revoked, Fate::Unknown]);

    coop.chain.go_on_under(Rules::FIFTH);
    assert_eq!(coop.say(ANN, copy), refused(BadKeyChange::Revoked));
    assert_eq!(coop.approve(BEN, &invitation), refused(BadKeyChange::OtherTerm));
    assert_eq!(fates(&coop), [Fate::Done, Fate::Lapsed, Fate::Lapsed, Fate::Unknown]);
    assert_eq!(coop.chain.state().guardian(coop.keeper, None).unwrap().motions, []);
    assert_eq!(coop.act(BEN, upgrade).unwrap_err().code(), "cannot_upgrade");
    assert_eq!(coop.approve(ANN, &coop.motion(take_back(1, 4))), refused(BadKeyChange::TooEarly));
    for order in [take_back(1, 5), new_key(), invitation.order.clone()] {
        coop.carry_out(order);
    }
    assert_eq!([coop.denial(3, 6), coop.denial(3, 7)], [None, Some(Denial::Void)]);
}

#[test]
fn every_motion_is_listed_and_found_however_many_there_are() {
    let mut coop = Coop::under(Rules::CURRENT);
    let Order::ReplaceKeys { key, .. } = new_key() else { unreachable!() };
    let motions =
        Vec::from_iter((2..10_052).map(|member| coop.motion(Order::ReplaceKeys { member, key })));
    let sent = Vec::from_iter(motions.into_iter().map(|motion| {
        coop.chain.send(Sandbox::user(ANN), Action::Guard { motion, approval: Some(0) })
    }));
    sent.into_iter().for_each(|id| assert_eq!(coop.chain.wait(id).status, Status::Succeeded));
    let last = coop.propose(new_key());
    let (state, keeper) = (coop.chain.state(), coop.keeper);
    let page = |from| state.guardian(keeper, from).unwrap();
    let pages = std::iter::successors(Some(page(None)), |it| it.next.map(|from| page(Some(from))));
    assert_eq!(pages.map(|it| it.motions.len()).sum::<usize>(), 10_051);
    let Fate::Later(from) = coop.fate(&last) else { panic!("one search has read them all") };
    assert_eq!(state.fate(keeper, last.id(), Some(from)).unwrap(), Fate::Pending);
}

#[test]
fn a_guardian_with_many_batches_of_rules_4_catches_up_in_steps_and_misses_none() {
    let mut coop = Coop::under(Rules::FOURTH);
    coop.carry_out(coop.invitation(1000, (1, 9000), 1));
    for at in 0..600 {
        let (inviter, expires) = (Sandbox::user(at.into()), coop.later(9));
        let members = Vec::from_iter([9, 1, 5, 3, 7].map(|it| (10 * at + it, 10 * at + it)));
        coop.carry_out(Order::Invite { inviter, members, expires, delay_ms: 0 });
    }
    coop.chain.upgrade();
    coop.pass(2);
    assert_eq!(coop.approve(ANN, &coop.motion(new_key())), refused(BadKeyChange::CatchingUp));
    for number in (1..6000).step_by(6) {
        let taking = coop.motion(take_back(1000, number));
        assert_eq!(coop.approve(ANN, &taking), refused(BadKeyChange::TooEarly));
    }
    (2..20).step_by(2).for_each(|in_a_gap| _ = coop.carry_out(take_back(1000, in_a_gap)));
}

#[test]
fn many_approvals_in_one_block_catch_up_little_further_than_one() {
    let mut coop = Coop::under(Rules::FOURTH);
    for at in 0..20 {
        let (inviter, expires) = (Sandbox::user(at), coop.later(9));
        let members = Vec::from_iter((1..=256).map(|it| (2 * it, 2 * it)));
        coop.carry_out(Order::Invite { inviter, members, expires, delay_ms: 0 });
    }
    coop.chain.go_on_under(Rules::FIFTH);
    coop.chain.block();
    let word = coop.sign(ANN, &coop.motion(new_key()));
    let blocks = (0..3).map(|_| {
        (0..50).for_each(|_| _ = coop.chain.send(Sandbox::user(ANN), word.clone()));
        coop.say(ANN, word.clone()).is_ok()
    });
    assert_eq!(Vec::from_iter(blocks), [false, false, true]);
}

#[test]
fn a_link_of_rules_4_works_until_its_member_is_invited_under_rules_5() {
    let mut coop = Coop::under(Rules::FOURTH);
    (1..=2).for_each(|batch| _ = coop.carry_out(coop.invitation(batch, (1, 2), 9)));
    coop.chain.upgrade();
    coop.chain.block();
    coop.carry_out(coop.invitation(3, (2, 2), 9));
    let denials = [(1, 1), (2, 1), (3, 2), (2, 2)].map(|(batch, it)| coop.denial(batch, it));
    assert_eq!(denials, [None, None, None, Some(Denial::Superseded)]);
}

#[test]
fn no_approval_that_was_signed_under_rules_4_counts_under_rules_5() {
    let mut coop = Coop::under(Rules::FOURTH);
    let of_a_motion = coop.sign(ANN, &coop.motion(new_key()));
    let [undated, _] = coop.upgrading(script());
    let dated = coop.dated(ANN, undated.clone());
    coop.chain.go_on_under(Rules::FIFTH);
    assert_eq!(coop.say(ANN, of_a_motion), refused(BadKeyChange::OtherTerm));
    assert_eq!(coop.act(ANN, undated), Err(Cause::Overtaken));
    assert!(!coop.succeeds(dated));
    let motion = coop.motion(new_key());
    assert_eq!(coop.say(ANN, Action::Guard { motion, approval: Some(0) }), Ok(false));
}

#[test]
fn an_upgrade_does_not_land_once_its_authority_has_gone_and_come_back() {
    let mut chain = chain_under(Rules::CURRENT);
    let contract = chain.deploy_upgradable(alice(), &CODE, &[]);
    let id = chain.send(alice(), upgrade(script().idle(80_000).on(contract), &CODE, CODE.to_vec()));
    for (from, to) in [(alice(), bob()), (bob(), alice())] {
        outcome(&mut chain, from, Action::SetAuthority { contract, authority: Some(to) }).unwrap();
    }
    assert_eq!(*cause(&chain.wait(id)), Cause::CannotUpgrade(BadUpgrade::AuthorityChanged));
}
