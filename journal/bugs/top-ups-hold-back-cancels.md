# F301: a stranger's top-ups hold back a cancel

**Found by** an independent, model-run test of the core. The fixes of [F169](many-cancels-lose.md) and [F210](one-crowd-takes-anothers-room.md) caused it.

**How it showed.** A stranger gave each of 16 producers a quarter of a block of top-ups. An accepted cancel then stayed in its producer's outbox, and its target was paid.

**Cause.** Three places bounded cancels, each by another count: admission, sealing and the leaders' store. The last two counted top-ups as well. So admission could accept what the others then held back or dropped.

**Fix.** Only admission bounds them. Cancels are a kind of batch of their own, which is always sealed and sent. A leader drops one only if its author alone has 6 blocks of them, which admission allows only [after a restart](restart-doubles-cancels.md).
A batch of that kind which holds anything else is not kept, so its weight bounds its size.

**Tests.** `a_cancel_wins_though_top_ups_fill_the_mesh` in `crates/sim/tests/cluster/admission/floods.rs`, `only_an_author_who_sends_more_cancels_than_it_may_take_loses_any` in `crates/replica/src/batches/tests.rs`, and `tests/regression/run F301`.

**Cost.** Blocks and messages have a fifth kind of batch. Cancels have an eighth of a block to themselves, so with every kind flooded ordinary transactions keep a half, where they kept five eighths.
Each lying producer can make the others hold 17 MB of cancels.

**Limit.** Worked out, and not run: the cancel of a reserved contract's officer travels with the officers' calls, so it can be held back if those have 3 blocks or 12,288 batches pending. No stranger can send those.
