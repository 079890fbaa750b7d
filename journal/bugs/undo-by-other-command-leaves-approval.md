# F362: an undo by the other command leaves the mistake approved

**Found by** an independent, model-run test of the changes to the commands.

**How it showed.** On a board of two, an officer approved a wrong `move` and then imported the right sheet. That said "done before", another officer completed the move, and a grant went to the wrong address.

**Cause.** The fix of F352 has `import` look only for a contrary import, and `move` only for a contrary amendment.

**Fix.** One place says which proposals can undo what a command asks for. `import` stops at its officer's approval of any import or amendment. `move` stops at one that
moves or removes that member, and at an import whose rows cannot be seen.

**Test.** `an_undo_is_not_called_done_while_its_officer_approves_the_mistake` in `crates/cli/tests/nodes/treasury/boards.rs`, and `tests/regression/run F362`.

**Cost.** A `move` that has nothing to do reads the whole register if its officer approves a pending import.
