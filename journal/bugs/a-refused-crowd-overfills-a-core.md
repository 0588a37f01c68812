# A crowd that is being refused makes a core admit a third too many

**Found by** an independent test of the limits.

**How it showed.** With the refused dialling again each second, one core let in 2,946 viewers in place of 1,787, and half of them skipped at the next failover.

**Cause.** Admission took 1 ms off the CPU time for each handshake. Where one costs less, the rest hid the viewers' load.

**Fix.** A reading in a rush is now a range, from a third of that cost to all of it. What is known of the cores stands unless the range rules it out, so a rush can't make them seem faster.

**Test.** `TestARushOfHandshakesDoesNotHideTheViewersLoad` in `core/room`.

**Cost.** A core fills more slowly in a rush. Of 140 a second who each asked once, it let in 1,135 to 1,520 where it had let in about 1,800, which at times was too many. Its limit afterwards is unchanged.

**Not tried.** Fitting the cost to short readings: by the size of the noise, that would need about 20 s of a rush.

**Not wholly gone.** On the final build, three runs on idle cores passed. One that shared its cores with another rig let in 2,099 viewers in place of 1,317. Nobody skipped. That was not traced.
