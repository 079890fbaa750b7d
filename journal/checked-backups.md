# A backup promises what restores

## The problem

`marrowgate_backup_height` told what had been sent, and readers believed whatever they found. So a cut copy, a cut listing, an unmounted volume or one lost object
ended in a restore that succeeded short, or in none. Over twenty bugs had these causes:

- Finding nothing was taken for proof that nothing exists.
- Nobody looked at the place between the sending and the disaster.
- Each caller dealt with a bucket's failures in its own way, or not at all.

## The design

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| what is damage | `Objects::get_sound`, for the node and for readers: missing, changed, or unreadable while the place answers | judging by status codes, which differ between services |
| where a backup ends | at its last certified block. Readers list the parcels, and ask by name for manifests after the listed ones | one object that names the latest manifest, since a late put would take it back |
| how the node learns of damage | it lists the place, and reads back on an allowance | reading everything at each start, which takes hours and is charged for |
| how it mends | a thread packs the lost heights anew, and the sender writes all lists again | putting the same name again. The bytes cannot be made again, since old blocks have lost their certificates |
| what the metric says meanwhile | 0, since `restore` would refuse | the block before the damage, which no state may lead to |
| who signs a backup's certificates | the handovers in any backup's states and blocks | one list for all backups, which would call a rival branch's certificates false and hide the branch |

The objects and the manifest have the form that they had, so 0.4.0 reads what this release writes. A sender's manifests now share one tag.

## What failed

`backup/faulty_store_breaks_the_promise` found a gap in the first version. With a late listing, readers could not find the first manifests of a node that had just started,
since those have a new tag. `verify` reached block 141 while the metric said 148. The metric now tells of a manifest only once the listing shows one that leads to it.

## What it costs

None of this was timed.

- Every 30 s the node reads the lists, lists the place, and reads 1 MiB from a bucket. The listing takes at most a twentieth of the time, so a large place is checked less often.
- After a start the metric is 0 until the first check has ended. A busy chain makes a list every two minutes, and they are read one after another.
- New blocks wait while a repair reads those lists and writes them anew.
- Each state that is sent is also read whole.

## What is left

- The metric is too hopeful between some damage and the check that finds it.
- A copy whose parcels and manifests both end early is a sound, older backup, and nothing in it can show otherwise.
- The parcels behind a lost list are deleted only after the node's next start.
- A backup with no sound manifest at all is not carried on.
- A lost state is sent again only once a further block is final.
