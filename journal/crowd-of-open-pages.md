# A crowd of open pages

**Problem.** 600 members who only left their first page open kept all others from voting ([F3279](bugs/open-pages-keep-members-from-voting.md)). A cooperative has 400,000.

**Three changes.**

1. A node keeps the last 16 interfaces that it has parsed, and runs a short view on its pool. Those threads already had the low priority for which each view started one of its own.
2. At a gateway, a page asks ever more seldom while nobody touches it: after two minutes, for the status and the balance every 10 s and for the rest every minute. A touch or a new balance brings it up to date. By counting, that takes a resting page from about 5.5 requests a second to 0.5.
3. Sign-ins, transactions, simulations and the first 40 requests of a pass have places of their own at the gateway. Other views get only 32 at once, since a node serves its queue in order.

**How to tell a vote from a refresh.**

| Option | Outcome |
| --- | --- |
| Only sign-ins, simulations and transactions go first | A vote also needs several plain views, which would still wait. Not built |
| The console marks its refreshes | Every load would have to carry the mark, and pages that are already open have none. Not built |
| The gateway remembers each key's requests, and a repeat waits | A table of millions of entries. Not built |
| A pass's first requests go first | Chosen. A pass is signed whenever a key is used, and it costs one counter |

**Figures.** The case's 600 pages make the requests of 0.6.0's console, so this shows changes 1 and 3 together. The machine had 32 cores and a load of about 160, and a node runs views at a low priority. Each is one run.

| | 0.6.0 | Now |
| --- | --- | --- |
| four votes, with 2 s blocks | 27 to 37 s, and one failed | 6.6 s each |
| views that were refused | 87% | 19% |
| requests answered a second | 1,254 | 1,803 |
| cores of the node, and of the gateway | 0.65, 0.40 | 0.64, 0.77 |

**Not measured.** Each change's own gain, a quiet machine, and 20,000 pages. Those would make about 10,000 requests a second once they rest, and over a million in their first half minute. That is more than a node of 2 cores is likely to serve, and the gateway then refuses refreshes first.
A member who goes from a resting page to a ballot reads it among the refreshes, and goes first only from their signature on.
