# Sound stops for 20 s after its source restarts its count

**Found by** the check of the promises from outside, once, on an overloaded machine (`restarts-from-zero-twice`). A developer found the cause in the code.

**How it showed.** A declared source with a group for each frame of sound restarted from 0, within a minute of its last start. Viewers got `renumbered`, and then nothing for 20 s. Its ingress called it stalled.

**Cause.** An ingress carries a timetable over to a new publisher, unless it sees the count begin again. It looked for group 0 or 1. With groups of 40 ms, a publisher that takes 80 ms to connect is past those, so its groups were dated as 13 s late.

**Fix.** A count is young for its first 2 s, whatever the length of its groups (`timetable.Young`).

**Test.** `TestACountThatRestartsIsLiveThoughItsFirstGroupsAreNotSeen`. With the sound's count made to start at 6, the scenario failed exactly as it had once, and passes with the fix.

**Cost.** A publisher that resends the first 2 s of its count is dated by its own word, as it already was with groups of 2 s.

**Tried.** Six plain reruns showed nothing: on an idle loopback a publisher connects within a frame.
