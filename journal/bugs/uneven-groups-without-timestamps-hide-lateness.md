# Uneven groups without timestamps hide that their source is late (partly open)

**Found by** a tester who read the fixes for uneven groups, with random programmes and faults in virtual time.

**How it showed.** An undeclared lite-04 source fell behind while its groups got shorter, or varied. They were then served at the age of up to 7.3 s.
That happened in 77 of 2,500 random runs, all without timestamps, and in none whose groups kept their length.

**Cause.** Only a group's number shows such a source's lateness (`byNumber` in `guess/clock.go`). That allowed each group the usual length, so every shorter one made the source look less late than it was.

**Fix.** While a source is a period late by its numbers, a group that came at the usual pace is allowed only the time that its frames last. The numbers also go on counting though the groups are shorter.
With real processes, a source that fell 4.1 s behind as its groups halved was served 5.1 s old before, and held after.

**Test.** `TestALateSourceWithoutTimestampsWhoseGroupsGetShorterKeepsItsAge` in `internal/core`.

**Cost.** In about one random run in 100, a late source had up to three more of its groups dropped. One that really catches up with shorter groups [goes dark](source-that-makes-up-a-gap-goes-dark.md).

**Still open** in 49 of those runs, at up to 5.4 s. In most the source slows while its groups get shorter. In some a backlog has short groups in it, or the source is [less than a group late](source-that-makes-up-a-gap-goes-dark.md).
`TestASlowSourceWithoutTimestampsWhoseGroupsGetShorterKeepsItsAge` is marked as expected to fail.

**Tried.** Counting a backlog's groups by their frames too left 30 runs. But the errors added up, and a source stayed 0.5 s late after it had caught up (`TestUnevenSourceIsOnTimeAgainAfterItsBacklog`).
