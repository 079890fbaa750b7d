# F551: work goes on after its client has left

**Found by** an independent, model-run test of a contract author's day.

**How it showed.** An author gave up on the simulation of an endless loop six times. The node ran all six to their limit, and the next small simulation waited 48 s, where a whole run takes 9.

**Cause.** The server answered clients that had closed only their sending side, as `nc` does. To a server that looks the same as a client that has left, so it never dropped a request.

**Fix.** A request is dropped half a second after its connection's reading side ends. That leaves time for every quick answer to a half-closed connection. What is still queued is never begun, a list of lookups gets no further turn, and a view or a simulation stops within 250 units. The small simulation then took 0.6 s.

**Cost.** A client that closes its sending side and then waits for a slow answer, such as a long simulation, now gets none. nginx and Go's server treat such a client the same way.

**Tests.** `tests/regression/run F551`, and `a_client_that_has_closed_its_sending_side_is_answered`.
