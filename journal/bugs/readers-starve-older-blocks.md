# F1231: readers starve older blocks

**Found by** an independent, model-run test of the follower tree and catching up.

**How it showed.** While some clients read old blocks, a healthy node answers 410 for any that is older still.

Four producers with short windows hold 100 MB of history. Sixteen clients read it through a
follower, one block at a time. The producer fetches about ten stripes a second, and always begins with the
newest segment that is wanted. So a request for an early block never gets a turn, and is told after 8 s that
too few producers have sent their pieces. Taking turns would serve it within 2 s.

With --control nobody else reads.

**Cause,** from reading the code. The fetcher serves the latest segment first, and the time-out blames producers that were never asked.

**Fix.** Clients' wants are served in the order in which they came.

**Test.** [`network/readers_starve_older_blocks`](../../tests/regression/cases/network/readers_starve_older_blocks.py).
