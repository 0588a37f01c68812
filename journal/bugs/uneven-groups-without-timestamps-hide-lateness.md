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

Two more forms were tried on 2,000 other random runs, which also had jitter, still pictures and late keyframes. Without either, 56 runs had an old group.

| The last form, but only | Runs with an old group | Runs that lost fresh groups |
|---|---|---|
| For a group that has ended | 46 | 54 |
| That, without timestamps, and unless the group's own late start explains it | 46 | 41 |

Sources that had caught up lost up to 16 groups, and the second form fails `TestASourceThatCatchesUpByDroppingFramesIsOnTimeAgain`. Neither was kept.

**What no relay can tell.** A source of 50 frames every 2 s is 3 s late, and then sends three groups of 25 frames, a second each. In one history its groups were shorter, and it is still 3 s late.
In the other it dropped every second frame, and has caught up. Numbers, counts and arrivals are the same from then on. The first needs its groups dropped, and the second needs them served.
They are served, since the rules that drop them mended under a fifth of the runs. A source that sends times of capture, or declares its timing, has neither problem.

**Since each track has [one clock](../one-clock.md).** With media time, what is marked above passes in `TestWithMediaTime`. It stays open only for a track with no clock, which a secured mesh refuses.
