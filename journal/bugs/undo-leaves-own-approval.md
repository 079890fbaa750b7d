# F352: an undo is called done while its officer still approves the mistake

**Found by** an independent, model-run test of the changes to the treasury.

**How it showed.** On a board of 2 of 3, an officer proposed the wrong officers and ran the command again with the present ones. It said "done before", and one
other officer then completed the mistake. `move` did the same.

**Cause.** The fix of F266 waits for the officer's calls and reads the register again. On a board, such a call leaves a proposal and no change.

**Fix.** Before `officers`, `move` or `import` says that nothing is to do, it reads the pending proposals. If this officer approves other officers, another
address for that member, or an import, it fails and names the `revoke`. It does not revoke by itself, since the approval may be meant.

**Test.** `an_undo_is_not_called_done_while_its_officer_approves_the_mistake` in `crates/cli/tests/nodes/treasury/boards.rs`, and `tests/regression/run F352`.

**Cost.** One more read. A command that would change nothing also fails if the register's proposals are too large to list.
