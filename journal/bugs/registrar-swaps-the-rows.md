# F1145: a registrar changes a dividend's rows after the board has read them

**Found by** an independent, model-run test of the treasury.

**How it showed.** A registrar admitted a friend, revoked the clerk's dividend, proposed it again and removed the friend. The officers approved
the same id, and the friend got a third.

**Cause.** A proposal's id does not cover its record date, and the staff could make it take a new one.

**Fix.** The fund and the ballots remember the revision that each proposal has had. What the staff have revoked cannot come back on another,
whoever proposes it, since an officer may approve by running the same command. What has lapsed can, but only from an officer.
An id that covered the revision would have undone every stored revocation.

**Test.** `the_staff_cannot_give_a_proposal_other_rows_than_the_board_has_read` in `crates/treasury/tests/sandbox/daily.rs`, and the case
`treasury/registrar_swaps_the_rows`.

**Cost, and what is left.** A clerk who wants a later record date needs a new id. An officer can still revoke a proposal and propose it again, after another
has read its rows and before they approve. Only an approval that names the record date ends that. The modules of 0.4.0 keep the whole fault.
