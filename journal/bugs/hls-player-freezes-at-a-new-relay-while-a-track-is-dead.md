# While one track is dead, an HLS player that changes relay freezes

**Found by** an independent test of the clients.

**How it showed.** A rendition or the sound had stopped 10 s before the player's relay crashed. In the next 20 s hls.js showed 164 to 244 of 500 pictures.

**Cause.** The next relay got the dead track's last group in its backlog, and counted from then. It also asked for the other pictures only once that track was overdue.

**Fix.** A track that has just started goes by its last group's age. Its first request fetches the other pictures after 250 ms, and waits for stand-ins, which are listed after 1 s. Sound that has brought nothing at all gets 2 s. The players then showed all 500.

**Test.** `TestARelayThatStartsListsStandInsForADeadTrackAtOnce`.

**Cost.** If one track's backlog comes over 1 s behind another's, some of it is listed as stand-ins.
