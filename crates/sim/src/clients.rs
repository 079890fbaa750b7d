//! The traffic: transfers, retries, nonce conflicts, short and long calls, payouts and cancels.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::LazyLock;

use marrowgate_treasury::{Basis, ImportPlan, Officers, Treasury, on};
use marrowgate_types::{
    Action, Address, Amount, Body, Call, ChainId, Conditions, Hash, MAX_INPUT_BYTES, Nonce,
    ORDER_LIFE_MS, Rules, SecretKey, Transaction, Units,
};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::setup::{CROWDED_UNITS, USERS, address, key, pick};
use crate::worker::{CODE, Work, version};
use crate::{Cluster, Setup, members};
use crate::{issuer, relay};

/// What the last release deploys as a treasury. The move to the current rules replaces it.
const RELEASED_TREASURY: [&[u8]; 3] = [
    include_bytes!("../../ledger/src/migrate/to_rules_3/register.wasm"),
    include_bytes!("../../ledger/src/migrate/to_rules_3/fund.wasm"),
    include_bytes!("../../ledger/src/migrate/to_rules_3/ballots.wasm"),
];

/// Retries, conflicts and cancels choose among this many of the latest transactions.
const RECENT: usize = 12;

/// Everyone who sends transactions.
#[derive(Debug)]
pub struct Clients {
    chain: ChainId,
    nonces: BTreeMap<Address, Nonce>,
    recent: Vec<Body>,
    /// Whether random traffic includes calls.
    pub calls: bool,
    /// Whether it includes rivals for a nonce that are large enough to pay if they lose.
    pub(crate) large_rivals: bool,
    /// Whether it includes that of members' accounts.
    members: bool,
    /// Whether their devices have passkeys.
    pub(crate) passkeys: bool,
    /// The token that it deals in, if any.
    token: Option<Address>,
    /// The fund's basis, as its officer last read it.
    pub(crate) basis: Basis,
}

static KEYS: LazyLock<BTreeMap<Address, SecretKey>> = LazyLock::new(|| {
    let users = (0..USERS).map(|index| key("user", index));
    let keys = users.chain([key("officer", 0), key("deployer", 0), key("fees", 0), key("link", 0)]);
    let keys = keys.chain((0..members::DEVICES).map(|index| key("device", index)));
    keys.map(|key| (key.address(), key)).collect()
});

/// Whether `sender` signs for itself. A member's account does not.
pub(crate) fn has_key(sender: Address) -> bool {
    KEYS.contains_key(&sender)
}

/// Clients sign for real, because a node checks what it finds after damage in its inbox.
fn signed(body: Body) -> Transaction {
    let signer = body.signer();
    match KEYS.get(&signer) {
        Some(key) => body.sign(key),
        None => body.sign_by_passkey(members::passkey(signer)),
    }
    .expect("it is within the limits")
}

/// Has a new order or change of keys name what the final state has. A retry keeps the basis that it had.
fn with_basis(cluster: &Cluster, mut body: Body) -> Body {
    let state = cluster.audit.final_state();
    if body.action.is_order()
        && body.conditions.basis.is_none()
        && let Some(basis) = state.basis(body.sender, &body.action).expect("memory does not fail")
    {
        body.conditions.basis = Some(basis);
        body.expires = body.action.order_expiry(state.time(), true);
    } else if let (Some(key), None) = (body.key, body.conditions.basis)
        && let Some(basis) =
            state.key_basis(body.sender, key, &body.action).expect("memory does not fail")
    {
        body.conditions.basis = Some(basis);
        body.expires = Some(state.time().after_ms(ORDER_LIFE_MS));
    }
    body
}

impl Clients {
    pub(crate) fn new(chain: ChainId) -> Self {
        Self {
            chain,
            nonces: BTreeMap::new(),
            recent: Vec::new(),
            calls: true,
            large_rivals: false,
            members: false,
            passkeys: false,
            token: None,
            basis: Basis::FIRST,
        }
    }

    fn body(&mut self, sender: Address, action: Action) -> Body {
        let next = self.nonces.entry(sender).or_default();
        let nonce = std::mem::replace(next, next.next());
        Body {
            chain: self.chain,
            sender,
            nonce,
            expires: None,
            key: None,
            conditions: Conditions::NONE,
            action,
        }
    }

