# Part of F20: under a load of signatures, leaders lose rounds

**Found by** the simulator's overload test, when rules 3 changed every block's hash and with it the order of the simulator's random draws.
The test had passed by the luck of its seed: 5 of 10 seeds had a gap of two slots, or lost a tenth of the rate or more.

**Cause.** When checks are the limit, a batch waits about half a second for them at each producer, and not equally long. A leader with a short queue named other
authors' batches that the voters had not checked yet. They timed out, and the next leader had more to carry.

**Fix.** A leader whose own batches are slow to be receipted leaves out the others' that came after the last block. Cancels still go in. 16 of 16 seeds pass,
at 17,300 to 19,700 a second, where ten gave 12,600 to 18,600.

| Tried | Outcome |
| --- | --- |
| A time-out for batches that follows what they have taken | seed 0 passed, but 7 of 16 still failed. Not kept |
| Checking peers' signatures before clients' in the simulator, as a real node's priorities do | worse: over half of 16 seeds fell to 9,000 to 12,700 a second. Not kept, and not tried with the fix |

The second is a lead for the rest of F20, whose symptom is half the rate: a producer's capacity counts execution, and not signature checks.

**Test.** `and_so_with_other_seeds` in `crates/sim/tests/overload.rs`, which failed at seed 1 before. The older test is unchanged.

**Cost.** While a leader's links are slow, others' transactions may wait one block more in its turn. That was not measured on real links.
