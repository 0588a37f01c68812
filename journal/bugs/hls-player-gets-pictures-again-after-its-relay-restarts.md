# An HLS player got pictures again after its relay restarted

**Found by** the recorded check, in most runs of unlocked encoders in which relays die.

**How it showed.** A relay played one of two unlocked encoders, died, and started again on the other. A player that had had segment N asked for N+1, which began up to 1.1 s before N had ended. The same came at a move to a relay that had not served the channel, when the source died with the player's relay.

**Cause.** An edge passes over a group that may repeat the last one that it delivered. A relay that has just started has no last one, and a request for a segment doesn't say whose the one before was.

**Fix.** The ingress of an unlocked source says in its health record when nobody has been sent its media for 20 s. A track that starts leaves out of its playlist the unlocked groups that began before its relay started, or before another source went, unless that other source was idle. A player that joins at this relay gets them, since its URL says so. So a calm pair loses nothing.

**Tried, by reasoning.**

| Option | Why not |
|---|---|
| Number the two so that N+1 never overlaps the other's N | Both directions together need equal phases. |
| Refuse each player's first segment | Only a session or a connection tells players apart, and a cache has neither. |
| Go by whether the relay starts on the cheapest source | That misses the usual case, in which it had not yet failed back. |
| Go by whether the source that it starts on was watched | Edges fail back at different times. |
| Always leave that past out | Every restart would then cost players of a calm pair a skip. |
| Drop that past for everybody | Built first. A new player then waited 8 s for three segments, which the recorded check found. |
| List gaps in its place | The past is all gaps at first, and Shaka stops among those. |

**Tests.** In `test/feeds`: `TestAnHLSPlayerWhoseRelayRestartsOnTheOtherEncoderGetsNoPictureTwice` and `TestAnHLSPlayerThatChangesRelayBetweenUnlockedEncodersGetsNoPictureTwice`. `TestAnHLSPlayerWhoseRelayRestartsSkipsNothingBesideAnIdleStandby` bounds the cost.

**Cost.** If both encoders have been watched in the last 20 s, a preview included, players of a relay that restarts skip what it missed and up to 2.5 s more, and its first playlist takes up to 4.5 s. An older ingress never says that a source is idle.

**What is left.** A player that moves between two relays which are on different encoders, with both alive, can still get up to 1.5 s twice, and so can one that asks for a segment from a playlist of the relay that died. `TestAnHLSPlayerThatMovesBetweenRelaysOnDifferentEncodersGetsNoPictureTwice` is marked.

## A library that moves

The recorded check then showed 0.2 s twice at a library, which moved relay just after both encoders had restarted. It compared the two groups by the relays' dates, and those go by the earliest source, so the last had seemed 0.46 s older than it was. That is still open.
Taking the last group for as young as its arrival allowed was built and undone. The next group's date can be too old by as much, so viewers skipped a whole group more, and `TestAViewerThatMovesToAnotherEncoderGetsNothingTwice` failed. The next group's arrival says nothing, since the move delays it.
