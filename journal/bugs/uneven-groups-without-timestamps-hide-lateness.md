# Uneven groups without timestamps hide that their source is late (open)

**Found by** a tester who read the fixes for uneven groups, with random programmes and faults in virtual time.

**How it shows.** An undeclared lite-04 source falls behind while its groups get shorter, or vary. They are then served at the age of up to 7.3 s.
That happened in 77 of 2,500 random runs, all without timestamps, and in none whose groups kept their length. With real processes, a source that fell 4.1 s behind as its groups halved was served 5.1 s old.

**Cause.** Only a group's number shows such a source's lateness (`byNumber` in `guess/clock.go`). That allows each group the usual length, so every shorter one makes the source look less late than it is.

**Tests.** `TestALateSourceWithoutTimestampsWhoseGroupsGetShorterKeepsItsAge`, `TestASlowSourceWithoutTimestampsWhoseGroupsGetShorterKeepsItsAge` and `TestASourceThatIsLessThanAGroupLateKeepsItsAgeAtASceneCut`
in `internal/core` are marked as expected to fail.

**Tried, and undone.** A late source's group was allowed only the time that its frames last. Each form [darkened sources in commoner cases](source-that-makes-up-a-gap-goes-dark.md).

| The rule applied to | Runs with an old group | What it broke |
|---|---|---|
| Every group of a late source | 30 | A source stayed 0.5 s late after its backlog |
| Groups that came at the usual pace | 40 | Healthy sources with a late keyframe, and a standby that stayed 0.5 s behind |
| Short groups of a source that is a period late | 49 | A source with even groups stayed dark after slowing and catching up, in 4 of 18 real runs |

**Left to try.** The last form, only for a group that has ended. A backlog's groups overlap, so the rule probably counted one that was still arriving.
Without times of capture, a late source's scene cut and a source that catches up by dropping frames arrive alike, so some cost remains either way.
