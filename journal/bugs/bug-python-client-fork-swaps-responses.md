# A forked Python client returned another process's response

**Found by:** an independent model that compared the product with public bug reports of other systems.

**Symptom:** After `os.fork`, `submit` could report `COMMITTED` for a write that was never stored, and `get_record` could return
another key.

**Cause:** Parent and children read from one inherited TLS connection.

**Fix:** The transport, the feed and the batcher compare the process id, and replace their connections, lock, stream and queues in
a child. `os.register_at_fork` was rejected, because a server that forks in C need not run its hooks. A response whose request id
or key differs from the request's also fails the attempt.

**Test:** `python/tests/test_fork.py`.
