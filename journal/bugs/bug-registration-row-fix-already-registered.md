# A corrected registration row was refused

Found by an independent model that tested the freight tasks. A fleet row with a corrected seal was `already_registered`.

**Cause.** The seal is part of an undated row's key.

**Fix.** The row corrects the registration that an import made. If the container has moved since, the list may show its present
seal, so that needs `--retry-rejected`.

**Test.** `TestCopyOfARowIsNoSecondMove`.
