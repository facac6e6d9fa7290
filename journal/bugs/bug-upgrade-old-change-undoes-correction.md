# An old change undid a correction after an upgrade

Found by an independent model that tested the import's fixes. A change that the last release had imported ran as a new one, and
restored its seal.

**Cause.** The parser now reads more fields, so the message differed from the stored report. That release also kept only the
latest report, so an older change seemed new.

**Fix.** The comparison with a single stored amendment ignores those fields. If a record lacks the original, a file with an
unknown older report cannot restore a former value without `--retry-rejected`.

**Test.** `TestReportsInAnyOrder`.
