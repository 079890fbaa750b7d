//! Writing and reading sections: numbers, addresses and values that are mostly zeros.

use std::borrow::Cow;
use std::io::{self, ErrorKind::InvalidData};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_disk::{push_number, take_number};
use marrowgate_types::{Address, encode};

/// Fewer zeros than this are cheaper to write out than to count.
const LEAST_ZEROS: usize = 3;
const MAX_SLOTS: usize = 1 << 13;
/// A sparse value is at most this long, plus so many times the rest of its section. Only an action or
/// a receipt can be mostly zeros, and their own limits keep those far shorter.
const MAX_FREE_BYTES: usize = 16 << 20;
const MAX_GROWTH: usize = 16;

pub(super) struct Writer {
    pub(super) bytes: Vec<u8>,
    addresses: Vec<[u8; 32]>,
    /// By an address's first bytes, the number of the last that began so. A clash costs only room,
    /// so no choice of addresses can make packing slow.
    slots: Vec<u32>,
}

impl Writer {
    /// A section that will name about so many addresses, in about so many other bytes. The first
    /// figure is part of the encoding.
    pub(super) fn new(addresses: usize, bytes: usize) -> Self {
        let slots = vec![0; (2 * addresses).next_power_of_two().min(MAX_SLOTS)];
        Self { bytes: Vec::with_capacity(bytes), addresses: Vec::with_capacity(addresses), slots }
    }

    /// Adds what goes before the section's bytes, of which `taken` are no longer here.
    pub(super) fn begin(&self, taken: usize, out: &mut Vec<u8>) {
        [self.addresses.len(), taken + self.bytes.len()]
            .into_iter()
            .for_each(|it| push_number(out, it as u64));
        out.extend_from_slice(self.addresses.as_flattened());
    }

    pub(super) fn finish(self, out: &mut Vec<u8>) {
        self.begin(0, out);
        out.extend_from_slice(&self.bytes);
    }

    pub(super) fn plain(&mut self, value: &impl BorshSerialize) {
        value.serialize(&mut self.bytes).expect("writing to memory cannot fail");
    }

    pub(super) fn number(&mut self, number: impl Into<u128>) {
        push_number(&mut self.bytes, number);
    }

    /// 0 for the section's next address, or the number of one that it has named.
    pub(super) fn address(&mut self, Address(address): &Address) {
        let mask = self.slots.len() - 1;
        let slot =
            &mut self.slots[usize::from(u16::from_le_bytes([address[0], address[1]])) & mask];
        if self.addresses.get((*slot as usize).wrapping_sub(1)) == Some(address) {
            push_number(&mut self.bytes, *slot);
        } else {
            self.addresses.push(*address);
            *slot = self.addresses.len() as u32;
            self.bytes.push(0);
        }
    }

    /// The length of the value's encoding, then by turns some of its bytes and a count of zeros.
    pub(super) fn sparse(&mut self, value: &impl BorshSerialize) {
        let encoded = encode(value);
        self.number(encoded.len() as u64);
        let mut rest = &encoded[..];
        while !rest.is_empty() {
            let run = rest.windows(LEAST_ZEROS).position(|bytes| bytes == [0; LEAST_ZEROS]);
            let (literal, after) = rest.split_at(run.unwrap_or(rest.len()));
            let zeros = after.iter().take_while(|&&byte| byte == 0).count();
            self.blob(literal);
            self.number(zeros as u64);
            rest = &after[zeros..];
        }
    }

    pub(super) fn blob(&mut self, bytes: &[u8]) {
        self.number(bytes.len() as u64);
        self.bytes.extend_from_slice(bytes);
    }
}

/// Its bytes may be from anyone's backup, so it checks each length before it makes room for that.
pub(super) struct Reader<'a> {
    bytes: &'a [u8],
    addresses: &'a [[u8; 32]],
    named: usize,
}

impl<'a> Reader<'a> {
    /// Takes the first section off `bytes`.
    pub(super) fn next(bytes: &mut &'a [u8]) -> io::Result<Self> {
        let mut rest = Self { bytes, addresses: &[], named: 0 };
        let (addresses, len) = rest.head()?;
        let section = Self { bytes: rest.take(len)?, addresses, named: 0 };
        *bytes = rest.bytes;
        Ok(section)
    }

    /// A section's addresses, and the length of its other bytes.
    fn head(&mut self) -> io::Result<(&'a [[u8; 32]], usize)> {
        let (count, len) = (self.number::<usize>()?, self.number()?);
        Ok((self.take(count.saturating_mul(size_of::<Address>()))?.as_chunks().0, len))
    }

