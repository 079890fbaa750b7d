# F1108: listing ends after a long key

**Found by** an independent, model-run test of clients' records.

**How it showed.** A storage listing from just after a key of the greatest length is empty, as if no key followed.

The least key after K is K and a zero byte, which is how the node itself pages through contracts. For a key of
256 bytes that has 257, and `visit_storage` in crates/ledger/src/chain/state.rs then answers 200 with no
entries and no next page. A reader that goes on after its last key so misses all the rest.

With --control the keys have 255 bytes.

**Cause.** `visit_storage` gives nothing if `from` is longer than a key.

**Fix.** The listing begins at the longest key that `from` begins with, and passes over that key.

**Test.** [`ledger/listing_ends_after_a_long_key`](../../tests/regression/cases/ledger/listing_ends_after_a_long_key.py).
