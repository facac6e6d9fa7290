# A hung archive delayed increments by up to a minute for each segment

**Found by** an independent model that tested [the copy of an archived segment for an increment](bug-increment-waits-for-the-archive.md).

**How it showed.** 900 increments needed 7 archived segments, and the store never answered. Two nodes served nothing for 342 s, although the third had every segment.

**Cause.** A node requested the copy only after its read had timed out, which takes 30 s. The retry could begin before the copy had arrived, and then took another 30 s.

**Fix.** The node requests the copy once the read has taken 3 s, and cancels the read when the copy arrives. One run of the same case then took 34 s.

**Cost.** A working archive that takes more than 3 s for such a read also causes a copy. The node still copies one segment at a time, and serves nothing meanwhile.

**Test.** `TestCopiedSegmentEndsTheReadOfAHungArchive`.
