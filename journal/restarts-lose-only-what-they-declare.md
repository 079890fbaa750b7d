# A restart loses only what it declares

Model-run tests of 0.6.0 found four ways in which a recovery dropped final blocks or a decided change and said nothing: F3210, F3211, F3212 and F3220.
Each step had been judged by whether the *new* timeline is safe. None asked what the step itself throws away.

## A join

| Option | Why or why not |
| --- | --- |
| Refuse if the disk's blocks do not lead through the base | A base may be a block that was only prepared, which the old timeline then passes by. And a node that has synced a state cannot tell |
| Refuse if the producer's lock is after the base | A minority may be locked on a block that was never confirmed, so sound restarts would be refused |
| **Refuse to discard a confirmed block, unless a restart since the shared timeline has declared a loss** | It needs no new data. It also covers a rival timeline's blocks, and an old file that is given to newer data |

It costs a step by hand where a node holds blocks of a rival timeline, or of a branch that 0.5.0 lost: its operator moves `data` aside.

In the model, the first version of this rule hid two planted faults, since the model's disk cannot tell a lock from a confirmed block. The rule there now leaves sound cards to the older property.

## A decided change

A restart begins an epoch, and so takes the number that the change was to have. Carrying any change across would need new rules, and a newcomer's word that it is ready.
A removal needs neither, since a restart already has leavers. It is also the change whose loss is dangerous, as when a key was stolen, and an operator who passes `--may-lose-blocks` for blocks might overlook one more line.
So a removal is carried out, and any other change is declared.

The cost: the removed producer's card no longer counts, so a bare majority that includes it gets no lossless restart. It can still run until the removal has taken effect.
The simulator's demand that a sound majority restarts losslessly was changed to match.

The new stories also showed a false alarm. One laggard's card from the epoch before made `assemble` demand a majority of that committee too, in 2 of 500 seeds. A majority's word that the epoch has a final block now settles it.

## Marks of 0.4.0

Data of 0.4.0 whose mark was deleted looks exactly like data whose container was replaced in the upgrade. The node tells them apart by whether it runs in a container, and only for a log that no later release has indexed.
The first version looked only at the log's rules, and made sound disks of 0.6.0 blank (F3403). The disk is not marked as blank, so a wrong verdict is undone by one start with the right folder or with `--marks none`. In a container only the runbook's file `COPY` helps.

## What finds them

With each fix taken out, the stories from seed 6,000,000 find the join at their 26th seed, and the dropped change at their 85th.
