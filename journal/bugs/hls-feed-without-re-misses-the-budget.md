# An HLS feed that ffmpeg reads without `-re` is `unavailable` (open in part)

**Found by** a tester of `hitless publish`. The last release does the same.

**How it showed.** `ffmpeg -i live.m3u8`, with segments and groups of 2 s, played its opening burst and nothing more. A viewer with a budget of 8 s got every group, 4.3 to 4.8 s old. The manual asked for `-re` only for files.

**Cause.** ffmpeg gets a segment when it is over, and writes its last picture only once it has the next segment. So each group is whole two segments after it began.

**Open: impossible in `hitless publish`.** A group's first picture is 2 s old when it comes, as its neighbours' timestamps show, and its last comes 2 s later. To serve it within a budget of 4 s would take a false age, or a group without its last picture.
`TestAFeedOfSegmentsMeetsTheDefaultBudget` is marked as expected to fail.

**Fixed after 20 s.** Such a source keeps real-time pace, so P3 lets it become the live edge. It never did, since one frame of each group is on time, and that ended its run of lateness.
The ingress now pardons it once every group for 20 s has missed the default budget, by ending over 1 s later than its soonest frame implies (`clock/overhang.go`). It pardons the least of those delays, and takes that back at the first group with none.
With ffmpeg on real processes, a viewer got 150 pictures in 58 s before, and 950 now: it plays from 24 s after the start. `TestAFeedOfSegmentsIsServedOnceItIsLateForGood` in `internal/core` also has a stall, whose backlog stays old.

The cost is a second kind of pardon. The timetable's own can't serve, since it must end at any frame that is on time, or [a backlog would be replayed](backlog-of-a-forgiven-source-is-replayed.md).
The 20 s start again after a stall. Segments of several groups are not pardoned: all their groups but the last come whole, and their lateness is not steady.

**Tried for those, and undone.** Pardoning the worst lateness of a source that misses the budget at least every 10 s served 21 groups of 6 s segments in two minutes, where none came. But a source that stalls for 5 s in every 8 looks the same,
and had 7 groups served up to 5 s old. The backlog of a single stall was served too. Neither is late at a steady pace, so P3 forbids it.

**To avoid it,** give ffmpeg `-re` before `-i`, as the manual now says. The delay is then steady, and like an encoder's it is no part of a group's age. Ages were 2.5 s. `TestAPacedFeedOfSegmentsMeetsTheDefaultBudget` has that case.
