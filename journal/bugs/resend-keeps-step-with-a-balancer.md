# F2117: resend keeps step with a balancer

**Found by** an independent, model-run test of the clients, the console and a treasury's commands.

**How it showed.** Behind a round robin of two nodes with no health check, a lone client sent its payment to the cut-off one every time.

**Cause.** Both clients took turns of one look and one copy, and so kept step with the balancer.

**Fix.** What is lost is sent once for each look in a row that has missed it, up to three times, so consecutive copies reach different nodes. That holds for lists too. It costs up to three times the upload while a node keeps missing what was acknowledged.

**Test.** [`api/resend_keeps_step_with_a_balancer`](../../tests/regression/cases/api/resend_keeps_step_with_a_balancer.py).
