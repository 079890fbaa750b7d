# F1142: an approval about accounts survives a change of officers

**Found by** an independent, model-run test of the treasury.

**How it showed.** One officer stayed through an election. With her old approval, one new officer handed over a member's account.

**Cause.** The ledger only left out those who were no longer on the board.

**Fix.** Under rules 5 a motion lapses with its term, and an approval can name the term in which it was signed. See
[Approvals and terms](../approvals-and-terms.md). Under rules 4 the commands compare the motion's deadline, less 30 days, with the time at which the officers took over.

**Test.** `an_approval_of_a_motion_lapses_with_its_board_for_good_wherever_it_is` in `crates/ledger/tests/ledger/authority/terms.rs`,
`a_new_board_needs_its_own_approvals_and_is_told_what_has_been_done` in `crates/cli/tests/nodes/treasury/motions.rs`, and the case `treasury/old_boards_approval_counts`.

**Cost, and what is left.** Links that await approval at an election must be made again. If a program names no term, a first approval that it signed
before the change and that arrives after it opens a motion. Under rules 4 the commands misdate a motion to which a program gave another length than 30 days.
