//! Senders who give up when they are refused, and a record of what the chain did for them.

use std::collections::VecDeque;

use marrowgate_replica::{Event, Vitals};
use marrowgate_sim::{Cluster, Setup, key};
use marrowgate_types::{
    Action, Address, Amount, Body, Call, Conditions, Nonce, Signature, Transaction, TxId, Units,
};

const STEP_MS: u64 = 20;
/// A payment stands for ten transfers among strangers, which keeps the runs quick.
pub(crate) const PAYMENT_BYTES: u64 = 1_360;
pub(crate) const PIECE_BYTES: u64 = 2_000;

pub(crate) struct Crowd {
    pub(crate) cluster: Cluster,
    /// The nodes that the senders use in turn.
    pub(crate) entrances: Vec<usize>,
    sender: Address,
    sent: u64,
    requests: usize,
    /// In thousandths of a payment.
    owed: u64,
    /// Each request, with its ticket and its time.
    unanswered: VecDeque<(u64, u64, Vec<TxId>)>,
    /// What has been admitted and is not final, with the time of its request.
    admitted: Vec<(u64, TxId)>,
}

/// What happened in a stretch of time.
#[derive(Debug, Default)]
pub(crate) struct Record {
    pub(crate) slots: u64,
    pub(crate) blocks: u64,
    pub(crate) longest_gap_ms: u64,
    pub(crate) admitted: u64,
    pub(crate) refused: u64,
    /// The payments that became final, and the longest that one of them had waited.
    pub(crate) finals: u64,
    pub(crate) longest_wait_ms: u64,
}

impl Crowd {
    pub(crate) fn new(mut setup: Setup, seed: u64) -> Self {
        (setup.workers, setup.settings.checkpoint_blocks) = (0, 64);
        let mut cluster = Cluster::new(setup, seed).unwrap();
        cluster.run_ms(6_000).unwrap();
        assert!(cluster.views().all(|view| view.ready));
        let (sent, requests, owed, unanswered, admitted) = Default::default();
        let (entrances, sender) = (vec![0], key("user", 0).address());
        Self { cluster, entrances, sender, sent, requests, owed, unanswered, admitted }
    }

    fn call(&mut self, bytes: u64, max_units: Units) -> Transaction {
        let (contract, input) = (Address([1; 32]), vec![7; bytes as usize - 74]);
        let (value, tip) = (Amount::ZERO, Amount::ZERO);
        self.sign(Action::Call(Call {
            contract,
            method: String::new(),
            input,
            value,
            max_units,
            tip,
        }))
    }

    /// Sends so many deployments, each of which fills a batch.
    pub(crate) fn deploy_large_contracts(&mut self, count: u64) {
        let module = format!(r#"(module (data "{}") (func (export "x")))"#, "x".repeat(258_000));
        let code = wat::parse_str(module).unwrap();
        let deploy = |_| self.sign(Action::Deploy { code: code.clone(), reads: Vec::new() });
        let deployments = Vec::from_iter((0..count).map(deploy));
        let ticket = self.cluster.submit(self.entrances[0], deployments);
        self.cluster.run_ms(STEP_MS).unwrap();
        assert_eq!(self.cluster.answer(ticket), Some(&vec![Ok(()); count as usize][..]));
    }

    /// Has another sender offer so many pieces of a list at once, and gives the ticket of the answer.
    pub(crate) fn upload(&mut self, pieces: usize) -> u64 {
        let usual = std::mem::replace(&mut self.sender, key("user", 1).address());
        let pieces = Vec::from_iter((0..pieces).map(|_| self.call(PIECE_BYTES, Units(1_900))));
        self.sender = usual;
        self.cluster.submit(self.entrances[0], pieces)
    }

    fn sign(&mut self, action: Action) -> Transaction {
        self.sent += 1;
        let body = Body {
            chain: self.cluster.committee().chain(),
            sender: self.sender,
            nonce: Nonce(self.sent),
            conditions: Conditions::NONE,
            expires: None,
            key: None,
            action,
        };
        Transaction::new(body, Signature::ZERO).unwrap()
    }

    /// Makes each of a node's syncs take this long, and has the node measure that.
    pub(crate) fn slow_disk(&mut self, at: usize, sync_ms: u32) {
        self.cluster.nodes[at].sync_ms = sync_ms.into();
        self.cluster.hand(at, Event::Measured(Vitals { sync_ms, ..Vitals::default() }));
    }

    /// How many admitted payments are not final yet.
    pub(crate) fn backlog(&self) -> u64 {
        self.admitted.len() as u64
    }

    /// Offers so many payments a second for so long.
    pub(crate) fn offer(&mut self, per_s: u64, seconds: u64) -> Record {
        let mut record =
            Record { slots: 1_000 * seconds / self.cluster.slot_ms(), ..Record::default() };
        let mut last_block_ms = self.cluster.now_ms();
        for _ in 0..1_000 * seconds / STEP_MS {
            self.owed += per_s * STEP_MS;
            self.request(&mut record);
            let audit = &self.cluster.audit;
            let before = (audit.confirmed_height(), audit.finalized());
            self.cluster.run_ms(STEP_MS).unwrap();
            self.take_answers(&mut record);
            let (audit, now_ms) = (&self.cluster.audit, self.cluster.now_ms());
            record.longest_gap_ms = record.longest_gap_ms.max(now_ms - last_block_ms);
            if audit.confirmed_height() > before.0 {
                record.blocks += audit.confirmed_height().0 - before.0.0;
                last_block_ms = now_ms;
            }
            if audit.finalized() != before.1 {
                for (sent_ms, _) in self.admitted.extract_if(.., |(_, id)| audit.is_final(*id)) {
                    record.finals += 1;
                    record.longest_wait_ms = record.longest_wait_ms.max(now_ms - sent_ms);
                }
            }
        }
        record
    }

    fn request(&mut self, record: &mut Record) {
        let payments =
            Vec::from_iter((0..self.owed / 1_000).map(|_| self.call(PAYMENT_BYTES, Units(1))));
        self.owed %= 1_000;
        if payments.is_empty() {
            return;
        }
        self.requests += 1;
        let entrance = self.entrances[self.requests % self.entrances.len()];
        let ids = Vec::from_iter(payments.iter().map(Transaction::id));
        match self.cluster.request(entrance, payments) {
            Ok(ticket) => self.unanswered.push_back((ticket, self.cluster.now_ms(), ids)),
            Err(_) => record.refused += ids.len() as u64,
        }
    }

    fn take_answers(&mut self, record: &mut Record) {
        self.unanswered.retain(|(ticket, sent_ms, ids)| {
            let Some(verdicts) = self.cluster.answer(*ticket) else { return true };
            for (&id, verdict) in ids.iter().zip(verdicts) {
                record.admitted += u64::from(verdict.is_ok());
                record.refused += u64::from(verdict.is_err());
                self.admitted.extend(verdict.is_ok().then_some((*sent_ms, id)));
            }
            false
        });
    }
}
