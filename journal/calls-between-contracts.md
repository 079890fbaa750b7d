# Calls between contracts

## The problem

A contract could read another's storage, but not ask it to do anything. An escrow, or a swap of two tokens, could not be written.
The difficulty is that a call may last for hundreds of blocks and locks its contract meanwhile.

## Options

| Option | Outcome |
| --- | --- |
| Messages that run in a later block | Not built. Every author would have to undo half a swap by hand. |
| Long calls that lock each contract which they reach | Not built. They can deadlock, and anyone could lock a token for hours. |
| **A tree of calls that must fit one first run, to callees that never lock** | Chosen. |

No stack of several machines is ever frozen. Whether a tree fits depends on its fuel alone, so no cut changes a result.
A contract that locks can call and can be asked for a view, but cannot be called: a caller of two that lock by turns would wait for ever.

## How a callee's work is undone

Callees write to an overlay of storage trees, and the overlay lands with the outermost call. Nothing needs rolling back, and a simulation runs the same code.
Payments are kept as a sequence, and not as one sum for each account, because a contract may pass on what it has just been paid.

A model that shares no code with the ledger checks 400 random trees of writes, payments, events, views and failures.

## The one lock that remains

An upgrade locks a callable contract. A call that reaches it leaves no trace and waits in the callee's line, so that it holds up nobody in its own.
That run is not paid for, since the fee must be that of the run which counts. Two upgrades by turns could then have one call run for free without end, so the ninth time fails and pays.

The audit was forgotten at first. It keeps its own books of lines and of which storage may change, so it would have called a sound chain faulty
as soon as a call waited in another contract's line. It now follows a receipt's callees, and the holder of the lock that a receipt names.

## Cost

A swap of two tokens took 122 units with a token that uses `std`, against a target of 120. Each start pays for its module's size, and with the token built as `no_std` the swap takes 120.
With the transaction's own units, its receipt shows 182.

Three producers on one busy machine, at 2 s blocks, were sent 40,000 swaps at 2,500 a second. Each full block held 5,000, the last swap was final 1.9 s after it was sent,
and both traders' balances were right. A swap took 32 µs of the executing thread. No higher rate was tried.

A second such run, at a5b3ece8, also kept up with 2,500 a second, and its last swap was final after 1.1 s. Its two contracts were built in a new project, and the escrow held 40,000 offers.
A swap then simulated at 122 units, and a receipt showed 183. The example's own test still passes its bound of 120. Whether the build or the larger storage adds the two units was not traced.
