# A registration's correction shifted later transfers

**Found by** an independent model that tested custody.

**Symptom.** A former holder corrected its registration to yesterday, and `holder --at` forgot the later holders.

**Cause.** Only neighbours with an event time of their own limited a corrected time. Movements dated the others afterwards, within
those limits.

**Fix.** A movement dates its custody within the times that its neighbours had before a later correction, and the corrected times then
yield to it. Doing so at each correction would take quadratic time in a hostile history.

**Tests.** `TestCorrectedRegistrationShiftsNoUndatedTransfer`.