    /// The next transaction of a user who can pay for anything.
    pub fn next(&mut self, action: Action) -> Transaction {
        signed(self.body(address("user", 0), action))
    }

    pub(crate) fn next_of(
        &mut self,
        cluster: &Cluster,
        sender: Address,
        action: Action,
    ) -> Transaction {
        signed(with_basis(cluster, self.body(sender, action)))
    }

    /// The officer's call for a dividend. One id is paid once.
    pub fn dividend(&mut self, setup: &Setup, id: u64, tip: Amount) -> Transaction {
        let (amount, members) = (Amount(1_000_003 + u128::from(id)), setup.members as u64);
        let call = on(Setup::treasury().dividend(&id.to_string(), amount, members), self.basis);
        signed(self.body(Setup::officer(), Action::Call(Call { tip, ..call })))
    }

    /// Deploys the workers and the treasury, and loads its members, if sent in this order.
    pub(crate) fn founding(&mut self, setup: &Setup) -> Vec<Transaction> {
        let (code, reads) = (CODE.clone(), Vec::new());
        let deploy = match setup.rules >= Rules::FOURTH {
            true => Action::DeployUpgradable { code, reads },
            false => Action::Deploy { code, reads },
        };
        let mut bodies: Vec<_> =
            (0..setup.workers).map(|_| self.body(Setup::deployer(), deploy.clone())).collect();
        if setup.rules >= Rules::FOURTH {
            bodies.extend(
                relay::relays(setup).map(|_| self.body(Setup::deployer(), relay::deployment())),
            );
        }
        if setup.members > 0 {
            let officer = Setup::officer();
            let mut released =
                RELEASED_TREASURY.into_iter().filter(|_| setup.rules < Rules::FOURTH);
            let Ok(treasury) = Treasury::deploy_under(setup.rules, |action| {
                let action = match (action, released.next()) {
                    (
                        Action::Deploy { reads, .. } | Action::DeployUpgradable { reads, .. },
                        Some(code),
                    ) => Action::Deploy { code: code.into(), reads },
                    (action, _) => action,
                };
                let nonce = bodies.push_mut(self.body(officer, action)).nonce;
                Ok::<_, Infallible>(Address::of_contract(officer, nonce))
            });
            // Nobody votes here, and loading the ballots' code would only cost time.
            bodies.pop();
            let plan = ImportPlan::first(&setup.register()).expect("the members are distinct");
            let calls = treasury.init(&Officers::sole(officer)).into_iter();
            let calls = calls
                .chain([on(treasury.begin_import(&plan), Basis::FIRST)])
                .chain(treasury.chunks(&plan));
            bodies.extend(calls.map(|call| self.body(officer, Action::Call(call))));
        }
        bodies.into_iter().map(signed).collect()
    }

    pub(crate) fn invite_members(&mut self, cluster: &mut Cluster) {
        self.members = true;
        let coins = self.passkeys.then(members::coins_for_passkeys).into_iter().flatten();
        let acts = members::founding(cluster).into_iter().chain(coins);
        let bodies = Vec::from_iter(acts.map(|act| with_basis(cluster, self.body_of(act))));
        cluster.submit(0, bodies.into_iter().map(signed).collect());
    }

    pub(crate) fn issue_token(&mut self, cluster: &mut Cluster) {
        let deployment = self.body(address("user", 0), issuer::deployment());
        let token = *self.token.insert(Address::of_contract(deployment.sender, deployment.nonce));
        let first = issuer::Payout { payees: 0, traps: false }.call(token);
        cluster.submit(0, vec![signed(deployment), self.next(first.into())]);
    }

    fn body_of(&mut self, (sender, key, action): members::Act) -> Body {
        Body { key, ..self.body(sender, action) }
    }

