# Naming a slow producer's cause from another node

## The problem

`producers` could say that a producer was `slow` or `behind`, and no more. A slow disk, a thin link and a starved processor all look like
late votes, so the engineer on call had to reach that producer's own metrics, and it belongs to another operator.

## Options

| Option | Why not, or why |
| --- | --- |
| infer the cause from outside | a long round trip is either a full link or a starved process, since the replica's thread answers it. A slow disk has no sign of its own |
| scrape every producer's metrics | sixty operators do not share one Prometheus |
| **each producer measures itself, and says so in its heartbeat** | 16 bytes. It is unproven, which is safe, because nothing is decided by it |

## What is measured

- **The disk:** the time of the job that saves a vote. It is the sync that others wait for, so no probe is needed.
- **The link:** the median of the producer's round trips to all others, and of its send queues. The median is the point: a thin link lengthens
  every trip of its owner and one trip of everybody else.
- **The processor:** two measures, and the larger counts. The kernel's time on the run queue sees a crowded machine, and misses a process that
  is stopped. The overrun of 50 ms naps sees a stopped one, and by reasoning would miss a crowded machine, where a sleeper goes first.

## A trial

Seven one-core machines at one site, 2,000 transfers a second, and all three faults at once. As the first producer saw them:

| Fault | State | Disk sync | Core wait | Link delay | Backlog | Named |
| --- | --- | --- | --- | --- | --- | --- |
| none, four producers | healthy | 0 to 3 ms | 2 to 4% | 4 to 8 ms | 0 | |
| 20 disk operations a second | slow | 1,081 ms | 2% | 4 ms | 0 | disk |
| 2 Mbit/s | behind | 1 ms | 1% | 693 ms | 0 | link |
| 60 busy loops | behind | 705 ms | 95% | 7,298 ms | 7 kB | processor |

The disk and the link were named at the first look, about 20 s after the fault, and the processor after 9 s. The last row is why the processor is blamed first.

Two wrong guesses. The backlog was expected to show a thin link, and it stayed at 0: flow control keeps the node's own queues empty, and the delay sits in the
network's. And the first 60 busy loops starved nothing (8%, healthy), because they shared one login session and the scheduler shares a core between sessions first.

## Alerts

`irate` uses the last two samples however far apart they are, so one rule serves a scrape every 15 s and one every minute. A node cannot tell which computation
is a payout, so the alert for a stalled one watches those that tip or are reserved. The dashboard's metric names are checked against a running node. It has not been opened in Grafana.
