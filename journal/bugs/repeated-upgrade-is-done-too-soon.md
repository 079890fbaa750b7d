# F1216: repeated upgrade is done too soon

**Found by** an independent, model-run test of the SDK, ballots and the clients.

**How it showed.** A repeated `contract upgrade` says "upgraded" while the upgrade is not final.

Two of five producers are down, so blocks are confirmed but not final. The first run times out and calls the
outcome unknown. The second finds the new code in the confirmed state, and exits with 0 and `"upgraded": true`
at once, although it was asked to wait until final. With --control the producers are back for the second run.

**Cause,** from reading the code. It compares with the confirmed code, and does not wait for what it has read.

**Fix.** A repeated command waits until the block that it read is as final as `--wait` asks, and then compares the code again. Comparing with the final code alone would be wrong for an upgrade that goes back.

**Test.** [`contracts/repeated_upgrade_is_done_too_soon`](../../tests/regression/cases/contracts/repeated_upgrade_is_done_too_soon.py).
