# F2225: follower unseats a rebuilt producer

**Found by** an independent, model-run test of the fixes of restores, restarts and stalls.

**How it showed.** A follower of a given-up branch takes a sound producer out of the restored chain, which then halts.

A change seats a fifth producer. All four lose their disks. Three go on from an earlier backup, and the
fourth catches up from them on an empty disk. After a power cut it is up first, with a follower that has
been off since the loss. It believes that follower's change, since it has never gone back itself. Two of the
others then start, but no block is made. With --leaver the change has removed the fourth. With --control the
follower stays off.

**Cause.** replica/succession.rs `believes` guards only producers that themselves went back (`gone_back_to`). One that was rebuilt from an empty disk (or joined later) believes a plain follower's lost change of seats while it is stalled, and `take_handovers` gives it to consensus and saves it. That follower is shown the final block but does not compare it (produce.rs hear_producer: only keys in the roster). The producer then does not vote in the real epoch, even after its restart, so 3 of 4 make no block. With --leaver it gives up its seat, and then even all four together make no block.

**Fix.** Every node compares the final block that a producer shows it, and after a conflict shows that producer no handover. The exception for plain followers is gone.
Such a follower does not stop for the conflict. Otherwise a producer that returns from the lost branch could stop the followers of the branch that stands.
The first attempt missed `--leaver`, where the follower takes the producer for a follower and passed its block over. So the block of anyone who has had a seat is compared.
Withholding without exception caused [F2346](abandoned-backup-gets-no-offer.md), a loss, and [F2347](removed-stray-is-never-told.md).

**Other ways.** Marking a rebuilt producer as having gone back would miss one that merely lagged, and would strand it if it slept while all its colleagues were replaced.

**Left.** By reading, a follower of 0.4.0 compares nothing. One that has jumped past the producer's height cannot ([F2350](jumped-follower-unseats-a-producer.md)), and a producer may have no block that conflicts ([F2351](lost-follower-unseats-a-sleeper.md)).

**Test.** [`recovery/follower_unseats_a_rebuilt_producer`](../../tests/regression/cases/recovery/follower_unseats_a_rebuilt_producer.py).
