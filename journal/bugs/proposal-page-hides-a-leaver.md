# F1896: proposal page hides a leaver

**Found by** an independent, model-run test of the fixes of the console.

**How it showed.** An import removed a member, and gave their address to one who stayed. The page on which an officer approves it said "Leaving: 0", and had no row for the leaver.

**Cause.** The page shows a leaver and a newcomer with one address as a corrected id. It dropped the leaver's row whoever took the address.

**Fix.** It drops that row only if a newcomer's row shows the leaver in its place.

**Test.** [`console/proposal_page_hides_a_leaver`](../../tests/regression/cases/console/proposal_page_hides_a_leaver.py).
