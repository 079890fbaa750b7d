# F900: an objection was put off while the member had a payment pending

**Found by** reading the code after F676.

**Cause.** An objection to a replacement of keys is free, so a node takes only one at a time. It judged that by whether the account had any money reserved, and a pending payment reserves some.
The objection races a deadline, and a payment can be pending for as long as blocks are full.

**Fix.** The pool counts each sender's objections, and only another objection holds one back.

**Test.** `a_pending_payment_holds_back_no_first_objection` in `crates/sim/tests/cluster/admission/floods.rs`.
