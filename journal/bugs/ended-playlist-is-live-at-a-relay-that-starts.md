# A relay that starts serves an ended playlist's URL as live (open)

**Found by** [an independent check](../independent-check.md).

**How it shows.** A channel ends and returns. A relay that saw the end keeps `EXT-X-ENDLIST` on the old URL for 40 s after its last request. One that starts later lists the new programme there.

**Why it can't know.** It has a URL that names run 1, and groups of run 2 with higher numbers. It has just the same if run 1 crashed and never ended, and that player must go on: `TestARelayThatMissedAnEventListsWhatOneThatSawItDoes` has that case.
A lone relay that has restarted has nobody to ask, and run 2's publisher never knew of the end.

A player that has seen the end does not ask again. One that missed it goes on into the next programme.

**Tried.** Ending every playlist whose run the relay has not seen. That passes this test, and fails four others with a false end: after a publisher's restart, for one, and for a new player from a relay that missed the end.

The routes know when a channel finished, which is how a library's viewer learns of an end that it missed. But that is gone as soon as a source is back. To keep it would take a new field in every route, and a mesh that had all restarted would still lack it.

**Not built.** The next publisher could learn of the end from its relay, and repeat that in its groups. But a URL from an unknown run may also be from that programme's other source, so a bare "there was an end" would give false ends beside any publisher that does not say it. Only the ids of the runs that ended are proof. They would have to go through the health record, the timeline and a new box, and the relay would still have to make up the ended playlist's last segments.

**Test.** `TestAPlaylistThatHasEndedStaysSoAtARelayThatStarts` is marked as expected to fail.
