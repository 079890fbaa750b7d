//! Pages of items whose size an officer chooses.

use marrowgate_sdk::borsh::{BorshSerialize, object_length};
use marrowgate_sdk::prelude::*;

/// A view holds its items, and their encoding while that grows, in the contract's 2 MiB.
const PAGE_BYTES: usize = 200 * 1024;

/// The first of `items`, up to the one that fills a page.
pub fn page<T: BorshSerialize>(items: impl Iterator<Item = T>) -> Vec<T> {
    let (mut page, mut bytes) = (Vec::new(), 0);
    for item in items {
        bytes += object_length(&item).unwrap_or(PAGE_BYTES);
        page.push(item);
        if bytes >= PAGE_BYTES {
            break;
        }
    }
    page
}
