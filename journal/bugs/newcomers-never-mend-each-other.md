# F2172: newcomers never mend each other

**Found by** an independent, model-run test of the fixes of indexes and of mending.

**How it showed.** A chain whose founders have all been replaced does not come back from one bad sector on each producer.

No two have lost the same bytes. Without a state, each knows only the genesis, and its last two handovers do
not follow on that. So all take themselves and each other for followers, none gives another a place, and none
is asked for chunks. Restarts do not help. With --control the founders keep their seats.

**Cause.** As in F2171. A newcomer without its handovers took itself and its colleagues for followers, which ask nobody for chunks.

**Fix.** A producer saves every handover. A disk of 0.4.0 gets them all with its first vote under this release.

**Test.** [`backup/newcomers_never_mend_each_other`](../../tests/regression/cases/backup/newcomers_never_mend_each_other.py).
