# A viewer on QUIC whom its relay can't hear gets thin groups 3.5 s late

**Found by** [the recorded check](../recorded-check.md), once its proxies carried UDP. b1cbac16's relay does the same.

The line from a library viewer to its relay is cut, and the way back works. With one track of 60 kbit/s in groups of 250 ms, 3.6 s pass between two deliveries.
The viewer then plays that late for 2.5 s, skips one to three groups and moves. Its other relay had every group. That breaks P2.

| Track | Longest gap on QUIC | On TLS |
|---|---|---|
| 60 kbit/s, groups of 250 ms | 3.6 s | The period |
| 60 kbit/s, groups of 2 s | 2.9 s | The period |
| 3 Mbit/s, groups of 250 ms | 1.1 s | The period |
| 3 Mbit/s, groups of 2 s | 3.0 s | The period |

The TLS column proves little, since the proxy acknowledges for the viewer.

**Likely cause.** The relay holds a group's FIN until its frames are acknowledged, unless the backlog is small. Frames and signs of life still arrive, so the library
has no doubt until the congestion window is full. A thin track takes 6 s to fill it.

**Fix.** A library takes a group for whole [once it has every frame and the FIN is overdue](full-rate-viewers-freeze-at-a-move-on-a-lossy-line.md). It plays on until the window is full, and then leaves a silent relay as usual.

**Test.** `TestAViewerOfShortThinGroupsLeavesARelayThatCannotHearIt`, in `test/e2e`.
