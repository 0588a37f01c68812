# The player shows pictures twice between encoders that share no clock

**Found by** an independent test of the clients. The seeded tests then showed the same at a stall of the viewer's line, and with no bridge.

**How it showed.** With `encoders: separate`, 0.8 s came twice: at a change of rendition before a failback, and from the bridge at every failback.

**Cause.** Such encoders give one picture different timestamps, and the screen went by timestamps alone. The relay and the library compare births, but only among the whole groups of one watch.
A new rendition, a bridge and early frames are outside that.

**Fix.** A new rendition's first groups are compared with the last rendition's, by the library's own rule, and skipped whole. At low latency the screen and the speaker change between such encoders only to what was made
0.5 s after the last that they played, which is the skew that a pair may have (`encoders.ts`). Two ingests of one encoder also say that they have their own clocks, so runs that have sent the same bytes are excused.

**Tests.** `web/test/player-encoders.test.ts`. 33 of its 67 cases failed before.

**Cost.** Between such encoders a bridge begins with a still of 0.5 s or more, and so does a return from it to the other encoder. A stall of the viewer's own line can so be up to 0.5 s longer than with no bridge.
A change of rendition that is also a change of encoder skips a group.

**Not chosen.** Leaving out such a bridge altogether is simpler, but a failover is then still for up to 2.5 s, and early frames could still repeat. A margin of 100 ms, which a bridge needs anyway, would repeat pictures from a standby that is slower than that.
