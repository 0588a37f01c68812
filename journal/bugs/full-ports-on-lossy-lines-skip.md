# Viewers of a small site with full ports and lossy lines skip

**Found by** [rehearsing real bitrates](../full-ports.md): three relays, whose ports are 70% full without one of them.

| Fault | Groups skipped and viewers frozen: real processes, 93 viewers | The world, 234 viewers |
|---|---|---|
| The hottest source stalls | 5, 2 | 0, 0 |
| Every active source is killed | 5, 4 | 2, 7 |
| A relay pauses | 19, 12 | 27, 30 |

[Real machines](../full-ports.md#on-11-real-machines-before-one-queue) showed much the same.

**Cause.** Only partly traced. The pause came 52 s after another relay's restart, and the paused relay still had 42% to 47% of the viewers. The fuller survivor made all the refusals, 78 and 93, while the restarted relay had room.
With real processes, all who were harmed by the sources' faults were on TCP.

**Open.** `TestAPauseInASiteOfThreeFillsTheOtherPorts` in `internal/check/world` marks the harm of a pause.

**Tried and failed.** The survivors rate their ports at 79 to 85 Mbit/s, where they carry 95, and the movers then fill nine tenths of that. These are that test's viewers, of 48, in each seed:

| Change | Seeds | Froze | Skipped |
|---|---|---|---|
| None | 6 | 2 to 9 | 1 to 3 |
| The pace never falls below `egress` | 6 | 4 to 7 | 1 to 5 |
| The pace starts 8% lower | 3 | 1 to 4 | 1 or 2 |
| Ports ten times as fast, as a control | 3 | 0 | 0 |

Viewers of 5 Mbit/s on mixed lines fare alike (`TestNobodyFreezesAtABusySite`). In three seeds 7 to 12 of 48 froze without `egress`, 1 to 3 with it, and none on a port of 10 Gbit/s. So even a perfect estimate of the port would not cure it.

Two changes were tried on that test's three seeds, and neither was kept:

| Change | Froze | Skipped |
|---|---|---|
| None | 12, 6, 5 | 1, 0, 2 |
| Holds leave no slack, which delays every viewer by up to 250 ms more | 9, 4, 1 | 2, 1, 0 |
| The pace is at least twice what the viewers need, whatever rate was found | 12, 7, 9 | 3, 7, 1 |
