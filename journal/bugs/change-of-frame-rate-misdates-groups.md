# A change of frame rate misdates groups

**Found by** a tester of the core, with ffmpeg and `hitless publish`, and no fault.

**How it showed.** A screen went from 25 pictures a second to one keyframe in 2 s. Viewers lost 10 groups and were told `unavailable`, though every group came on time.
A standby of one picture in 2 s was dark for 20 s after main died. A slow standby that led by an allowed skew let slow readers have groups 4.3 s old.

**Cause.** A birth is when the first frame was due, which is a frame's time after the group's own time began. The edge took off the frame's time of the latest group.
But the birth came from the frame that came soonest, or from the earliest source, and either could be of another frame rate.

**Fix.** The ingress follows the start of each steady track's groups. A start is no later than a period after the last one, or a period before the group's end, and no earlier than a frame before the birth.
It reports the distance from there to the birth as the *cover*. The edge moves each source's births back by as much of that as exceeds 100 ms, before it compares or uses them.

Some sources, such as the synthetic one, send each frame as its time begins. One that ends its groups on their boundaries shows that by the wait before the end.
One that ends them at once would seem to lead by a frame. Its births stay as they are if only those are in step with a faster partner's.

**Tried.** Moving back all that exceeds 40 ms is more exact, but changes the timing of ordinary channels: `barely-too-late-for-a-failback` failed.

**Test.** Those in `internal/core/frame_rates_test.go`.

**Cost.** Up to 10 bytes in each report, in protocol version 4. Below 10 frames a second, ages can be up to 100 ms too high.

[A new ingress](still-screen-is-misdated-at-a-new-ingress.md) needed a fix of its own.

**Still open** [behind relays of version 3](frame-rates-are-misdated-behind-older-relays.md).
