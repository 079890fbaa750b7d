# Epochs: who owns the committee, the parameters and the slots

This is the groundwork for changing producers, parameters and rules while a chain runs. A running chain still has one epoch, and no result changed.

## The problem

Everything was fixed at genesis, so every part took what it needed from there and kept it. A search of the code showed how far that went.

- `Seats::of(block)` was meant to be the one source of committees, and ignored its block. Ten places made their own `Seats` from the genesis, so changing one would have changed none of the others.
- The parameters were copied into the replica, the verifier, the inbox, the batches, the vouchers, the log's narrator, the metrics and the API.
- A slot's number was the time over the block time, and three places in the node had their own copy of that division. After a change from 2 s to 300 ms that number jumps sevenfold, and after the opposite change it falls. The grid moves too, so a child could lie inside its parent's slot.
- Consensus checked every vote and certificate against the one committee that it was started with.

## Options

| Option | Outcome |
| --- | --- |
| The replica holds one list of epochs, and appends to it | Not built. A new set counts from the child of a block that is not yet final, so a fork switch must take an epoch back. A restart, a state sync and the audit would each need code to rebuild the list. |
| Pass the epoch into every call, as Malachite passes the validators with each height | Done where a caller has one to pass: `Io` lends the parameters and slots, and a block is run with its parent's. It cannot reach the threads that check signatures and hold links, which no replica calls. |
| **A state knows the epochs of its own branch, and the chain lends those of its confirmed state** | Chosen. |

This is how frozen calls already work: whatever restores a root restores them too. So a fork switch, a restart, a state sync and the audit need no code for epochs.
It also gives the rule that a block is judged by its own ancestry, since a block is run on its parent's state.

`Replica::follow_epoch` runs after each event, and is the only place that hands a change on. Other threads read through `SharedEpochs`, which costs a read lock and a reference count for each message or list of transactions. That was not measured. It is never paid for each transaction, because the inbox and the batches hold the epoch that they were last lent.

`Committee::new` is now private, and `Params` no longer knows about slots. So the old shortcuts do not compile.

## Slots

An epoch's first slot starts where the slot of its parent block ends, and has the next number. The first epoch counts from 1970, which is the old formula, so stored blocks are judged as before.
A property test draws chains whose block time changes at random, and checks that the earliest child is always exactly one slot after its parent, by the slots of either epoch.

Starting the first epoch's slots at the genesis time would have been neater. It would also have moved the slots of every existing chain.

## Rules

An epoch's rules are those of the blocks that are *proposed* in it. The first epoch cannot promise more: earlier releases changed the rules by stopping every node, at a height that nothing recorded in advance.
So a block still names its rules, and they may be earlier than its epoch's.

## A wrong turn

A follower with no seeds is refused at its start, by looking for its key in the genesis. That check was first moved behind the opening of the replica, to ask the current epoch.
But then a producer with the wrong key file would open its data as a follower before it was refused. The check went back. It is right as it is, since a producer that joins later starts as a follower and needs seeds too.

## Further epochs

[handover.md](handover.md) says how they are made. Since then a certificate is judged by its round's epoch, and no longer by its height.
