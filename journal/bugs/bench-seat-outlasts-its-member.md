# F3122: the bench counts its own slow reading against the nodes

**Found by** [the first large day of the last runs](../large-day-for-0.6.0.md#two-cores-to-itself), on the day that members were given seats.

**How it showed.** In the steady surge the p99 of one load machine would jump to 50 s and then fall by 10 s in each 10 s, while the others stayed at 3 s. Those that had read blocks latest had the longest waits.

**Cause.** A member kept their seat until their answer had been compared with the block, and so until the bench had read that block. Once the reading was 21 s behind, no seat was free.

**Fix.** A member gives up the seat with their answer. It has no test of its own.
