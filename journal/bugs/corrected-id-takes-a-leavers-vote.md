# F1203: corrected id takes a leavers vote

**Found by** an independent, model-run test of the SDK, ballots and the clients.

**How it showed.** A leaver loses their vote when a newcomer who has their key gets another id, or leaves.

Ann leaves after a ballot has opened. Her partner Eve joins, and is moved to the household's key, which Ann
left with. Eve has no vote in that ballot, so the key still votes for Ann. Then a slip in Eve's id is
corrected. That overwrites the record of who left the key last, and Ann's vote is refused.
With --control the id is not corrected.

**Cause,** from reading the code. The register keeps only the last departure from an address.

**Fix.** The register already kept the overwritten departures, for votes that wait. If neither a key's holder nor its last leaver is on the roll, the ballots now look through those.

**Test.** [`contracts/corrected_id_takes_a_leavers_vote`](../../tests/regression/cases/contracts/corrected_id_takes_a_leavers_vote.py). The model lets a key vote for any who left with it.

**Since rules 6,** [a key has one owner](../one-owner-for-each-key.md). The correction makes the key Eve's, and a vote with it might be hers, so it no longer votes Ann's shares.
The case now requires that refusal, and both ways out: Eve goes back to her own key, or Ann gets a new one. On rules 5 it keeps the first story.
