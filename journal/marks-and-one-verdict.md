# One verdict on a disk, and a mark outside the home

## The problem

A disk vouched for its own freshness. `COPY`, `STARTED`, `UNUSED-KEY`, `caught-up` and the identity in the vote record were each
added for one bug, and were read in the home, the vote file, the readiness code and the archive. None could catch a snapshot of the
volume, which restores them all. On real nodes, three of four producers on a snapshot replaced a final block (F2), and so did
copies from before the first start (F50).

Treating every start as unproven had been tried. It halts three sound producers of four, and still misses a rollback of all
([F2](bugs/volume-snapshots-vote-twice.md)).

## The verdict

`store::trust` weighs every sign once, and gives one of four values: sound, unproven, lacking a block, or old with the reason.

| Was | Is |
| --- | --- |
| `STARTED` | the mark beside `data`. The old file is still read where an earlier release left it |
| `UNUSED-KEY`, `caught-up` | two states of one file, `trust`, which names its own identity |
| `COPY` | stays as the operator's and `backup`'s way to say so, since scripts and old backups use it |

I first meant to keep a producer's verdict in `trust` too. But a recovery ends by a write of the vote record, and two files cannot
change in one step. `rsync` also replaces the vote file and leaves a small unchanged one alone. So it stays inside the record.

An earlier release's `UNUSED-KEY` is now ignored. That of 0.1.0 and 0.2.0 named no key, which was the rest of F51. The cost is
`--trust-disk` for a network whose `init` and `join` straddle the upgrade.

## The mark

| Question | Options | Chosen, and why |
| --- | --- | --- |
| what it holds | a count of saves; the last vote and ask | the vote and ask. A copy that only waits also saves, so a count would condemn the real disk when the operator puts it back, which is what the log tells them to do |
| when it is written | before, beside or after the record | after the record's sync and before the vote leaves. Any earlier, and a crash makes a sound disk look old. If that hit a majority, every power cut could halt the chain |
| whether a vote waits for its sync | yes; no | no. A block has three votes in a row, and the second disk is the system's, which nobody chose for its speed. A thread syncs each second. The cost is one blind spot: a snapshot taken in the last second before a power cut |
| whether it only rises | yes; no | only within an *era*, which a start on an old disk or with `--trust-disk` ends. The chain may then go on from an earlier round, and a mark that stayed high would demand the option at every later start. My first version just overwrote the mark. But an operator gives the option by hand, with another folder than the service has, and the service's mark then condemned the disk again, with no way out. So the era is saved with the record, and is the time of that start |
| what names it | chain and key; those and the home's path; an id inside the data | chain, key, and the home's path or its folder's identity. With chain and key alone, rehearsing an upgrade on a copy condemns the real home, and so does each test that copies stored data. The path alone misses a snapshot that is mounted elsewhere. An id inside the data is absent from the copies that matter most |
| what says where it is | a setting; an option | an option and a variable. The settings are rolled back with the home |
| if it cannot be written | stop; warn | warn for the default folder, because the unit file of earlier releases forbids it and the upgrade must not stop those nodes. A folder that the operator names must work at the start |
| litter | delete a mark whose home is gone; by age | only a devnet's, after a day unused. A home is "gone" exactly while its volume is being swapped for a snapshot |

A second mark lies in the home, beside `data`. It replaces `STARTED`, and covers a container whose own folders are thrown away while
`data` has a volume to itself.

## A late first start

A copy from before the first start, on a new machine, is byte for byte a new home. Only the date differs. So a producer that has never
voted counts as a copy once the genesis is two hours old. Beside a running chain it just recovers. A chain that has not begun needs
`--trust-disk` once.

The test is "never voted" and not "never started", since a snapshot may be of a node that was waiting for the others. Two hours is a
judgement. A longer time widens the window in which such copies begin again, and a shorter one meets machines whose clock is an hour
out at their first boot. Separate operators will often be later than that, and the log tells them what to do.

## A log that has lost a locked block

The plan was to count it as a copy at every start. But the votes are whole, so the lock still protects the block, and any peer can give
it back. As a copy it would stop three producers of four after a power cut, which go on today. A lock may also have been adopted from a
peer, for a block that was never here. So:

- It answers as little as a copy does until it has the block, and says which block it lacks if the chain has stopped.
- Where `--trust-disk` drops the lock, it is a copy in full, and looks for followers' later blocks. That held only for a lone producer
  (F367), because among several it met the deadlock below (F377).

## The deadlock under `--trust-disk`

A copy with enough witnesses waits for them to vote. If they have restarted too, they wait for its answer. The option counted only
while witnesses were lacking, so it changed nothing. It now counts in both stages, and only while no majority can lead: left in a
unit file beside a running chain, it must not cut a real recovery short.

The model check got a new disk, a trusted copy that gives up once it has a horizon. It found no double vote and no fork beyond an old disk's:

| Producers | Rounds with blocks | Stages |
| --- | --- | --- |
| 3 | one | 1,383 |
| 2 | two | 345 |
| 3 | two, up to 13 signatures | 13,806 |

With 20 signatures the last had not ended after five minutes and 3 GB, and 13 are too few for two final blocks. So for three producers that rests on reasoning: a forgotten vote
to finalize needed an anchor, on which a witness is locked. Without a horizon the option promises nothing, and is not searched.

## Results

| Case | 0.3.0 | Now |
| --- | --- | --- |
| the homes' loop device put back, the system's kept, after a power cut of both | final block replaced | the three wait, and name the reason |
| the same with nothing put back | go on | go on |
| both devices put back | final block replaced | the same: see the [fault model](../docs/internals/consensus.md#what-no-node-can-notice) |
| copies from before the first start, on the same machine or a day later on others | the chain begins again | wait |
| a copy and two restarted producers of four, on `--trust-disk` | no block in 80 s | go on |

## An independent try

A model that had not written this tried to get an old disk trusted. It used a lone producer, and three producers of four, with their homes on a loop device whose image was copied and put back.
It found no loss and no wrong answer.

| Try | Result |
| --- | --- |
| a snapshot from before the upgrade from 0.3.0, from before a start with `--trust-disk`, or from after one | they wait, and name the snapshot |
| a second start on a snapshot; a second rollback after it had been noticed; a start with the clock a day back | they wait |
| the lone producer's home reached through a link, renamed, or renamed back | it waits |
| only the vote record rolled back, or everything else | they wait |
| `restore` run over a snapshot | they still wait |
| the real disk put back after those starts on snapshots | they go on with no option |
| 20 kills at random moments of a start, on one and on four producers | no disk was called old |

A disk that was put back after the two partial rollbacks waited too. Those starts had used a copy of its vote record and had probably moved the mark on, which was not traced. It costs only `--trust-disk`.

It also read the arguments for what cannot be fixed, and agrees with those for a rollback of whole machines (F2), a hidden pause (F61), twins (F36), and a wiped disk among an odd number (F21).
The even case of F21 is weaker than it reads. Its second past needs a snapshot that no mark shows, which now means a whole machine. So that wait is the price of surviving a liar beside a lost disk, and is not forced on a design that would give that up.
