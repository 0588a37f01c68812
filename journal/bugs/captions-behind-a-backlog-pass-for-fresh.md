# A paused stock source's captions pass for fresh

**Found by** an independent recorded check, with a source on unmodified @moq/net.

**How it shows.** A lone stock source has media time, and a loop for each track. Its process is paused for 9 s, and each loop then sends its backlog. The stale video is dropped.
But viewers with a budget of 4 s get up to ten captions that are 4 to 9 s old, with a stated age of 0 to 2.4 s (P3). The captions have true timestamps. It showed in four runs of four, on 11 of 16 channels, with or without a period. dcde4000 does it too.
It does not show if the uplink is cut or the ingress is paused, since the backlog then keeps its order.

**Cause.** From reading the code: an event is as late as its source's media was at worst within 200 ms (`eventSpan` in `ingress/events.go`). A caption that comes later than that behind the video's backlog, or earlier before it, is taken as on time. Its own timestamp is not used.

**Tried.** Remembering the media's worst lateness for 1 s. That mended captions that follow the video's backlog by 0.5 s. But on real processes all four channels still had stale ones, of up to 9.1 s, so it was undone.

**Fix.** Once a track's timestamps have been seen to keep time, an event that they put within a pause of its source's media is dated by them. That holds during the pause and for 8 s after it. The Go publisher already dated its own events so, and the two now share `timetable.Events`.

A draft believed a timestamp only if it showed no more lateness than the video's. A caption from the start of the pause that follows the video's backlog is later than that, and would have reset the clock for all the rest.

**On real processes.** One @moq/net process published eight channels, half with a period and half with only a catalog, and was paused for 9 s. Its captions resumed with the video, 0.6 s before it, or 0.6 or 2.5 s after it.

| Build | Captions over the budget of 4 s | The oldest |
|---|---|---|
| c47ae07b | 62, on all eight channels | 11.0 s |
| With the fix | 0 | 3.9 s |

Both builds dropped one fresh caption on the two channels whose video resumed later, since the video was still late when it came.

**Test.** `TestCaptionsThatFollowTheVideosBacklogKeepTheirAge` and `TestTimestampsThatStepBackOrTellNoTimeCostNoCaptionsAfterAPause` in `internal/core`.

**Cost.** Captions whose timestamps stand still during a pause, while the video's go on, are dropped for 8 s after it.
