# A standby's last state never comes if it leaves just after the lead dies

**Found by** the sweep with events, a line-up and takes, at seed 2250046.

**How it shows.** The lead's ingress loses power. The standby changes the state 0.07 s later, and exits 0.3 s after that. Viewers keep the value before, and are told `unavailable`.

**Cause.** A value that comes within the skew of the lead's last may be older, so it waits until its source is seen to run on. This source has gone by then.

**Open.** Serving it would let state go back when a standby that trails dies with its partner, and nothing tells the two apart. `TestAStandbysLastStateComesThoughItLeavesJustAfterTheLeadDies` in `internal/check/sim` is marked as expected to fail.
