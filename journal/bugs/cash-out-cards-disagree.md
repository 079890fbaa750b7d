# F1930: a cash-out was shown as both cancelled and asked for

**Found by** the console's own test, on a loaded machine.

**How it showed.** For a moment, the page's list said "Cancelled" under a card that said "You have asked for this".

**Cause.** Each card read the member's cash-outs by itself.

**Fix.** The page reads them once.

**Test.** "a cancelled cash-out is no longer called asked for", in `web/test/wallet.test.ts`.
