# F2300: a late copy of an upgrade lands after its replacement has failed

**Found by** reading the rules of [dated approvals](../dated-approvals.md).

**How it showed.** An officer's upgrade was held back, and they sent another in its place, which failed. The first then arrived and landed.

**Cause.** Only an upgrade that landed or was stopped ended earlier ones.

**Fix.** A contract's row keeps the digest and the date of the latest upgrade that each member has sent. An earlier upgrade or approval of theirs with another digest fails on arrival.

**Cost.** 72 bytes for each such member.

**Test.** `a_late_copy_of_an_upgrade_or_its_approval_yields_to_the_one_sent_in_its_place_though_that_failed` in the ledger.
