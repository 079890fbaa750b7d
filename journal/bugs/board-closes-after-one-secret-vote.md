# F3260: trustees decrypt a ballot with one vote

**Found by** a model-run test of 0.6.0.

**How it showed.** The board closed a ballot after its first vote. It had missed its quorum, and the trustees decrypted it all the same.

**Cause.** `trustee decrypt` knew no least turnout.

**Fix.** [Trustees decrypt nothing below the quorum or a least turnout](../least-turnout.md), on any rules.

**Test.** [`ballots/board_closes_after_one_secret_vote`](../../tests/regression/cases/ballots/board_closes_after_one_secret_vote.py), and the tests of `secret/turnout.rs`.
