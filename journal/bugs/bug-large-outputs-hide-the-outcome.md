# Large outputs hid a request's outcome

**Found by** an independent model that read the core.

**Symptom and cause.** The outputs of a request's custom calls could exceed the 64 MiB of a gRPC response. The request had
committed, but its answer and every `GetRequest` failed. A stream also sized its frames without the outputs, so many small
requests could exceed that limit together.

**Fix.** The last outputs of such a response are replaced by the action `output_omitted`; their entries hold them. A frame
now counts outputs and reasons. We rejected a limit on each output, which would have changed outcomes.

**Test.** `server.TestResponseOmitsOnlyTheOutputsThatDoNotFit`.
