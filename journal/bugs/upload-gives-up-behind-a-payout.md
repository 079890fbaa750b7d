# F827: an upload gives up behind a payout

A trial of the treasurer's tasks found it.

**How it shows.** `treasury pay` says that it waits for a dividend. After two minutes it fails with "it has stopped making progress", although the dividend takes a step in every block.

**Cause.** Only the upload's own chunks counted as progress.

**Fix.** So does each step of the call that locks the contract. That holds for lists, imports and candidates alike.

**Test.** `tests/regression/run F827`.
