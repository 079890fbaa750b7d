# F1050: dead name server stops commands

**Found by** an independent, model-run test of the commands and accounts.

**How it showed.** The first of two name servers is down, so each look-up takes the resolver's usual 5 s.

The command gives up on the look-up after 4 s and does not try again, so it never reaches a node by name.
Other programs do. With --control both name servers answer.

**Cause.** A command's first request has a patience of 1 s, so it ended at the first failure, though the lookup went on and would have served a second try.

**Fix.** A lookup that is still under way is not taken for a wrong address, so the command goes on trying. With no name server at all, the error now takes up to 30 s.

**Test.** [`api/dead_name_server_stops_commands`](../../tests/regression/cases/api/dead_name_server_stops_commands.py).
