# F1723: receipts and guaranteed steps pass a block's bytes

**Found by** the project's own records, which admitted it.

**How it showed.** Failing calls made a block write up to 4 KB for each. By calculation, 25 guaranteed steps could make 300 MB.

**Cause.** A failure's stack and a receipt's lists of payees and callees were not counted. A guaranteed step's bytes were counted, but did not end it.

**Fix.** Under rules 5 every call's receipt is counted where it is made. A step ends once it has made 8 bytes for each fuel that it was offered, which is 1 MB for a guaranteed one. No fee changes.

**Test.** `crates/audit/tests/hostile.rs` sends waves of calls to generated contracts, in slots of 200 ms. It checks each block's heap, written bytes and effort ahead of the slot, and audits the chain.
The worst block wrote 40 MB under rules 4, and 18 MB under rules 5. Its first version passed under rules 4 too, because its floods did not wait behind a lock.
The steps have `memory::guaranteed_steps_under_keys_that_they_made_deep_make_little_and_cost_the_same` in the ledger.

**Cost.** A line of calls that fail with long stacks drains more slowly: a stack of 1 KB counts as 0.1 ms.
