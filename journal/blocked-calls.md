# Waiting for a callee's upgrade

A call that finds its callee in an upgrade is undone, and must run later. Four things are wanted:

1. It is never dropped.
2. No later call to its contract passes it.
3. No stranger can hold that contract up.
4. Nobody gets unpaid runs without end.

Rules 4 kept the last two. Where the callee is a stranger's, 2 and 3 exclude each other: the stranger's upgrade need never end. So rules 5 ask who controls the callee.

| Weighed | Outcome |
| --- | --- |
| Always keep the call's place | One call that names a token of its own would stop an exchange for ever |
| Keep it for so many blocks | A migration of 400,000 rows needs hundreds, and a stranger could add that delay all the time |
| Run on the callee's old code | The migration would overwrite its writes |
| Bar a callee's next upgrade until the call has run | The call can wait for a second, endless upgrade, and so bar that one for ever |
| Charge each undone run | Its units would run out, which drops it |
| Keep its place for a callee that is in `reads` or has the same deployer | Built first. [A stranger could freeze the caller](bugs/sleeping-line-locks-out-its-owner.md) |
| **Keep its place only for a callee with the same deployer and the same deciders** | Built |

A call that is passed takes the time of the latest call that passed it. Giving it the present time would be simpler, but would make it late even if only timely calls had passed.
That takes one row for each contract whose calls have ever waited so, and one lookup for each landing.

Unpaid runs are bounded by time instead of by number. A line sleeps for an eighth of what its call has waited, so a million blocks bring about a hundred tries, and those make no receipts.
Waking all sleepers when an upgrade ends would be prompter, but one transaction could then buy any number of runs.

`crates/ledger/src/engine/scheduler/blocked.rs` has the code.
