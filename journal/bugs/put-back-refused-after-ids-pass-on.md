# F3150: the manual's steps after a restore led to a refusal if an id had passed on

**How it showed.** A payout by bank was lost in a restore, together with a later swap of two members' ids. The manual said to make all lost changes of the register first. `bank put-back` then could not tell
whose row one of those ids was, and refused. The only step that it offered was `--by-ids`, on a condition that did not hold. Whoever added that anyway would have given the row to the other member.

**Where it was found.** By [the model of people](../people-with-intentions.md#a-bank-restores-and-an-upgrade), in two of its first six stories. No release had it.

**The fix.** A payout is put back before any later change that passes an id on, and the refusal says to rename such members back. The command cannot do without that,
since a restored register gives out numbers and accounts again, and no view tells which ids a member has had.

**Test.** `treasury/dues_outlast_restores` follows the new steps.
