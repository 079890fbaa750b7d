# F362: an undo by the other command leaves the mistake approved

**Found by** an independent, model-run test of the changes to the commands.

**How it showed.** On a board of two, an officer approved a wrong `move` and then imported the right sheet. That said "done before", another officer completed the move, and a grant went to the wrong address.

**Cause.** The fix of F352 has `import` look only for a contrary import, and `move` only for a contrary amendment.

**Open.** There was no time. Each should look for both. `known-bugs/run F362` shows it.
