# A state sync overstated its size

**How it showed.** A node that fetched a large state said that it had 9.5 GB to fetch, and fetched 3.8.

**Cause.** A record date or a running call holds an older version of a tree. A sync fetches what the versions share once, and the estimate counted each of them whole.
Three equal versions of 60,000 rows gave 10.4 MB for 3.5.

**Fix.** A chunk counts only for the first sampled path that meets it. That alone is not enough: paths were chosen by each chunk's hash, so they parted where two versions differ near the root, and never met in the leaves.
They are now chosen by position, and the finer sample goes first. With 0, 30, 1,000 and all 60,000 rows changed, the estimate was within 1%. The real state was not measured again.

**A wrong first try** gave 0.1 MB for 18, on trees that each hold the two before them. Its one path ended at a tree that was counted already. So links that another entry stands for are now left out before one is chosen.

**Test.** `an_estimate_counts_once_what_versions_of_a_tree_share` in `crates/state/tests/state/sync.rs`.
