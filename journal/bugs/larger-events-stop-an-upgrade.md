# F810: larger events stop an upgrade

The case of [F170](lookups-of-eventful-block.md) found it, before any release had it.

**How it showed.** A node with 2 GiB was started on a home of 0.2.0 whose blocks held 5.4 million events each. It died of a failed allocation before it was ready.

**Cause.** Calls between contracts gave every event an optional address, which took it from 48 to 88 bytes in memory. A decoded list grows by doubling, so a receipt's 910 events then took 129,536 bytes, twice as many as before. That was the allocation that failed, in the receipt indexer. The indexer also held two such blocks at once, since the cache kept the last while the next was decoded.

**Fix.** The address is boxed, so an event takes 56 bytes, and the build fails if it grows. The indexer frees an oversized block before it decodes the next, as requests already did. Nothing stored has changed.

**Wrong guesses.** The index by account and the size of the state's cache were suspected first. The backtrace showed neither.

**Tests.** `tests/regression/run F170` fails without the fix. Started on such a home with no limit, a node peaked at 1,954 MB resident before and 979 MB after, against 1,012 MB for the last release. That is one run each, on a busy machine. The two changes were not measured apart.

**Left.** The index by account runs each block again while it reads up to two more ahead, so an archive of such blocks needs room for four. That became [F870](index-kills-an-archive.md).
