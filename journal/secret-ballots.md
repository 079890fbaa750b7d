# Secret ballots

## The problem

With a member's number and no key, anyone could read their vote, and an open election's running count took 12 s to work out. US credit unions must hold secret ballots.
[The manual](../docs/internals/secret-ballots.md) describes what was built. It follows Helios, Belenios and ElectionGuard, and nobody outside has reviewed it.

## The scheme

A prototype measured these on a busy core, where an Ed25519 signature took 45 µs to check.

| Option | For 40 candidates | Why not, or why |
| --- | --- | --- |
| The project's own disjunctive proofs, about 150 lines | 12,000 bytes, checked in 3.1 ms | **Chosen.** No library that was tried binds a vote to its voter and limits its marks to k |
| `elastic-elgamal` | under half the size, in 8.1 ms | Unaudited, and its ballot does neither of those |
| `bulletproofs` | 7.8 ms | No range below 8 bits, and no link to ElGamal |
| Checking several votes together | 2.8 ms each | Under a fifth gained, and a vote could not fail on its own |
| The check in WebAssembly, with no host function | 254,278 units | 7,024 with one |
| `@noble/curves` as the console's prover | 722 ms | The Rust prover takes 39 ms as WebAssembly. Noble stayed as the tests' second prover |
| A running total in place of a long tally | | Over half as much again for each vote |

## What building it changed

**Where the check runs.** The largest takes 9,040 units, and a step has 250. Calls between contracts already pause a first run and then forbid it to freeze, so the check uses that, and
lengthens the run by its price. A wrong guess was that this would be enough: the SDK caps every unguarded method at a first run, so votes among 40 failed until `cast_secret` got its own `max_units`.

**No scalars in the contract.** The prototype proved each choice's share apart, and worked out Lagrange's factors. Both need arithmetic modulo the group's order, which the host does not offer.
Now one proof covers a random mix of all of a trustee's shares, its challenge is cut to 252 bits, and the trustee supplies the factors, which are checked against the public keys.
So the contract and the offline check run the same code, on a hash and `ristretto_sum`.

**A record needs an anchor.** As designed, `verify` showed only that a record held together. Anyone could have made up trustees and votes for a real chain's genesis. So nodes now prove an entry of a contract's storage,
and the record carries that proof of its tally. The trustees' signatures would have needed no new route, but show nothing to someone who does not know their addresses.

**A trustee's file.** Deriving the share from the signing key alone needs no file, but can never be erased, and cannot remember. A lying node could show a trustee forged commitments, read the deal, and
let the rerun succeed with the real ones. The file holds a salt and what was answered, and is useless without the key.

**Baby steps, not kangaroos.** The prototype's kangaroos took 50 s for each total at 2^48. One table serves all choices, and a search from zero stops early, so 40 choices cost no more than one search for each seat.

**The board could isolate a vote.** `correct` strikes out the votes of a denied key, and an independent check [used that](bugs/board-isolates-a-secret-vote.md) to leave one vote in a tally. A trustee must now state how many were affected.
Not striking out secret votes would have counted strangers' votes again, and would have left `rekey` for the same end.

**The default weights.** At first `--secret` alone was refused unless all members held the same, since totals by shares leak and no default should change who wins. But every other option has a default, and scripts rely on that.
An open ballot's default, by shares, would give away the secrecy that the user has just asked for, and that cannot be undone. One vote each is the cooperatives' usual rule, and a board that meant otherwise is told so before anyone votes: in a note, and in the `rules` of
the proposal and the ballot. So that is the default. A default that went by the register, such as shares only in a large one, was rejected, because the same command would then count differently from year to year.

**Room in the module.** Secret ballots took it from 226 to 273 KB, of 246 allowed. Built for size, it has 228 KB.

| Units | 0.5.0 | Built for size | 0.5.0's commands prepay |
| --- | --- | --- | --- |
| an open vote | 98 | 101 | 250 |
| a plain tally, for each member | 3.35 | 3.82 | 4 |
| 3 seats among 16 | 6.86 | 6.78 | 8.5 |
| 100 seats among 2,000 | 29.7 | 29.8 | 57 |

So a plain tally is 14% dearer, and one that waits at the move still has units enough. The new module imports functions that rules 5 lack, so `treasury create` deploys 0.5.0's on such a chain, and the move replaces it.

## Measured

`scenarios/secret-election` ran once for each column, on the large profile, with a **development build** on a Xeon with AVX-512. The one producer was held to 2 cores and the commands to 4, but **other work shared
those cores**, at a load of 28 to 88 on 32. So the times are rough, and nothing was compared with another version. Each run killed the producer in mid-tally, did without two of five trustees, and ended with the true totals.

| | Yes or no | Yes or no, by shares | 3 of 40 | Required |
| --- | --- | --- | --- | --- |
| Voters | 400,000 | 60,000 | 12,000 | |
| Votes a second | 1,164 | 1,160 | 144 | 1,000; 120 for 3 of 40 |
| Transfers a second beside them | 2,328 | 2,320 | 1,440 | |
| The node's time for a vote and its transfers | 0.92 ms | 0.67 ms | 5.9 ms | |
| The tally, with the restart | 40 s | 21 s | 25 s | 120 s for the first |
| Its units for each vote | 71 | 116 | 1,295 | |
| A trustee's check and shares | 44 to 53 s | 13 to 17 s | 19 to 34 s | |
| The record; its export | 460 MB; 12 s | 69 MB; 2 s | 185 MB; 1 s | |
| `verify`; its processor time | 92 s; 137 s | 15 s; 20 s | 16 s; 51 s | 120 s for the first |

All that was required is met, and **the aim of twice those rates is missed**. Votes were sent as fast as the node took them, so 60,000 stood in the contract's line, and the transfers' waits were not measured.
Four producers took 1,190 a second in a run of 30,000. That the rate hardly moved with the load suggests that a block's effort sets it, and not the processor, but this was not looked into.

In Chromium slowed six times, the largest vote, for up to 39 of 40, took 0.32 and 0.52 s from the tap to its tracker, of 1 s allowed. The prover has 116 KB, and 62 KB compressed. No phone was measured.
Finding a total just under 2^40 took 3.3 s, and under 2^48 it took 154 s and 210 MB.

400 random elections with changed votes, new keys, corrections, lost disks and random cuts gave the results of the same votes in the clear. The tests run 24 of them.

## Measured again, by a model that wrote none of it

An election of 400,000 followed the manual's commands on four producers, with a development build. One producer was lost for good during the voting, another was killed at the tally's fourth step and restarted, and two of five trustees stayed away.
The tally took 45 s, with each producer on 2 quiet cores. With every node stopped, `verify` took 43 s on 4 quiet cores for 482 MB, and gave the true totals. The voting itself shared its cores at a load of over 200, and ran at 665 a second.

The rates are from `scenarios/secret-election`, with a release build and one producer on 2 quiet cores. Other work shared the disk.

| Ballot | Voters | Transfers beside each vote | Votes a second | Required |
| --- | --- | --- | --- | --- |
| Yes or no | 40,000 | 2 | **912** | 1,000 |
| Yes or no | 70,000 | 2 | 1,204 | 1,000 |
| 3 of 40 | 6,000 | 10 | 124 | 120 |

The first run missed, and why was not found. The node used only 0.6 cores in each, so the processor is not the limit. Chromium slowed six times made the largest vote in 0.36, 0.40 and 0.47 s.
