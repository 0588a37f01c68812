# MPEG-TS out plays sound seconds out of step when the feed multiplexes it over 2 s from its picture

**Found by** an independent test of the clients.

**How it showed.** With no fault and true timestamps, six of eight outputs were out of step by 2 to 3 s, for good.

**Cause.** Each group looked for a shift within 2 s of the one that its own age asked for. Tracks that came further apart than that took one each.

**Fix.** Each track measures how far it comes ahead of the last one, and adds that to what it asks for (`tsout/apart.go`). All then ask for the same shift, so a wrong start mends itself too.
The measure stands for 16 s after a step in the channel's times, since the tracks come to it one by one. The cap of 1.5 s on the opening delay is gone.

**A regression.** An independent test then failed over to an encoder that sent its tracks another distance apart. That passed for a step, so the old measure stood, and the output was out of step for 18 s.
Now a track takes any shift that another has begun, from that group's number on, and keeps its own if it only comes sooner by as much as the tracks have been apart.
That still failed where one track stepped forward and the other came too late to follow, so the later one's shift then becomes the newest again. Seven of nine pairs of distances were then never out of step, and two for 2 and 4 s.

**Tests.** `TestTracksThatAFeedSendsSecondsApartPlayInStep`: from 5.3 s ahead to 4 s behind, with steps in the times, and outputs that start within one. `TestTracksStayInStepAtASourceThatSendsThemOtherwiseApart` has the change of distance.

**Cost.** The whole distance, less 0.35 s for sound, is added to the delay.
An output that is waiting when such a feed begins starts on the first track, and pauses once when the other comes. One that starts while only some tracks have come to a step of 2 to 8 s takes that for distance, and is out of step for up to 20 s.
If the distance grows by over 2 s, what the earlier track had queued is out of step, for about that distance. If it shrinks, the delay stays.

**Not chosen.** A wider range than 2 s would take a real step forward for lateness, and keep it as delay. Group numbers alone would tie the tracks only for our own publishers.

**Left.** Tracks more than 8 s apart pass for two clocks, and play by their arrival.
