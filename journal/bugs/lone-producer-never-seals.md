# F1025: a restored lone producer never seals a segment

**Found by** an independent, model-run test of backups.

**How it showed.** It held every block of a segment, but counted it as lacking for good, and a follower's backup waited there.

**Cause.** Sealing from the log stopped at an unverified receipt, to seek a better copy from other producers.

**Fix.** A lone producer seals its own copy, marked as unverified.

**Test.** `tests/regression/run backup/lone_producer_never_seals`, which shows the bug on 0.4.0.

**Cost, and what is left.** Those receipts stay unverified until a restore runs their blocks.
