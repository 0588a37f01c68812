# Telling viewers' lines from the port

**Problem.** A relay finds its port where sends fare worse the more was sent just before them. A viewer of several tracks fills its own line in the same way, so narrow lines passed for a port.
With `scenarios/lines/narrow-crowd.yaml`, whose port has no limit, relays found 4 to 114 Mbit/s. They refused movers, and paced the rest until they skipped.

All runs are in virtual time, without `egress`. The true ports had viewers of 3 Mbit/s: 30 on QUIC who came over 22 s to 60 Mbit/s, and 80 on both transports who came within 2 s to 150.

| A loss is evidence | 40 narrow lines | 120 narrow lines | 60 Mbit/s: seeds held, of 4 | 150 Mbit/s: groups skipped in 4 seeds |
|---|---|---|---|---|
| Always, as before | 11 of 12 seeds refused or skipped | Not run | 3 | 16 |
| Only on an idle connection | 0 of 8 | Not run | 0 of 2 | 41 in 2 seeds |
| The same, and QUIC's late answers count | 0 of 3 | 2 of 3 | 3 | 113 |
| From one probe of a connection at a time | 0 of 5 | Not run | 0 | 215 |
| From one in 150 ms | 0 of 3 | 2 of 3 | 1 | 82 |
| Always, with busy connections fitted apart | 5 of 5 | Not run | 2 | 15 |
| **Behind a queue, only while idle connections' first packets are late too** | 0 of 3 | 0 of 4 | 3 | 20 |

**Chosen:** the last (`admit/probe.go`). The others only throw evidence away, of which a small port has too little already. A queue at the port delays everybody's first packet, and a queue on a line nobody's.
A port that drops without queueing still shows on idle connections.

**Left.** If over a tenth of the lines answer late for their own reasons, losses count as before. The rule adds to the finder, and nothing in it could be removed.

**Test.** `TestNarrowLinesAreNotTakenForThePort`, in `internal/check/world`.
