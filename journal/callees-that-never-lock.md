# A callable contract never locks

## The problem

Under rules 5 one thing could lock a callable contract: its upgrade. [blocked-calls](blocked-calls.md) tells how callers then had to wait, and what time their callees were told.
That took trust between contracts, stepping aside, sleeping lines and a clock for each callee, and each fix opened another case. Three were still open:

| Bug | What happened |
| --- | --- |
| F2304 | A trusted wallet's bid was told a time before the settlement that had already run |
| F2450 | A stranger chose a bid after the deadline, through the owner's router, and it counted as timely |
| F2456 | A settlement passed a timely bid that slept in its wallet |

## Options

| Option | Result |
| --- | --- |
| Narrow trust once more | Not built. Seven earlier bugs came from making callers wait |
| Fail a call whose callee is locked | It breaks the promise that no call is dropped, and a stranger's upgrade would fail bids |
| **Cap the migration at a first run, and tell a callee the present** | A trial of nine lines passed F2304 and F2450, and left F2456 impossible to set up |

CosmWasm, Soroban, NEAR and Sui also migrate within one bounded transaction.

## The move

A migration that runs at the move may be a stranger's and endless, so the move cannot wait for it. It keeps its lock, and callers wait for it by the old code.

Telling every callee the present from the first block on would have made a timely bid late because of the move. That is F2454, which the move to rules 5 has. So a call goes by the rules that first held it.
The old code is therefore reachable under rules 6 for as long as such calls remain, through one table in `engine/callees.rs`.

## What it costs

- A large token must convert its rows as they are used.
- A bid that waits in its owner's router is late, as it already was in a stranger's.
- A relayed call still passes the direct calls that wait for its callee (F1721). Only the callee can refuse that.
