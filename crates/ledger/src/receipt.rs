//! What a block did to each transaction.
//!
//! A receipt stands alone: the latest one for an id is that transaction's whole status.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Address, Amount, Hash, Height, MAX_MEMO_BYTES, Nonce, TxId, Units};

use crate::{Cause, Denial, Failure};

/// Everything that changed status in one block.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outcome {
    /// In order. An id may occur more than once, and then the last counts.
    pub receipts: Vec<Receipt>,
    /// The transactions whose nonce was already used, and that paid nothing. They have no effect or receipt.
    pub repeats: Vec<Repeat>,
}

impl Outcome {
    /// The transactions that the block included, new or released, in order.
    pub fn included(&self) -> impl Iterator<Item = TxId> {
        self.entered(Entry::Included)
    }

    /// The calls that the block parked, in order.
    pub fn parked(&self) -> impl Iterator<Item = TxId> {
        self.entered(Entry::Parked)
    }

    /// About how much memory it takes, beside the names that failures' stacks share.
    pub fn heap_bytes(&self) -> usize {
        self.receipts.iter().map(Receipt::bytes).sum::<usize>() + size_of_val(&self.repeats[..])
    }

    fn entered(&self, entry: Entry) -> impl Iterator<Item = TxId> {
        self.receipts.iter().filter(move |receipt| receipt.entry == entry).map(|receipt| receipt.id)
    }
}

/// A further copy of a transaction, or a small loser of two with one nonce.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Repeat {
    /// The transaction.
    pub id: TxId,
    /// Its sender.
    pub sender: Address,
    /// The nonce that was already used.
    pub nonce: Nonce,
}

/// The status of one transaction.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Receipt {
    /// The transaction.
    pub id: TxId,
    /// Its sender.
    pub sender: Address,
    /// Its nonce, which it may not have [used](Self::has_used_its_nonce).
    pub nonce: Nonce,
    /// Why the block has a receipt for it.
    pub entry: Entry,
    /// How far it has come.
    pub status: Status,
    /// The units charged so far, for its size, nonce words and execution.
    pub units: Units,
    /// What those units cost the [payer](Self::payer).
    pub fee: Amount,
    /// Whether the sender's sponsor paid that.
    pub sponsored: bool,
    /// What is particular to its action.
    pub kind: Kind,
}

/// A receipt's entry and a flag, in one byte. So the receipts of earlier rules read as they were written.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct EntryByte(pub Entry, pub bool);

const ENTRY_FLAG: u8 = 4;

impl BorshSerialize for EntryByte {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        (self.0 as u8 | if self.1 { ENTRY_FLAG } else { 0 }).serialize(out)
    }
}

impl BorshDeserialize for EntryByte {
    fn deserialize_reader<R: io::Read>(input: &mut R) -> io::Result<Self> {
        let byte = u8::deserialize_reader(input)?;
        Ok(Self(borsh::from_slice(&[byte & !ENTRY_FLAG])?, byte & ENTRY_FLAG != 0))
    }
}

impl BorshSerialize for Receipt {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        let Self { id, sender, nonce, entry, status, units, fee, sponsored, kind } = self;
        (id, sender, nonce, EntryByte(*entry, *sponsored), status, units, fee, kind).serialize(out)
    }
}

impl BorshDeserialize for Receipt {
    fn deserialize_reader<R: io::Read>(input: &mut R) -> io::Result<Self> {
        let (id, sender, nonce, EntryByte(entry, sponsored), status, units, fee, kind) =
            <_>::deserialize_reader(input)?;
        Ok(Self { id, sender, nonce, entry, status, units, fee, sponsored, kind })
    }
}

impl Receipt {
    fn bytes(&self) -> usize {
        let failure = self.failure().map_or(0, |it| {
            let message = if let Cause::Message(text) = &it.cause { text.len() } else { 0 };
            size_of_val(it) + size_of_val(&it.stack[..]) + message
        });
        let call = self.call().map_or(0, CallReceipt::bytes);
        size_of_val(self) + failure + call + size_of_val(self.taken_back())
    }

    /// The account that paid the fee, and got any refund.
    pub fn payer(&self) -> Address {
        match self.failure().map(|failure| &failure.cause) {
            Some(&Cause::Denied { key, .. }) => key,
            _ if self.sponsored => self.sender.sponsor(),
            _ => self.sender,
        }
    }

    /// The part of the prepaid fee that came back.
    pub fn refund(&self) -> Amount {
        self.call().map_or(Amount::ZERO, |call| call.refund)
    }

    /// The particulars, if it is a call.
    pub fn call(&self) -> Option<&CallReceipt> {
        match &self.kind {
            Kind::Call(call) => Some(call),
            _ => None,
        }
    }

    /// The money that a board's order moved: from whom, to whom, and how much.
    pub fn taken_back(&self) -> &[(Address, Address, Amount)] {
        if let Kind::Guard(guard) = &self.kind { &guard.moved } else { &[] }
    }

