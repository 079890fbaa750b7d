# F146: a stream misses a contract's payments

An independent, model-run test of the clients and the network found it.

**How it shows.** A stream of one `address` lists nothing when a contract pays that address. Read the account's history.

**Cause.** No block says whom a contract paid. The filter lists what the address sent, was transferred or was called for, as docs/api.md has it.

**A fix that was undone.** An archive added the calls that its index by account shows, and the script passed. But two checkers that were written from
the released docs then failed, since they were given outcomes that those docs rule out. Archives and other nodes gave different streams behind one balancer,
and a stream ended whenever the index was behind. Other nodes cannot know at all: they cannot run an old block again, and noting payees as blocks
run would read a whole payout on the critical path. A real fix puts the payees in the block's outcome.

**Also weighed, and not built.** Comparing a balance across each final block needs both states, which a resumed stream no longer has. Listing every call
that succeeded needs no payees, but gives a wallet outcomes that the released docs rule out, as above.

**Test.** `known-bugs/cases/clients/stream_misses_contract_payments.py`, which `known-bugs/run F146` runs.

It is open.
