# A payment that empties its account has a name

## The problem

A payment without `--id` takes the next name of [a series](paying-once.md), and carries a drawn mark so that two machines never sign the same transaction. The mark costs 2 units,
which a payment of the whole balance cannot spare. Without it there were two choices, and each had a bug:

- A drawn name leaves the series, so a rerun elsewhere paid again once the account was refilled (F2330).
- The series' name makes two commands sign one transaction, and both reported it as their own (F2663).

The command chose between them by whether its node was current, by the balance and by the sponsor. That took five branches and three more reads, and had been patched for F2022, F2198 and F2393, among others.

## The options

| Option | Verdict |
| --- | --- |
| A name for every payment | It would delete the series and the notes, about 650 lines, but break every script |
| An optional name, and no protection without one | A job's second try would pay twice again (F1009) |
| Pay 2 units less than was asked | The payee would get another amount than the one typed |
| A name for every payment that leaves nothing, sponsored or not | I meant to do this, since it needs no look at the sponsor. But a member who cashes out everything is the usual case, the sponsor pays for that mark, and nothing can go wrong. It would be a needless refusal |
| **A name if the sender cannot spare the mark** | Chosen |

## The choice

Every payment without `--id` now has the series' name and a drawn mark. If a node shows that what is left would be about the payment's own fee, the command needs `--id`, and a terminal asks.

That look decides no payment. If it is wrong one way, a name is asked for needlessly. If it is wrong the other way, the marked payment cannot be afforded and is refused.
It comes after the look for an earlier like payment, since the rerun of a payment of half the balance is what empties the account, and "give a new name" would pay it twice.

The drawn names, the second look at the nonce and the two looks at the balance are gone. The cost is that no account can be emptied by a command while the chain stands still, since only a current node can look a name up.