    /// Whether this is the transaction's last receipt.
    pub fn ended(&self) -> bool {
        matches!(self.status, Status::Succeeded | Status::Failed(_))
    }

    /// Whether another transaction had used its nonce, so that it only paid for its size.
    pub fn has_lost_its_nonce(&self) -> bool {
        self.failure().is_some_and(|failure| failure.cause == Cause::NonceUsed)
    }

    /// Whether it used its nonce. It did not if it lost it, or if its key was not its sender's.
    pub fn has_used_its_nonce(&self) -> bool {
        match self.failure().map(|it| &it.cause) {
            Some(&Cause::Denied { why, .. }) => why == Denial::Frozen,
            cause => cause != Some(&Cause::NonceUsed),
        }
    }

    /// Why it failed, if it did.
    pub fn failure(&self) -> Option<&Failure> {
        match &self.status {
            Status::Failed(failure) => Some(failure),
            _ => None,
        }
    }
}

/// Why a block has a receipt for a transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Entry {
    /// The block included it, whether new or released from a line.
    Included,
    /// The block parked it.
    Parked,
    /// Its computation ended, it was cancelled, or it now waits for a place.
    Updated,
}

/// How far a transaction has come.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Status {
    /// It is in its contract's line.
    Waiting(Wait),
    /// It is a live computation.
    Running,
    /// It has taken effect.
    Succeeded,
    /// It has no effect beyond its fee and its nonce.
    Failed(Box<Failure>),
}

impl Status {
    pub(crate) fn failed(failure: impl Into<Failure>) -> Self {
        Self::Failed(Box::new(failure.into()))
    }
}

/// What a line waits for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Wait {
    /// The contract is locked.
    Lock {
        /// The computation that holds the lock.
        computation: TxId,
    },
    /// The line is being released, as fast as blocks have room.
    Line,
    /// The first call in the line is long, and no place has been free for it.
    Place,
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Lock { computation } => {
                write!(f, "the contract is locked by computation {computation}")
            }
            Self::Line => f.write_str("the contract's waiting calls are being released in order"),
            Self::Place => f.write_str("no place for a computation is free yet"),
        }
    }
}

/// What is particular to each action.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    /// A transfer.
    Transfer,
    /// A deployment.
    Deploy {
        /// The contract's address, if it succeeded.
        contract: Address,
    },
    /// A call.
    Call(Box<CallReceipt>),
    /// A cancel. One that succeeded and ended nothing has used up `nonce`.
    Cancel {
        /// The nonce that it names.
        nonce: Nonce,
        /// The computation or waiting call that it ended.
        ended: Option<TxId>,
    },
    /// A top-up.
    TopUp {
        /// The nonce of the call that it raises.
        nonce: Nonce,
    },
    /// A request to stop a computation. One that succeeded with enough approvals has ended it.
    Stop {
        /// The computation.
        computation: TxId,
        /// The members of the authority who have asked so far.
        approvals: u8,
        /// How many must.
        threshold: u8,
    },
    /// A reservation.
    Reserve,
    /// The end of a reservation.
    Unreserve,
    /// A change of a contract's authority.
    SetAuthority,
    /// An approval of an upgrade, or its withdrawal.
    ApproveUpgrade,
    /// A change of a member's keys.
    Keys,
    /// An officer's word on an order.
    Guard(Box<GuardReceipt>),
    /// A step towards a change of the chain.
    Change {
        /// The id of its proposal.
        proposal: Hash,
    },
    /// A transfer of tokens.
    TransferToken,
}

/// What came of an officer's word on an order.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GuardReceipt {
    /// Whether the order has been carried out, now or earlier.
    pub is_done: bool,
    /// The present officers who approve it.
    pub approvals: u8,
    /// How many must.
    pub threshold: u8,
    /// The money that this transaction took back: from whom, to whom, and how much.
    pub moved: Vec<(Address, Address, Amount)>,
}

/// What is particular to a call.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CallReceipt {
    /// The contract.
    pub contract: Address,
    /// The method.
    pub method: String,
    /// The first block that held it.
    pub held: Height,
    /// The block in which it began to run.
    pub started: Option<Height>,
    /// The continuations taken: none for a short call.
    pub steps: u64,
    /// The units of execution alone, which `max_units` bounds.
    pub used: Units,
    /// What the payer paid ahead, without the attached value. In the end it is fee plus refund.
    pub prepaid: Amount,
    /// What came back of it.
    pub refund: Amount,
    /// The result, if it succeeded.
    pub output: Vec<u8>,
    /// The events, if it succeeded.
    pub events: Vec<Event>,
    /// The accounts that the contract paid, in coins or tokens, in order, if it succeeded. They are not listed if they
    /// are more than 256, nor under rules 1 to 3.
    pub payees: Option<Vec<Address>>,
    /// The other contracts that ran in it and could change something, in order, if it succeeded.
    pub callees: Vec<Address>,
    /// How many events follow those in `events`. Only an archive keeps them.
    pub more_events: u64,
}

