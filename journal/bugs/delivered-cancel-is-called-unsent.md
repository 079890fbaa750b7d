# F2119: delivered cancel is called unsent

**Found by** extending the test that cuts the network at each request to cancels.

**How it showed.** If the network was cut after the node had taken a cancel or a vote, the page said that it seemed not to have been sent.

**Cause.** The page took a lost reply for a lost request.

**Fix.** It says that it may or may not have arrived.

**Test.** web/test/cuts.test.ts.
