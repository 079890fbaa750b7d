# F2835: a copy of a trustee's file decrypts a second tally

**How it showed.** A ballot of three votes was decrypted. The chain was then restarted from before the last vote, and the ballot was tallied again. The trustees' files refused that, but the copies that they had made on joining did not. The two results differed by one member's vote.

**Cause.** Only the file notes what a trustee has decrypted, and the manual has them copy it before it notes anything. The restart had lost the chain's own record of their shares.

**Open.** `trustee decrypt` could ask before it decrypts a ballot that was opened before a restart.

**Test.** [`treasury/copied_trustee_file_decrypts_again`](../../tests/regression/cases/treasury/copied_trustee_file_decrypts_again.py).
