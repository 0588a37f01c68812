# A subtitle that the feed keeps sending vanishes

**Found by** an independent test of the clients.

**How it showed.** Publish MPEG-TS whose teletext page is sent each second with the same text, its header and row in one packet. Fetch the newest segment of `video.eng.subtitles.m3u8`. It has the text at 6 s, and no cue at 28 s.
If the text changes each time, it stays.

**Cause.** `pages.Data` in `internal/clients/transmux/subtitles.go` passes on only a change of text. `subtitles.add` in `internal/clients/grouping` ends a subtitle after `longestShown`, 15 s, as one that the feed forgot to clear.

**Fix.** A page whose rows come again is passed on again, at most every 5 s.

**Test.** `TestASubtitleThatIsSentAgainIsRenewed` in `internal/clients/transmux`.

**Cost.** Such a subtitle is several cues of WebVTT, one after another.
