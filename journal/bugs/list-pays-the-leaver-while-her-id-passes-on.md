# F2340: list pays the leaver while her id passes on

**Found by** an independent, model-run test of a treasurer's year.

**How it showed.** A list pays a leaver the refund of the joiner whom a pending proposal gives her id. Ada has left. The registrar enters Zed under her id 1001, which only the board may do, so that becomes a proposal. The clerk meanwhile proposes the month's refunds, in which 1001 is Zed. At its meeting the board admits Zed, and then approves the list. Ada is paid, and no command has said a word. `bank export` asks who is meant in the same case, and so does `pay` once Zed is admitted.

**Cause.** `refuse_doubtful_ids` in crates/treasury/src/list.rs looks only at the register, and not at pending proposals, as `changing_ids` does for a bank's file.

**Fix.** A list refuses a leaver's id that a pending proposal adds at another address, with or without `--latest-holders`. The clerk waits for the approval, or writes the leaver's address. It shares its reading of proposals with `bank export`, and reads them only if a row has a leaver's id.

**Test.** [`treasury/list_pays_the_leaver_while_her_id_passes_on`](../../tests/regression/cases/treasury/list_pays_the_leaver_while_her_id_passes_on.py).
