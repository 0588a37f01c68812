# Uneven groups without timestamps hide that their source is late (open)

**Found by** a tester who read the fixes for uneven groups, with random programmes and faults in virtual time. It has not been run on real processes.

**How it shows.** An undeclared lite-04 source falls behind while its groups get shorter, or vary. They are then served at the age of up to 7.3 s.
That happened in 72 of 2,500 random runs, all without timestamps, and in none whose groups kept their length.

**Cause,** from reading. Only a group's number shows such a source's lateness (`byNumber` in `guess/clock.go`). That allows each group the usual length, so every shorter one makes the source look less late than it is.
A track that has turned uneven is not dated by its numbers at all.

**Test.** `TestALateSourceWithoutTimestampsWhoseGroupsGetShorterKeepsItsAge` in `internal/core` is marked as expected to fail.

**Tried.** Nothing. It was not reached. Counting frames in place of groups might do, but would take a lower frame rate for lateness.
