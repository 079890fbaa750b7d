# The hold after a loss

**The problem.** After a restore, the only guard against paying what the bank had paid was a note on some officers' machines. Officers without one paid a dividend again (F3237), and a member cancelled a paid cash-out (F3238). The README called both limits, but the chain knows that it has lost blocks.

**The design.** The first block of a restart that declares a loss records its timeline, and contracts read that with `last_loss`. The fund pays nothing until the register has the board's approval for that timeline. It cost 1,709 bytes of the fund's module and 499 of the register's, and one read in each payment and cancel.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Where the approval lives | an order of the fund, or an action of the register | The register. An order would be a payment of nothing in every list and in the books, and the fund's module has the least room |
| How the ledger finds a running payout | the treasury's code hash, a mark in the frozen call, or the import | The import. The ledger stays ignorant of treasuries, and any contract can have the same guard |
| When it is stopped | after the first block's steps, or before them | Before. Otherwise the payout could end in that very block. Steps used to follow from the parent alone, so the leader of that one block works them out again |
| A member's cancel on hold | record it and decide later, or refuse it | Refuse. A recorded cancel succeeds without giving the coins back, which every existing program would misread. The member must cancel again, or else is paid once by the next run |
| Unpaid requests among those of a lost run | let any officer cancel on hold, or a method for that | A method, `cancel_unpaid`, that only putting back a run sends. An officer without the run's record could otherwise refund a paid request |

**What it does not do.** A board can reconcile without looking. The notes therefore stay, behind one check, and `reconcile` refuses while they tell of a lost payout. It cannot see the records of runs, which lie beside the bank details.

## Accounts

A restored register gave a lost joiner's address to someone else (F3242). New numbers must avoid those of a timeline of which nothing is known, and that may itself have followed a loss.

| Go on from | Outcome |
| --- | --- |
| a gap after the highest number | Two restores from one backup get the same numbers |
| a number that grows with the restart's time | The 32 bits allow about 4 a second, so an import of 400,000 overlaps any restore in the next day |
| **a number drawn from the timeline's hash, above 67 million** | Two timelines with *n* joiners each overlap with a chance of 2*n* in 4 billion. It needs no new rules |
