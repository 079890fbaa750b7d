//! A cluster with real signatures and one funded user, which panics if a checker objects.

use std::ops::{Deref, DerefMut};

use marrowgate_disk::Disk;
use marrowgate_replica::restart::Assembled;
use marrowgate_replica::{Event, Halt, Message, Peer, Refusal, Settings, Update, View};
use marrowgate_sim::{Checker, Cluster, Setup};
pub(crate) use marrowgate_sim::{FUNDS, key};
use marrowgate_types::{
    Action, Address, Amount, Body, Call, Conditions, Nonce, Params, Transaction, Units,
};

pub(crate) const SLOT_MS: u64 = 400;

pub(crate) struct Net {
    cluster: Cluster,
    next_nonce: Nonce,
}

impl Deref for Net {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for Net {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}

impl Net {
    pub(crate) fn new(producers: usize, followers: usize) -> Self {
        Self::with(producers, followers, |_, _| {})
    }

    pub(crate) fn with(
        producers: usize,
        followers: usize,
        tune: impl Fn(&mut Params, &mut Settings),
    ) -> Self {
        Self::set_up(producers, followers, |setup| tune(&mut setup.params, &mut setup.settings))
    }

    pub(crate) fn set_up(producers: usize, followers: usize, tune: impl Fn(&mut Setup)) -> Self {
        let signer = Some(key("client", 0).address());
        let mut setup = Setup { seeds: 1, workers: 0, signer, ..Setup::new(producers, followers) };
        setup.params.block_time_ms = SLOT_MS;
        tune(&mut setup);
        let mut net = Self { cluster: Cluster::new(setup, 0).unwrap(), next_nonce: Nonce::ZERO };
        net.nodes.iter_mut().for_each(|node| node.updates = Some(Vec::new()));
        net.until("all are ready", 30_000, |net| net.views().all(|view| view.ready));
        net
    }

    pub(crate) fn start(&mut self, at: usize) {
        self.cluster.start(at).unwrap();
    }

    /// Cuts the node's power, and lets its peers know.
    pub(crate) fn crash(&mut self, at: usize) {
        self.kill(at);
        self.cut_power(at);
    }

    /// Follows the runbook: runs the `producers` until they have the last final block of any running node, and
    /// restarts the chain with them. Every running node joins, and is started again.
    #[track_caller]
    pub(crate) fn restart_chain(
        &mut self,
        producers: impl IntoIterator<Item = usize>,
    ) -> Assembled {
        let producers = Vec::from_iter(producers);
        for &at in &producers {
            if self.nodes[at].replica.is_none() {
                self.start(at);
            }
        }
        self.until("the heights agree", 120_000, |net| {
            let last = net.views().map(|view| view.finalized.block.height.0).max();
            producers.iter().all(|&at| Some(net.final_height(at)) == last)
        });
        let running =
            Vec::from_iter((0..self.nodes.len()).filter(|&at| self.nodes[at].replica.is_some()));
        let assembled = self.restart(&producers, true).unwrap();
        for at in running {
            if !producers.contains(&at) {
                self.join(at, &assembled.lineage).unwrap();
            }
            self.start(at);
        }
        assembled
    }

    /// Hands the node a message as if from its first peer.
    pub(crate) fn inject(&mut self, at: usize, message: Message) {
        let from = self.view(at).peers[0].peer;
        self.replica(at).verifier().verify(from, &message).unwrap();
        self.hand(at, Event::Received { from, message });
    }

    /// Hands node `to` a message that has been verified.
    pub(crate) fn deliver(&mut self, from: usize, to: usize, message: Message) {
        let from = self.peer(from);
        self.hand(to, Event::Received { from, message });
        self.cluster.run_until(0, |_| true).unwrap();
    }

    pub(crate) fn files(&self, at: usize, prefix: &str) -> Vec<String> {
        let names = self.nodes[at].disk.list().unwrap();
        names.into_iter().filter(|it| it.starts_with(prefix) && !it.ends_with(".partial")).collect()
    }

    pub(crate) fn updates(&self, at: usize) -> &[Update] {
        self.nodes[at].updates.as_deref().unwrap()
    }

    pub(crate) fn final_height(&self, at: usize) -> u64 {
        self.view(at).finalized.block.height.0
    }

    pub(crate) fn confirmed_height(&self, at: usize) -> u64 {
        self.view(at).confirmed.block.height.0
    }

    pub(crate) fn peer(&self, at: usize) -> Peer {
        self.nodes[at].peer
    }

