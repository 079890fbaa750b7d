# A continuous backup

## The problem

A backup was a whole copy, made by a command into an empty folder. Losing every disk lost every block since the last one. The target was to lack at most 5 s
of final blocks, with a folder or an S3 bucket, and never to hold up the chain.

## Options

Only the last was built. The others were only reasoned.

| Option | Why not |
| --- | --- |
| Mirror the node's files as they grow | Most nodes delete old blocks and keep only a piece. The log also has abandoned branches, and its file numbers begin again after a wipe, so a restored node could not carry on its backup. |
| Send the log's end, and then each segment's whole | Every byte is sent twice, and a quiet chain makes two objects for every 64 blocks. |
| A second process that reads the API | It is one more service with its own metrics, and the API does not give the state. |
| Threads of the node send final blocks in their packed form, and mirror only the state's files | Chosen. The blocks do not depend on the node. The cost is that reading needs scratch room, since it unpacks them into a node's usual files. In return `verify` and `restore` are the code that they were. |

A parcel of 256 KiB or more is sent once. Smaller ones are joined 32 at a time, and so are sent again until they reach that size. Older parcels move from the manifest to a chain of lists,
since the manifest is written every second. The state is sent in parts of 4 MiB by another thread, and a part whose hash is already there is skipped.
Seals are sent too, because without them a restore would run the whole chain to prove its receipts.

Credentials come only from the environment. Without them `object_store` would ask a cloud's metadata address, so the node refuses first. The endpoint must be
given as well, so that a forgotten variable cannot send one provider's key id to another. That rules out a machine's role.

## What failed

**One `manifest.json`, replaced each time.** In the first test against SeaweedFS, the first request timed out after 10 s while the server was starting. The node tried again and caught
up. Then the manifest was the first, empty one again, evidently since the server had carried out the old request after all, and the backup could restore nothing. I had guessed that the sender
could just notice such a thing and write again, but it may be dead by then. Now no name is used twice: manifests are numbered, and readers take the highest. That costs one listing for each
manifest, which also shows whether another node is writing. Conditional writes were not used, since `object_store` cannot make a conditional replacement in a folder.

**One limit on all warnings** hid "another branch" for a minute behind "later blocks than this node". Each kind now has its own.

## Measured

`experiments/continuous-backup/lose-every-disk` kills four producers at once, at 2 s blocks, 2,000 transactions a second and in a payout to 400,000 members. One of them backs up to SeaweedFS on
loopback, with its state every 8 blocks. All files were in memory, the build was the dev profile, and the machine was busy.

| `SECONDS` given | Last final block on any node | In the backup | Greatest `backup_lag_seconds` in the second half | `verify` | `restore` |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 30 | 42 | 42 | 1.0 | 1.6 s | 8.9 s |
| 97 | 65 | 65 | 1.0 | 11 s | 15 s |
| 230 | 167 | 167 | 1.0 | 6.7 s | 13 s |

Not measured: a bucket across a real network or over TLS, higher rates, and what the backup costs its node. Each parcel takes three requests in a row.

The first pass over empty blocks, among four producers on loopback, in memory, once each on a very busy machine. A year is 15.8 million blocks of 2 s, and that column is only scaled up.

| Node | Kind | Blocks | Time | A year |
| --- | --- | ---: | ---: | ---: |
| a producer with only its pieces | `backup`, in 852 files | 17,677 | 30.1 s | 7.5 h |
| the same | continuous, in 10 objects | 19,643 | 8.7 s, with its start | 1.9 h |
| an archive | `backup` | 19,184 | 1.2 s | 16 min |
| the same | continuous | 19,309 | 1.9 s, with its start | 26 min |

The second row is probably bound by the allowance for fetching old blocks, in which each small piece counts as 32 KiB. That was not profiled.

## Three defaults that were not safe

**Two nodes with one place (F853).** A sender that found another's manifest stood back for a while, and then took the place over. So the two took turns. A test showed the backup to stay sound, but reading found a way to lose blocks.
If two manifests cross, the loser has already handed the parcels that it joined to its upkeep. That deletes them after 20 s if it is still busy sending a state, although the winner's manifest needs them. This was only reasoned.
A longer delay would only make it rarer, so a place now belongs to one key. A node puts `writer/KEY` if there is no such object, and writes only if it then finds no other. That needs no conditional write, which not every bucket has.
Two processes with one key still take turns.

**Empty producers on `--trust-disk` (F854)** began again at block 0, though their own backup had the chain. A producer whose disk is in doubt now reads its backup's manifest first, and exits with status 78 if that is ahead or cannot be read.
One with a sound disk does not look, so a bucket that is down never keeps it from starting.

**A restore into a follower (F855)** passed over blocks that a full backup had lost, since a follower need keep none. But a restored follower is where producers may get their history back from. It now needs `--partial`, as any other node does.

## Fuzzing

`crates/fuzz` has the targets `parcel` and `bundle`. The first found a fault in its first 3,000 mutations (F856). The decoder of packed blocks was written for bytes that have passed a check, and made room for
any count of zeros that it read. A parcel need only match its own manifest, and `restore --partial` reads one without that. So one wrong number aborted the process. The decoder now bounds each value's length.
