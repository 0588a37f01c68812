# Captions and cues stay at a relay that the video has left

**Found by** an independent recorded check, at seed 4401.

**How it shows.** A partition leaves the main source on a library viewer's side, and the standby on the other. The main source then stalls or pauses. The viewer's video moves across within a second, and skips nothing.
Its captions or cues stay behind for 7 to 8 s, with no signal. Those of the first 3 to 4 s are lost, and the rest come up to 4 s late. Both libraries do it, with or without a line-up, and so does dcde4000.
It showed in four runs of four. Nothing is lost if there is no partition, or if the source is killed.

**Cause.** A stalled source's event track still reports `Rests`, so `Splicer.runs` holds, and the relay says `move` only for the media. `bringChannel` does ask the video's new relay for the events.
But `seek` keeps the first leg that is proven and not doubted, which is the old one, and closes the new one.

**Fix.** When media leaves a failing relay, the channel's events there move with it, as state does. Both libraries do so.

**Test.** `TestEventsFollowPicturesThatLeaveAFailingRelay` in `internal/policy/move`, and its trace for TypeScript.

**Still open.** Events that are already at another relay than the video stay there, if only that side's source stalls. The video must have moved with no failure, or before the events were first served.
