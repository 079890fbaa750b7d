//! Any actions, among long calls that overlap, stop no node and break no promise that an audit checks.

use marrowgate_audit::Promises;
use marrowgate_ledger::sandbox::{FEE_ACCOUNT, SUPPLY, Sandbox};
use marrowgate_ledger::{Receipt, Status};
use marrowgate_types::{
    Action, Address, Amount, Body, Change, ChangeStep, Hash, KeyChange, Motion, Nonce, Order,
    Rules, Signature, Timestamp, Transaction, Units,
};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;

use crate::scripts::Repertoire;
use crate::stage::Cast;
use crate::{Reached, sweep};

const BLOCKS: u32 = 24;
const INVITER: Address = Address([0x11; 32]);
const KEYS: [Address; 3] = [Address([0x21; 32]), Address([0x22; 32]), Address([0x23; 32])];

type Draw = fn(&mut Story<'_>) -> Action;

/// Each draws the actions that it is named for. The forms of a call are in every story.
const ACTIONS: [(&str, Draw); 15] = [
    ("Transfer", |it| Action::Transfer { to: it.anyone(), amount: it.amount() }),
    ("TransferWithMemo", |it| Action::transfer(it.anyone(), it.amount(), Some("memo".into()))),
    ("TransferToken", |it| Action::TransferToken {
        to: it.anyone(),
        tokens: it.cast.tokens(it.random),
        memo: None,
    }),
    ("Deploy", |it| Action::Deploy { code: it.cast.modules[0].clone(), reads: vec![it.actor()] }),
    ("DeployUpgradable", |it| Action::DeployUpgradable {
        code: it.cast.modules[1].clone(),
        reads: vec![],
    }),
    ("Cancel", |it| Action::Cancel { nonce: it.own_open_call() }),
    ("TopUp", |it| Action::TopUp {
        nonce: it.own_open_call(),
        max_units: Units(90_000),
        tip: Amount(2),
    }),
    ("Stop", |it| {
        let running = it.open_call().and_then(|it| Some((it.call()?.contract, it.id)));
        let (contract, computation) = running.unwrap_or((it.actor(), it.sent[0].id()));
        Action::Stop { contract, computation }
    }),
    ("Reserve", |it| {
        it.sender = FEE_ACCOUNT;
        Action::Reserve { contracts: vec![it.actor()] }
    }),
    ("Unreserve", |it| {
        it.sender = FEE_ACCOUNT;
        Action::Unreserve { contract: it.actor() }
    }),
    ("SetAuthority", |it| {
        let authority = it.random.random_bool(0.8).then(|| it.cast.user(it.random));
        Action::SetAuthority { contract: it.actor(), authority }
    }),
    ("ApproveUpgrade", |it| {
        let digest = it.random.random_bool(0.7).then_some(Hash([1; 32]));
        Action::ApproveUpgrade { contract: it.actor(), digest }
    }),
    ("Keys", |it| it.change_of_keys()),
    ("Guard", |it| it.order()),
    ("Change", |it| {
        it.sender = FEE_ACCOUNT;
        Action::Change(ChangeStep::Propose { epoch: 0, change: Change::Steward(it.anyone()) })
    }),
];

/// A new action fails to compile here, until it is drawn too.
fn name_of(action: &Action) -> &'static str {
    macro_rules! names {
        ($($name:ident)*) => { match action { $(Action::$name { .. } => stringify!($name)),* } };
    }
    names!(
        Transfer TransferWithMemo TransferToken Deploy DeployUpgradable Cancel TopUp Stop Reserve
        Unreserve SetAuthority ApproveUpgrade Keys Guard Change Call CallWithMemory CallWithTokens
        Upgrade
    )
}

struct Story<'a> {
    random: &'a mut ChaCha8Rng,
    cast: &'a Cast,
    chain: Sandbox,
    promises: Promises,
    /// That of the action which is being drawn.
    sender: Address,
    sent: Vec<Transaction>,
    /// How many of those a block has held.
    held: usize,
}

