# F2772: a leaver's key cannot be given back to them

**How it showed.** Ada voted and then left. By mistake the board said that her key had been Ben's, with `rekey --lost ben KEY`, which struck out her vote.
The undoing, `rekey --lost ada KEY`, was refused because she "is not in the register". The refusal named no step, and her vote stayed struck out.

**Cause.** `rekey --lost` looked its member up by their address, which the mistake had retired. It was the fourth fault in the rules for whose a key's vote is, and the treasury's model copied those rules.

**Fix.** [A key has one owner at a time](../one-owner-for-each-key.md), and a leaver needs no address to be named as that owner. A leaver who has really lost their key is told the steps.

**Test.** `crates/treasury/tests/model/voters.rs`, and [`treasury/leavers_key_cannot_be_given_back`](../../tests/regression/cases/treasury/leavers_key_cannot_be_given_back.py).
