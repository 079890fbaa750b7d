# Rows from the register's storage

## The problem

At 25 million members, a dividend's dry run and its export took 255 s each, where 120 are required. Looking up a list of 12 million took 161 s on one producer, and 630 s on [the large day](large-day-on-rules-6.md).
All three asked the fund's views for each row, and a node runs views in the interpreter, on one thread of two cores. That costs 5 to 10 µs a row.

A list's command already read the whole register from its storage, to find twins of its ids, at about 1 µs a member.

## The options

| Option | Verdict |
| --- | --- |
| Ask for more pages at once | Not tried. The lookups already kept eight views going, and the node's one thread was the limit |
| A route that reads a kept snapshot's storage | Not built. It would also speed up an export after the register has changed, but the node would have to know how the SDK names snapshots |
| Take addresses and rows from the reading of the storage | Chosen |

The reading counts only if the register's summary is the same before and after it, and every page is of a height between those two. So a node that lags cannot slip in an older page.
An id under which any member was ever taken out still goes to the view, which alone decides whether it is ambiguous. A dividend's first page still comes from the fund, and must agree.

## Measured

Two million members and a list of one million, on one producer with two threads. The old and new commands ran in turn against that node, three times, on 8 cores of a busy machine. Both were development builds, and their outputs were identical.

| Seconds | Views | Storage |
| --- | --- | --- |
| A dividend's dry run | 15.2, 16.2, 15.9 | 3.6, 3.1, 2.9 |
| Its export | 14.6, 17.8, 13.6 | 3.8, 3.5, 2.7 |
| A list's dry run | 13.7, 14.1, 9.8 | 4.0, 4.0, 3.9 |

The commands took about 10% more memory. At 25 million these would be 35 to 50 s each, which is reasoned and not measured.

## What stays slow

An export of a dividend whose record date is no longer the present register goes through the views, as does a list's export. So does a list with rows for fewer than a quarter of the members, for which that is quicker.
