# An HLS feed that ffmpeg reads without `-re` is `unavailable`

**Found by** a tester of `hitless publish`. The last release does the same.

**How it showed.** `ffmpeg -i live.m3u8`, with segments and groups of 2 s, played its opening burst and nothing more. A viewer with a budget of 8 s got every group, 4.3 to 4.8 s old. The manual asked for `-re` only for files.

**Cause.** ffmpeg gets a segment when it is over, and writes its last picture only once it has the next segment. So each group is whole two segments after it began.

**Open: impossible in `hitless publish`.** A group's first picture is 2 s old when it comes, as its neighbours' timestamps show, and its last comes 2 s later. To serve it within a budget of 4 s would take a false age, or a group without its last picture.
`TestAFeedOfSegmentsMeetsTheDefaultBudget` is marked as expected to fail.

**To avoid it,** give ffmpeg `-re` before `-i`, as the manual now says. The delay is then steady, and like an encoder's it is no part of a group's age. Ages were 2.5 s. `TestAPacedFeedOfSegmentsMeetsTheDefaultBudget` has that case.
