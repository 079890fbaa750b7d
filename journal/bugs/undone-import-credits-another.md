# F1740: after an undone import, a cash-out is credited to another member

**Found by** reading the fund, after an independent, model-run test had shown the same for the bank's file.

**How it showed.** An import swaps the addresses of Ada and Ben by mistake. Ada cashes out, and the import is undone. A cancel or a
return then paid her coins to Ben, and only he could cancel.

**Cause.** The fund credited whichever member had the address when the request was made, at their present address.

**Fix.** If that member has given the address up and another has it now, the coins go to the other, since they came from that key.
The request is still listed in the statement of the member that the mistake named.

This rule has since been replaced: see [refunds in doubt](../refunds-in-doubt.md).

**Test.** `coins_go_back_to_the_key_that_gave_them_after_a_mistaken_import_is_undone`, and the model.
