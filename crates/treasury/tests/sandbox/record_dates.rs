//! A proposal goes by the register of its first approval, and pays the addresses of its start.

use marrowgate_treasury::{
    Ballot, Change, Decision, Dividend, Order, Part, Particulars, Payment, PaymentKind, Prospect,
    Row, Standing, Summary, Terms, Who,
};
use marrowgate_types::{Address, Amount, Call, Hash, encode};

use crate::chain::*;

const BOBS: Address = Address([0x21; 32]);

fn board() -> Chain {
    Chain::with(&[member("ann", OLD, 30), member("bob", BOBS, 10)]).with_officers(2)
}

fn dividend(id: &str, amount: u128) -> Order {
    Order { id: id.into(), kind: PaymentKind::Dividend, amount: Amount(amount) }
}

impl Chain {
    /// Ann proposes, and the proposal is returned.
    fn propose(&mut self, call: Call) -> [u8; 32] {
        let Decision::Pending { proposal, .. } = self.run::<Decision<()>>(ANN, call) else {
            panic!("one approval was enough")
        };
        proposal
    }

    fn amend_as_board(&mut self, changes: &[Change]) {
        self.propose(self.treasury.amend(changes));
        self.done::<Summary>(BOB, self.treasury.amend(changes));
    }
}

#[test]
fn a_pending_dividend_grant_and_ballot_outlast_changes_and_follow_a_moved_member() {
    let mut chain = board();
    let (treasury, order) = (chain.treasury, dividend("d", 400));
    let calls = [
        chain.paying(&order),
        treasury.grant("g", Amount(1), 2),
        treasury.open_ballot("b", &yes_or_no(None)),
    ];
    let [paying, granting, opening] = calls.map(|call| chain.propose(call));
    let moving = |address| Change::Move { id: "ann".into(), address };
    chain.amend_as_board(&[moving(NEW), Change::Add(member("cy", Address([0x22; 32]), 60))]);
    chain.amend_as_board(&[moving(NEWER), Change::Remove { id: "bob".into() }]);
    let planned: Vec<Row> = chain.pages(treasury.fund, "rows_to_pay", &order);

    let paid: Payment = chain.done(BOB, treasury.approve(Part::Fund, paying, 2));
    assert_eq!((paid.members, paid.total_shares), (2, 40));
    chain.done::<Payment>(BOB, treasury.approve(Part::Fund, granting, 2));
    let balances =
        [OLD, NEW, NEWER, BOBS, Address([0x22; 32])].map(|it| chain.sandbox.balance(it).0);
    assert_eq!(balances, [0, 0, 301, 101, 0]);
    assert_eq!(chain.pages::<Row>(treasury.fund, "rows", "d"), planned);
    assert_eq!(planned[0].member, member("ann", NEWER, 30));

    assert_eq!(
        chain.done::<Ballot>(BOB, treasury.approve(Part::Ballots, opening, 0)).total_shares,
        40
    );
    let standing = |who| chain.view::<Option<Standing>>(treasury.ballots, "standing", ("b", who));
    assert_eq!(standing(Who::Address(NEWER)).unwrap().member.shares, 30);
    assert_eq!(standing(Who::Id("cy".into())), None);
}

#[test]
fn not_even_an_officer_can_give_a_proposals_id_other_rows() {
    let mut chain = board();
    let treasury = chain.treasury;
    let calls = [
        (Part::Fund, chain.paying(&dividend("d", 400))),
        (Part::Ballots, treasury.open_ballot("b", &yes_or_no(None))),
    ];
    for (part, call) in calls.iter().chain(&calls) {
        let proposal = chain.propose(call.clone());
        chain.run::<bool>(ANN, treasury.revoke_all(*part, proposal));
    }
    chain.amend_as_board(&[Change::Add(member("friend", NEW, 60))]);
    calls.into_iter().for_each(|(_, call)| chain.refuses(ANN, call, "under a new id"));
}

