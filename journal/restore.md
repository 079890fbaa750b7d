# Holders' ranges, and an offline restore

## The problem

Fourteen known bugs lost old blocks or misreported them, and several had been caused by the fix of another. They had three causes.

- A node told its holdings as four numbers, which cannot express a hole. So it found out what others had by trying, and a time-out then excused what had not come (F348, F379, F389, F402).
- A restore was a live protocol among peers that are not trusted. A follower had to guess when it might delete a backup's blocks, and took a seal for proof that somebody held them (F376, F381, F360, F180).
- A backup did not say what it held, so it could end at damage, or blame a hole on 0.1.0 (F366, F375).

## The design

| Question | Options | Chosen, and why |
| --- | --- | --- |
| what ends the wait for a segment | a longer time-out; waiting for ever; the holders' word | their ranges. Waiting for every untried segment costs 3 s for each one of a hole. A producer is ready once all others have said that they cannot give it, and counts it as lacking until its operator runs `history forget` |
| where a restore happens | among running nodes; offline | offline. The command sees all the backups at once, can merge them, and can fail before it writes. A running node needs no second state, and salvage, reruns and their marker files went: that change removed 2,577 lines and added 2,077 |
| receipts that nothing proves | withhold them; run the chain again in the node; mark them | mark them. Withholding left the blocks on one disk (F28), and the rerun failed on tight disks (F349) and where block 1 was gone (F4). `restore` runs the blocks again where it can |
| a follower with later blocks | jump to its state; wait | wait, unless every skipped block can be fetched. The jump is what lost blocks. `--ignore-followers` ends the wait, and is off because it gives those blocks up |
| the mark in borsh | leave it out; a new field; a new value of `final` | 2 is added to `final`. At first it was left out, so the Rust client's `outcomes` gave a doubtful fee with no mark. A new field would break every earlier client on every reply, and this breaks one only where it would be misled |

`restore --partial` is off by default because an operator must first learn what is lacking. `--replay` is off because a long chain takes hours, which is reasoned and not measured.
Only `crates/node/src/backup/place.rs` and `snapshot.rs` know that a backup lies in a folder. Verifying and restoring read one through `Disk`, so another kind of place needs that and a way to write files.

## What it costs

- The code did not shrink in all. The manifest, `verify` and `restore` added about 3,500 lines with their tests, and removed 670.
- An operator must act where a node used to guess: `history forget` on a chain that 0.1.0 pruned, and `restore` for a follower's old blocks.
- A lone producer used to run its chain again to prove a corrected receipt of 0.1.0. It now serves that receipt with the mark until it is restored, so the fee in `upgrade_wrong_correction.py --alone` is wrong for that long.
- A restore takes only final blocks. A block that was confirmed and not final in a backup is made anew.

## What running the old cases found

Of 51 cases about history on real nodes, 12 broke or failed under the new design. Ten of those met a changed procedure, and now follow it. Two showed a new bug, F500.

**F500.** After an upgrade where one producer had kept the old blocks, the others stayed unready for good in 4 of 9 runs. A segment with no seal is checked against the next one, so the newest must come first. If
its first survey came too soon, the older ones were surveyed, failed for want of it, and were surveyed again. A surveyed segment went first, so the newest never had another turn. Now the end of each run goes first, and a patch that fails
starts no survey. My first guess was the one transfer in those cases, since a run without it had passed. It was only the timing. The simulator's test holds back the first survey, and fails without the fix.

Blocks just before a hole have nothing to be checked against, so one producer's copy is not taken. Accepting it would let a liar invent blocks, and not only receipts. The log now says to restore them into enough producers to make a seal.

## The tests

Each was seen to fail on release 0.3.0, or with its fix taken out. The rows that were open had shown their bugs on that release before.

| Bug | Test |
| --- | --- |
| F376, F381, F402, F379, F375, F378, F380, F349, F28, F4 | their open rows of `tests/regression/cases.toml`, which are now fixed |
| F348 | `gate_opens_during_salvage.py`, in which the follower now stays down |
| F360, F366, F389 | `later_damage_strands_earlier_blocks.py --first`, `stopped_backup_is_short.py` and `bad_segments_starve_older_ones.py` |
| F382 | a test in `crates/store/src/log/window.rs`, which gives the very warning without the fix. Eight state syncs of real nodes did not show it on either release, so that this was its only cause is reasoned |

A liar's receipts and a follower that withholds its blocks (F180, F291) are tested in `crates/sim/tests/cluster/backups.rs`. Those tests use the new commands, so they could not be run on 0.3.0.
`recovery/backup_and_restore_cut.py` follows the manual with a power cut after each step.

## An independent try at breaking it

A second model, which had written none of this, followed the manual on real nodes and then tried to break it.

| Tried | Result |
| --- | --- |
| the changelog's upgrade of four operators from each release, then `backup`, `verify`, a restore from that backup and one from the copies made for the upgrade, with a power cut after each step (`recovery/upgrade_steps_cut.py`) | nothing lost |
| a restore that is killed before each sync, rename and unlink, with a power cut, and run again: 144 cuts, on an empty home and on an older one by turns | the same last block, with no hole |
| each of a backup's 27 files deleted, halved, or with one flipped bit: 79 in all | `verify` failed for all. `restore` refused 4, gave every block for 71, and for 4 succeeded without a segment (F601) |
| a backup without its manifest, and also without its last blocks | called sound, and restored up to 52 blocks short (F600) |
| another chain's backup or home, its files mixed in, and two backups copied over each other | refused, or restored in full |
| a restore over a running node, over a newer home, and of a home into itself | refused, or nothing taken back |
| a partial backup alone, and with an older full one that leaves a hole | refused, with the heights |

**F600.** A backup with no manifest was taken for one of an earlier release, though a copy that is cut short looks the same. Only a backup has the genesis among its data, so with that and format 4 the manifest is now required.
A copy that lacks both files still cannot be told from a node's `data`, and `restore` warns of that.

**F601.** A producer's own piece of a segment counted as enough, which is right for a partial backup. A full one promises the blocks, and one piece gives none, so the operator was not told to name a further backup. Now the restore fails unless it is `--partial`.

Both are in `backup/restore_accepts_a_short_backup.py`, which failed before the fixes. Not tried: backups of two branches, forged certificates or seals, a full disk, a backup under load, and other file systems than ext4.
