# F2362: a backup adopts what is left of another chain's

**Found by** reading the code.

**How it showed.** A node was given a folder with only the state of another chain's backup. It began its own there, and would have deleted the old objects as strays.

**Cause.** A node must take up its own place again after that was emptied, though it has put a few objects there since. Only a genesis or a certified block told against those, and nothing had to tell for them.

**Fix.** Each object's name now has a mark of its chain. Without a genesis, a place is taken only if all its objects have that mark, or its last certified block is one that the node has.

**Cost.** A place in which 0.4.0 has left only parts of a state is refused, until the operator empties it.

**Test.** [`backup/other_chains_remains_are_deleted`](../../tests/regression/cases/backup/other_chains_remains_are_deleted.py).
