# Refunds in doubt

Five fixes (F1740, F1900, F2025, F2029, F2190) each changed the rule by which the fund guessed whose a cash-out is, and each moved the fault. The model copied that rule, so it found none of them.

## Why no rule can be right

A request comes from the address X, which the register has for member A. An import then gives A a new address, and gives X to B.

- Either X was always B's key, and the import corrects a slip. The coins are B's.
- Or A has lost X, and the import has a slip. The coins are A's.

The chain holds the same bytes in both stories. Recording more at the request does not help, since the register may be wrong at that moment.
Always paying X never pays another person, but it pays a lost key in the second story.

## What the fund does

It refunds by itself only if the member has X and nobody else has had it since the request, or if nobody else has ever had X and the member has moved just once since, to an address that nobody has been moved away from. The last condition catches a move that was undone by going back to an earlier address.
Otherwise it refuses, until an officer has named an address with `assign_cash_out`. The bank's file asks in the same cases, unless the member has X again.
No stored request changes, so those of 0.4.0 are treated alike.

An undone import could be told from a correction in most stories, by whether a member went back to an earlier address. That was left out, because an undoing can be the mistake too.

Some stories raise no doubt and still end wrongly. In one, X was the key of someone whose own row has never had it, and A is corrected to an address that nobody has left. That is exactly a member who has lost a key.
In another, a slip gives A an address that no member has had, and the refund goes there like any payment while that stands. There may be more.

## An assignment is a plain address

The first version let the staff name a member, and followed that member through the register. That trusted the register just where it was in doubt (F2320, F2322), and let a clerk redirect a return that the board was approving (F2319).
Now only an officer assigns, and the coins go to exactly that address. It is X, or that of a member who has had X, if no other member has ever had it. It lapses when anyone gives the address up, since the key may then be lost.
Another address ends the pending proposals that credit the request.

## Cost

After a mistaken import, such a refund takes one more command, and the member cannot cancel alone until then. A member who has lost X, and whose new key has stood in another's row, needs a fresh one. A batch of returns fails as a whole for one such request.
The fund grew by 8 KB. My first version read the address's records twice, and 500 returns ran out of the 80 units that each prepays.

## Tests

`crates/treasury/tests/model/refunds.rs` tells stories in which it is known who really has each key. It demands only that the coins reach that person, at once or after an officer's word, which may come early and by a wrong register.
My first rule trusted any member who had X again. It passed 40 stories, but 400 more showed a second slip that gives a lost key back to the same wrong member.
