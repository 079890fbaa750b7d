# F1050: dead name server stops commands

**Found by** an independent, model-run test of the commands and accounts.

**How it showed.** The first of two name servers is down, so each look-up takes the resolver's usual 5 s.

The command gives up on the look-up after 4 s and does not try again, so it never reaches a node by name.
Other programs do. With --control both name servers answer.

**Cause,** from reading the code. Probably the first connection is not tried again once the look-up's patience has passed.

**Fix.** None has been tried yet.

**Test.** [`clients/dead_name_server_stops_commands`](../../known-bugs/cases/clients/dead_name_server_stops_commands.py), which is expected to fail.
