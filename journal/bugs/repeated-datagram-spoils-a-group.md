# A UDP datagram that comes twice spoils a group

**Found by** a tester of the libraries.

**How it showed.** One datagram in every 4 s reached the main receiver twice, and nothing was lost. Where it held a whole picture, viewers got a group of 51, of which up to 39 decoded wrongly, though the standby had the group whole.

**Cause.** `hitless mend` dropped only a repeat of the very last packet. It took a repeated datagram for a splice, and ffmpeg dated the repeated picture one tick after the last.

**Fix.** `hitless mend` leaves out pictures and sound that equal one of their PID's last 1,024 packets (`repeats.go` in `internal/format/mpegts`), so a lone source loses nothing either.
Packets of a still picture or of filler can be alike by chance. So a run of repeats begins only at a picture's timestamp, or where the counter jumps to a packet that is not filler [nor part of a still picture](loss-in-a-still-picture-passes-for-a-repeat.md).

**Tests.** `TestPacketsThatComeTwiceAreLeftOut` and `TestALossThatEndsInFillerIsNotTakenForARepeat`. The tester's feeds, with and without B-frames, now give no wrong group and no failover.

**Cost.** A hash of each packet. A repeat that goes back by a multiple of 16 packets shows only at its first picture's start, and its group is then treated as one that lost packets.
