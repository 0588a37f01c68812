# Players miss an end that comes after the feed has stopped

**Found by** real players, in a search for why hls.js once missed an end in parts. The encoder stopped first, and then its publisher was stopped.

**How it showed.** Shaka in parts gave error 1001 and never ended, if the end came after the last part. If a gap had been listed, neither hls.js nor Shaka ended, in parts or whole. Both stood at the last picture.

**Cause.** A hint had named the next group's first part, which then got 404. Those players can't end in a gap, and one was listed even when encoder and publisher were stopped together: a relay with no source lists gaps at once, and the end comes 0.4 s after the source has left.

**Fix.** That part is empty, as one that became a gap is, and a clean finish hastens no gap. Both players then ended in each of six runs, where a gap had stopped both in over half. See `TestAHintedPartThatAnEndCallsOffIsEmpty` and `TestNoGapIsListedBetweenAFinishAndTheEnd`, in `internal/session/hls`.

**Still open** if the publisher is stopped over 2 s after its feed, so that the gaps are true. These were tried on real processes.

| The ended playlist | hls.js | Shaka |
|---|---|---|
| Takes its last gaps back, which RFC 8216 section 6.2.1 forbids | Ended in 4 of 4 | 0 of 4 |
| Has a last segment with no sample | 0 of 2 | 0 of 2 |

Only real media after the gaps would move both on, and a relay has none but pictures that they have shown. `TestAPlaylistThatEndsInAnOutageHasALastSegmentToPlay` is marked as expected to fail. A page can still read the end from the playlist.

**Also tried.** I guessed that hls.js's rare miss came from a page that stood still past the end. But it ended after each of seven such stalls of 2.5 to 4 s, so giving the end only to a player that had had every part was not kept.
