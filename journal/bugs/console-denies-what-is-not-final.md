# F431: without finality, the console denies a ballot and a vote

**Found by** an independent, model-run test, as a lead that was seen once. The vote and the deadline turned up while it was reproduced.

**How it showed.** With three of five producers, a new ballot's page said "No ballot of this name has been opened", while commands could vote and its deadline ran.
A member who had voted on another device read "You have not voted". A ballot whose deadline had passed was shown as open.

**Cause.** The page read only the final state, but votes run on the confirmed one.

**Fix.** It also reads the confirmed opening and vote, and calls them not final. Who may vote, and until when, goes by the confirmed state. A tally is shown only once it is final.

**Test.** Three tests in `web/test/finality.test.ts`.

**Cost, and what is left.** A member's page makes two more views every 4 s. A treasury's page lists a ballot only once its opening is final, under the banner that finality lags,
so until then members need its link. A closing by the officers that is not final shows only when a choice is picked, as "the ballot is closed".

**Later.** The treasury's page and the ballot's now both show an opening and a closing that are not final, and call them so. A fourth test covers that.
