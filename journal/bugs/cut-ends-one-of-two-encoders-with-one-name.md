# A cut ends one of two encoders that share a name

**Found by** a tester who read the fix for a source that stays on a cut-off ingress.

**How it showed.** Two encoders had one `--source`. Each was at its own relay, and listed the other's. During a cut of 6 s one exited as replaced, so the channel had no standby afterwards. With the last release both ran on.

**Cause.** During a cut a publisher also publishes on the other side, and that copy took the name from the source that was there.

**Fix.** Such a copy connects with `yield=1`. The relay refuses it with `name in use` while a source of that name is sending, and the publisher asks again within a second.
So it takes over once that source dies or stalls, and a stalled process that it has replaced does not keep it out.
A copy that yields is never taken for the cause of a `replaced`, or the refused ones would make a publisher ignore its real replacement.

**Tests.** `TestACutEndsNeitherOfTwoPublishersWithOneName` in `client`; `TestASourceThatYieldsReplacesOnlyOneThatHasStopped` in `internal/core/ingress`.

**Cost.** A URL parameter and a code. Each of such a pair makes a handshake, and may log a line, about every second while the cut lasts.
One that stalls for a second during a cut is replaced, and exits. A failover to the partner's relay replaces the partner, as in the last release.
