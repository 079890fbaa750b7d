# F2465: moved sleeper never completes a majority

**Found by** an independent, model-run test of jumps to a later state.

**How it showed.** A producer that was once moved with --trust-disk no longer joins a majority whose others have new disks.

Five stopped homes are moved, and started once with --trust-disk. No block is lost, so there is no other
branch. Later one is off while two get new disks, one after the other, and fetch a state. Then the other two
fail, and the first comes back. Three of five run, but nobody can name its last block, so it stays there for
good. Its log's advice is then followed. With --control the homes were never moved.

**Cause.** sync/conflict.rs `doubt`: with `has_gone_back` it never jumps, and `gone-back` is for ever, even after a lossless move. If the running peers fetched a state within the unfinished segment, nobody can tell. The log's advice (--trust-disk --ignore-followers) changes nothing, since no option lifts the rule. The fix of F2352 caused it. It takes two new disks and two further failures within one segment, of five producers.

**Fix.** Ended by [timelines](../timelines.md). A timeline has one history, so the doubts that a start with `--trust-disk` left behind are gone.

**Test.** [`recovery/moved_sleeper_never_completes_a_majority`](../../tests/regression/cases/recovery/moved_sleeper_never_completes_a_majority.py).
