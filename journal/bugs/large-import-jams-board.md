# F88: a board cannot import over 8,300 changed rows

**Found by** an independent, model-run test of the treasury, sheets and ballots.

**How it showed.** Every command that read the published rows failed. The last approval was given before they
were read, so the register stayed half loaded and no dividend could be paid.

**Cause.** The view `published` returns 200 pieces of 4,000 bytes, and runs out of the contract's memory at
129.

**Fix.** The client publishes pieces of 2,000 bytes, so that a page of a released register fits. Pieces that
the view cannot return count as not published: they stop no load, and the proposer's rerun overwrites them and
ends the list with an empty piece. From rules 3 on the view also ends a page at 200 KB.

**Test.** `a_board_changes_the_shares_of_fifteen_thousand_members_whatever_one_officer_publishes` in
`crates/cli/tests/nodes/treasury/boards.rs` failed with the released commands.

**Cost, and what is left.** Publishing takes twice the transactions. One officer can still spoil what was
published, and the others then approve with their own copy of the sheet. Pieces that cannot be read are not
removed.
