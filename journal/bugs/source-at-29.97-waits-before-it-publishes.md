# A source at 29.97 frames a second waits before it publishes

Fixed where the source's relay can see the whole mesh, or a partner. It was the cost of [making two receivers agree](receivers-of-a-29.97-feed-number-it-differently.md), and never was in a release.

**Found by** a tester who read that fix.

**How it showed.** A lone receiver ran the UDP recipe on a feed whose times began at 101.956 s. Its viewer was told `unavailable`, and got a first group 33 s after the feed began. The longest wait was 42 s.
At 29.97 it was one start in 60 with a keyframe every 2 s, and one in 15 with four times as many. With `--group 500ms` it was every start of ffmpeg's MPEG-TS with B-frames, whose times begin just before 1.5 s.

**Cause.** A first keyframe that is less than a frame before the point at which the numbers change may belong to a feed with either numbering. Only later keyframes told.

**Fix.** Such a source has the missing fact from elsewhere (`wander.go` in `internal/clients/grouping`):

| It knows that | It |
|---|---|
| The keyframe is the first of ffmpeg's MPEG-TS, which is decoded at 1.4 s | Takes the higher numbers. No forced keyframe is earlier on the clock than a feed's first, so later ones will reach them. |
| A partner is on the air | Takes its numbers. Health records have one group's number and timestamp, and the relay passes those on in the notice `partner`, which needs no token to watch. |
| No other source is making video, and no relay is missing | Starts with the lower numbers, and raises them at the first keyframe that passes the point. Any other receiver does so at the same keyframe. If another is connected, it first [waits 1.5 s for word of it](receivers-that-start-a-moment-apart-repeat-a-group.md). |

**Tests.** `partner_test.go` in `internal/clients/grouping`, and `numbers_test.go` in `test/e2e`.

**Cost.** About half of the lone sources that start so leave out one number within 42 s, and lose no picture. HLS has a gap of 1 ms. With `--group 500ms` the next group came 0.7 s late, since the edge waits for the missing one.
Where a group holds several keyframes, one group is short instead.

**What failed.** Leaving the number out at once lost the group before it. Relays tell a group's age by the numbers that follow, so it was stale as soon as the next began. That one is now held back for 0.5 s (`leap.go`), and still ends on time.
Keeping the lower numbers for as long as the source is alone would leave none out. But a partner that starts beyond a cut has only the timestamps, and would differ for as long as the cut lasts.

**Still open, and no rule can close it.** A source still waits if it knows of no partner while its relay misses another, or is of an older release. A partner may be beyond the cut, and may have either numbering:
the two feeds have [the very same keyframes for a while](receivers-of-a-29.97-feed-number-it-differently.md), and the relay hears the same silence. So it must wait, or risk giving one number to two pictures. It stops waiting as soon as the relay can say.
`TestKeyframesJustBeforeABoundaryArePublishedAtOnce` is that case, and is marked as expected to fail. The log, and the error for an input that ends meanwhile, give two cures: the exact `--group`, or times that are 0.1 s later on both sources.

For the same reason a source can start one lower than a partner that is [connected to no relay just then](receivers-that-start-a-moment-apart-repeat-a-group.md).

**Closed since.** The waits are gone, and the test has lost its mark. A source starts at once, and [the higher numbers win](../numbering.md).
