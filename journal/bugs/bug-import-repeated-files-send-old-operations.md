# Repeating the files after a restore sent operations that later files had undone

**Found by** an independent model that tested the clients, with seven scripts. A repetition in order proposed a declined reversal again, handed off a twice cancelled load and one that
was cancelled while it waited, recorded undated moves twice, and wrote a superseded time.

**Cause.** Each earlier rule compared one row with one entry. None asked whether the repetition had ended. In random histories with late and refused answers, it wrote an entry for 42 of 420 containers.

**Fix.** Every operation passes one check, and is held as `unordered` while the repetition is provably or possibly unfinished:

- The company's entries for the move, if the last is of the lost period, must each match one of its earlier facts, in order.
- A new move waits while the lost period has an imported move that no fact states.
- A message's transfer waits for `--apply` if it can have waited for another company's transfer or release of that period, since a cancellation during that wait leaves no trace.

The first two end by themselves as the files are repeated. None applies to a row whose event time follows the entry's commit, or whose issue time does by 26 hours; a tester showed that a smaller margin fails for a sender in another zone. Declined entries and proposals of the lost period are adopted too,
and a row that is held withdraws no open one.

**What failed.** Counting the facts with a value was not enough, because each change repeats its unchanged fields. Leaving out only the latest fact missed a late cancellation that releases it.

**Result.** In ten seeds, a repetition wrote an entry for 10 of 4,200 containers. Those that we read are [ambiguous](../limits-without-a-fix.md), or ended in a hold.

**Cost.** A new row that is older than an entry of the lost period can need `--apply`: if the lost files are not repeated, if that entry was a manual correction of its move, or by the third rule.

**Tests.** `TestRepeatedRandomFilesChangeNoMove`, and nine cases of `TestRepeatedFilesChangeNoEntryOfTheLostPeriod`.