    /// The funded user's next transaction.
    pub(crate) fn sign(&mut self, action: Action) -> Transaction {
        let (key, nonce) = (key("client", 0), self.next_nonce);
        self.next_nonce = nonce.next();
        let (chain, sender) = (self.committee().chain(), key.address());
        Body {
            chain,
            sender,
            nonce,
            expires: None,
            key: None,
            conditions: Conditions::NONE,
            action,
        }
        .sign(&key)
        .unwrap()
    }

    /// Deploys a contract whose method loops for ever, and returns a call of it.
    pub(crate) fn deploy_loop(&mut self, max_units: Units) -> Action {
        let code = r#"(module (memory (export "memory") 1) (func (export "spin")
            (loop (i32.store (i32.const 0) (i32.add (i32.load (i32.const 0)) (i32.const 1))) (br 0))))"#;
        let deploy =
            self.sign(Action::Deploy { code: wat::parse_str(code).unwrap(), reads: vec![] });
        let contract = Address::of_contract(deploy.body().sender, deploy.body().nonce);
        assert_eq!(self.submit(0, vec![deploy]), [Ok(())]);
        let (method, value, tip) = ("spin".into(), Amount::ZERO, Amount::ZERO);
        Action::Call(Call { contract, method, input: vec![], value, max_units, tip })
    }

    pub(crate) fn transfers(&mut self, to: Address, count: usize) -> Vec<Transaction> {
        (0..count).map(|_| self.sign(Action::Transfer { to, amount: Amount(1) })).collect()
    }

    pub(crate) fn submit(
        &mut self,
        at: usize,
        transactions: Vec<Transaction>,
    ) -> Vec<Result<(), Refusal>> {
        let ticket = self.cluster.submit(at, transactions);
        self.cluster.run_until(100, |cluster| cluster.answer(ticket).is_some()).unwrap();
        self.answer(ticket).expect("a submission is answered at once").to_vec()
    }

    /// Has node `at` acknowledge `count` transfers of one base unit.
    pub(crate) fn pay(&mut self, at: usize, to: Address, count: usize) {
        let transfers = self.transfers(to, count);
        assert_eq!(self.submit(at, transfers), vec![Ok(()); count]);
    }

    /// The same at a node that is cut off, which must store them and acknowledge none.
    pub(crate) fn pay_cut_off(&mut self, at: usize, to: Address, count: usize) {
        let transfers = self.transfers(to, count);
        let verdicts = self.submit(at, transfers);
        assert!(
            verdicts.iter().all(|it| matches!(it, Err(Refusal::Unshared { .. }))),
            "{verdicts:?}"
        );
    }

    /// Runs until every running node is ready and has `address` at exactly `balance`, final.
    #[track_caller]
    pub(crate) fn until_paid(&mut self, address: Address, balance: u128) {
        let paid =
            |view: View| view.ready && view.finalized.state.balance(address).unwrap().0 == balance;
        self.until("the payment is final everywhere", 60_000, |net| net.views().all(paid));
    }

    /// Pays `ALICE` once node `at` is ready, and runs until it is final everywhere.
    #[track_caller]
    pub(crate) fn pay_when_ready(&mut self, at: usize) {
        self.until("it is ready", 60_000, |net| net.view(at).ready);
        let before = self.view(at).confirmed.state.balance(crate::ALICE).unwrap().0;
        self.pay(at, crate::ALICE, 1);
        self.until_paid(crate::ALICE, before + 1);
    }

    /// Runs until a node stops for a reason that no fault within the model explains.
    pub(crate) fn until_halted(&mut self, at: usize) -> Halt {
        assert_eq!(self.cluster.run_ms(50).unwrap_err().checker, Checker::Halt);
        self.nodes[at].halt.take().unwrap()
    }

    #[track_caller]
    pub(crate) fn until(&mut self, what: &str, limit_ms: u64, done: impl Fn(&Self) -> bool) {
        let limit_ms = self.now_ms() + limit_ms;
        while !done(self) {
            assert!(self.now_ms() < limit_ms, "not yet {what}:{}", self.describe());
            self.run_ms(20);
        }
    }

    /// Runs to the middle of the next slot, when no block is on its way.
    pub(crate) fn mid_slot(&mut self) {
        self.run_ms(SLOT_MS - self.now().0 % SLOT_MS + SLOT_MS / 2);
    }

    pub(crate) fn run_slots(&mut self, slots: u64) {
        self.run_ms(slots * self.slot_ms());
    }

    #[track_caller]
    pub(crate) fn run_ms(&mut self, ms: u64) {
        self.cluster.run_ms(ms).unwrap();
    }
}
