//! The checks that need no state: who may send what, sizes and signatures.
//!
//! Producers check the signatures in every batch that they might vote for. Nobody checks those in a
//! certified block's batches, because the certificate shows that a majority did. Followers show only
//! certified blocks, so they check no batch that they are fed.

use marrowgate_ledger::check_chain;
use marrowgate_types::{Block, Certificate, Claim, Epoch, Phase, SharedEpochs, Transaction};

use crate::chain::batches::{CANCEL_KINDS, Checked};
use crate::limits::{
    MAX_BLOCK_BATCHES, MAX_CHUNKS_ASKED, MAX_DEPTH, MAX_ENDPOINT_BYTES, MAX_HOLDS, MAX_RECEIPTS,
    MAX_REFERRALS, batch_weight,
};
use crate::{
    BadMessage, Endpoint, Exchange, HeldBatch, Message, Peer, Pool, Refusal, Request, Response,
    Tending,
};

/// Checks messages and transactions before they reach the replica, on any thread.
#[derive(Debug, Clone)]
pub struct Verifier {
    pub(crate) epochs: SharedEpochs,
    pub(crate) is_producer: bool,
    /// Whether it may take blocks from followers, as a producer does only on `--trust-disk`.
    pub(crate) asks_followers: bool,
    /// What has been checked before, and is not checked again.
    pub(crate) pool: Pool,
    pub(crate) checked: Checked,
    pub(crate) verified: super::Verified,
}

type Claims = Result<Vec<Claim>, BadMessage>;

fn require(condition: bool, otherwise: &'static str) -> Result<(), BadMessage> {
    condition.then_some(()).ok_or(BadMessage::Malformed(otherwise))
}

fn short<'a>(endpoints: impl IntoIterator<Item = &'a Endpoint>) -> Result<(), BadMessage> {
    let short = endpoints.into_iter().all(|endpoint| endpoint.len() <= MAX_ENDPOINT_BYTES);
    require(short, "an endpoint is too long")
}

fn join(parts: impl Iterator<Item = Claims>) -> Claims {
    Ok(parts.collect::<Result<Vec<_>, _>>()?.concat())
}

impl Verifier {
    /// Decodes and verifies a message.
    pub fn open(&self, from: Peer, bytes: &[u8]) -> Result<Message, BadMessage> {
        let message = Message::decode(bytes)?;
        self.verify(from, &message)?;
        Ok(message)
    }

    /// Checks a message in full.
    pub fn verify(&self, from: Peer, message: &Message) -> Result<(), BadMessage> {
        let claims = self.claims(from, message)?;
        Claim::all_hold(&claims).then_some(()).ok_or(BadMessage::BadSignature)?;
        self.note_verified(message, &claims);
        Ok(())
    }

    /// Notes that the `claims` of a message hold, so that a repeat of a vote need not be checked.
    pub fn note_verified(&self, message: &Message, claims: &[Claim]) {
        if matches!(message, Message::Consensus(_)) {
            self.verified.add(claims);
        }
    }

    /// Checks everything but the signatures, and returns those for the caller to check.
    pub fn claims(&self, from: Peer, message: &Message) -> Claims {
        match message {
            Message::Consensus(message) => {
                let allowed = self.is_producer && from.producer().is_some();
                require(allowed, "only producers take part in consensus")?;
                let mut claims = message.claims(&self.epochs.get())?;
                self.verified.sift(&mut claims);
                return Ok(claims);
            }
            Message::Status(status) => {
                require(
                    status.path.len().max(status.outlet.len()) <= MAX_DEPTH,
                    "a path is too long",
                )?;
                require(status.holdings.is_within_limits(), "too many ranges of history")?;
                short(&status.endpoint)?;
            }
            Message::Batches(batches) => {
                let allowed = |batch: &HeldBatch| {
                    let may_pass_on = CANCEL_KINDS.contains(&batch.kind());
                    from.producer().is_some_and(|sender| sender == batch.author() || may_pass_on)
                };
                require(
                    !self.is_producer || batches.iter().all(allowed),
                    "producers take batches only from the author, but for cancels",
                )?;
                return self.batches(batches, self.is_producer);
            }
            Message::Transactions(transactions)
            | Message::Mempool(Exchange::Keep { transactions, .. }) => {
                return self.transactions(transactions);
            }
            Message::Certified { certificate, block } => {
                let is_offer = self.asks_followers && from.producer().is_none();
                require(!self.is_producer || is_offer, "only followers are fed")?;
                return self.certificate(certificate, block.as_deref());
            }
            Message::Flush { .. } | Message::Flushed(_) => {
                require(self.is_producer && from.producer().is_some(), "only producers flush")?;
            }
            Message::Archive(message) => {
                let claims =
                    message.claims(&self.epochs.current().committee, from, self.is_producer);
                return claims
                    .ok_or(BadMessage::Malformed("a message about old blocks is not in order"));
            }
            Message::Join(_) | Message::Tending(Tending::Move) => {
                require(from.producer().is_none(), "only followers join")?
            }
            Message::Tending(Tending::Proposed(block)) => {
                require(!self.is_producer, "only followers are fed")?;
                require(
                    self.epochs.get().at(block.height).committee.key(block.producer).is_some(),
                    "a block has no such leader",
                )?;
            }
            Message::Tending(Tending::Holds(names)) => {
                require(names.len() <= MAX_HOLDS, "too many batches are named")?
            }
            Message::Placed { referrals, .. } | Message::Tending(Tending::Leads(referrals)) => {
                require(referrals.len() <= MAX_REFERRALS, "there are too many referrals")?;
                short(referrals)?;
            }
            Message::Ask { request: Request::Batches { positions, .. }, .. } => {
                require(positions.len() <= MAX_BLOCK_BATCHES, "too many batches are asked for")?;
            }
            Message::Ask { request: Request::Chunks { hashes, .. }, .. } => {
                require(hashes.len() <= MAX_CHUNKS_ASKED, "too many chunks are asked for")?;
            }
            Message::Mempool(Exchange::Piece(piece)) => {
                let sender = from.producer().filter(|_| self.is_producer);
                let sound = sender.is_some_and(|it| {
                    piece.is_well_formed(it, self.epochs.current().committee.size())
                });
                require(sound, "a piece is malformed, or not from its author or its relay")?;
            }
            Message::Mempool(Exchange::Receipts(names)) => {
                require(names.len() <= MAX_RECEIPTS, "there are too many receipts")?;
            }
            Message::Mempool(Exchange::Kept { .. }) => {}
            Message::Ask { .. }
            | Message::UpToDate
            | Message::Tending(Tending::Beat)
            | Message::Pulse(_) => {}
            Message::Reply { response, .. } => {
                let asked = self.asks_followers || from.producer().is_some();
                require(asked, "producers ask nothing of followers")?;
                return self.response(response);
            }
        }
        Ok(Vec::new())
    }

