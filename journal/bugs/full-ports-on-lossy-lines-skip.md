# Viewers of a small site with full ports and lossy lines skip

**Found by** [rehearsing real bitrates](../full-ports.md): three relays, whose ports are 70% full without one of them.

| Fault | Groups skipped and viewers frozen: real processes, 93 viewers | The world, 234 viewers |
|---|---|---|
| The hottest source stalls | 5, 2 | 0, 0 |
| Every active source is killed | 5, 4 | 2, 7 |
| A relay pauses | 19, 12 | 27, 30 |

[Real machines](../full-ports.md#on-11-real-machines) showed much the same.

**Cause.** Only partly traced. The pause came 52 s after another relay's restart, and the paused relay still had 42% to 47% of the viewers. The fuller survivor made all the refusals, 78 and 93, while the restarted relay had room.
With real processes, all who were harmed by the sources' faults were on TCP.

**Open.** `TestAPauseInASiteOfThreeFillsTheOtherPorts` in `internal/check/world` marks the harm of a pause.