impl Story<'_> {
    fn anyone(&mut self) -> Address {
        self.cast.anyone(self.random)
    }

    fn actor(&mut self) -> Address {
        self.cast.actor(self.random).0
    }

    fn amount(&mut self) -> Amount {
        let all = self.chain.balance(self.sender).0;
        let less_fees = if self.sender.as_member().is_some() { all } else { all / 2 };
        Amount(*[0, 1, 500, less_fees, all, u128::MAX].choose(self.random).unwrap())
    }

    fn key(&mut self) -> Address {
        *KEYS.choose(self.random).unwrap()
    }

    fn later(&self, ms: u64) -> Timestamp {
        self.chain.state().time().after_ms(ms)
    }

    fn open_call(&mut self) -> Option<Receipt> {
        self.chain.state().open_calls().choose(self.random).map(Result::unwrap)
    }

    /// Makes the sender one who has an open call, if there is any.
    fn own_open_call(&mut self) -> Nonce {
        let Some(Receipt { sender, nonce, .. }) = self.open_call() else { return Nonce(0) };
        self.sender = sender;
        nonce
    }

    fn change_of_keys(&mut self) -> Action {
        self.sender = self.cast.member(self.random.random_range(1..4));
        let key = self.key();
        let changes = [
            KeyChange::Claim { inviter: INVITER, invitation: Signature::ZERO, key },
            KeyChange::Add { key },
            KeyChange::Drop { key },
            KeyChange::Object,
            KeyChange::WithdrawObjection,
            KeyChange::Keep { key },
            KeyChange::EndDispute,
        ];
        Action::Keys(changes.choose(self.random).unwrap().clone())
    }

    fn invitation(&self) -> Order {
        let expires = self.later(30_000);
        Order::Invite { inviter: INVITER, members: vec![(1, 3)], expires, delay_ms: 6_000 }
    }

    fn order(&mut self) -> Action {
        let (member, to, most) = (self.random.random_range(1..4), self.anyone(), None);
        let orders = [
            self.invitation(),
            Order::VoidBatch { inviter: INVITER },
            Order::VoidInvitations { members: vec![member] },
            Order::ReplaceKeys { member, key: self.key() },
            Order::TakeBack { inviter: INVITER, members: vec![member], to, most },
            Order::SetAllowance { amount: Amount(1 << 30), period_ms: 10_000 },
            Order::EmptySponsor { to, most },
        ];
        let order = orders.choose(self.random).unwrap().clone();
        self.approval_of(order)
    }

    fn approval_of(&mut self, order: Order) -> Action {
        self.sender = self.cast.users[0];
        let (guardian, until) = (self.cast.guardian(), self.later(60_000));
        let order = order.up_to(Some(Amount(u128::MAX)));
        Action::Guard { motion: Motion { guardian, until, order }, approval: Some(0) }
    }

    /// A member mostly signs with their account's first key.
    fn send(&mut self, action: Action) {
        let mut body: Body = self.chain.transaction(self.sender, action).body().clone();
        if self.sender.as_member().is_some() {
            let account = self.chain.state().member_account(self.sender).unwrap();
            let own = account.and_then(|it| it.keys.first().copied());
            let key = own.filter(|_| self.random.random_bool(0.8)).unwrap_or(self.key());
            let basis = self.chain.state().key_basis(self.sender, key, &body.action).unwrap();
            (body.key, body.conditions.basis) = (Some(key), basis.or(body.conditions.basis));
            // A denied transaction uses no nonce, so only this tells it from the next try.
            body.expires.get_or_insert(self.later(60_000));
        }
        self.sent.push(Transaction::new(body, Signature::ZERO).unwrap());
    }

    fn block(&mut self) {
        let (before, new) = (self.chain.state().clone(), Vec::from_iter(&self.sent[self.held..]));
        self.held = self.sent.len();
        new.iter().for_each(|&it| _ = self.chain.submit(it.clone()));
        let outcome = self.chain.block().clone();
        let mut found = self.promises.check(&before, &new, &outcome, self.chain.state()).unwrap();
        found.extend(self.promises.count_money(self.chain.state()).unwrap());
        found.retain(|it| !it.to_string().contains("a fault of rules 6"));
        assert_eq!(found, []);
    }

    /// Has the board invite its members, of whom two claim their accounts.
    fn begin(&mut self) {
        let invitation = self.invitation();
        let approval = self.approval_of(invitation);
        self.send(approval);
        self.block();
        for number in [1, 2] {
            self.sender = self.cast.member(number);
            let (inviter, invitation, key) = (INVITER, Signature::ZERO, KEYS[0]);
            self.send(Action::Keys(KeyChange::Claim { inviter, invitation, key }));
        }
        self.block();
    }

    fn act(&mut self, kinds: &[&(&str, Draw)], repertoire: &Repertoire) {
        self.sender = match self.random.random_range(0..6) {
            0 => self.cast.member(self.random.random_range(1..3)),
            1 | 2 => self.cast.user(self.random),
            _ => self.cast.users[0],
        };
        let action = match kinds.choose(self.random).unwrap() {
            _ if self.random.random_bool(0.6) => {
                self.cast.call((&self.chain, self.sender), self.random, repertoire).0
            }
            (_, draw) => draw(self),
        };
        self.send(action);
    }
}

fn tell(start: &Sandbox, cast: &Cast, random: &mut ChaCha8Rng) -> Reached {
    let (repertoire, moves_at) = (cast.repertoire(random), random.random_range(0..2 * BLOCKS));
    let kinds = Vec::from_iter(ACTIONS.sample(random, 4));
    let (chain, promises, sender) = (start.clone(), Promises::new(SUPPLY), cast.users[0]);
    let mut story = Story { random, cast, chain, promises, sender, sent: Vec::new(), held: 0 };
    story.begin();
    let first_drawn = story.sent.len();
    for height in 0..BLOCKS {
        if height == moves_at {
            story.chain.upgrade();
        }
        if story.random.random_ratio(1, 30) {
            story.chain.halt(100_000);
        }
        story.chain.extensions = story.random.random_range(0..2);
        (0..story.random.random_range(0..4)).for_each(|_| story.act(&kinds, &repertoire));
        story.block();
    }
    while story.chain.state().open_calls().next().is_some() {
        assert!(story.chain.state().height().0 < 1_000, "a call never ends");
        story.block();
    }
    let has_succeeded = |sent: &&Transaction| {
        story.chain.receipt(sent.id()).is_some_and(|it| it.status == Status::Succeeded)
    };
    let succeeded = story.sent[first_drawn..].iter().filter(has_succeeded);
    succeeded.map(|it| name_of(&it.body().action)).collect()
}

#[test]
fn any_actions_keep_the_promises() {
    let (start, cast) = Cast::set_up(Rules::CURRENT);
    let reached = sweep(0..150, |random| tell(&start, &cast, random));
    let calls = ["Call", "CallWithMemory", "CallWithTokens", "Upgrade"];
    let all = Reached::from_iter(ACTIONS.map(|it| it.0).into_iter().chain(calls));
    assert_eq!(reached, all, "some never succeeded");
}

#[test]
fn under_rules_6_and_across_the_move_too() {
    let (start, cast) = Cast::set_up(Rules::SIXTH);
    sweep(0..150, |random| tell(&start, &cast, random));
}
