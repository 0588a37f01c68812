# MPEG-TS out sends a thin picture late beside dense sound

**Found by** an independent test of the clients, as a lead.

**How it showed.** With E-AC-3 at 1 Mbit/s or more, beside a much thinner picture, half of the pictures left after their decode time.

**Cause.** Sound goes first, and a large block then fills the multiplex for 15 ms. A picture may save up only 2.5 packets of its rate meanwhile, so it fell below the rate that was planned.

**Fix.** A picture may be sent faster than planned, by the sound's rate.

**Test.** `TestAThinPictureIsNotLateBesideDenseSound`.

**Left.** With E-AC-3 at 3 Mbit/s, two frames were still late in a run of 8 s, where 101 had been. That was not traced.
