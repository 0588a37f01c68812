# A paused stock source's captions pass for fresh

**Found by** an independent recorded check, with a source on unmodified @moq/net.

**Open.**

**How it shows.** A lone stock source has media time, and a loop for each track. Its process is paused for 9 s, and each loop then sends its backlog. The stale video is dropped.
But viewers with a budget of 4 s get up to ten captions that are 4 to 9 s old, with a stated age of 0 to 2.4 s (P3). The captions have true timestamps. It showed in four runs of four, on 11 of 16 channels, with or without a period. dcde4000 does it too.
It does not show if the uplink is cut or the ingress is paused, since the backlog then keeps its order.

**Cause.** From reading the code: an event is as late as its source's media was at worst within 200 ms (`eventSpan` in `ingress/events.go`). A caption that comes later than that behind the video's backlog, or earlier before it, is taken as on time. Its own timestamp is not used.

**Tried.** Remembering the media's worst lateness for 1 s. That mended captions that follow the video's backlog by 0.5 s. But on real processes all four channels still had stale ones, of up to 9.1 s, so it was undone. Dating captions by their timestamps has not been tried.

**Test.** `TestCaptionsThatFollowTheVideosBacklogKeepTheirAge` in `internal/core` is marked as expected to fail.
