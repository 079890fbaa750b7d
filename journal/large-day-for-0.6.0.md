# The last runs on separate machines before 0.6.0

## The questions

[The last two trials](large-day-with-streaming.md) collapsed in the surge, and were stopped with their balances unchecked. In them the kernel and the machines' tunnels took 37% of each producer's two cores, which a real network would not.
One machine cannot give 60 producers two cores each, or delay their packets. These questions were written before the runs.

1. Does the large day hold when a node has two cores to itself, on a machine of four? If not, does it hold with all four? Operators need to know a size of machine that carries it.
2. What is the large day's p99 on machines of 2 cores, with the release's tuning?
3. Do the whole dividend day and its fast profile hold on ordinary links, also through the slowest producer?
4. What rate do 60 producers of 4 cores hold on fast links?
