# A key has one owner at a time

**The problem.** A vote must not count for a member whose key it never was. Each of the board's statements worked out for itself whose votes it struck out or brought back, from three
records: who had left the key, who had lost it, and from whom a correction had taken it. That was patched three times (F2760, F2761, F2771), and [F2772](bugs/leavers-lost-key-cannot-be-given-back.md)
came next. The treasury's model found none of them, because it copied those rules.

## The rule

A key belongs to the member to whom the board last gave it, leaving out those whose row it has since corrected away from it. A row's vote is the last one cast with a key that its member owns when the ballot ends.

| Option | Outcome |
| --- | --- |
| A fourth patch | `rekey --lost` would take a leaver. It would leave the 33 wrong counts below |
| One owner, and nobody after a correction away | Undoing a slip would leave the earlier owner's vote struck out, which is F2760 again. By reasoning, and not built |
| **One owner, and the earlier ones kept behind them** | Undoing needs no special case. The list keeps four, and beyond that the board names the owner |

Every way of getting a key ends in one function, so no statement knows about votes. A key that has only ever had one owner has no record, so an import and a plain `rekey` write nothing more.

## The model

`crates/treasury/tests/model/voters.rs` has four people who own keys, lose them, leave, return and vote. The office swaps rows, mistypes addresses, gives keys to the wrong member, calls the wrong key lost,
and then undoes that as the manual says. Each vote is for a choice of its own, so the result shows exactly which ones counted. It knows none of the contracts' rules.

| Of 240 stories | Before | After |
| --- | --- | --- |
| The undoing was refused (F2772) | 116 | 0 |
| A wrong vote counted after every slip was undone | 33 | 0 |

Another 2,000 stories pass too.

## What the rule showed

- **A stranger's vote erased the member's own.** Ada votes, a slip puts Ben's key in her row, and he votes. Once that was undone, his vote was struck out and hers was gone, though the manual promised it back.
  A vote that another key replaces is now kept, sealed ones too, and counts if that key proves to be another's.
- **A key voted for a leaver after the board had given it to a newcomer.** Only denials after a vote had counted. Such a vote is now refused.

**A wrong guess.** The check for that refusal first ran for every key that had left its row. It took a vote that waited since 0.1.0 past its 150 units, so it runs only where a key has passed from a leaver to someone else.
