# A link that was slow loses a cue, and brings its pictures

**Found by** the sweep with events, in 2 of 600 seeds.

**How it showed.** A link all but stopped for 8 s. When it recovered, the latest group of pictures came in time, and its cue never did.

**Cause.** A link refuses a feed's new groups while its old ones wait. An edge asks again for pictures, and state is offered again, but events had neither.

**Fix.** Fresh events are offered again, as state is, if they are no more than 64 KiB in all.

**Test.** `TestEventsThatASlowLinkRefusedComeWithTheirPictures` in `check/sim`.

**Cost.** Up to a budget of events crosses such a link twice.
