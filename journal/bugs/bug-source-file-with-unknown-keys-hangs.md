# A source file with many unknown keys got no answer

Found by an independent model that tested bad input. 256 KiB with 21,000 unknown tables kept a processor for minutes.

**Cause.** go-toml splits the whole document into lines for each unknown key.

**Fix.** `ParseTOML` first looks for an unknown top-level key with the library's parser, and reports the first. A source has no nested struct, so no
other key can be unknown. The library's search for duplicate keys stays quadratic, within the 256 KiB. The call now reserves the parser's memory, which
also limits how many run at once.

**Test.** `TestSourceFileAllocatesInProportionToItsSize`.
