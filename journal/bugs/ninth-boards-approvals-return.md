# F2302: a ninth board's lapsed approvals count again

**Found by** reading the rules of terms.

**How it showed.** A stranger had a contract keep eight boards for others. An officer of a further board approved an upgrade, left and came back, and the approval counted.

**Cause.** The ledger watches at most eight such boards in a contract, and knows any further one by its contents alone. A board that its keeper itself declares, as a treasury's does, is always watched.

**Open.** [What was weighed](../dated-approvals.md#what-stays-open) has no small fix.

**Test.** `an_approval_lapses_for_good_though_strangers_have_named_eight_other_boards_in_its_keeper` in the ledger, which is expected to panic.
