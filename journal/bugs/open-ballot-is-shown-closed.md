# F1215: open ballot is shown closed

**Found by** an independent, model-run test of the SDK, ballots and the clients.

**How it showed.** After a halt, `ballot show` calls a ballot closed while it still takes votes.

Three of five producers are down over the deadline, which therefore moves by the halt's length. One comes
back, so blocks are confirmed but not final. `ballot show` reads the deadline in the final state, which has
no halt yet, and holds it against the time of the latest confirmed block. It says "closed, and not tallied
yet", which is true of neither state, and a vote that is sent afterwards counts. `treasury show` and a
member's `statement` say the same. With --control all three come back.

**Cause.** They compare the final deadline with the confirmed time.

**Fix.** If the confirmed time is past the deadline, the commands read the deadline again in the confirmed state, and go by that.

**Test.** [`contracts/open_ballot_is_shown_closed`](../../tests/regression/cases/contracts/open_ballot_is_shown_closed.py).
