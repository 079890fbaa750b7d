//! The checks that need no state: who may send what, sizes and signatures.
//!
//! Producers check the signatures in every batch that they might vote for. Nobody checks those in a
//! certified block's batches, because the certificate shows that a majority did. Followers show only
//! certified blocks, so they check no batch that they are fed.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use marrowgate_ledger::{check_chain, handover_claims};
use marrowgate_types::{
    Address, BadCertificate, BatchHash, Block, Certificate, Claim, Committees, Handover, Height,
    Phase, ProducerId, SharedEpochs, Transaction,
};

use crate::chain::batches::{CANCEL_KINDS, Checked};
use crate::limits::{
    MAX_BLOCK_BATCHES, MAX_CHUNKS_ASKED, MAX_DEPTH, MAX_HANDOVERS, MAX_HOLDS, MAX_RECEIPTS,
    MAX_REFERRALS, batch_weight,
};
use crate::succession::has_had_seat;
use crate::{
    BadMessage, Endpoint, Exchange, HeldBatch, Message, Peer, Pool, Refusal, Request, Response,
    Tending,
};
use marrowgate_wire::{MAX_ENDPOINT_BYTES, Piece};

/// Checks messages and transactions before they reach the replica, on any thread.
#[derive(Debug, Clone)]
pub struct Verifier {
    pub(crate) epochs: SharedEpochs,
    /// This node's, by which it has a seat or not.
    pub(crate) key: Address,
    pub(crate) segment_blocks: u64,
    /// What has been checked before, and is not checked again.
    pub(crate) pool: Pool,
    pub(crate) checked: Checked,
    pub(crate) verified: super::Verified,
    pub(crate) proven: super::Proven,
    /// Whether this is a producer that only vouches, and so leaves batches [unchecked](super::unchecked).
    pub(crate) is_behind: Arc<AtomicBool>,
}

type Claims = Result<Vec<Claim>, BadMessage>;

fn require(condition: bool, otherwise: &'static str) -> Result<(), BadMessage> {
    condition.then_some(()).ok_or(BadMessage::Malformed(otherwise))
}

/// The same for what depends on who has a seat, about which two honest nodes may differ for a while.
fn require_seats(condition: bool, otherwise: &'static str) -> Result<(), BadMessage> {
    condition.then_some(()).ok_or(BadMessage::Misplaced(otherwise))
}

fn short<'a>(endpoints: impl IntoIterator<Item = &'a Endpoint>) -> Result<(), BadMessage> {
    let short = endpoints.into_iter().all(|endpoint| endpoint.len() <= MAX_ENDPOINT_BYTES);
    require(short, "an endpoint is too long")
}

fn join(parts: impl Iterator<Item = Claims>) -> Claims {
    Ok(parts.collect::<Result<Vec<_>, _>>()?.concat())
}

/// Whether `message` shows a final block of an epoch that, for all this node knows, has yet to have one.
fn may_be_of_restart(committees: &Committees, message: &marrowgate_consensus::Message) -> bool {
    let marrowgate_consensus::Message::Proofs { entry: None, certificates } = message else {
        return false;
    };
    let epoch = committees.latest().epoch();
    !committees.is_settled()
        && matches!(&certificates[..], [it] if it.phase == Phase::Finalize && it.block.round.epoch() == epoch)
}

impl Verifier {
    /// The verifier that this node would have if it knew just the committees that `other`'s does.
    #[must_use]
    pub fn with_committees_of(self, other: &Self) -> Self {
        Self { epochs: other.epochs.clone(), ..self }
    }

    pub(crate) fn set_behind(&self, is_behind: bool) {
        self.is_behind.store(is_behind, Relaxed);
    }

    pub(super) fn leaves_unchecked(&self, from: Peer, batch: &HeldBatch) -> bool {
        self.is_behind.load(Relaxed)
            && from == Peer::Producer(batch.author())
            && !batch.kind().is_pressing()
            && self.batches(&self.epochs.committees(), std::slice::from_ref(batch), false).is_ok()
    }