impl CallReceipt {
    fn bytes(&self) -> usize {
        let events = self.events.iter().map(|it| size_of_val(it) + it.name.len() + it.data.len());
        size_of_val(self)
            + self.method.len()
            + self.output.len()
            + events.sum::<usize>()
            + self.payees.as_deref().map_or(0, size_of_val)
            + size_of_val(&self.callees[..])
    }

    /// Its own contract, and then its callees.
    pub fn contracts(&self) -> impl Iterator<Item = Address> {
        [self.contract].into_iter().chain(self.callees.iter().copied())
    }

    /// The reference of its own contract's payments.
    pub fn memo(&self) -> Option<&str> {
        memo_among(&self.events)
    }
}

const MEMO: &str = "Memo";

/// The reference that a contract gives to the payments of one call, by its first event named `Memo`.
pub(crate) fn memo_among(events: &[Event]) -> Option<&str> {
    events.iter().find(|it| it.name == MEMO && it.callee.is_none())?.memo()
}

/// Set in the byte that says whether a call has started, if a list of payees follows the events.
/// So the receipts of earlier rules read as they were written.
const LISTS_PAYEES: u8 = 2;
/// Likewise if the callees follow, then which of them made each event, and the count of further events.
const HAS_MORE: u8 = 4;

impl BorshSerialize for CallReceipt {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        let Self { contract, method, held, started, payees, .. } = self;
        let form = u8::from(started.is_some()) | payees.as_ref().map_or(0, |_| LISTS_PAYEES);
        let has_more = !self.callees.is_empty() || self.more_events > 0;
        (contract, method, held, form | if has_more { HAS_MORE } else { 0 }).serialize(out)?;
        started.iter().try_for_each(|height| height.serialize(out))?;
        let Self { steps, used, prepaid, refund, output, events, .. } = self;
        (steps, used, prepaid, refund, output, events).serialize(out)?;
        payees.iter().try_for_each(|payees| payees.serialize(out))?;
        if has_more {
            let number =
                |it: &Event| self.callees.iter().position(|&callee| Some(callee) == it.callee());
            let numbers = events.iter().map(|it| number(it).map_or(0, |at| 1 + at as u32));
            (&self.callees, Vec::from_iter(numbers), self.more_events).serialize(out)?;
        }
        Ok(())
    }
}

impl BorshDeserialize for CallReceipt {
    fn deserialize_reader<R: io::Read>(input: &mut R) -> io::Result<Self> {
        let (contract, method, held, form): (_, _, _, u8) = <_>::deserialize_reader(input)?;
        if form & !(1 | LISTS_PAYEES | HAS_MORE) != 0 {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let started = (form & 1 != 0).then(|| <_>::deserialize_reader(input)).transpose()?;
        let (steps, used, prepaid, refund, output) = <_>::deserialize_reader(input)?;
        let mut events = Vec::<Event>::deserialize_reader(input)?;
        let payees =
            (form & LISTS_PAYEES != 0).then(|| <_>::deserialize_reader(input)).transpose()?;
        let more = (form & HAS_MORE != 0).then(|| <_>::deserialize_reader(input)).transpose()?;
        let (callees, numbers, more_events): (Vec<Address>, Vec<u32>, u64) =
            more.unwrap_or_default();
        for (event, number) in events.iter_mut().zip(numbers) {
            let callee = number.checked_sub(1).and_then(|at| callees.get(at as usize));
            event.callee = callee.copied().map(Box::new);
        }
        Ok(Self {
            contract,
            method,
            held,
            started,
            steps,
            used,
            prepaid,
            refund,
            output,
            events,
            payees,
            callees,
            more_events,
        })
    }
}

/// Something that a contract announced.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Event {
    /// Its name in the contract's interface.
    pub name: String,
    /// Its content.
    pub data: Vec<u8>,
    /// The contract that made it, unless that is the one that the transaction called.
    #[borsh(skip)]
    pub callee: Option<Box<Address>>,
}

// A block of rules 2 can hold millions of events, which a node decodes all at once.
// That is why the callee is boxed. See journal/bugs/larger-events-stop-an-upgrade.md.
const _: () = assert!(size_of::<Event>() <= 56);

impl Event {
    /// The text with which it begins, if it is named `Memo`.
    pub fn memo(&self) -> Option<&str> {
        let (length, text) = self.data.split_first_chunk().filter(|_| self.name == MEMO)?;
        let text = text.get(..u32::from_le_bytes(*length) as usize)?;
        str::from_utf8(text).ok().filter(|it| it.len() <= MAX_MEMO_BYTES)
    }

    /// The contract that made it, unless that is the one that the transaction called.
    pub fn callee(&self) -> Option<Address> {
        self.callee.as_deref().copied()
    }
}
