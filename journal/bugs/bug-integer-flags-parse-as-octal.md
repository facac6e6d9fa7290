# Integer flags with a leading zero were octal

**Found by:** an independent model that followed up known leads.

**Symptom:** `record increment --by 010` added 8.

**Cause:** pflag parses integers with base 0.

**Fix:** The root command wraps every integer flag, so later flags are covered too. Leading zeros are ignored; `0x` still selects
hexadecimal.

**Test:** `TestClientCommands`.
