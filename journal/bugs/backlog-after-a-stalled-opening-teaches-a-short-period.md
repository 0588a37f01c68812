# A viewer with a budget of 3 s lost a group 8 s after a backlog

**Found by** `TestPromises/odd-ingress-restarts-in-a-stall` with `-faults -seed 81733`, in about one run in 15 on busy cores, and traced by a tester who logged the ingress's dates.

**How it showed.** A source whose timestamps tell no time was stalled while its ingress restarted, and then sent its backlog. Its fourth live group was dated 0.5 s too old, and dropped.

**Cause.** The ingress knew no pace yet. The group that was under way when the stall ended began late, behind the backlog, and ended on time, so it seemed to last 1.83 s and not 2.
That was learnt twice, as its own length and as the turn to the next, and two alike make a track steady. By their numbers, the next groups were then later and later.

**Fix.** A group that ends a silence, or follows others out of one, teaches no period while no pace is known (`paysOff` in `guess/early.go`).

**Test.** `TestLiveGroupsAreOnTimeAfterTheBacklogOfAStalledOpening` in `internal/core/ingress`.

**Cost.** Such a track is steady a group later. If the relay is held up for over 0.25 s in all while it reads the backlog, later dates can still err old by 0.4 s. That is open, and the test's last case is marked as expected to fail.

**Tried.** Passing over only the groups that follow others. The live group is often the first to be read, and the scenario failed as before.

**Since each track has [one clock](../one-clock.md).** With a period, what is marked above passes in `TestWithAPeriod`. It stays open only for a track with no clock, which a secured mesh refuses.