#[test]
fn members_who_trade_addresses_each_get_their_own_part() {
    let mut chain = board();
    let order = dividend("d", 400);
    chain.propose(chain.paying(&order));
    let swap = chain.treasury.amend(&[correct("ann", BOBS), correct("bob", OLD)]);
    chain.propose(swap.clone());
    chain.done::<Summary>(BOB, swap);
    let plan = chain.plan(&[member("ann", BOBS, 1), member("cy", CAT, 1)]);
    chain.propose(chain.treasury.begin_import(&plan));
    chain.done::<Summary>(BOB, chain.treasury.begin_import(&plan));
    let mut chunks = chain.treasury.chunks(&plan);
    chain.run::<()>(ANN, chunks.next().unwrap());
    chain.refuses(BOB, chain.paying(&order), "half loaded");
    chain.run_all(chunks.map(|call| (ANN, call)));
    chain.done::<Payment>(BOB, chain.paying(&order));
    assert_eq!([BOBS, OLD].map(|it| chain.sandbox.balance(it).0), [300, 100]);
}

#[test]
fn a_pending_move_lapses_only_if_its_own_member_has_changed() {
    let mut chain = board();
    let moving = |id: &str, address| [Change::Move { id: id.into(), address }];
    let [anns, bobs] = [moving("ann", NEW), moving("bob", NEWER)];
    let [anns, bobs] = [anns, bobs].map(|it| chain.propose(chain.treasury.amend(&it)));
    chain.amend_as_board(&[Change::SetShares { id: "bob".into(), shares: 11 }]);
    chain.done::<Summary>(BOB, chain.treasury.approve(Part::Register, anns, 0));
    chain.refuses(BOB, chain.treasury.approve(Part::Register, bobs, 0), "the register has changed");
}

#[test]
fn a_record_date_outlives_a_board_and_is_freed_with_its_proposal() {
    let mut chain = board();
    let treasury = chain.treasury;
    let orders = ["revoked", "paid", "lapsed"].map(|id| dividend(id, 4));
    let [revoked, paid, _] = orders.each_ref().map(|it| chain.propose(chain.paying(it)));
    assert_eq!(orders.each_ref().map(|it| is_kept(&chain, it)), [true; 3]);
    chain.run::<bool>(ANN, treasury.revoke_all(Part::Fund, revoked));
    chain.done::<Payment>(BOB, treasury.approve(Part::Fund, paid, 2));

    let first = chain.view::<Prospect>(treasury.fund, "prospect", &orders[2]).record;
    let joining = treasury.amend(&[Change::Add(member("joiner", NEWER, 5))]);
    let board = marrowgate_treasury::Officers { addresses: vec![ANN, BOB], threshold: 2 };
    for call in [joining, treasury.set_officers(&board)] {
        chain.propose(call.clone());
        chain.done::<Summary>(BOB, call);
    }
    assert_eq!(orders.each_ref().map(|it| is_kept(&chain, it)), [false, false, true]);
    chain.propose(chain.paying(&orders[2]));
    let payment: Payment = chain.done(BOB, chain.paying(&orders[2]));
    assert_eq!((payment.members, payment.total_shares), (first.members, first.total_shares));
    assert!(!is_kept(&chain, &orders[2]));
}

/// Whether the fund keeps a snapshot as the record date of `order`.
fn is_kept(chain: &Chain, order: &Order) -> bool {
    let (fund, order) = (chain.treasury.fund, order.clone());
    let action = marrowgate_treasury::FundAction { order, revision: None };
    let key =
        [&b"s\0"[..], &marrowgate_treasury_types::proposal_id(fund, u32::MAX, &action)].concat();
    let is_kept = chain.sandbox.state().keeps_snapshot(fund, &key).unwrap();
    assert_eq!(chain.view::<Prospect>(fund, "prospect", &action.order).is_fixed, is_kept);
    is_kept
}

