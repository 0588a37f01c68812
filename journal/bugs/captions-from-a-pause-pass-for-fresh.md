# Captions from a pause pass for fresh, and can end a subscription

**Found by** an independent recorded check.

**How it showed.** A source of the Go library writes video and timestamped captions from separate goroutines. Pause it for 7 s. Viewers then get captions that are over 6 s old, with a fresh age (P3).
In a pair, pause the main source for 12 s, and stop the standby 2 s into that. When the main source wakes, library viewers with several relays get a false `renumbered` on the captions, which ends the subscription.

**Cause.** `Track.dateEvent` (client) goes by the lateness of the last media frame written. A caption that is written before the media's backlog gets the figure from before the pause, whatever its own timestamp says. So [the earlier fix](old-cues-pass-for-fresh.md) depends on the order of the writes. The viewer's `isNewEvent` probably then takes a fresh event with an old number for a new count.

**Fix.** While the media is silent, or has just been as late, an event is dated by its own timestamp, if the track's timestamps had kept time until then.

**Test.** `TestAnOldCaptionThatIsWrittenBeforeOrAfterTheMediasBacklogIsOld` in `client`.

**Cost.** Events whose timestamps keep no time still depend on the order of the writes.

**Tried.** Doing so only while the media was silent passed the unit test, but real sources also write captions after the media has caught up.
