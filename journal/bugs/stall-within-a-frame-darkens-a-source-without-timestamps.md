# A lite-04 source stays dark after its uplink stalls within a frame

**Found by** a tester of the core, once in 35 runs. A tester of the fixes for undeclared sources found the cause. The last release has it too.

**How it showed.** A lone `@moq/net` source's uplink stalled for 8 s. It then caught up, but its ingress called it late, and viewers got nothing for 20 s. Each further cut or reconnect began that wait again.
A proxy that stalls within a frame's payload brings it about.

**Cause.** A frame without a timestamp is stamped when its size is read. The frame that a stall splits so reaches the core 8 s after its timestamp, and the next comes at once with one that is 8 s later.
That looked like a leap in a source's timestamps, and all later ones were moved back by it.

**Fix.** The relay's own timestamps are never taken to leap (`guess/timeline.go`).

**Test.** `TestAStallWithinAFrameLeavesASourceWithoutTimestampsLive`.

**Cost.** None.

**Tried.** Reruns at other phases, rates and loads. Small frames leave in one packet, so a stall seldom splits one.
