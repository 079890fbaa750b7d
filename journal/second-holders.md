# Transactions that outlive their node

## The problem

An acknowledgement rested on one disk, and three things followed.

- A producer took 50,000 calls to a locked contract and never came back. Blocks park about 12,000 each, and an author sends only two blocks' worth ahead, so
  about 14,300 were on its disk alone. SIGTERM lost as many as a crash.
- When confirmed blocks were undone, a node sent again only what it had acknowledged. A call that it had answered as `known`, because a block held it, was in no inbox.
- A cancel queued behind the transfer that it named, in the same outbox and then in the order of batches.

## A second holder

| Option | Why not, or why |
| --- | --- |
| acknowledge a call only when a block holds it | the crowd is spread over blocks on purpose, so requests would hang for many slots |
| send every waiting batch to all producers at once | 59 copies of up to 128 MiB, in memory only, so a blackout with one lost disk still loses them |
| a second node takes the calls as its own | no new state, but every call is in two batches, which halves the rate at which blocks park them |
| **a second node stores them, and sends only what is overdue** | one more copy on the wire, and no room in a block while the first node lives |

The first idea for "overdue" was progress: send everything when the oldest copy has not moved for a few blocks. That needs each origin to keep one keeper, and under 0.5% loss
one connection carries 2 to 3 Mbit/s, or 10 MB in half a minute. So requests go round all producers, and a keeper sees only scattered parts of the crowd. The origin
therefore says how many blocks its backlog needs, and the keeper waits that long and three more. A wrong estimate costs only repeats. In the test with 1,500 calls and small
blocks there are none.

When no keeper answers, the call is already on disk and perhaps on a keeper's too, so no refusal would be true. Holding the request open would be honest, but a node that is cut off would
run out of places for requests, cancels included. The answer is `not_ready`, which clients already treat as "may have been taken".

A clean stop is the same request with all that the pool holds. A node that is itself stopping says no, so a whole network stops at once without waiting.

## Through a follower

A follower has one link for forwarding a call and for having it kept, and sent it twice. Its first request for a keeper now does both, within the window.

A crowd still choked a thin link for good, which a run on one machine showed by never ending. The queue of requests outlasted the 4 s in which a sender is answered, so each call failed just as its turn came, and was sent again. And an answer that
was only queued drew a second copy to a spare. In the simulator, senders who ask until they are acknowledged offered about 14 s of the link's rate at once:

| The follower | 4 Mbit/s | 2 Mbit/s | 1 Mbit/s |
| --- | --- | --- | --- |
| as it was | not done in four times that | the same | the same |
| takes only what its link drains in 2 s | 24.6 s | not done | not done |
| waits 2 s longer for an upstream that is still there | not done | not done | 40.7 s |
| **both** | 14.0 s | 15.1 s | 33.8 s |

Below 2 Mbit/s the least window, of 256 KiB, is itself seconds long. At 0.5 Mbit/s an earlier form of this still choked. Such a link cannot carry the ordinary load either, so that was left.

## Undone blocks

Putting the undone batches back in the producers' stores would need no copy, and equal hashes would keep them from doubling. But a store is memory, and followers propose nothing.
Instead the inbox writes the blocks' transactions as kept ones **before** the log changes, and its one rule for reading back does the rest, across a crash too. What the new branch holds is dropped
by its used nonce. Sixty producers sending the same 23 blocks would fill 47 blocks with repeats, so they take turns a block apart. That figure is worked out, not measured.

## Cancels

Dropping the target from the pool was the obvious way, and wrong: in a halt it is already in a batch on the other live producers. The ledger now lets a cancel win
anywhere in its target's block, so the pool need only see that it is in no later one. Cancels have their own kind of batch, which goes first, up to an eighth of a block.
