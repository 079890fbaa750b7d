# Waiting for room

## The problem

On [the large day](large-day-with-streaming.md) an overload kept itself going. Nodes refused 15 million times for 2.7 million payments, and those requests took about half a core of each producer, with the kernel's part.

## The decision

A lone payment that is held until it is final, and finds no room, waits for it at the node. The first 256 of the queue try again whenever a block has made room. No client changes.

Two producers whose blocks hold 1,140 transfers a second were offered 2,300 for 20 s, by members on 16,000 connections. Each row is one run of the build for tests, side by side, and no answer was wrong.

| | Refusals | p99, s | A node's cores |
| --- | ---: | ---: | ---: |
| before | 137,000 | 37.2 | 0.354 |
| the bench's members wait for a seat before their clock starts | 115,000 | 38.5 | 0.344 |
| and payments wait at the node | 54,000 | 25.3 | 0.305 |
