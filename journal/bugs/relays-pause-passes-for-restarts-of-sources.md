# A relay's pause passes for a restart of every source

**Found by** an independent test of the operator's tools.

**How it showed.** Pause a relay for 3 s. Its events tell of the pause, and 3 s later say of each source at another relay that it "has gone" and "has connected". None did.

**Cause.** The fix for [missed restarts](events-miss-or-invent-changes.md) compares each source's time of connection. For a source at another relay, that is when this relay learnt of it, which it does again when its links return.

**Fix.** The time comes from the source's word, which its ingress wrote, and which outlasts a lost link.

**Test.** `TestALinkThatIsMadeAgainIsNoNewConnectionOfASource`, in `internal/core`.

**Cost.** None that is known.
