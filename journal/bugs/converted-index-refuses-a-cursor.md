# F1648: converted index refuses a cursor

**Found by** an independent, model-run test of the conversion of an index.

**How it showed.** A converted index refuses a cursor that it gave out itself, once that block is given up.

The conversion writes no stamps, even for the blocks that it can read. A client keeps a cursor. Its block is
lost later, and given up. The index still has every entry, but the cursor gets 410 for ever, and the client
never sees the next payment. With --control no segment is lost before the upgrade, so nothing is converted.

**Cause,** from reading the code. The conversion stores no hashes for old blocks.

**Fix.** The conversion stamps every block that it can read, and no cursor needs a block any more.

**Test.** [`backup/converted_index_refuses_a_cursor`](../../tests/regression/cases/backup/converted_index_refuses_a_cursor.py).