#[test]
fn a_leavers_part_is_not_paid_to_the_member_whose_address_it_has_proved_to_be() {
    for takes in [correct, lose] {
        let mut chain = Chain::with(&[member("ann", OLD, 1), member("bob", NEW, 2)]);
        let (treasury, order) = (chain.treasury, dividend("d", 300));
        chain.run::<Decision<Payment>>(ANN, chain.bound(treasury.propose_only(&order, None)));
        let revision = chain.summary().revision;
        let has_unaddressed = |chain: &Chain| {
            let input = (revision, None::<(u64, u64)>);
            chain.view::<(bool, Option<(u64, u64)>)>(treasury.register, "has_unaddressed", input).0
        };
        let leaving = [Change::Remove { id: "bob".into() }];
        chain.amend(&leaving);
        assert!(!has_unaddressed(&chain));
        chain.amend(&[takes("ann", NEW)]);
        assert!(has_unaddressed(&chain));
        chain.refuses(ANN, chain.paying(&order), "member bob has left");
        chain.amend(&[Change::Readmit { number: 2, member: member("bob", NEWER, 0) }]);
        chain.amend(&leaving);
        chain.done::<Payment>(ANN, chain.paying(&order));
        assert_eq!(chain.sandbox.balance(NEWER), Amount(200));
    }
}

#[test]
fn a_dividend_is_rounded_has_a_minimum_and_withholds() {
    let mut members = members(2_000, 64);
    (1..).zip(&mut members).for_each(|(shares, member)| member.shares = shares);
    let mut chain = Chain::with(&members);
    let terms =
        Terms { round_to: Amount(10_000), minimum: Amount(1_000_000), withheld_ppm: 263_750 };
    let (amount, fund) = (Amount(12_345_678_900), chain.treasury.fund);
    let order = Order { id: "d".into(), kind: PaymentKind::dividend(terms), amount };
    let payment: Payment = chain.done(ANN, chain.paying(&order));
    let (mut paid, mut withheld) = (0, 0);
    for member in &members {
        let cents = exact_share(amount, member.shares, total_shares(&members)).0 / 10_000;
        let cents = if cents < 100 { 0 } else { cents };
        let tax = (cents * 26_375 + 50_000) / 100_000;
        assert_eq!(chain.sandbox.balance(member.address).0, (cents - tax) * 10_000);
        (paid, withheld) = (paid + (cents - tax) * 10_000, withheld + tax * 10_000);
    }
    let particulars: Option<Particulars> = chain.view(fund, "particulars", "d");
    assert_eq!((payment.paid.0, particulars.unwrap().withheld.0), (paid, withheld));
    let export = Dividend::of_order(&order, chain.pages(fund, "rows", "d")).unwrap();
    assert_eq!((export.paid.0, export.withheld.0), (paid, withheld));
    let large = Order { id: "large".into(), amount: Amount(1 << 110), ..order };
    chain.done::<Payment>(ANN, chain.paying(&large));
    Dividend::of_order(&large, chain.pages(fund, "rows", "large")).unwrap();
    for terms in [
        Terms::PLAIN,
        Terms { round_to: Amount::ZERO, ..terms },
        Terms { withheld_ppm: 1_000_000, ..terms },
    ] {
        let order = Order { id: "e".into(), kind: PaymentKind::DividendWith(terms), amount };
        chain.refuses(ANN, chain.paying(&order), "the terms must");
    }
}

#[test]
fn a_payout_has_units_enough_when_every_member_has_moved() {
    [2, 64].into_iter().for_each(move_everyone_and_pay);
}

fn move_everyone_and_pay(id_bytes: usize) {
    let mut members = members(1_500, id_bytes);
    let mut chain = Chain::with(&members).with_officers(2);
    let order = dividend(&"d".repeat(64), 1 << 100);
    chain.propose(chain.paying(&order));
    members.iter_mut().for_each(|it| it.address = Address(Hash::of(&encode(&it.address)).0));
    let action = chain.batch(ANN, members.iter().map(|it| rekey(&it.id, it.address)).collect());
    chain.propose(chain.treasury.propose_to_register(&action));
    chain.done::<Summary>(BOB, chain.treasury.propose_to_register(&action));
    let paid = chain.done::<Payment>(BOB, chain.paying(&order)).paid;
    assert_eq!(members.iter().map(|it| chain.sandbox.balance(it.address)).sum::<Amount>(), paid);
}
