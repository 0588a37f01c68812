# A region with HLS players collapses

**How it showed.** `scenarios/scale/region-hls.yaml` has 12 edges, each with 8,300 HLS players and 16,700 other viewers. In [run AW](../region.md#runs) all 300,000 were seated, with hardly any harm until 54 s.
Harm then grew with no fault, and after an edge's crash at 82 s about 100,000 played for the rest of the run. The same machines had just carried `region.yaml` with 156 frozen.

**What two edges on quiet hosts show.**

| From | |
|---|---|
| 54 s | Their library viewers rose from 18,000 to 25,000, as the edges on slow hosts handed theirs over. Their players stayed. |
| 62 s | Their open files rose from 15,000 to the limit, within 10 to 35 s. A player with the presets gives up a request after 1.5 s, and dials again. |
| 80 s | One resent 11,000 to 14,000 TCP segments a second, where it had resent none, and later held up to 25,000 closed connections that it could not finish. Its pace stayed at 860 to 950 Mbit/s. |
| 120 s | It had half its room free, and hardly refused anybody. Viewers on QUIC got no more groups, and theirs were two thirds of all skips. |

**The likely cause, not shown.** The machines' tunnel carries only so many packets. Players' requests and handshakes are small packets, which admission doesn't count, and each request that times out brings another handshake. So lateness alone starts handshakes, which the libraries' rules forbid. The losses were beyond the relay's device, and its brake hardly acted.

**Since then** it has been traced and fixed on a site: see [the valve](../valve.md), [seats](../hls-seats.md) and [players' return](hls-players-return-late-after-a-pause.md). The region has not been run again.
