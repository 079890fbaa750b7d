# Overload that outlives its cause

**The problem.** A network that had been overloaded did not always recover. Sixty idle producers lost every slot after 15 s on a third of their processor, and sixty machines [fell to half their rate](bug-overload-collapses.md) near their capacity. The rules of admission were in three crates, some of them behind HTTP. The simulator ran none of those, and its work was free, so no seed could show such a failure.

## One controller

`pool/overload` has no clock and does no I/O. Its door judges whole requests on whichever thread they arrive, and its budgets turn measurements into room for each class. HTTP and the simulator call the same door.

| Option | Outcome |
| --- | --- |
| A door that is late only once its probe is late | In the simulator, requests of 500 held 2,591 of 3,333 a second. A few requests fill seconds of checks before a probe returns. The door now also predicts the wait from the number of unchecked signatures |
| Any refusal as `busy` shuts the door | That was the old rule. One sender with a contested nonce could so keep everybody out, which was found by reading. Only a lack of room shuts it now |
| Connections and read lanes in the controller too | Not done. They are semaphores in `http`, with nothing to measure |

## Repeated votes (F554)

A producer that waits repeats its status and votes to all, and each repeat had its signatures checked. Once the repeats alone took more than the processor, no round could end, so the repeats never ended either.

| Change | Gain |
| --- | --- |
| A signature that has been checked is remembered | Enough by itself on real nodes: 20 of 20 slots after the shortage, against 0 of 20 |
| The gap doubles after 32 like repeats | Not measured alone. It bounds the traffic of a long halt |
| The gap is a round trip, while that takes over two gaps | For the simulator's sixty producers, where a message costs nearly as much as its signature |

**Wrong guess.** Doubling from the first repeat made 10 blocks in 30 slots when a third of all messages were lost, and failed the test of twins. Repeats are what mends a loss, and only a long round trip tells a queue from a loss. No voting rule changed.

## Copies of a batch (F559)

The simulator found this once every seed ended with an overload. A node whose checks are behind lacks a proposal's batches, and asks its peers. Each answer joined the same queue and was checked again, so the node fell further behind, and asked again. About 22 of 235 seeds took 40 to 145 s to recover. A batch is now checked once, and a copy waits for that check. Seeds 0 to 599 then passed. A follower's repeats of a transaction back off for the same reason.

The demand adds about a fifth to a seed's time. Its first bound was 28 slots, the time to check the load twice. Two of about 1,300 seeds then took 30 and 32. In one, starved followers kept changing their upstream, and forwarded all their transactions again each time. That drains, but is not cured, and the bound is now 52 slots. Runs of sixty producers skip the demand. One that takes 13 s without it had not ended after six minutes with it. **That was not diagnosed**, and may be a failure to recover.

## Upkeep

Every node used to merge its index at the same heights. The first merge now comes at a height that the index's salt decides. The gain was not measured. Checkpoints and segments stay aligned, since nodes must share them to serve one state or seal one segment.

## On real nodes

One run each, on a machine with a load of about 100 on 32 cores. Each row is a test of `scenarios/overload`.

| Test | Aim | Seen |
| --- | --- | --- |
| `surge`: 7 producers on one core, three times the peak for 40 s, a leader killed, requests of 50 | 90% of the peak, and every balance right | 10,668 a second, and about 9,100 in the drain, where the peak was about 9,000 |
| the same for 20 s, after the last changes | the same | 9,295, and 6,210 in the drain's worst 10 s. Status, health and metrics took **up to 453 ms**, with a p99 of 196 |
| the same, lone requests for 30 s | 90% of the peak of 6,000 | 6,835 in the surge, and **about 4,900** in the drain; 4,761 before the controller |
| the waits afterwards | usual within 10 s | a p99 of 2.2 to 2.3 s in the next 10 s, as before |
| status, health and metrics meanwhile | 250 ms | **up to 718 ms, and 2,256 ms** with lone requests. Each node had a seventh of a core, and the bench had too few |
| `repeats`: 22,525 old transfers a second, of 860,847 senders | a bystander's p99 within 10% | 2,107 to **2,222 ms** against 2,003 |
| `starved`: 60 idle producers | a block in every slot | 20 of 20, and 12 of 12 |
| `stall`: 2 of 6 producers away for 20,000 blocks, at 500 transfers a second | level memory, and finality on their return | **110 MB grew to 385**, unevenly, and the cause was not sought. Final again after 312 s, at about 90 blocks a second. The run was cut off minutes later, **before the bench had checked the balances** |
| `idle`: 70 producers on 4 cores | a block in every slot | 20 of 20, on 2.46 cores |
