# Pots, and room in the fund

**The problem.** A list withheld 2,250 coins of tax, and the next dividend paid them to the members: the fund knew one balance.
It also had 259,978 of the 262,144 bytes that a module may have, so no fix could be added.

## Room

| Change | The fund's bytes |
| --- | --- |
| 0.5.0 | 259,978 |
| no Unicode tables, shared types, pots and `propose_only_on` | 198,863 |

The interface went from 38,194 bytes to 10,240. The rest of the gain is the tables.

- **Tables.** A new payment's name has been ASCII since rules 4, and the skeleton of such a name is its lower case. So the stored skeletons of old names in any
  alphabet still meet it, with no table. What is lost: a call that has waited since rules 3 with a name outside ASCII now fails, and a title need not be in normal form C.
- **Shared types.** A pass after the build would have left `marrowgate contract build` with a larger module than `contracts/build`, so the compiler writes the
  references. It does so only above 16 KiB, since a node of 0.5.0 cannot read them. The reader writes them out again, so no client sees one.
- Raising the limit makes every call dearer, and a second contract cannot be called from a long call. Neither was built.

## Pots

| Option | Verdict |
| --- | --- |
| Add withheld sums to what cash-outs set aside | Nothing could draw on one without the other |
| Transfer them to an address of the board's | That needs a key, and leaves the books |
| Fill the pots from past payments at the move | The chain cannot know what tax has been paid since. So they start empty, and the board adds what it owes |
| **A sum for each pot, and one of all** | Chosen. A payment reads one more value however many pots there are, so each bank payout can have its own |

The fund stores no pot's history. The books work it out from the payments and from the height of the first that filled a pot. That height matters, since a
payout that runs across the move ends on the old code and fills none. The audit compares the result with the replayed fund.

## Record dates

A stopped call keeps no write, so a sole officer's dividend lost its record date with its first stop. The command now proposes in a short call of its own.
The fund does not insist on that, since programs that send one call must keep working.
A proposal that is recorded but has no record date lost it under rules 4. The shared code now refuses it, for ballots as for dividends, where before one command did.
