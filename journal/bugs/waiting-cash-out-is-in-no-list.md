# F871: a cash-out that waits is in no list

**How it showed.** A model-run trial as a new member asked to cash out during a payout. The coins left the balance at once, but neither of the console's lists showed the request until the payout had ended. A member could well ask again.

**Cause.** The call waits for the fund's lock, with its coins reserved. One list read only the fund's records, and the other only the account's history. A call enters those when it ends.

**Fix.** Both lists now begin with the account's open calls of `cash_out`. The list of cash-outs also shows those that are confirmed and not yet final, so it has no gap. The first page does not make those extra reads, so there a cash-out can be missing between the end of its call and the first refresh after that is final.

**Test.** `web/test/cashouts.test.ts` fails without the fix. Two ways of holding the payout up did not work. With the only place for a long call taken, no waiting cash-out was listed, probably because a payout that has not begun holds no lock. Beside a call with a higher tip, a payout to 5,000 still ended within seconds. The test now uses small blocks, and checks that the call waits.

## Smaller finds of the same trial

Each has a test that fails without its fix.

| Bug | What happened | Now |
| --- | --- | --- |
| F872 | A proposal to replace a key or invite members named no member. | Every order that names accounts lists their members' ids, ten to a page. |
| F873 | A wrong amount for a cash-out was refused only after it was confirmed. | The form checks the minimum, the step and the balance. The fund's own check remains. |
| F874 | A refused voter was told that the roll dates from the ballot's opening. | The console says "proposed". The contract's own message was left, so that its code stays the same. |
| F875 | Chromium's "A request is already pending" read like a pending cash-out. | Each error of a passkey's prompt says that it concerns the passkey, and that nothing was done. |
