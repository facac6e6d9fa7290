# Groups were not combined if they listed their operations in another order

Found by an independent model that tested the clients. With `put,read_records` under `north/` and `read_records,put` under `south/`, a put of `south/1` got 403.

**Cause.** The lists of two scopes were compared in order.

**Fix.** They are compared as sets.

**Test.** `TestGroupsWithOneSetOfOperationsShareTheirPrefixes`.
