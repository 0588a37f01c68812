# A track that a connected source finished once is `ended` for good

**Found by** a review of the core, before the fixes began.

**How it showed.** A stock source finished its video subscription, stayed connected, and would have served it again. New viewers were told `ended` until it reconnected.

**Cause.** The ingress asked again only after an unclean end, and the monitor held the feed for as long as the catalog listed the track.

**Fix.** It asks again after 5 s, and at doubling intervals up to a minute. The track stays `ended` until a new group comes. A refusal, or the last group served again, changes nothing.

**Test.** `TestAFinishedTrackIsAskedForAgain` in `internal/core`.

**Cost.** One request a minute for each finished track. A source that starts again with numbers that it has just used loses its first group or two.
