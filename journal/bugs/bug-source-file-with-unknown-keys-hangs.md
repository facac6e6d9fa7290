# A source file with many unknown keys got no answer

Found by an independent model that tested bad input. 256 KiB with 21,000 unknown tables kept a processor for minutes.

**Cause.** go-toml's decoder splits the whole document into lines for each unknown key. It also compares all pairs of keys, which took 5.6 s for 37,000
known ones, and cannot be cancelled.

**Fix.** `ParseFlatTOML` fills a source from the expressions of the library's parser, finds repeated keys in maps, and checks its context after each
expression. The call reserves the parser's memory. The first fix only searched for an unknown key before decoding. Decoding in parts was rejected,
because one inline table can hold all keys.

**Tests.** `TestSourceFileAllocatesInProportionToItsSize`, `TestParsingOfASourceStopsWithItsContext`, `TestFlatTOMLReadsEachDocumentThatTheLibraryReads`.
