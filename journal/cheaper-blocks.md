# Cheaper blocks

## The problem

On [the large day](large-day-on-rules-6.md) the dividend took 160 s with 42% of the cores idle, and its folding 270 s. A node that had just started read 57,000 cold chunks in a block.

## The method

One producer ran a day of 6 million members and 499 computations. Its blocks were then replayed with timers, and every root and receipt was compared.
