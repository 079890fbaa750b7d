# Staying at a node

## The problem

On [60 machines](large-day-on-rules-6.md), members kept moving among six lagging nodes, and the chain fell to 300 a second while most producers were idle.
A client asked its node for its health five times a second while any request was open, and moved to any that seemed better. Each move dropped the connection and sent again. Pauses stopped growing at 2 s.
So every stuck member cost the laggards a steady rate of requests and connections, and the later they were, the more there were of them.

The bench hid part of this: its members shared one client's health checks. A real member with several addresses would have made about seven for each prompt payment (R).

`scenarios/quick rings` shows the jam on one machine. Three of twelve producers share one core and one list of addresses, and for 20 s have only 3% of that core.

## The options

Requests of one member in the first minute, when all six of their nodes lag. These are reasoned, but for the last row, which a test in virtual time bounds.

| Rule | First minute | Each later one | |
| --- | --- | --- | --- |
| The old one | 35, and 300 health checks | 27, and 300 | |
| The same, with pauses of a quarter of the wait and no cap | 40 | falls | A member sleeps through the recovery, and the first minute is no cheaper |
| Ask every node in turn, and let laggards refuse | 45 | falls | When all lag, each payment costs six connections |
| **The request is its own health check, and waits at a node** | **at most 19** | **at most 12** | Two thirds of those are refused before they are decoded |

Growing pauses were the first guess, and are not enough. A pause is time in which the member cannot be served, so it must stay short. A request that waits at the node costs that node nothing and is served on recovery, so it can be long.

## The rule

[turns.rs](../crates/client/src/turns.rs) has it, and the bench's members call that very code.

1. Ask the node in use with `if_behind=refuse`. It refuses if its health check would fail.
2. If it refuses, is down, or is 700 ms overdue, ask others from a random one on, one at a time. An overdue request stays open.
3. After two of those have refused, or one for a payment that is already late, go back with `if_behind=wait`.
4. A hold is twice the time waited so far, from 3 to 25 s, less up to a quarter at random.

Pauses after `busy` now grow to 20 s, and so do the gaps between looks at a node that holds nothing.

**What it costs.** A node that falls silent in mid-payment is noticed after 3.7 s, where it took 0.9. One that is silent already is still left during the read of the balance.
Reads, lists and streams keep the old rule. A gateway drops `if_behind` and holds for at most 5 s.

**The read of the balance stays.** Once a payment has left, `cannot_pay` proves nothing, since a proxy may have left a copy at a node that took it. Without the read, such a payment would end as unknown.

## What it gains

One run each of `rings`, with dev builds on 8 cores of a busy machine. The ring's own members wait out the 20 s either way.

| | Before | The rule, and the bench's bound on one node's connections |
| --- | --- | --- |
| the p99 of the other nine nodes' members | 5.7 s | 2.3 s |
| final a second in the first 10 s, of the 2,250 that those offer | 1,758 | 2,203 |
| refusals as busy | 14,558 | 4,256 |
| the ring's own p99 | 25 to 29 s | 25 to 27 s |

With 25% of the core for 15 s, or 5% of several cores, the old rule did not jam. In no run here did the jam outlast its cause, as it did on 60 machines.

With members at 5,000 a second, `slow-entrance` gave the slow node's own a p99 of 2.89 s, and `voters` gave 2.36 s. That is 1.23 times, where 1.5 is required.

## The bench

| Change | What it gains |
| --- | --- |
| Fallbacks are drawn for each member, and a node gets at most twice an even share of the connections | One jam cannot stop strangers. It was not measured apart from the rule |
| It listens to a node that is current though not ready, and gives laggards the scenario's patience | Those were 41 of the last trial's violations, and the rehearsal's one |
| `longest_final_gap_ms` | The report showed 9.8 s while nothing was final for 65 |
| `list.own_part` | The list no longer shares a machine with 500,000 waiting calls. Rehearsed with five parts and 60,000 members, without a violation |
| `load.sign_first` | `peak` offers about 330,000 a second, where it offered 150,000 |
| A quicker hash in the record, and less work under its lock | about 470,000, in a run half as long |

The last two are a dev build's, against a node that refused most of the load. The record's one lock is still the limit, at 1.1 cores.
