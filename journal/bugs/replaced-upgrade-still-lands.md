# F1862: replaced upgrade still lands

**Found by** an independent, model-run test of the fixes of keys and approvals.

**How it showed.** A late copy of an upgrade landed after its sender had approved another, or had made that upgrade and undone it.

**Cause.** The last approver's word is the upgrade itself, so there was no approval on record for a later one to replace.

**Fix.** An upgrade fails if its sender's present approval is later and names another, or if the code that it replaces has gone and come back since it was signed. A contract remembers 32 upgrades for this.

**Test.** `tests/regression/cases/treasury/replaced_upgrade_still_lands.py`.
