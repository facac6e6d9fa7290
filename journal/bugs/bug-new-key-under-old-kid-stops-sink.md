# A new key under the old key id stopped a sink

Found by an independent model that followed leads about custody. Its JWTs got 401 for up to a minute, on which a sink exits.

**Cause.** A key counted as known if its id was, so nothing caused a fetch.

**Fix.** Any signature that no present key verifies causes a fetch, at most one a second. The JWT is refused after that fetch.

**Cost.** A forged JWT gets `UNAVAILABLE` until then, as one with an unknown id did already.

**Test.** `TestNewKeyWithTheOldIDCausesAFetch`.
