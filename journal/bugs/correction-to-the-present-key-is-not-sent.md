# F2104: correction to the present key is not sent

**Found by** an independent, model-run test of the clients, the console and a treasury's commands.

**How it showed.** A `replace-key` that is to undo a mistaken one sends nothing, and the mistaken key then gets the account.

The only officer names the wrong member, through a follower that goes down before it passes that on. To undo
it she names that member's own key at another node, since a later `replace-key` overtakes an earlier one. The
command says that this was done before, and sends nothing. Then the follower returns. With --control the
mistake reaches the chain in time, and the same correction works.

**Cause.** crates/cli/src/commands/treasury/accounts.rs `replace_key` (1c751f18) sends nothing if the key is the only one (or waits already), so `note_replacement` is never recorded and the mistaken order that is still on its way is not `is_late`. `move` and `import` handle this case by voiding their officer's unrun approvals (T6).

**Fix.** Where one officer decides, the command repeats the order, which changes no key and overtakes any that is on its way. That costs a fee. Under rules 4 nothing can overtake it.

**Test.** [`ledger/correction_to_the_present_key_is_not_sent`](../../tests/regression/cases/ledger/correction_to_the_present_key_is_not_sent.py).
