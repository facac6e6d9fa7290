# The access log named no key for `GetState`, and no company for an agreement

**Found by** an independent model that tested the clients. A read of a record through `GetState` was logged only as `records`.

**Cause.** A line has the first of a request's resource fields, which is the contract, and a custody operation's container, which an agreement lacks.

**Fix.** The resource is `CONTRACT?key=KEY`, escaped as in a URL, and the other company of an agreement.

**Test.** `TestAccessLogNamesTheKeyOfAStateRowAndTheCompanyOfAnAgreement`.
