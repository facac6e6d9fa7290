# The Python SDK wrote to the nodes of another company

**Found by** an independent model that tested the clients.

**Symptom.** With `company = "carrier1"` and the nodes and token of port1, a private record and a registration committed at port1. The Go SDK and the command line were refused.

**Cause.** Only gRPC had a header for the expected company.

**Fix.** The SDK sends `nerova-company`, and the HTTP listener makes the same check. A node of 0.4.0 ignores it.

**Test.** `test_node_of_another_company_refuses_the_call`.