    fn response(&self, response: &Response) -> Claims {
        match response {
            Response::Nothing | Response::Chunks(_) => Ok(Vec::new()),
            Response::Blocks(headers) => join(headers.iter().filter_map(|header| {
                Some(self.certificate(header.certificate.as_ref()?, Some(&header.block)))
            })),
            Response::Batches { batches, certified } => self.batches(batches, !certified),
            Response::Checkpoint { certificate, .. } => {
                require(certificate.phase == Phase::Finalize, "a checkpoint must be final")?;
                self.certificate(certificate, None)
            }
        }
    }

    fn certificate(&self, certificate: &Certificate, block: Option<&Block>) -> Claims {
        let subject = certificate.block;
        let matches = block.is_none_or(|block| block.reference(subject.state_root) == subject);
        require(matches, "a certificate is for another block")?;
        let phase = certificate.phase.max(Phase::Confirm);
        let epochs = self.epochs.get();
        let committee = epochs.voters(&subject);
        Ok(certificate.claims(committee, phase, committee.quorum(phase))?)
    }

    fn batches(&self, batches: &[HeldBatch], check_signatures: bool) -> Claims {
        let Epoch { committee, params, .. } = &*self.epochs.current();
        join(batches.iter().map(|batch| {
            require(committee.key(batch.author()).is_some(), "a batch has no such author")?;
            let light = batch.weight(params) <= batch_weight(params);
            match batch.transactions() {
                [] => Err(BadMessage::Malformed("a batch is empty")),
                [_, _, ..] if !light => Err(BadMessage::Malformed("a batch is too heavy")),
                transactions if check_signatures && !self.checked.contains(batch.hash()) => {
                    self.claims_of(transactions.iter())
                }
                _ => Ok(Vec::new()),
            }
        }))
    }

    /// Checks the chain id of transactions, and returns their signatures for the caller to check.
    /// Those that the pool holds are left out.
    pub fn transactions(&self, transactions: &[Transaction]) -> Claims {
        self.claims_of(transactions.iter().filter(|transaction| !self.pool.holds(transaction)))
    }

    fn claims_of<'a>(&self, transactions: impl Iterator<Item = &'a Transaction>) -> Claims {
        let chain = self.epochs.current().committee.chain();
        let mut claims = Vec::new();
        for transaction in transactions {
            require(check_chain(chain, transaction).is_ok(), "a transaction is for another chain")?;
            claims.extend(transaction.claims());
        }
        Ok(claims)
    }

    /// Checks the chain id and signature of each of a client's transactions.
    pub fn check_transactions(&self, transactions: &[Transaction]) -> Vec<Result<(), Refusal>> {
        let claims: Vec<_> = transactions.iter().flat_map(Transaction::claims).collect();
        let all_hold = claims.len() > 1 && Claim::all_hold(&claims);
        let chain = self.epochs.current().committee.chain();
        let check = |transaction: &Transaction| {
            check_chain(chain, transaction)?;
            (all_hold || transaction.is_signed()).then_some(()).ok_or(Refusal::BadSignature)
        };
        transactions.iter().map(check).collect()
    }
}
