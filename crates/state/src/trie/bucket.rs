//! A bucket: a few entries, packed in key order.
//!
//! ```text
//! body  = entry+
//! entry = key_len:u16 value_len:u32 links:u8 key value
//! ```
//!
//! Each entry takes its `links` from the chunk's links, in turn.

use super::{LEAST_WEIGHT, Totals};
use crate::{chunk::Kind, link::Link, node::Node};

const ENTRY_HEADER_BYTES: usize = 7;

/// A key and its value.
#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    pub(crate) key: &'a [u8],
    pub(crate) bytes: &'a [u8],
    pub(crate) links: &'a [Link],
}

impl Entry<'_> {
    #[inline]
    pub(super) fn totals(&self) -> Totals {
        let size = ENTRY_HEADER_BYTES + self.key.len() + self.bytes.len() + 32 * self.links.len();
        Totals { count: 1, weight: LEAST_WEIGHT.max(size as u64) }
    }
}

pub(super) fn totals<'a>(entries: impl IntoIterator<Item = Entry<'a>>) -> Totals {
    entries.into_iter().fold(Totals::default(), |sum, entry| sum + entry.totals())
}

/// A place between two entries of a bucket.
#[derive(Clone, Copy, Default)]
pub(super) struct Place {
    byte: usize,
    link: usize,
}

impl Place {
    pub(super) fn end_of(bucket: &Node) -> Self {
        Self { byte: bucket.body().len(), link: bucket.links().len() }
    }

    /// Steps over the next entry and returns it.
    #[inline]
    pub(super) fn advance<'a>(&mut self, bucket: &'a Node) -> Option<Entry<'a>> {
        let (&[k0, k1, v0, v1, v2, v3, links], rest) =
            bucket.body()[self.byte..].split_first_chunk()?;
        let (key, rest) = rest.split_at_checked(u16::from_le_bytes([k0, k1]).into())?;
        let bytes = rest.get(..u32::from_le_bytes([v0, v1, v2, v3]) as usize)?;
        let links = bucket.links()[self.link..].get(..links.into())?;
        self.byte += ENTRY_HEADER_BYTES + key.len() + bytes.len();
        self.link += links.len();
        Some(Entry { key, bytes, links })
    }

    /// Adds the entries from here up to `end` to the body and the links of a new bucket.
    #[inline]
    pub(super) fn copy_until(
        self,
        end: Self,
        from: &Node,
        body: &mut Vec<u8>,
        links: &mut Vec<Link>,
    ) {
        body.extend_from_slice(&from.body()[self.byte..end.byte]);
        if self.link < end.link {
            links.extend_from_slice(&from.links()[self.link..end.link]);
        }
    }
}

pub(super) fn entries(bucket: &Node) -> impl Iterator<Item = Entry<'_>> {
    let mut place = Place::default();
    std::iter::from_fn(move || place.advance(bucket))
}

pub(crate) fn find<'a>(bucket: &'a Node, key: &[u8]) -> Option<Entry<'a>> {
    // Neighbours start alike, so their ends tell them apart soonest.
    entries(bucket).find(|entry| entry.key.last() == key.last() && entry.key == key)
}

/// Whether the entries use up exactly the body and the links.
pub(crate) fn is_well_formed(bucket: &Node) -> bool {
    let mut place = Place::default();
    while place.advance(bucket).is_some() {}
    place.byte > 0 && (place.byte, place.link) == (bucket.body().len(), bucket.links().len())
}

#[inline]
fn header(key: &[u8], value_bytes: usize, links: usize) -> [u8; ENTRY_HEADER_BYTES] {
    let ([k0, k1], [v0, v1, v2, v3]) =
        ((key.len() as u16).to_le_bytes(), (value_bytes as u32).to_le_bytes());
    [k0, k1, v0, v1, v2, v3, links as u8]
}

/// Adds an entry to the body and the links of a new bucket.
#[inline]
pub(super) fn append(entry: Entry<'_>, body: &mut Vec<u8>, links: &mut Vec<Link>) {
    body.extend_from_slice(&header(entry.key, entry.bytes.len(), entry.links.len()));
    body.extend_from_slice(entry.key);
    body.extend_from_slice(entry.bytes);
    links.extend_from_slice(entry.links);
}

/// Adds an entry with no links, whose bytes `write` adds, and gives those.
#[inline]
pub(super) fn append_with<'b>(
    key: &[u8],
    body: &'b mut Vec<u8>,
    write: impl FnOnce(&mut Vec<u8>) -> Option<()>,
) -> Option<&'b [u8]> {
    let start = body.len();
    body.extend_from_slice(&[0; ENTRY_HEADER_BYTES]);
    body.extend_from_slice(key);
    write(body)?;
    let (head, rest) = body[start..].split_first_chunk_mut()?;
    *head = header(key, rest.len() - key.len(), 0);
    Some(&rest[key.len()..])
}

/// Packs sorted `entries`, using `body` as scratch space.
pub(super) fn pack(entries: &[Entry<'_>], body: &mut Vec<u8>) -> Node {
    body.clear();
    let mut links = Vec::new();
    entries.iter().for_each(|&entry| append(entry, body, &mut links));
    Node::new(Kind::Bucket, body, links.into_iter())
}
