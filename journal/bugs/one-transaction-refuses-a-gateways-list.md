# F2833: one member's transaction gets others' refused at a gateway

**Found by** an independent, model-run test of the gateway, before its release.

**How it showed.** Before a node of 0.5.0, plain payments were refused as malformed while another member sent a transfer with `max_price`.

**Cause.** A node refuses a whole list if it cannot decode one transaction, and the gateway passed that refusal to every member in the list.

**Fix.** The gateway halves a list that is refused whole, until one request is left.

**Test.** `a_transaction_that_the_node_cannot_read_gets_no_other_in_its_list_refused`.