    /// Sends a few transactions to some node, whatever state it is in.
    pub(crate) fn act(&mut self, cluster: &mut Cluster) {
        let count = pick(&mut cluster.random, &[1, 1, 1, 2, 4]);
        let drawn = Vec::from_iter((0..count).map(|_| self.draw(cluster)));
        let mut bodies = Vec::from_iter(drawn.into_iter().map(|it| with_basis(cluster, it)));
        self.recent.extend(bodies.iter().cloned());
        if cluster.setup.params.ordinary_units == CROWDED_UNITS && cluster.random.random() {
            let input = vec![0; MAX_INPUT_BYTES];
            let bulk = Action::Call(Call {
                input,
                method: "none".into(),
                ..Work::of(1).call(Setup::worker(0))
            });
            let count = cluster.random.random_range(1..8);
            bodies.extend((0..count).map(|_| self.body(address("user", 1), bulk.clone())));
        }
        self.recent.drain(..self.recent.len().saturating_sub(RECENT));
        let at = cluster.random.random_range(0..cluster.setup.producers + cluster.setup.followers);
        cluster.submit(at, bodies.into_iter().map(signed).collect());
    }

    fn draw(&mut self, cluster: &mut Cluster) -> Body {
        if self.members && cluster.random.random_ratio(2, 3) {
            return self.body_of(members::draw(self.chain, self.passkeys, cluster));
        }
        if let Some(token) = self.token.filter(|_| cluster.random.random()) {
            let sender = address("user", cluster.random.random_range(0..USERS));
            let action =
                issuer::draw(token, sender, cluster.audit.final_state(), &mut cluster.random);
            return self.body(sender, action);
        }
        let expires = cluster.now().after_ms(cluster.slot_ms());
        let Cluster { random, setup, audit, .. } = cluster;
        let sender = address("user", random.random_range(0..USERS));
        let worker = Setup::worker(random.random_range(0..setup.workers));
        let user = address("user", random.random_range(0..USERS + 2));
        let amount = Amount(random.random_range(0..3_000));
        let transfer = Action::Transfer { to: pick(random, &[user, user, worker]), amount };
        let earlier = self.recent.choose(random).cloned();
        let mut work = Work { salt: random.random(), ..Work::of(random.random_range(1..20)) };
        match (random.random_range(0..20), earlier) {
            (0 | 1, Some(earlier)) => return earlier,
            (13..=15, Some(earlier)) if self.large_rivals => {
                let (method, input) = ("none".into(), vec![0; random.random_range(300..1_500)]);
                let call = Call { method, input, ..work.call(worker) };
                return Body { action: Action::Call(call), ..earlier };
            }
            (2, Some(earlier)) => return Body { action: transfer, ..earlier },
            (3, Some(Body { sender, nonce, key, .. })) => {
                return self.body_of((sender, key, Action::Cancel { nonce }));
            }
            (4, _) => return Body { expires: Some(expires), ..self.body(sender, transfer) },
            (5 | 6, _) if setup.members > 0 => {
                self.basis = audit.final_basis();
                return self
                    .dividend(setup, random.random_range(0..3), Amount::ZERO)
                    .body()
                    .clone();
            }
            (9, _) if self.calls && work.salt.is_multiple_of(2) => {
                return self
                    .body(sender, relay::call(setup, amount, work.salt.is_multiple_of(3)).into());
            }
            (5..=9, _) if self.calls => work.payees = random.random_range(0..3),
            (10..=12, _) if self.calls => {
                work.rounds = random.random_range(150..600);
                work.payees = pick(random, &[0, 0, 0, 3, 20]);
                work.traps = random.random_ratio(1, 10);
                work.sprawls = work.salt.is_multiple_of(8) && setup.rules >= Rules::FOURTH;
                // Over 256 credits are staged in a layer of their own.
                if random.random_ratio(1, 25) {
                    (work.rounds, work.payees) = (300, 300);
                }
            }
            _ => return self.body(sender, transfer),
        }
        let mut call = work.call(worker);
        (call.value, call.tip) =
            (Amount(pick(random, &[0, 7])), Amount(pick(random, &[0, 0, 1, 2])));
        if random.random_ratio(1, 12) {
            call.max_units = Units(call.max_units.0 / 2);
        }
        // Some long calls are migrations. Half of those name code that the worker does not have.
        if work.rounds >= 150
            && work.salt % 8 < 3
            && work.salt & 8 == 0
            && setup.rules >= Rules::FOURTH
        {
            let from = (work.salt >> 4) as u8 & 1;
            let (replaces, code) = (Hash::of(&version(from)), version(from ^ 1));
            let upgrade =
                Action::Upgrade { call, replaces, code, max_memory_mib: work.max_memory_mib() };
            return self.body(Setup::deployer(), upgrade);
        }
        self.body(sender, call.with_memory(work.max_memory_mib()))
    }
}
