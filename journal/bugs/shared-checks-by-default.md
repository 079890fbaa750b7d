# F30: signature checks were shared by default

**Found by** the project's own records: docs/internals/network.md admitted it.

**How it showed.** Among 60 producers 22 liars could forge a transaction, where it had taken 31. It was not shown on real nodes.

**Cause.** `process.check_every_signature` was false by default, for a rate that the treasury does not need.

**Fix.** It is true by default. A settings file that the last release wrote has it only as a comment, so those nodes change too.

**Test.** `cli/tests/nodes/vouching.rs` asserts the default, and then asks for sharing, which it had taken for granted.

**Cost.** It was not measured again. [signatures.md](../signatures.md) has both designs at 120,000 transactions a second.
