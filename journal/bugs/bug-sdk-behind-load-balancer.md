# Behind a load balancer, clients stayed on a node without a leader

**Found by:** an independent model that tested the clients.

**Symptom:** Every write failed, although a new connection would have reached a healthy node.

**Cause:** Both clients looked only for other entries of the profile.

**Fix:** The Go SDK also dials its present address if that may be a balancer, and accepts a different, healthy node. The Python
client drops its connections when it leaves an address, except after an overload.

**Test:** `TestClientReconnectsThroughALoadBalancer`,
`test_refusal_closes_the_connection_so_that_a_load_balancer_picks_another_node`.
