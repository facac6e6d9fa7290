# A previous holder's long custody hid a container

**Found by** an independent model that tested the connectors.

**Symptom.** After 101,000 movements by the giver, the receiver's filtered lists left the container out.

**Cause.** The summary read the previous custody to limit `held_since`, and that read was too long.

**Fix.** The summary then keeps the claimed start of its own custody.

**Tests.** `TestListsKeepAContainerAfterALongCustodyAndItsHoldAfterAnAnnulment`.