    fn take(&mut self, len: usize) -> io::Result<&'a [u8]> {
        Ok(self.bytes.split_off(..len).ok_or(InvalidData)?)
    }

    pub(super) fn plain<T: BorshDeserialize>(&mut self) -> io::Result<T> {
        T::deserialize(&mut self.bytes)
    }

    pub(super) fn number<T: TryFrom<u128>>(&mut self) -> io::Result<T> {
        Ok(take_number(&mut self.bytes).ok_or(InvalidData)?)
    }

    pub(super) fn list<T>(
        &mut self,
        mut item: impl FnMut(&mut Self) -> io::Result<T>,
    ) -> io::Result<Vec<T>> {
        let count = self.number::<usize>()?;
        let mut items = Vec::with_capacity(count.min(self.bytes.len()));
        for _ in 0..count {
            items.push(item(self)?);
        }
        Ok(items)
    }

    pub(super) fn address(&mut self) -> io::Result<Address> {
        let mut number = self.number::<usize>()?;
        if number == 0 {
            self.named += 1;
            number = self.named;
        }
        Ok(Address(*self.addresses.get(number - 1).ok_or(InvalidData)?))
    }

    pub(super) fn sparse<T: BorshDeserialize>(&mut self) -> io::Result<T> {
        let (len, mut encoded) = (self.number()?, Vec::new());
        if len > self.bytes.len().saturating_mul(MAX_GROWTH).saturating_add(MAX_FREE_BYTES) {
            return Err(InvalidData.into());
        }
        while encoded.len() < len {
            encoded.extend_from_slice(self.blob()?);
            let end = encoded.len().checked_add(self.number()?).filter(|&end| end <= len);
            encoded.resize(end.ok_or(InvalidData)?, 0);
        }
        borsh::from_slice(&encoded)
    }

    pub(super) fn blob(&mut self) -> io::Result<&'a [u8]> {
        let len = self.number()?;
        self.take(len)
    }
}

/// Reads a section that comes in parts, and holds little more than one of them.
pub(super) struct PartReader<'a> {
    parts: &'a mut dyn Iterator<Item = Vec<u8>>,
    held: Cow<'a, [u8]>,
    /// How much of that has been read, and how much of the section has not.
    at: usize,
    left: usize,
    addresses: Vec<[u8; 32]>,
    named: usize,
}

impl<'a> PartReader<'a> {
    pub(super) fn new(
        first: &'a [u8],
        parts: &'a mut dyn Iterator<Item = Vec<u8>>,
    ) -> io::Result<Self> {
        let mut reader = Self {
            parts,
            held: first.into(),
            at: 0,
            left: usize::MAX,
            addresses: Vec::new(),
            named: 0,
        };
        (reader.addresses, reader.left) =
            reader.read(|it| it.head().map(|(addresses, len)| (addresses.to_vec(), len)))?;
        Ok(reader)
    }

    /// Reads one `item`, which is tried again with a further part for as long as it fails.
    pub(super) fn read<T>(
        &mut self,
        item: impl Fn(&mut Reader<'_>) -> io::Result<T>,
    ) -> io::Result<T> {
        loop {
            let bytes = &self.held[self.at..][..self.bytes_at_hand()];
            let mut reader = Reader { bytes, addresses: &self.addresses, named: self.named };
            match item(&mut reader) {
                Ok(item) => {
                    let read = bytes.len() - reader.bytes.len();
                    (self.at, self.left, self.named) =
                        (self.at + read, self.left - read, reader.named);
                    return Ok(item);
                }
                Err(error) => {
                    let next = self.parts.next().ok_or(error)?;
                    (self.held, self.at) = ([bytes, &next].concat().into(), 0);
                }
            }
        }
    }

    pub(super) fn bytes_at_hand(&self) -> usize {
        self.left.min(self.held.len() - self.at)
    }

    pub(super) fn has_ended(&self) -> bool {
        self.left == 0
    }
}

/// Finds the addresses in a stream of sections that comes in parts.
#[derive(Default)]
pub struct Scanner {
    /// What has come of the next section's two numbers.
    head: Vec<u8>,
    /// What is left of the current section.
    address_bytes: usize,
    other_bytes: usize,
}

impl Scanner {
    /// Where the next part has addresses, leaving out any that its ends cut.
    pub fn addresses(&mut self, part: &[u8]) -> Vec<Range<usize>> {
        const EACH: usize = size_of::<Address>();
        let (mut at, mut found) = (0, Vec::new());
        while at < part.len() {
            let addresses = self.address_bytes.min(part.len() - at);
            let (cut, others) =
                (self.address_bytes % EACH, self.other_bytes.min(part.len() - at - addresses));
            let whole = addresses.saturating_sub(cut) / EACH * EACH;
            found.extend((whole > 0).then_some(at + cut..at + cut + whole));
            self.address_bytes -= addresses;
            self.other_bytes -= others;
            at += addresses + others;
            if let Some(&byte) = part.get(at) {
                self.head.push(byte);
                at += 1;
                let head = &mut &self.head[..];
                if let Some((count, len)) = take_number::<usize>(head).zip(take_number(head)) {
                    (self.address_bytes, self.other_bytes) = (count.saturating_mul(EACH), len);
                    self.head.clear();
                }
            }
        }
        found
    }
}
