# A backlog of sound passes for live at an ingress that has not seen its pace

**Found by** a tester of the core, in one of six runs of `TestPromises/ingress-restarts-in-a-stall`.

**How it showed.** A lite-04 source with a group for each frame of sound was stalled while its ingress restarted. It connected, sent one frame, and sent its backlog 6 s later. Viewers got sound that was 10.3 s old.

**Cause.** Such frames are dated by a debt, which needs 20 steps to learn their pace. Before that they were dated by their arrival. An edge that had watched the source before usually knew better, if it had seen it to be steady.

**Fix.** Single frames that come with the subscription, or after its first silence, wait for as long as more have come than real frames would fill. Each then counts as 60 ms older than the next (`guess/flood.go`).

**Test.** `TestABacklogOfSoundIsOldThoughItsPaceWasNeverSeen`.

**Cost.** Those first frames wait 40 ms, or after a backlog up to 0.2 s past its end. Of a backlog, only the last 65 or so fit a budget of 4 s, which with frames of 20 ms is 1.3 s.

**Limits.** A backlog of frames longer than 60 ms is dated too young, and so is one that takes over 2 ms a frame. That source is [late when it connects](../../docs/guarantees.md#known-breaches).
