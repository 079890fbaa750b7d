# F2760: an undone slip voids a vote

**How it showed.** A member with 90 of 100 shares had voted. The treasurer made a mistaken `correct`, and undid it. The other side won, and her statement said "no vote". No command had spoken of a vote.

**Cause.** A correction [denies a key](../stated-identity.md#votes-of-a-denied-key), and only another statement about that very key and member, before the ballot's end, takes that back.
So the vote stays void if the slip gave her retired key to someone else, if it is undone by `move`, or if it is undone too late. Neither the proposal nor the result shows that votes are dropped.

**Fix.** The register records from whom a correction took a key, and undoing it gives that member their vote back. So does a `rekey` to the key. An undoing after the end cannot, or a board could change a result that it has seen, so the proposal names each open ballot.
That record makes a correction dearer, and one batch now holds 7,500 of them.

**Test.** [`treasury/undone_slip_voids_a_vote`](../../tests/regression/cases/treasury/undone_slip_voids_a_vote.py).
