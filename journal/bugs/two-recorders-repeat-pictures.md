# Two recorders of separate encoders repeat pictures

**Found by** an independent test of the operator's tools.

**How it showed.** Each recorder had one of two unlocked encoders. When the earlier one's recorder came back, the recording had 0.8 s twice.

**Cause.** Both encoders' groups have the same numbers and timestamps, and the first saved copy of each number was listed.

**Fix.** For groups that say that their encoder has its own clock, a recorder looks at the listed copy of the group before. If that is not its own, it leaves the number to its partner until that is 1 s overdue. It then takes over, and leaves out its first group if that came before the partner's was due.

**Tests.** `TestTwoRecordersOfSeparateEncodersRepeatNoPicture`, in `internal/clients/record`.

**Cost, and what is left.** One to four more listings a group on such channels, and a gap of one group when the later encoder's recorder dies. While both drain a backlog the store's dates say nothing, so copies can still mix. A source's name in each file's would have changed the stored format.
