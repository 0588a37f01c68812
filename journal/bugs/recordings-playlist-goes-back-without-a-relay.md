# A recording's playlist goes back while no relay can be reached

**Found by** an independent test of the recorder.

**How it showed.** With `--keep`, 30 s after the recorder lost its relay, `EXT-X-MEDIA-SEQUENCE` fell by 14 in a playlist that reached back to the oldest group.

**Cause.** `horizon` followed the clock until that was 30 s past [the time that the recording bears out](recorder-with-a-fast-clock-removes-listed-groups.md), and then went back to that time.

**Fix.** It stops where it is.

**Test.** `TestAPlaylistGoesNoFurtherBackWhileTheChannelCannotBeWatched`, in `internal/clients/record`.

**Cost, and what is left.** A recorder with a fast clock lists 30 s less in an outage, and still removes nothing early. A playlist can still go back if its recorder restarts in an outage, or loses its relay again in one.

**Still open,** as a further independent test found. Once the programme has stopped, the first number goes back by 6 or 7 if the recorder restarts, or loses its relay again. `reckon` starts from the newest group's end, and `borneOut` drops the time since the last sweep. Both keep a wrong clock from removing groups, which was the worse bug. No fix was tried. `TestAPlaylistGoesNoFurtherBackAfterARestartOffTheAir` is marked as expected to fail.
