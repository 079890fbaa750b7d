# F14: rerun elsewhere pays twice

The project's own records admitted it.

**How it shows.** Without `--id`, a rerun also pays again on another machine, after `--wait none`, or beside a parallel run. After a time-out that landed, a second like payment that was meant exits 0 and pays nothing.

**Cause, as far as known.** The guard is a note on the sender's machine, and a command alone cannot say whether a like payment is meant. See [paying-once.md](../paying-once.md).

**Test.** `tests/regression/cases/api/rerun_elsewhere_pays_twice.py`, which `tests/regression/run F14` runs. `like_payments_side_by_side.py` beside it shows the rest.

**Fixed in part.** `--wait none` removed its note at once, so a rerun paid again even while the first payment was stuck, which is just when people
rerun. That note is now set aside, and a like command refuses and names `--id` unless the payment ends within three slots of being sent.
`a_transfer_that_was_not_waited_for_is_not_made_again_until_it_has_ended` shows it. It costs a loop of like payments one block for each.
A note whose nonce the node has forgotten still blocks its command, since removing it would let the next turn of a loop pay. But the advice was
`status` and `cancel`, neither of which could help. It now names an archive, `--id` and the note's file.

**Why it stays open.** Take two stories. In one a transfer times out and lands, and its command is run again on another machine. In the other
it succeeds, and a second like payment is meant. The second command has the same words and key in both, and sees the same chain. So it must pay
in both or refuse in both, and refusing would end every repeated payment, such as a monthly rent. The same holds once a payment of `--wait none` has landed. Like commands
side by side could be refused, but both releases pay each, and 0.2.0 documents and tests that. Only a name tells them apart. Where a note shows that there is doubt, the command pays nothing, says so and names `--id`.

**Ended** by [payment-names.md](../payment-names.md). A payment with no name is always new, and is refused while a like one's outcome has not been shown. It prints a name with which any machine can finish it.
The first case now reruns with that name. A rerun elsewhere that gives none is a new payment by the rule, which is argued there and stated in docs/reference/limits.md.
