# F2339: earlier id joins after a move

**Found by** an independent, model-run test of a treasurer's year.

**How it showed.** A row with a member's earlier id admits her a second time, once she has also been moved. Ada's id was corrected from 1001 to 1101. A form with her old id then says that she holds 25 shares. That row is refused, since 1001 "may be them". But if she has meanwhile been moved to a new key, the same row admits a new member unasked, though `statement` knows 1001 as Ada. Both rows then share the dividend.

**Cause.** Earlier ids were looked for only among the former addresses, each of which keeps one id.

**Fix.** `import --changes` refuses a row without an address whose id the register traces to someone, but no address shows. A whole sheet is not checked in this way.

**Test.** [`treasury/earlier_id_joins_after_a_move`](../../tests/regression/cases/treasury/earlier_id_joins_after_a_move.py).
