# F61: a follower whose clock was set back slept, and called old balances current

**Found by** an independent, model-run test of consensus, storage, catching up and followers.

**How it showed.** A follower with no link had its clock set back by an hour. It dialled nobody, and answered `max_age_ms=1000` with a
balance 40 s old.

**Cause.** The replica was given only the wall clock. Its deadline was a wall time, so the driver sent no tick until the clock had made up
the step, and ages were differences of wall times, mended only when an event came. The simulator turned each deadline into its own time at
once, so it never saw this.

**Fix.** The driver reads two clocks. Deadlines, the uptime, the stamps of pulses and the API's ages are `Moment`s of the boot clock, which
nobody sets and which counts pauses, and the type keeps them apart from wall times. The code that moved every date after a step is gone.

**Tests.** The last two in `sim/tests/cluster/freshness.rs`, which fail when the steady clock is made to follow the wall clock. Both scripts pass.

**A fault that this uncovered.** A pause had been taken for a jump of the clock. Without that, the test of a cancel in a halt failed twice in 16
cases: a leader woke, and proposed a transfer whose cancel it had not been sent while it was quiet. For a heartbeat after a pause, a leader's
block names no batches.

**Cost.** 8 bytes in a pulse, and at most an empty block after a pause.

**Left.** Consensus times its rounds by the producers' time without its steps back, so a step forward can end one round early. A hypervisor
that hides a pause from all of a guest's clocks hides it from the node.

**Why no design fixes the hidden pause.** Take a node that has just had a majority's word, and two runs. In one, a request comes at once. In the other the machine is frozen for an hour with all its clocks, the chain goes on,
and the same request is the first thing that it sees. Its inputs are the same, so it answers alike. To refuse in the second run it must refuse in the first, so it could never answer from what it knows.
The only way out is to ask a majority anew after each request has come, through every follower on the way. That puts a trip among the producers into every read, and gives up reading from a node's own
knowledge, which is what followers are for. I first thought that `max_age_ms=0` did so already. It does not quite: an echo adds the time that the peer has held the stamp, so a pulse that lay in the socket through
the pause can pass for new. So the [fault model](../../docs/internals/consensus.md#what-no-node-can-notice) assumes that a machine's steady clock counts its pauses.

The product refuses where it can tell. An echo that is ahead of the node's clock counts for nothing, so the node is stale after one window by that clock at most, and sooner if it hears of later blocks.
A client that gives `min_height` relies on no clock.
