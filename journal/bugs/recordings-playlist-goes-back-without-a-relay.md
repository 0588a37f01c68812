# A recording's playlist goes back while no relay can be reached

**Found by** an independent test of the recorder.

**How it showed.** With `--keep`, 30 s after the recorder lost its relay, `EXT-X-MEDIA-SEQUENCE` fell by 14 in a playlist that reached back to the oldest group.

**Cause.** `horizon` followed the clock until that was 30 s past [the time that the recording bears out](recorder-with-a-fast-clock-removes-listed-groups.md), and then went back to that time.

**Fix.** It stops where it is.

**Test.** `TestAPlaylistGoesNoFurtherBackWhileTheChannelCannotBeWatched`, in `internal/clients/record`.

**Again, off the air.** A further test found that the first number still fell by 6 or 7 once the programme had stopped, if the recorder restarted or lost its relay again. The time that it had seen pass was only in its memory, and the part since the last sweep was dropped when it went blind. Now each sweep saves that time in the channel's `reckoning` before it uses it, and playlists go by the saved time alone. So partners agree too, and a fast recorder that dates a count alone no longer believes it after a restart. See `TestAPlaylistNeverGoesBackOffTheAir`.

**Cost, and what is left.** One read and one write a channel each 15 s. A recorder with a fast clock lists 30 s less in an outage, and still removes nothing early. A store that is full can't take the time, so a restart then can still go back.
