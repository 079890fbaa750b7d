//! The addresses of a file's rows, in 12 bytes each.

use marrowgate_types::Address;

use crate::NOBODY;

/// Rows with their addresses. Members' accounts differ only in their last four bytes, and share the rest.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Addressed {
    /// Which head a row's address has, its other bytes, and the row's position in the file.
    rows: Vec<(u32, [u8; 4], u32)>,
    heads: Vec<[u8; 28]>,
    account_head: u32,
}

impl Addressed {
    pub(crate) fn with_capacity(rows: usize) -> Self {
        Self { rows: Vec::with_capacity(rows), ..Self::default() }
    }

    pub(crate) fn push(&mut self, address: Address, row: usize) {
        let (head, tail) = (address.0.as_chunks().0[0], address.0.as_chunks().0[7]);
        let mut at = self.account_head;
        if self.heads.get(at as usize) != Some(&head) {
            at = self.heads.len() as u32;
            self.heads.push(head);
            self.account_head = address.as_member().map_or(self.account_head, |_| at);
        }
        self.rows.push((at, tail, row as u32));
    }

    pub(crate) fn sort(&mut self) {
        self.rows
            .sort_unstable_by_key(|&(head, tail, row)| (&self.heads[head as usize], tail, row));
    }

    pub(crate) fn get(&self, at: usize) -> (Address, usize) {
        let ((head, tail, row), mut address) = (self.rows[at], NOBODY);
        address.0[..28].copy_from_slice(&self.heads[head as usize]);
        address.0[28..].copy_from_slice(&tail);
        (address, row as usize)
    }

    pub(crate) fn len(&self) -> usize {
        self.rows.len()
    }
}
