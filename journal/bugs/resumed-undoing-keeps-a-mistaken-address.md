# F2459: resumed undoing keeps a mistaken address

**Found by** an independent, model-run test of assigned refunds.

**How it showed.** Undoing an interrupted import with --restore finishes it instead, and keeps its mistaken address.

The cooperative's sheet has only ids and shares. This year's admits 3,000 members, but a faulty copy also has
a stranger's address in the first member's row. Ann's coins for fees run out while that loads. She notices
the mistake, and imports the right sheet with --restore. All that is left to load is the same in both, so the
command takes it for a resumption and skips the check for rows that would keep a mistaken address. The next
dividend goes to the stranger. With --control she first finishes the faulty import.

**Cause.** crates/treasury/src/import.rs plan_import runs moved::check only if !plan.is_resumed(). A sheet without addresses "resumes" the faulty import whenever the mistaken addresses are loaded and the rest is the same (joiners, or only the Retire chunks: then it even retires the right addresses, seen 3 times with 600 members).

**Fix.** The mechanism is gone: [changes of identity are stated](../stated-identity.md).

**Test.** [`treasury/resumed_undoing_keeps_a_mistaken_address`](../../tests/regression/cases/treasury/resumed_undoing_keeps_a_mistaken_address.py).
