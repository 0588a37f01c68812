# Hiccups of its links make an empty relay refuse every newcomer as "full"

**Found by** an independent test of upgrades and the core.

**How it showed.** An edge has `egress`, and a public neighbour in its site. All its links stall together for 0.45 s in every 1.5 s. Its one viewer skips nothing. Each newcomer waits 9 s, is told `overloaded: this relay is full`, and gets no group while the stalls go on (P2, P4). One stall alone holds newcomers for up to 2 s. Before the site's briefing was added, and on dcde4000, they start at once.

**Cause.** A link is quiet after 0.3 s. `keepReserve` (`relay/briefing.go`) then counts the relay as alone, and each time that it hears a peer again it begins another wait of 1.75 s. Nothing bounds a run of those, and a newcomer whose patience ends during one is refused, though there is room.

Pauses of 0.8 s in every 1.9 s did the same.

**Fix.** A relay is alone only once it has heard no peer for 0.75 s, as for a pause. Waits that follow one another end after 4 s in all, and none begins in the next 2 s.

**Test.** `TestHiccupsOfARelayKeepNoNewcomerOut`, in `internal/check/world`. On real processes, the tester's four newcomers now start at once.

**Cost.** A relay that has just had a shorter cut, or keeps having faults, admits newcomers by the reserve that it last knew.
