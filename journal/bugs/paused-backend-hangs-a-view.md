# F1058: paused backend hangs a view

**Found by** an independent, model-run test of clients under faults.

**How it showed.** Behind a balancer, one paused node hangs a command for ten minutes, though the other answers all the time.

A view or a simulation has one try of 600 s, and gets no second beside it as other requests do. The client
only asks for the status meanwhile, which the balancer has from the sound node. Here node 1 is paused just as
a view goes to it, and the balancer gives every new connection to node 0. With --control it is paused at
another read.

**Cause.** A run gets no second try, and the other node answers the client's check for signs of life.

**Fix.** A run that has had no answer for a minute gets another try beside it, and a new one each minute. A further try that is turned away does not end the first. A shorter wait would make long simulations run twice.

**Test.** [`api/paused_backend_hangs_a_view`](../../tests/regression/cases/api/paused_backend_hangs_a_view.py).
