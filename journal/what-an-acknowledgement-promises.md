# What an acknowledgement promises

## The problem

The docs said that a cancel "loses only to a block that was proposed before it came". About twenty bugs were filed against that sentence, and several fixes caused the next one
([F302](bugs/cancels-hold-up-a-batch.md), [F374](bugs/passed-on-cancels-choke-a-link.md)). Each added a quota or a path. The sentence cannot be made true, as the argument below shows.
Likewise `accepted` read as "safe", when it often meant one disk ([F3](bugs/acknowledged-on-one-disk.md)).

## What is promised now

1. A node sends what it has acknowledged until a block holds it.
2. The acknowledgement says how many disks that rests on.
3. A node refuses a cancel when it can tell that it would be dropped or left behind.
4. Only a cancel's status says whether it won.

## Why no more can be promised

**A cancel.** Take a node N that acknowledges a cancel, and whose messages then do not arrive for a while. The other producers see exactly what they would see if N had died without any cancel.
A majority must go on making blocks when N has died, and must put what they acknowledged into them. So they propose the target in both cases. N cannot know beforehand that its link will fail,
so refusing while it is cut off would not close the gap. It would only turn away cancels that win today whenever the link returns in time.
A thin link, a lane that lags, and an author that dies before it has flushed are the same case with a shorter delay. So this covers [F280](bugs/cancel-out-of-reach.md), and what was left of [F346](bugs/cancel-dies-with-its-author.md) and F374.

One design escapes it: acknowledge a cancel only once a majority of producers holds it. That costs a round trip across the tree and the mesh, fails in every halt, which is when people cancel, and still loses to a block that is already proposed.
Waiting for the cancel's status gives a stronger answer in about the same time.

**One disk.** A node that is cut off reaches no other disk. It must refuse, or depend on its own. Waiting for a second holder on every transaction was built once, and broke flow control. F3 has the numbers.

## A producer that is full of cancels (F306)

| Option | Why not, or why |
| --- | --- |
| the producer also takes any cancel whose target it holds | clears the script, but the target may be at another producer, and it is one more quota |
| the follower answers only once a producer has the cancel | needs an answer across every hop, and a follower that is cut off could take none |
| the follower judges by the batches that it is fed | needs no message, but a follower that has restarted, or is only a spare in a halt, lacks those batches. It also misses a full relay |
| **one bit in the heartbeat, passed down the tree at once** | covers every node on the way, in a halt too |

The bit is set a block before the node must drop anything. That block is for cancels that are acknowledged while the bit travels. More can be acknowledged in that time, or by followers that are cut off.
Those are forwarded again until they end, which a test shows with 23 followers, and they may lose.

The first try set the bit at 3 blocks and kept the bound at 4. That refused cancels which used to win, and broke the case of [F361](bugs/restart-doubles-cancels.md), which needs 3.6.
So the bit is set at 4 blocks, where dropping used to begin, and the bound is 5. Leaders still keep 6 of each author, which leaves one block for their lag where there were two.

It costs this: a stranger who fills one producer with 4 blocks of cancels makes its followers refuse cancels until blocks have drained some.
A lying upstream can set the bit, but it could already drop what it is sent.

## A long chain of cancels (F302)

A leader takes along four cancels for a transaction. Taking the whole chain lets one sender hold up a batch, which was the first F302. So the node refuses the cancel that would make a fifth, from whichever end the chain is built.
It sees only its own pool. Only the key's owner can make a chain, and must spread five or more links over several nodes within a block to get past this.

## The clients (F3)

`send` already resent in both clients. The hole was `submit` followed by `wait`, which the docs offered as its two halves: the wait had only an id, and went on for ever once the node had lost its disk. Both now keep what was acknowledged.

`holders` is a field in JSON and a header, and not a part of the borsh verdict, whose bytes programs already decode.

## What was not deleted

The plan was to delete mechanism along with the promise. Passing on, copying and the flush each make a cancel win in a case that a test demands, so they stay, as the best effort.

## An independent try

A model that had not written these changes, or those of the other answers that claimed too much, tried them on real nodes. It found no loss and no wrong answer.

- With two of four producers paused, a producer and a follower each acknowledged a transfer with `holders` of 1, and a payment to a new address was refused.
- In that halt, 18 routes were read at both nodes, with and without `max_age_ms=0`. Every answer was 503 or marked stale. Only `/v1/producers` answered in spite of `max_age_ms`, marked stale,
  as it must to be of use in a halt. The docs now list it among the routes that are always served.
- With three of seven paused, so that blocks were confirmed and not final, none of the same reads with `max_age_ms=0` was answered stale, and no status doubted the time.
- Ten addresses were watched through 12 commands, among them dividends and grants to 3, 256 and 257 members. Whenever a balance changed, that address's stream listed an outcome.
- Three producers and a follower went through eight stages of clocks that were a minute or an hour out, with outages and restarts. No status showed a wrong time without a warning, and the warning ended once all was mended.

It did not try a jump with no proof or the time that a call sees after a halt. Those rest on their own tests.
