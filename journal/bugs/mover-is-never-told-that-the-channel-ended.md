# A viewer whose relay dies as the channel ends is never told `ended`

**Found by** a tester of the core.

**How it showed.** The only source finished, and the viewer's relay crashed within 0.75 s. The next relay had no viewer of the channel, and said `unavailable` for good.

**Cause.** An edge learnt of a finish only from a feed's report, and a track that starts after the finish has no feed.

**Fix.** Routing knows who finished, and when. A track that is asked for within 4 s of the last source's leaving has ended, if none is lost (`justMissedTheEnd`).

**Test.** `TestAnEdgeThatIsAskedJustAfterTheEndSaysSo`. The tester's scenario now gives `ended`.

**Cost.** A newcomer in those 4 s is told `ended` too, as at a relay that had viewers, and not `unavailable`.

**Tried.** Nothing else. Saying it for the whole minute that routing remembers would end `hitless watch` for one who waits for the next programme.
