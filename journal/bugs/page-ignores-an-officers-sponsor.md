# F2232: page ignores an officers sponsor

**Found by** an independent, model-run test of the fixes of backups and of the console.

**How it showed.** An officer whose seat is an empty member's account cannot approve in the console, though the sponsor pays.

A member's fees are the sponsor's, and `treasury approve --account` succeeds with an empty account. The page
goes by the account's own balance, says "This key has too little for the fee" and disables the button. With
--control the account has a coin.

**Cause.** web/console/board/answer.tsx `isAffordable` goes by the account's balance and leaves out what its sponsor would pay, so the button is disabled where `treasury approve --account` succeeds.

**Fix.** The page offers the approval if either the account or its sponsor can pay the fee, as the page of a vote does.

**Test.** [`backup/page_ignores_an_officers_sponsor`](../../tests/regression/cases/backup/page_ignores_an_officers_sponsor.py).
