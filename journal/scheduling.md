# Scheduling: a guaranteed step, and the rest to finish something

## The problem

A block has 10,000 units for continuations, and 500 computations may want them. Each must step at least once in 20 blocks. Each also holds a
lock, so what users feel is how long it takes to end, and sharing equally makes everyone as slow as possible.

## Five policies

`experiments/scheduling` counts units over 400,000 blocks. Every place is always taken, and a payout of 3 million units joins at block 20,000.
The others need from 1,000 to about a million units, evenly by order of magnitude, and prepay up to twice that. A tenth of them tip 1.
All policies but the first give 20 groups a least step in turn, and differ in who gets the spare 3,750 units. Figures are blocks.

| Policy | Payout's tip | Worst gap | Payout | Median lock | Mean lock | Worst lock |
| --- | --- | --- | --- | --- | --- | --- |
| equal shares | | 13 | 144,000 | 1,586 | 7,403 | 53,196 |
| oldest first | | 20 | 22,472 | 2,520 | 7,460 | 25,886 |
| least prepaid left | | 20 | 229,307 | 10 | 7,073 | 81,860 |
| highest tip, then oldest | 2 | 20 | 798 | 1,800 | 7,417 | 33,580 |
| **highest tip, then least left** | 2 | 20 | 798 | 12 | 7,112 | 81,849 |
| the same | 0 | 20 | 234,385 | 12 | 7,103 | 81,860 |

Among 499 endless loops, the payout took 144,000 blocks with equal shares, 240,000 with oldest first, and 798 with either the tip or least left.

The mean was expected to separate the policies, and it cannot: with every place always taken and the budget always spent, it is the number of
places over the rate of finishing. The median separates them by a factor of over a hundred.

## The choice

Highest tip, then least prepaid left. Least left ends the many small computations at once, and the tip is the only way that a large one can say it matters.
Understating the work does not help, since a call that runs out of prepaid units fails.

Its cost is the worst lock, three times that of oldest first, and an untipped payout on a saturated chain that is slower than under equal shares.
So clients offer the leading tip by default. A higher tip that comes later overtakes. [Fair shares](fair-shares.md) added top-ups, reservations, and age among equal tips.

## Details that mattered

- **Groups, not a queue by age.** A computation joins the smallest group, and group g steps when the height is g modulo 20. The genesis is refused
  unless a full group fits a block, so the bound on the gap needs no argument about churn.
- **One step a block.** A leader whose group is due gets its least step and the spare units as one continuation, which saves a freeze.
- **A step counts as at least 250 units.** Otherwise 500 computations that each had one instruction left would all be thawed in one block.
- **Places go by turns to the highest tip and the longest wait**, so money can halve an old claim's rate of progress but not stop it.
  A new call takes a free place only if nobody is waiting for one.
