# A receiver that restarts renumbers the healthy source

**Found by** an independent test of ingest, and an independent, recorded check of a secured mesh.

**How it showed.** The standby restarted after a jump of 19 hours, or just at a jump, or beyond a partition. It came up a wrap ahead, or without the offset, or on Unix time. The main source followed it, and viewers got `renumbered`, skipped a group and got a cue twice.

**Cause.** The higher offset always won, whoever was on the air. The count of wraps could not be negative. The first word of a relay that was cut off was final.

**Fix.** Each source states a rank, and the junior gives way, upwards or downwards. See [the design](../who-gives-way-in-a-pair.md).

**Test.** `TestAReceiverThatRestartsAfterALongJumpTakesItsPartnersNumbers`, `TestAReceiverThatStartsAtAStepLeavesItsPartnerAlone` and `TestAStandbyThatRestartsBeyondACutGivesWay` in `test/feeds`.

**Cost.** 28 bytes in each group. A junior that must go down by over 0.5 s connects again, and is no standby for a group or two.
