# F3528: the board's pages misstate renames and closings

**Found by** a model-run test of 0.6.0.

**How it showed.** A rename of 17 members said "New ids: 0" in one long paragraph. The closing of a withdrawn ballot was offered as the last approval, and did nothing.

**Cause.** Renames were not counted, and a simulation that answered "already done" counted as a success.

**Fix.** They are counted and paged, and such an approval is not offered.

**Test.** `web/test/proposals.test.ts`.
