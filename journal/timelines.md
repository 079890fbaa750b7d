# Timelines

How does a chain go back without leaving two histories that look alike?

## The problem

Until 0.5.0, `--trust-disk` let restored producers go on from an old block. The new blocks were signed exactly as the lost ones had been, so any node that met both had to guess
which stood. The guesses were [offers](offers.md), [seekers](finding-followers.md), the file `gone-back`, doubted handovers and doubted jumps. Eleven open bugs came from them, and most had been
made by the fix of an earlier one. For example, "a producer that has gone back believes no newcomer" kept out a lost branch, and also kept a moved producer from ever finding its new colleagues.
The [emergency restart](emergency-restart.md) was a second, separate way on, whose pledges could leave a majority with nothing that it might sign.

Two more losses needed no flag. A producer whose mark was gone went on once all the others had answered, although all of them might have been rolled back. And a lone producer
that saw later blocks in its own backup only warned.

## What was chosen

Going back is one ceremony, which gives the new history a random id. [The manual](../docs/internals/timelines.md) has the rules. An abstract model of them was searched before any code was written:
13.8 million states with no fault, and a violation for each of 19 weakenings. These four obvious versions failed in it:

| Version | Why it fails |
| --- | --- |
| The restart's file alone gives a vote | An operator reuses it after the next disaster, and forks that timeline |
| The id is a counter, or covers only the base and the committee | Two restarts from one backup get one id |
| A state sync needs proof of ancestry | A majority is stuck when all its running members have just fetched a state |
| A node follows a restart by itself if it loses no block by that | A rival lures away a member of a sound majority |

## Choices while building it

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How do states, backups and proofs learn of a restart? | It is a handover with a new warrant, which the timeline's first block carries. Everything that follows handovers then needed a few lines | A new kind of `Change`. That is also part of a transaction, so 0.5.0 could not have decoded a batch that an upgraded peer had accepted |
| Where does consensus begin? | The base takes the place of the genesis block, and earlier rounds are unknown | Adopting the cards' locks, as the emergency restart did. That needs certificates of the old timeline inside the new one |
| Which old blocks count? | Those up to the base's *round* | Those up to its height. A base that was only prepared can have a final sibling |
| What happens to blocks beyond the base? | All of `data` becomes a backup, and the part up to the base is restored from it | Cutting the log, the segments, the seals and two indexes in place. The choice costs a second copy of the history, only on nodes that hold discarded blocks |
| How does the handshake name the timeline? | Eight bytes of the chain's id give way to it | A longer greeting. Its length depends on the agreed version, which costs every link another half round trip |
| How is 0.5.0 kept off the data? | A join raises the log's version, as new rules do | A new disk format at the first start, which would have ended the way back during a rolling upgrade |
| What of a lost mark? | The disk is blank | Waiting for every producer. That raises the rollbacks needed for a fork from 22 to 41 of 60, but one dead machine then halts the chain |

## Wrong guesses

- **"The highest round is the base."** A second model, with Byzantine producers and half-done handovers, found that one liar can confirm a block of the new epoch that conflicts with a final block
  of the old. So the base is chosen as a leader chooses a parent: it must descend from the highest block that any card has voted to finalize.
- **"A majority of the base's committee is enough."** While five producers become four, it can meet a final quorum of the other committee in one liar. So a lossless restart then counts both committees.
- **"Starting the node is enough to void a card."** A snapshot from between `card` and `join` is a second live card. So a card also remembers the marks, and a blank disk writes one when it draws its card.
- **"Any blank disk has a record that says so."** One that has only lost its mark does not, so its card remembered no mark, and came back to life when the next mark was lost too. One of 900 simulated stories
  replaced final blocks that way. Now every card has a mark.
- **"A producer may fetch any follower's state."** That skipped blocks which only the follower's log had, and no producer could get them afterwards. The old condition guards data and not branches, so it came back.
- **"A lone producer can restart before it opens a port."** That discarded final blocks which a running follower held, and which 0.5.0 had fetched. Now it listens first.
- **"Every doubt can go."** A chain of 0.5.0 may already have a lost branch, and a producer that has since got a new disk has no `gone-back`. So such chains keep a few doubts until their first restart.
  A new chain has none.
- **"A joined producer is ready when its peers answer."** The simulator found one that was ready a block short of the base, in 6 of 1,000 seeds. The base may have no certificate, so nothing had told it to wait.
- **"Any stalled producer may keep its followers' links."** Twenty followers then sent 222 requests in 10 s of a halt, where a test allows 200. Only a follower that is ahead keeps its link.

## Retired keys

A new node cannot tell the true chain from one that retired keys have signed, so it takes the hash of a recent committee, as proofs and audits do. The hash is a setting, and so outlasts the disk.
It is not demanded. The false chain can show no change at all, and then looks like one that needs no hash. A node that sees producers leave, and has no hash, warns.

## What it costs

Every follower and every verifying client needs a hash after each restart, also after a lone producer's `--trust-disk`. Containers that keep no marks wait for a restart after all have stopped, unless they have
`--marks none`. Among three producers a restart needs all three cards, or must leave one out. A follower that reaches no producer is no longer heard through other followers, so operators compare heights first.
