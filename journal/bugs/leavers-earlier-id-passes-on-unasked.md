# F2474: leavers earlier id passes on unasked

**Found by** an independent, model-run test of sheets and reruns.

**How it showed.** A list pays a leaver by her earlier id, which a pending proposal gives to a joiner.

Ada's id 1001 was corrected to 2001, and later she left. The registrar enters Zed as 1001, which becomes a
proposal. A list of refunds in which 1001 is Zed then pays Ada without a word, although the manual says that
such an id is refused. With --control Ada's id is never corrected.

**Cause.** crates/treasury/src/pending.rs, passing_ids: it keeps only ids that `former()` names, which has just the last id of each address, while `payees` also pays a leaver by an earlier id. It is a gap in the fix of list_pays_the_leaver_while_her_id_passes_on.

**Fix.** A list now refuses any id that a pending proposal gives to someone else, whoever it means today.

**Test.** [`treasury/leavers_earlier_id_passes_on_unasked`](../../tests/regression/cases/treasury/leavers_earlier_id_passes_on_unasked.py).
