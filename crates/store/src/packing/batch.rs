//! A batch as a section.

use std::io::{self, ErrorKind::InvalidData};

use marrowgate_types::{
    Action, Address, Amount, Batch, BatchKind, Body, Call, ChainId, Conditions, Nonce, ProducerId,
    Signature, Timestamp, Transaction, Transactions, Units, Witness,
};

use super::{Reader, Writer};

/// The bits of a transaction's first byte.
const TRANSFER: u8 = 1;
const EXPIRES: u8 = 2;
const OTHER_CHAIN: u8 = 4;
const CALL: u8 = 8;
const KEY: u8 = 16;
/// No node takes a transaction with these before rules 6, so none reaches a release that lacks them.
const BASIS: u8 = 32;
const MAX_PRICE: u8 = 64;
const BY_PASSKEY: u8 = 128;

/// What a transfer takes beside its addresses, with some to spare.
const TRANSFER_BYTES: usize = 84;

/// Adds the section of `batch` to `out`.
pub(crate) fn pack_batch(ours: ChainId, batch: &Batch, out: &mut Vec<u8>) {
    let count = batch.transactions().len();
    let mut section = Writer::new(2 * count, TRANSFER_BYTES * count + 8);
    section.number(batch.author().0);
    section.plain(&batch.kind());
    section.number(count as u64);
    batch.transactions().iter().for_each(|it| write_transaction(&mut section, ours, it));
    section.finish(out);
}

fn write_transaction(section: &mut Writer, ours: ChainId, transaction: &Transaction) {
    let Body { chain, sender, nonce, expires, key, conditions, action } = transaction.body();
    let Conditions { basis, max_price, by_passkey } = conditions;
    let flag = |bit, is_set| if is_set { bit } else { 0 };
    section.bytes.push(
        flag(TRANSFER, matches!(action, Action::Transfer { .. }))
            | flag(CALL, matches!(action, Action::Call(_)))
            | flag(EXPIRES, expires.is_some())
            | flag(KEY, key.is_some())
            | flag(BASIS, basis.is_some())
            | flag(MAX_PRICE, max_price.is_some())
            | flag(BY_PASSKEY, *by_passkey)
            | flag(OTHER_CHAIN, *chain != ours),
    );
    if *chain != ours {
        section.plain(chain);
    }
    section.address(sender);
    section.number(nonce.0);
    expires.iter().for_each(|time| section.number(time.0));
    key.iter().for_each(|key| section.address(key));
    basis.iter().for_each(|basis| section.plain(basis));
    max_price.iter().for_each(|&price| section.number(price));
    match action {
        Action::Transfer { to, amount } => {
            section.address(to);
            section.number(amount.0);
        }
        Action::Call(Call { contract, method, input, value, max_units, tip }) => {
            section.address(contract);
            section.blob(method.as_bytes());
            section.blob(input);
            [value.0, max_units.0.into(), tip.0].into_iter().for_each(|it| section.number(it));
        }
        _ => section.sparse(action),
    }
    let Witness { signature, assertion } = transaction.witness();
    section.bytes.extend_from_slice(&signature.0);
    assertion.iter().for_each(|it| section.plain(it));
}

/// Takes a batch's section off `bytes`.
pub(crate) fn unpack_batch(ours: ChainId, bytes: &mut &[u8]) -> io::Result<Unpacked> {
    read_batch(ours, bytes, |_| true)
}

/// The batch whose section a peer has sent. It may hold only transfers and calls, which unpack to less
/// than three times their size.
pub(crate) fn unpack_sent_batch(chain: ChainId, mut bytes: &[u8]) -> io::Result<Batch> {
    let is_allowed = |flags| [TRANSFER, CALL].contains(&(flags & (TRANSFER | CALL)));
    read_batch(chain, &mut bytes, is_allowed)
        .map(|(author, kind, all)| Batch::new(author, kind, all))
}

type Unpacked = (ProducerId, BatchKind, Vec<Transaction>);

fn read_batch(
    ours: ChainId,
    bytes: &mut &[u8],
    is_allowed: impl Fn(u8) -> bool,
) -> io::Result<Unpacked> {
    let most = bytes.len() / size_of::<Signature>();
    let mut section = Reader::next(bytes)?;
    let (author, kind) = (ProducerId(section.number()?), section.plain()?);
    let count: usize = section.number()?;
    let mut transactions = Transactions::with_capacity(count.min(most));
    for _ in 0..count {
        let flags = Some(section.plain()?).filter(|&it| is_allowed(it));
        let body = read_body(&mut section, ours, flags.ok_or(InvalidData)?)?;
        let signature = section.plain()?;
        let assertion = body.conditions.by_passkey.then(|| section.plain()).transpose()?;
        transactions
            .push(body, Witness { signature, assertion })
            .map_err(|error| io::Error::new(InvalidData, error))?;
    }
    Ok((author, kind, transactions.finish()))
}

fn read_body(section: &mut Reader<'_>, ours: ChainId, flags: u8) -> io::Result<Body> {
    let chain = if flags & OTHER_CHAIN == 0 { ours } else { section.plain()? };
    let (sender, nonce) = (section.address()?, Nonce(section.number()?));
    let expires = if flags & EXPIRES == 0 { None } else { Some(Timestamp(section.number()?)) };
    let key = if flags & KEY == 0 { None } else { Some(section.address()?) };
    let basis = if flags & BASIS == 0 { None } else { Some(section.plain()?) };
    let max_price = if flags & MAX_PRICE == 0 { None } else { Some(section.number()?) };
    let action = match flags & (TRANSFER | CALL) {
        TRANSFER => Action::Transfer { to: section.address()?, amount: Amount(section.number()?) },
        CALL => Action::Call(read_call(section.address()?, section)?),
        _ => section.sparse()?,
    };
    Ok(Body {
        chain,
        sender,
        nonce,
        expires,
        key,
        conditions: Conditions { basis, max_price, by_passkey: flags & BY_PASSKEY != 0 },
        action,
    })
}

fn read_call(contract: Address, section: &mut Reader<'_>) -> io::Result<Call> {
    Ok(Call {
        contract,
        method: str::from_utf8(section.blob()?).map_err(|_| InvalidData)?.into(),
        input: section.blob()?.into(),
        value: Amount(section.number()?),
        max_units: Units(section.number()?),
        tip: Amount(section.number()?),
    })
}

#[cfg(test)]
mod tests {
    use marrowgate_types::{Basis, SoftPasskey};

    use super::*;
    use crate::packing::samples::{CHAIN, transaction};

    #[test]
    fn a_basis_a_greatest_price_and_an_assertion_come_back_exactly() {
        let plain = transaction(0, 0, Action::Cancel { nonce: Nonce(1) });
        let bases = [None, Some(Basis { turn: 1, term: u64::MAX, version: 2 })];
        let all = bases.into_iter().flat_map(|basis| {
            [None, Some(u64::MAX)].map(|max_price| {
                let conditions = Conditions { basis, max_price, by_passkey: false };
                Transaction::new(Body { conditions, ..plain.body().clone() }, Signature::ZERO)
                    .unwrap()
            })
        });
        let by_passkey = plain.body().clone().sign_by_passkey(&SoftPasskey::from_seed(1));
        let all = Vec::from_iter(by_passkey.into_iter().chain(all));
        let mut bytes = Vec::new();
        pack_batch(CHAIN, &Batch::new(ProducerId(0), BatchKind::Ordinary, all.clone()), &mut bytes);
        assert_eq!(unpack_batch(CHAIN, &mut &bytes[..]).unwrap().2, all);
    }
}
