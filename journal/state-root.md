# The state root is in the votes, not in the proposal

## The problem

A block of 100,000 transactions has to be final within 1 s of its slot on two cores. Executing one takes
about 370 ms of one core. Final has to mean that the root is agreed too, since a client proves its
balance against a final certificate and a joiner syncs to one. The place of the root decides how many
executions lie one after the other between the slot and finality, and it is fixed by the block's
encoding, so it is costly to change.

## Options

1. **In the proposal.** The leader executes, names the root, and the others execute to check it: two
   executions in a row.
2. **In the votes.** The proposal names only parent, time, continuations and batches. Everyone executes
   at once and votes on the hash together with the root that they got: one execution.
3. **In a later block.** Vote on the order alone, and certify the root one block later: no execution
   before the votes. But the root, and so the outcome that a sender waits for, is final a whole slot
   later. That adds 2 s to a wait whose target is 2.3 s, so it was not built.

## Measurements

The simulator's `pipeline` example now times the chosen design. These figures are from its forerunner, which has the other designs too: `experiments/block-pipeline` at commit 7e425a6. It runs real replicas in virtual time, charging measured CPU time to two cores
a node. Option 1 is modelled by holding the proposal back until the leader has executed it. Each cell is
the range over five blocks, from the slot until the last producer has the block final. There are 400,000
accounts, with recipients chosen evenly. The machine, a 32-core AMD EPYC, was heavily shared, which
inflates CPU times.

| Producers | Transactions a block | One way | In the votes | In the proposal |
| --- | --- | --- | --- | --- |
| 60 | 4,000 | 0.25 ms | 68 to 93 ms | 115 to 136 ms |
| 16 | 4,000 | 45 ms | 224 to 229 ms | 269 to 287 ms |
| 16 | 40,000 | 0.25 ms | 229 to 313 ms | 410 to 583 ms |
| 4 | 100,000 | 0.25 ms | 414 to 586 ms | 696 to 1,740 ms |

Three earlier runs of the last row gave 289 to 781 ms for the root in the votes. The 1,740 ms probably
includes a failed round: time-outs are the product's, and allow for one execution.

The first version of the experiment showed option 1 at only 494 to 669 ms in the last row, which is
less than two executions. Consensus repeats a proposal to any producer that says it lacks one, and those
repeats slipped past the proposal that was being held back. The experiment now drops them.

## The choice, and what it costs

The root is in the votes. It saves one execution on every block, and only it met the target with room
to spare.

- A block's hash does not commit to any state. A root is proven only by a certificate for that very
  block, so a state sync aims at a block with its own final certificate, never at an ancestor.
- The leader cannot drop a transaction that turns out badly, because it has not run it. So no transaction
  may make a block invalid, and a block is bounded by weight, which is known without executing.
- A faulty node is not told by a mismatch in the proposal. It votes for a root that nobody else does, and
  stops when it sees the others' certificate. It stops on a confirm certificate too: a node that is catching
  up may see no final one for a long time, and would otherwise stall without saying why.

Continuations do name the frozen state before and after each step in the proposal. That costs no time,
since they depend on the parent alone and every node runs them before the slot.
