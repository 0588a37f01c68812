# Old word of a backlog kept a good detour idle

**Found by** a sweep of the simulator, seed 7200010044 with `-crowded`.

**How it showed.** The ingress's link was overfull for 20 s. An edge ended that time on a path whose last link carried 5% of the channel. It had a good detour, but resumed 7 s after the first link had recovered.

**Cause.** No route is asked while another reports a backlog at a link that both cross. That report was up to 8 s old, as later ones waited at the slow last link.

**Fix.** Routes that are the same from a link on share one feed over it. So later word from either settles whether it has a backlog (`outdates` in `splice/backlog.go`).

**Test.** `TestPlaybackReturnsOverADetourAfterAnotherLinkWasOverfull` has lost its mark. With `-near`, 108 of 150 seeds failed, and none does now.

**Cost.** 0.1% more bytes between relays, in 1,500 crowded seeds.

**Tried.** Ignoring a report that is older than the budget and two groups left 14 of the 150.
