# A second track got no room at a failover on a narrow link

**Found by** sweeps of the simulator: seed 9100006294 with `-floor`, and 9100001300 with `-narrow`.

**How it showed.** A source stalled behind a link of 1.7 copies. The picture failed over in time, but the sound skipped a group and resumed late.

**Cause.** Both tracks' hedges were spare. The picture's won and became primary, and the sound's then got too little room to show that it should overtake.

**Fix.** A hedge becomes primary if its rival is long silent, and another track of the channel has just changed to its source (`siblingLeft` in `splice/primary.go`).

**Test.** The simulator's `second-track-fails-over-on-a-narrow-link`. With `-near`, 118 of 150 seeds failed, and none does now.

**Cost.** Those viewers freeze briefly, where they skipped. On 1.3 copies with a slowed link, 135 of 200 seeds still fail, where 161 did.
With sources that send batches of 1 s, over 240 times and widths, a pair fails 16 in place of 28, and three sources fail 33 in place of 25.

**Tried.** Going by silence alone [starved a route that had only a hiccup](../narrow-kinds.md#what-failed).
