# One budget for long work

[docs/internals/ledger.md](../docs/internals/ledger.md#extensions) has the rule. `crates/replica/src/chain/room.rs` has the code.

## The problem

On [the large day](where-the-time-goes.md#the-large-day), work ahead of the slot took up to 1,500 ms a block, whatever room the voters had. From the dividend on, the slower producers fell behind without limit.

- Every node ran extensions for 90% of its spare time, and the leader named those of its first 50%. The rest was thrown away. A prototype that loaded 2 million members took 0.86 cores, and 0.55 without that waste.
- The leader went by its own speed. A fast one named more than a slow voter could run.
- Folding and a released line took up to 1,500 ms of effort in every block, with no extension at all.

## The decision

1. Each producer times its jobs, and reports how many extensions fit 70% of a slot. One that is behind reports none.
2. A leader plans for all but the slowest tenth, as far as a quorum can spare those, and its block carries that plan for the next block. Every node runs just those.
3. At scale, a block must fold only for a sixteenth of its slot, and has three tenths for steps and lines. The rest is left to extensions.
4. While at most 20 computations are live, one without a tip gets the extensions that nothing else needs.

All four need rules 6. Under earlier rules, and so on any chain that has a node of 0.5.0, nothing changes and no report is sent.

## The options

None of these was built, so the reasons are not measured.

| Option | Why not |
| --- | --- |
| The next leader announces its count in a message | Followers would need it relayed, and a lost message would put extensions after the proposal |
| Every node works the count out from the reports | Reports arrive at different times, so some voters would lack an extension in many blocks |
| Run one more than the parent named | That wastes one in every three to five |
| Follow the very slowest producer | One that lies or is syncing would stop all extensions. The floor of a quarter of the median bounds that |
| Smaller shares for a chain without scale too | A line there shrinks with no extension under any load that the chain could carry, which is worth keeping |
| Extensions for any computation without a tip | The large day's 499 endless ones would take every node's spare time all day |

The plan costs one byte in a block, and comes a block late. So the leader still names an extension only if it ended in the first half of its time, or about when expected.

## Measured

`scenarios/quick day` on one producer of 2 cores, in a debug build on a crowded machine. The four changes were measured together, in one run each.

| | Before | After |
| --- | --- | --- |
| processor time of the set-up, which loads a million members, s | 34.9 | 24.2 |
| that set-up, s | 64 | 65 |
| cores during the day | 0.62 | 0.61 |
| p99; worst 10 s, ms | 2,513; 2,713 | 2,528; 2,703 |

The run after [parked 1,067 calls](bugs/ordinary-calls-are-parked-in-a-surge.md), and so failed the bench. Another passed it with a p99 of 2,877 ms, while tests ran beside it.
So the waste is gone, but a lone producer's wait has not moved: its extensions were never on the senders' path.

**Shorter slots do move it.** Before this change, the same day with slots of 500 ms had a p99 of 629, 683, 712 and 746 ms, for 0.74 to 0.86 cores. All parked some calls. A fifth run, beside a build, was overloaded and had 8,800 ms.
Streaming a block's order was not built, since it could save only the 120 to 270 ms that this day's transactions take to apply, and their commit. A profile of execution was flat: checking claims' keys took about 6%, and no other function more.

In the simulator, one of four producers has a third of the others' speed during a flood of calls. It stays within a block of them, and every block names just what its parent planned.

## Lower floors did not help

On 60 slow machines the large day collapsed at the dividend's landing, although every producer reported no room. Each block still folded 130,000 to 180,000 credits and ran 19,500 released calls, since those were the shares that need no extension.
That took 2.6 to 3.1 s by the clock, so no block was streamed, rounds timed out, and only the members' capacity was cut.

The guess was that those floors were the cause. So in the large profile a block without extensions folded for a sixty-fourth of its slot, and not a sixteenth. Its lines had a twentieth, and not two or three tenths.

In a second run, on other machines, a block then folded 47,000 credits and ran 4,750 calls, which took 0.3 to 1.2 s. **The surge collapsed all the same**, since the members' own transactions took 1.5 to 3 s a block.
And on a calm chain only one of the waiting computations began in each block, where about ten had, so 499 took 408 s and not 95. Extensions did not begin them, and why was not traced. The ledger's test of many starts has no large heaps, and did not show it.

So the change was taken out, and lies in [experiments/lower-floors](../experiments/lower-floors). The floors still take longer than a slot on such machines, so they will matter once the members' transactions fit.
