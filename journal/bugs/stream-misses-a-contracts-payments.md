# F146: a stream misses a contract's payments

An independent, model-run test of the clients and the network found it.

**How it shows.** A stream of one `address` lists nothing when a contract pays that address. Read the account's history.

**Cause.** No block says whom a contract paid. The filter lists what the address sent, was transferred or was called for, as docs/reference/api.md has it.

**A fix that was undone.** An archive added the calls that its index by account shows, and the script passed. But two checkers that were written from
the released docs then failed, since they were given outcomes that those docs rule out. Archives and other nodes gave different streams behind one balancer,
and a stream ended whenever the index was behind. Other nodes cannot know at all: they cannot run an old block again, and noting payees as blocks
run would read a whole payout on the critical path. A real fix puts the payees in the block's outcome.

**Also weighed, and not built.** Comparing a balance across each final block needs both states, which a resumed stream no longer has. Listing every call
that succeeded needs no payees, but gives a wallet outcomes that the released docs rule out, as above.

**Test.** `tests/regression/cases/api/stream_misses_contract_payments.py`, which `tests/regression/run F146` runs.

**Fixed under rules 4.** A call's receipt lists its payees if they are at most 256, which is as many as a call lands without a layer. So nothing more is read on the critical path, no cut changes the list, and every node gives the
same stream, live or resumed. A receipt with no list, of a larger payout or of earlier rules, is listed for every address. That can be a false alarm, but never a silence. The fee account's stream has every outcome, since each pays it.

| For a large payout | Why not |
| --- | --- |
| List all payees | 12.8 MB for 400,000 members, in one receipt, read as the block runs |
| A Bloom filter | Still about 500 KB, and the same reading |
| Look in the layer while the node has it | A resumed stream cannot, so nodes would differ again |
| A new field for "may have paid" | A wallet that reads `outcomes` would go on missing dividends |

The list costs 32 bytes of history for each payee. A spare value of the byte before `started` says that it is there, so old receipts read unchanged. Checkers that demand exactly the released filter must allow for these calls.
`a_stream_for_an_address_lists_what_contracts_pay_it` is the test.
