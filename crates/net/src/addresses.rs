//! The producers' network addresses, each signed by its producer.
//!
//! The book holds the latest record of each producer. If a producer hears of an old record of its own
//! with a later time than its present one, it signs a still later one. So a clock that was once wrong
//! cannot leave the others dialling an old address.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{
    Address, Claim, MAX_PRODUCERS, SecretKey, SharedEpochs, Signature, Statement, Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::Endpoint;

/// A producer's statement of where it listens.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub(super) struct Record {
    key: Address,
    issued: Timestamp,
    endpoint: String,
    signature: Signature,
}

pub(super) fn read_records(file: &Path) -> io::Result<Vec<Record>> {
    Ok(serde_json::from_slice(&fs::read(file)?)?)
}

/// The records that a node knows.
pub struct AddressBook {
    key: SecretKey,
    epochs: SharedEpochs,
    own: Option<Endpoint>,
    records: BTreeMap<Address, Record>,
    /// Whose records have changed since they were last passed on.
    news: BTreeSet<Address>,
}

impl AddressBook {
    /// A book with this node's record, if it can be dialled at `own`. Others keep only a producer's.
    pub fn new(
        key: &SecretKey,
        epochs: SharedEpochs,
        own: Option<Endpoint>,
        now: Timestamp,
    ) -> Self {
        let (records, news) = Default::default();
        let mut book = Self { key: key.clone(), epochs, own, records, news };
        book.issue(now);
        book
    }

    /// The addresses that an earlier run has saved in `file`, but for that of the node's `own` key.
    pub fn saved_endpoints(file: &Path, own: Address) -> Vec<String> {
        let records = read_records(file).unwrap_or_default();
        records.into_iter().filter(|it| it.key != own).map(|it| it.endpoint).collect()
    }

    fn statement(&self, issued: Timestamp, endpoint: &str) -> Statement {
        Statement::new(
            "marrowgate.address",
            self.epochs.current().committee.chain(),
            &(issued, endpoint),
        )
    }

    fn issue(&mut self, issued: Timestamp) {
        if let Some(endpoint) = self.own.as_ref().map(Endpoint::to_string) {
            let signature = self.key.sign(&self.statement(issued, &endpoint));
            self.insert(Record { key: self.key.address(), issued, endpoint, signature });
        }
    }

    fn insert(&mut self, record: Record) {
        self.news.insert(record.key);
        self.records.insert(record.key, record);
    }

    /// Keeps the producers' records that are later than the book's. A forged one is an error.
    pub(super) fn learn(&mut self, records: Vec<Record>) -> io::Result<()> {
        let committees = self.epochs.committees();
        // Two committees are active during a handover, and the later may have one more seat.
        if records.len() > MAX_PRODUCERS + 1 {
            return Err(io::Error::other("it sent more addresses than there are producers"));
        }
        for record in records {
            let Record { key, issued, ref endpoint, signature } = record;
            let is_own = key == self.key.address();
            let outranks = |known: &Record| match is_own {
                true => issued >= known.issued && *endpoint != known.endpoint,
                false => issued > known.issued,
            };
            let has_seat = committees.peer(key).producer().is_some();
            if !has_seat || !self.records.get(&key).is_none_or(outranks) {
                continue;
            }
            let claim =
                Claim { signer: key, statement: self.statement(issued, endpoint), signature };
            let well_formed = endpoint.parse::<Endpoint>().is_ok();
            if !(well_formed && claim.holds()) {
                return Err(io::Error::other("it sent an address that no producer signed"));
            }
            if is_own { self.issue(issued.after_ms(1)) } else { self.insert(record) }
        }
        Ok(())
    }

    pub(super) fn all(&self) -> Vec<Record> {
        let committees = self.epochs.committees();
        let has_seat = |record: &&Record| committees.peer(record.key).producer().is_some();
        self.records.values().filter(has_seat).cloned().collect()
    }

    /// Where the other producers listen.
    pub(super) fn others(&self) -> Vec<String> {
        let records = self.all().into_iter();
        records.filter(|it| it.key != self.key.address()).map(|it| it.endpoint).collect()
    }

    /// The records that have changed since the last call.
    pub(super) fn take_news(&mut self) -> Vec<Record> {
        std::mem::take(&mut self.news).iter().map(|key| self.records[key].clone()).collect()
    }

    pub(super) fn endpoint_of(&self, key: Address) -> Option<&str> {
        self.records.get(&key).map(|record| record.endpoint.as_str())
    }
}
