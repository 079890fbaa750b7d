# The board in the console

**An approval names only the proposal's id.** That is the hash of the action, so an officer signs what the contract
holds, and needs no copy of the proposer's file. The page reads the rows from the contract too: `rows_to_pay` runs the
code that would pay them.

**Reads are confirmed, not final.** An approval runs on the confirmed state. A page that showed the final one
would offer proposals that are already gone.

**A whole sheet of up to 10,000 changes goes as a batch.** The older import keeps only a Merkle root on the chain until it
is approved, so a browser has nothing to show. A larger import still works that way, and the page does not offer
to approve it.

**The console prepays more than the commands do.** It has one rough figure for each kind of row, so that it need not copy
every figure in `units.rs`. The rest is refunded. The price is that an officer's key must hold a little more.

**Not done.** Officers sign with key files, not passkeys. Nothing can be proposed from the console.
