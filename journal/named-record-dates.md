# Record dates with a name

**The problem.** A dividend or a ballot went by the register of its first proposal. Statutes fix the day weeks earlier, so a treasurer had to freeze the register meanwhile, or propose before the amount was known.

## Where the register is kept

A contract can open only the snapshots that it has kept itself, and both the fund and the ballots need this one.

| Option | Outcome, by reasoning |
| --- | --- |
| The register keeps it | Needs a new host call, to open another contract's snapshots |
| The fund calls the ballots | A callable contract never locks, and a tally must |
| Each keeps it under the name | A command that dies between the two, or a change of the register there, leaves one name with two meanings |
| **Each keeps it under its revision, and then the register names that** | Every call names the revision and fails if it has passed. A run that dies leaves no name, so the command just begins again |

It needs no approval. A date that waited for the last officer would be the wrong day, and keeping one moves nothing. The board decides when it approves what goes by it, and sees the date then.

## How a proposal gets it

New kinds of order and of ballot would have touched the audit, the books, the console and every match on a kind. But a proposal already has a record date, which never changes once it is fixed.
So one call proposes with the named date in place of the present, and all that follows is as before. A payout by bank already names its revision, and may now name a kept one.

## The model

`crates/treasury/tests/model/named_dates.rs` copies the members whenever a name is given. Members join, leave, change shares, ids and keys, also between the three calls, and runs die after any of them.
Every dividend must reach the members of its copy at their present keys, and every ballot must weigh them and nobody else.

**Costs.** A kept register is never freed, so the state keeps each row that has changed since. Lists have no `--record`, since their amounts do not come from the register.
