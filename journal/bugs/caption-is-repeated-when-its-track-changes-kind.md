# A caption comes twice, and the next is lost, when its track changes kind

**How it showed.** `bench/capacity` breached P1 in five runs of six. As a killed source returned, viewers got the standby's caption 13 again as number 14, and never got 14. The judge was right.

**Cause.** Those captions have a period. Until a returning source has answered, its ingress guesses that the track is one of events, and edges believed that over a standby that kept its pace. So the track changed kind, up to four times in 0.1 s.
The ledger of events does not see what is delivered meanwhile, and made up for that only with copies that it first heard in the next step. One that it had heard before, or that came later, passed for new and took the next number. Back on its period, the track then held that number for delivered.

**Fix.** A guess no longer counts beside a live source that keeps a pace. The kind can still change, if the two sources declare the track differently. So every copy that is below the number reached, and was made by then, counts as given.

**Tests.** `TestACaptionComesOnceThoughItsTrackChangesKind` and `TestASourceThatHasNotAnsweredLeavesATracksKindAlone` in `internal/core`. Eighteen runs of `bench/capacity` then had no breach of P1.

**Going back to a period.** If events had taken numbers that the paced source had yet to reach, it lost that many captions once the track was its own again: three in a test. A track other than pictures or sound now stays one of events while that source's numbers are behind. Both routes then go on carrying it. While the other source leads, its events still stand in for the captions of their time. Test: `TestACaptionIsNotLostWhenItsTrackGoesBackFromEventsToAPeriod`.
