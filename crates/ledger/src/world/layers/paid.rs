//! All that a call has paid in one currency, for whoever watches its landing.

use std::iter;

use marrowgate_state::Tree;
use marrowgate_types::{Address, Amount};

use super::parse_key;
use crate::Result;
use crate::world::table::decode;

/// What a call paid to each account. A large payout stays in the state's tree, and is read from there.
#[derive(Debug, Clone, Default)]
pub struct Paid {
    /// In the order of their addresses.
    pub(super) at_hand: Vec<(Address, Amount)>,
    /// The credits of all layers, and the number of the one that has the rest.
    pub(super) layer: Option<(Tree, u64)>,
    pub(super) total: Amount,
}

impl Paid {
    /// A layer with no more credits than this is read at once.
    pub const MOST_LISTED: usize = 1 << 17;

    /// The sum of its credits.
    pub fn total(&self) -> Amount {
        self.total
    }

    /// All its credits, unless they are over [`Self::MOST_LISTED`].
    pub fn listed(&self) -> Option<&[(Address, Amount)]> {
        self.layer.is_none().then_some(&self.at_hand)
    }

    /// Each account's sum, in the order of their addresses.
    pub fn iter(&self) -> impl Iterator<Item = Result<(Address, Amount)>> {
        let staged = self.layer.iter().flat_map(|(credits, number)| in_layer(credits, *number));
        let (mut staged, mut own) = (staged.peekable(), self.at_hand.iter().copied().peekable());
        iter::from_fn(move || match staged.peek() {
            Some(&Ok((to, amount))) => own.next_if(|it| it.0 < to).map(Ok).or_else(|| {
                staged.next();
                Some(Ok((to, own.next_if(|it| it.0 == to).map_or(amount, |it| it.1 + amount))))
            }),
            Some(Err(_)) => staged.next(),
            None => own.next().map(Ok),
        })
    }
}

/// They must come in the order of their addresses.
impl FromIterator<(Address, Amount)> for Paid {
    fn from_iter<T: IntoIterator<Item = (Address, Amount)>>(credits: T) -> Self {
        let at_hand = Vec::from_iter(credits);
        Self { total: at_hand.iter().map(|it| it.1).sum(), at_hand, layer: None }
    }
}

/// The credits of one layer. It reads those of all.
pub(super) fn in_layer(
    credits: &Tree,
    number: u64,
) -> impl Iterator<Item = Result<(Address, Amount)>> {
    let all = credits.range(&[], &[]).map(move |entry| {
        let (key, value) = entry?;
        let (to, layer) = parse_key(&key)?;
        (layer == number.to_be_bytes()).then(|| Ok((to, decode(&value.bytes)?))).transpose()
    });
    all.filter_map(Result::transpose)
}