    /// The batches of a message that is to be handed in at once, as [`Event::Unchecked`](crate::Event::Unchecked).
    pub fn unchecked(&self, from: Peer, message: &Message) -> Option<Vec<HeldBatch>> {
        let Message::Batches(batches) = message else { return None };
        let is_unchecked = batches.iter().all(|it| self.leaves_unchecked(from, it));
        (is_unchecked && !batches.is_empty()).then(|| batches.clone())
    }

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
        self.note_transactions(message, &claims);
        Ok(())
    }

    /// Notes that the `claims` of a message hold, so that no copy of its votes or batches is checked.
    pub fn note_verified(&self, message: &Message, claims: &[Claim]) {
        if matches!(message, Message::Consensus(_)) {
            self.verified.add(claims);
        }
        // A node that has taken a seat since it made the claims made none for these batches.
        if !claims.is_empty() {
            self.checked.add(&self.batches_to_check(message));
        }
    }

    /// Notes the same of its transactions, which may come again in a message of another kind.
    pub fn note_transactions(&self, message: &Message, claims: &[Claim]) {
        let has_transactions = matches!(
            message,
            Message::Transactions(_)
                | Message::Mempool(Exchange::Keep { .. })
                | Message::Batches(_)
                | Message::Reply { response: Response::Batches { .. }, .. }
        );
        if has_transactions && !claims.is_empty() {
            self.proven.add(claims);
        }
    }

    /// The batches in a message whose signatures must hold, whether or not they have been checked before.
    pub fn batches_to_check(&self, message: &Message) -> Vec<BatchHash> {
        let is_producer = || self.epochs.committees().peer(self.key).producer().is_some();
        let batches = match message {
            Message::Batches(batches) if is_producer() => &batches[..],
            Message::Reply {
                response: Response::Batches { batches, certified: false }, ..
            } => batches,
            _ => &[],
        };
        batches.iter().map(|batch| batch.hash()).collect()
    }

    /// Checks everything but the signatures, and returns those for the caller to check.
    pub fn claims(&self, from: Peer, message: &Message) -> Claims {
        let committees = &self.epochs.committees();
        let is_producer = committees.peer(self.key).producer().is_some();
        match message {
            Message::Consensus(it) => return self.consensus(committees, from, it, is_producer),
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
                require_seats(
                    !is_producer || batches.iter().all(allowed),
                    "producers take batches only from the author, but for cancels",
                )?;
                return self.batches(committees, batches, is_producer);
            }
            Message::Transactions(transactions)
            | Message::Mempool(Exchange::Keep { transactions, .. }) => {
                return self.transactions(transactions);
            }
            Message::Certified { certificate, block } => {
                require_seats(!is_producer || block.is_none(), "only followers are fed")?;
                return Self::certificate(committees, certificate, block.as_deref());
            }
            Message::Flush { .. } | Message::Flushed(_) => {
                require_seats(is_producer && from.producer().is_some(), "only producers flush")?;
            }
            Message::Abridged(_)
            | Message::Foreword(_)
            | Message::Remainder(_)
            | Message::Unabridge(_)
            | Message::Room(_) => {
                let allowed = is_producer && from.producer().is_some();
                require_seats(allowed, "only producers take part in consensus")?;
            }
            Message::Part(part) => {
                require(part.batches.len() <= MAX_BLOCK_BATCHES, "too many batches are named")?
            }
            Message::Archive(message) => {
                // The committee that made a segment's last block final is the first that can seal it.
                let first_sealers = |segment: u64| {
                    let last =
                        Height(segment.saturating_add(1).saturating_mul(self.segment_blocks));
                    self.epochs.get().at(last).number as usize
                };
                let claims = message.claims(committees, first_sealers, from, is_producer);
                return claims
                    .ok_or(BadMessage::Misplaced("a message about old blocks is not in order"));
            }
            Message::Handovers { handovers, settled } => {
                return Self::handovers(committees, handovers, settled.as_deref());
            }
            Message::Join(_) | Message::Tending(Tending::Move) => {
                require_seats(from.producer().is_none(), "only followers join")?
            }
            Message::Tending(Tending::Proposed(block)) => {
                require_seats(!is_producer, "only followers are fed")?;
                let epoch = block.round.epoch();
                let leaders =
                    committees.of(block.round).ok_or(BadCertificate::UnknownEpoch(epoch))?;
                require(leaders.has(block.producer), "a block has no such leader")?;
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
                Self::piece(committees, piece, from.producer().filter(|_| is_producer))?;
            }
            Message::Mempool(Exchange::Receipts(names)) => {
                require(names.len() <= MAX_RECEIPTS, "there are too many receipts")?;
            }
            Message::Mempool(Exchange::Kept { .. }) => {}
            Message::Ask { .. }
            | Message::UpToDate
            | Message::Full(_)
            | Message::Tending(Tending::Beat)
            | Message::Pulse(_) => {}
            Message::Reply { response, .. } => {
                return self.response(committees, response);
            }
        }
        Ok(Vec::new())
    }

    fn consensus(
        &self,
        committees: &Committees,
        from: Peer,
        message: &marrowgate_consensus::Message,
        is_producer: bool,
    ) -> Claims {
        // A producer shows its final block to every peer, since any may know a change of another branch.
        let is_proof = matches!(message, marrowgate_consensus::Message::Proofs { .. });
        let allowed =
            is_producer && from.producer().is_some() || is_proof && has_had_seat(committees, from);
        require_seats(allowed, "only producers take part in consensus")?;
        let mut claims = match message.claims(committees) {
            // The link must last until this node is shown the restart that has taken its last change's place.
            Err(_) if may_be_of_restart(committees, message) => {
                return Err(BadMessage::Misplaced("a final block may be of an emergency restart"));
            }
            claims => claims?,
        };
        self.verified.sift(&mut claims);
        Ok(claims)
    }

    fn handovers(
        committees: &Committees,
        handovers: &[Arc<Handover>],
        settled: Option<&Certificate>,
    ) -> Claims {
        require(handovers.len() <= MAX_HANDOVERS, "there are too many handovers")?;
        let known = committees.latest().epoch();
        let is_unjoined = |it: &Arc<Handover>| it.restart().is_some() && it.epoch() > known;
        require(!handovers.iter().any(is_unjoined), "only an operator changes the timeline")?;
        // The node stops at such a restart, and has other committees than those that signed the rest.
        if let Some(restart) = handovers.iter().find(|it| committees.is_overruled_by(it)) {
            return Ok(handover_claims(committees, [&**restart])?.1);
        }
        let (later, mut claims) = handover_claims(committees, handovers.iter().map(|it| &**it))?;
        if let Some(settled) = settled {
            require(settled.phase == Phase::Finalize, "an epoch is settled by a final block")?;
            claims.extend(Self::certificate(&later, settled, None)?);
        }
        Ok(claims)
    }

    /// There is a `sender` only if both ends of the link are producers.
    fn piece(
        committees: &Committees,
        piece: &Piece,
        sender: Option<ProducerId>,
    ) -> Result<(), BadMessage> {
        let committee = committees.all().get(piece.label.epoch as usize);
        let (sender, committee) =
            sender.zip(committee).ok_or(BadMessage::Misplaced("only producers spread pieces"))?;
        let sound = piece.is_well_formed(sender, committee);
        require(sound, "a piece is malformed, or not from its author or its relay")
    }

    fn response(&self, committees: &Committees, response: &Response) -> Claims {
        match response {
            Response::Nothing | Response::Chunks(_) => Ok(Vec::new()),
            Response::Blocks(headers) => join(headers.iter().filter_map(|header| {
                Some(Self::certificate(
                    committees,
                    header.certificate.as_ref()?,
                    Some(&header.block),
                ))
            })),
            Response::Batches { batches, certified } => {
                self.batches(committees, batches, !certified)
            }
            Response::Checkpoint { certificate, .. } => {
                require(certificate.phase == Phase::Finalize, "a checkpoint must be final")?;
                Self::certificate(committees, certificate, None)
            }
        }
    }

    fn certificate(
        committees: &Committees,
        certificate: &Certificate,
        block: Option<&Block>,
    ) -> Claims {
        let subject = certificate.block;
        let matches = block.is_none_or(|block| block.reference(subject.state_root) == subject);
        require(matches, "a certificate is for another block")?;
        let phase = certificate.phase.max(Phase::Confirm);
        let committee = committees.voters(certificate)?;
        Ok(certificate.claims(committee, phase, committee.quorum(phase))?)
    }

    fn batches(
        &self,
        committees: &Committees,
        batches: &[HeldBatch],
        check_signatures: bool,
    ) -> Claims {
        let (authors, params) = (committees.latest().roster().len(), committees.roomiest());
        join(batches.iter().map(|batch| {
            require_seats(batch.author().index() < authors, "a batch has no such author")?;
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
    /// Those that the pool holds are left out, and so are those that a peer has lately sent.
    pub fn transactions(&self, transactions: &[Transaction]) -> Claims {
        let is_new = self.pool.look_up(transactions, |it, held| held != Some(it));
        self.claims_of(transactions.iter().zip(is_new).filter_map(|(it, new)| new.then_some(it)))
    }

    fn claims_of<'a>(&self, transactions: impl Iterator<Item = &'a Transaction>) -> Claims {
        let chain = self.epochs.current().committee.chain();
        let mut claims = Vec::new();
        for transaction in transactions {
            require(check_chain(chain, transaction).is_ok(), "a transaction is for another chain")?;
            claims.extend(transaction.claims());
        }
        self.proven.sift(&mut claims);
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
