# Names, and commands that no longer guess

This replaces the second half of [paying-once.md](paying-once.md), which tells why there are names and notes at all.

## The problem

The commands guessed what was meant, in two ways, and each guess was wrong for somebody.

- **From spelling.** Any text could be a name, so the commands and the fund had to say which texts are the same. Joining too few paid twice
  (F73, F263, F429). Joining too many called a payment paid that was never made (F343). F429 showed that no table can do both: `Ү` and `У` differ
  in Mongolian, and both look like `Y`.
- **From notes.** A command without `--id` that met a note of a like payment took itself for a rerun, reported that payment and exited with 0. If a second
  payment was meant, it was lost. If the note was of `--wait none` or of a parallel run, the command took itself for a new payment, and a rerun paid twice (F14).

`contract call --value` had neither names nor notes.

## The rule

Every payment has a name. A new name has only ASCII letters, digits, `.`, `_` and `-`, and a title takes any other words. A command without `--id` makes a name up,
prints it, and always pays anew. While a like payment's outcome has not been shown on this machine, it sends nothing, and its user chooses by giving a name.

## How a user gets past a note

| Option | Verdict |
| --- | --- |
| The refusal shows the outcome and removes the note | `until marrowgate transfer …` then pays twice on its next turn. |
| `status ID` removes it | That was F72: someone looks while a loop is retrying. It is kept only for `--wait none`, whose command succeeded, so that no loop retries it. Scripts that send and then poll `status` go on working. |
| A new command, `resume ID`, with the signed bytes in the note | It works only on the machine that has the note, and needs its own way to describe a treasury's reply. |
| **Make up a name, and have the user repeat the command with it** | Chosen. It is the path that `--id` already takes, it works from any machine, and `treasury withdraw` already made names up. It deleted `report_since`, and the timing rules for parallel runs. |

Like commands that run side by side on one machine were separate payments, and now all but the first are refused. Queueing them was the other choice, but a job that is
started twice by mistake would then still pay twice. A lock file makes looking for a like note and writing one a single step. Notes of `--wait none` expired after 30 days, so a monthly
payment would have been refused in February alone. Now none expires.

A note counts as unpaid only if its *nonce* has paid nothing. The old test, whether its *transaction* had succeeded, would be wrong now, since a rerun with the name may sign other bytes for the same nonce.

## Two like payments never merge (F6)

A nonce that stays exact in JavaScript has 52 bits, of which a signer draws 44. That is too few: about 1 in 3,500 over 100,000 signers of one key, unless each can ask a node first.

| Option | Verdict |
| --- | --- |
| Draw all 64 bits | Nonces become strings in JSON, which breaks scripts that read them. |
| Start anywhere in the word | It gains 8 bits, and only for signers that sign once. |
| Treat `known` on a first sending as a clash | A pending twin is `accepted`, and a proxy's repeat is `known`. |
| **A random expiry after the year 6000** | Chosen. Twins need 91 equal bits from a signer, or 96 from a command. A clash of nonces alone is a visible `nonce_used`. |

It costs 8 bytes, which is 2 units on a transfer's 43. My first plan put it on every payment of the commands, but a test that empties an account with an amount worked out from the documented fee
showed that scripts do that. So a transfer that cannot afford the 2 units goes without. I also salted every call at first, and two tests showed that calls then no longer cost what their simulations said. So only calls that carry money are salted. Two like calls
without money, such as a token's transfers, still rest on the 44 bits and the look-up of the word. A signer that is given its first nonce has no salt, and neither has a transaction with an expiry of its own.

I also meant to drop the stub beside a named transfer, and put the mark in the expiry there too. That is one form instead of two, and half the fee. But an earlier release's command would again
call the payment another's, and advise a new id (F185). So the stub stays, and the expiry is used only when the stub cannot be sent. Before, such a payment had no mark at all.

## What went, and what it costs

The commands no longer send the two kinds of stub that had to be final before a name with a space or a special letter was paid. They still read them. `spellings.rs` is frozen.
The new rule makes people write `rent May` as `rent-May`, so that is looked up too, and refused if it has the same terms.

Scripts that give new names with spaces or other letters must change, and so must those that repeat a like payment in parallel or without looking at its outcome.

## What no design can fix

**A rerun that carries nothing of the first run.** Take two stories. In one, a transfer is made, and its command is run again: on another machine, or after it printed to a file that nobody read, or
after it was killed between removing its note and exiting. In the other, a second like payment is meant. The second command has the same words, key, notes and chain in both, so it must pay in both or in neither, and
paying in neither would end every monthly rent. The rule settles it: with no name it is a new payment. The note cannot go at the very moment of the exit, and if it went later, it would have to stay for ever.

**A rare spelling of a name that 0.2.0 paid.** That release left 52 bits of a hash. A new name can be matched to it only by guessing the old text, and a name of 30 letters has 2^29 spacings alone.
Refusing whenever an old named payment has the same recipient and amount would refuse next month's rent. The exact old name is always found, as are the 200 likeliest of each kind. Likewise a rare look-alike letter in a name
that any release up to 0.3.0 paid is not matched by its ASCII twin. No new payment can add to either set.

## An independent try

A model that had not written this ran `transfer` and `treasury withdraw` against four producers, and checked each payee's balance.

| Try | Result, for both commands |
| --- | --- |
| 17 names that a table might join, such as `a.b`, `a-b` and `ab`, `Il` and `ll`, or `rn` and `m` | 17 payments |
| one name in three cases, from eight machines at once | one payment |
| one name with six amounts at once | one payment, and only its command succeeded |
| 12 commands without `--id`, each killed at a random moment and then run again as the refusal advises | 12 payments |
| `--wait none`, and then reruns with no name, with another amount, and from another machine | one payment |
| commands that time out in a halt, and their reruns after it | none was paid twice, and none was called paid falsely |

A transfer whose output was a full disk, and one that was refused for want of money and run again, also paid once.

- **F520.** A withdrawal that was run again with its id in another case was refused, rightly, but with the advice to "use a clearly different one". Whoever follows that pays twice.
  Only the fund knows the earlier spelling, so the cure is in its message, which now first advises giving that id exactly. The test of ids in `crates/treasury/tests/sandbox/guards.rs` failed without that.
- Transfers that race with one name sign the same bytes, so each reports the one payment with `sent_before` false. None can tell that it was not the first.

The try also checked the two arguments above. The first holds as written. The second holds for the hash that 0.2.0 left, since a name of 64 letters has too many spacings for any search.
For a look-alike letter in an old treasury's id it is weaker: the fund has that text, so a larger table would match more. But any table ends somewhere, and the two ids do differ in their characters.
