# F2765: a kept record is called false

**How it showed.** A secret ballot's record was exported, and the chain's price then changed. With the hash that its help asks for, `ballot verify` said that "the node is behind or shows a false chain".

**Cause.** A record ends at the committee of its export, and `status` prints only the latest. Every change of the chain gives that another hash.

**Fix.** The refusal says to export the record again, or to give the committee of that time. A record cannot reach a later committee, since it has no later handover.

**Test.** [`treasury/kept_record_is_called_false`](../../tests/regression/cases/treasury/kept_record_is_called_false.py).
