# Dividend day among 3,000 nodes

## The question

Does the tree of followers carry a whole dividend day at the full size of 3,000 nodes? The aims are a p99 of 2.6 s for senders who use followers, a lag of 400 ms at p99, and no wrong answer.

The [largest run so far](runs-of-the-first-release.md#followers) had 765 machines for 70 s, on release 0.1.0. It paid 40,000 members, and had no other computations, no waiting calls and no killed leader. The tree has been redesigned since.

One machine cannot answer this. With 499 computations of 2 MB, every follower holds a gigabyte of frozen memory, so 3,000 of them need terabytes. The simulator has room for the tree, but it runs no contracts there and charges nothing for the processor.

The plan is a rehearsal on about 100 machines, with a tree that is as deep and machines that are as crowded, and then one run on as many of 1,000 as can be had. The scenario is `scenarios/followers.toml`.
