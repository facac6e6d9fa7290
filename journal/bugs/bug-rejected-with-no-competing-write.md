# "Rejected with no competing write" (no bug of the ledger)

**Found by** the load generator, in two aged runs of 603092d. Nobody had looked up the entries.

**Check.** We repeated the run on 4 x 3 nodes, with 1 million containers, 5 million records, 200,000 request ids and an 8 MiB
cache. The machine was busy, so the rate was 80,000 writes a second for 40 s. The generator also printed every rejected
creation, which its model excuses if another write of that key has started.

**Result.** It reported no violation, and read 4,297,447 entries back. Three creations were rejected. For each, the generator
had started at least one update of the same key meanwhile, and `record history` showed the version that the rejection named
as the record's first. The rejections were right: an update had overtaken the creation. The old runs' data is gone, so this
shows the same symptom with a harmless cause, and not that those 13 had it.

**Second check, with 603092d itself.** We built that commit, and ran its nodes and its generator: 4 x 1 nodes, 100,000 containers, 500,000 records,
and 200,000 writes a second for 10 s. It reported five such violations. In the exported ledgers, each key's first entry was a put without a condition,
which is an update. Its one creation followed 5 to 830 entries later, and was rejected with that update's version. So no creation ran twice, all five
rejections were right, and that commit's generator does report this false alarm.
