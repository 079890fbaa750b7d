# Each day's changes, a registrar and a clerk

## The problem

A real register changes every day. To admit one member, the treasurer had to import the whole sheet, and the board had to approve that. At 6.5 million members it took 115 s and 2.2 GB, since the command read both lists whole.

## Planning from a few rows

The planner of whole sheets already knows how a row is paired with a member, which addresses are retired and which changes are large. So `--changes` gives it an *excerpt*: the register's rows and departures for the listed ids and addresses alone.
A second planner would have been a second set of rules for who a member is. An approver's command rebuilds the plan from the uploaded changes in the same way, and shows the review only if it gets exactly those changes back.

## How the changes are made

| Option | Verdict |
| --- | --- |
| Amendments of 32 changes each | 3,000 changes are 94 proposals, and a failure leaves some made. |
| An import in chunks, as for a whole sheet | The register is half loaded meanwhile, which stops payouts. A registrar's limits could only be checked chunk by chunk, so one who went over them would leave it half loaded. It also lapses with any other change. |
| **A batch: upload the changes, and make them in one long call** | Chosen. It is all or nothing, and the approvers read the very changes. It locks the register while it runs, which no reader notices, since the fund and the ballots read snapshots. |

All three were only reasoned. A piece is stored under its own hash and names the next, so nobody can overwrite one, as any officer could with an import's published rows.
A batch has at most 10,000 changes, so that one view of 2 million units can try it.

A board's import of a whole sheet now goes the same way if it is that small. Its last approval then needs no command to load chunks afterwards, so it can be given in the console.

## Refusing what must fail

A contract cannot undo a trial, so I first planned a second copy of each check for the moment of proposing. But a view may write, and keeps nothing. The view `rehearse` therefore runs the very code of the last approval, and the commands and the console call it first.
A proposal that is sent by hand is not tried, and `proposals` shows why a batch cannot be made.

## What a registrar may do

Limits on counts and shares are not enough. A registrar who removed member 123 and added 123 again at their own address would be paid that member's row of the next list, for two changes and no shares.
So they may add only an id and an address that are both new, or a leaver with both their own. Their call is a separate method, which fails beyond the limits, and the command falls back to proposing.

An appointment names how many that key has had. Otherwise a late copy of one could undo a dismissal.

## What is left

A clerk can make a long call and cancel it, which lapses pending proposals as an officer's cancel does. Appointments and changes of officers do not lapse so, and the board can always dismiss them.

**The register and the fund are built for size.** These actions took the register from 164 to 219 KB, and the fund stood at 252 KB of the
256 KiB that a module may have. With `opt-level = "s"` they are 185 and 235 KB, and a dividend takes 7.68 units a member in place of 7.52. With `treasury-core` built so too they were
172 and 227 KB, but the dearest chunk of 0.1.0 took 407 of the 400 units that it prepays. It now takes exactly 400.
My first overrides lost `strip`, which left 25 KB of names in each module.

I had guessed that the size alone made `create` crawl on a chain with 250-unit blocks. It did not: a chunk of five additions still took 473 units in all, against 461 before, and
went just over its first run. Each chunk then locked the register for a block. So an import now cuts chunks of four when the first run is that short.
