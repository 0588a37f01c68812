# A catalog makes a refused newcomer a mover

**Found by** a tester of the [room to move](crowded-relays-pause-breaks-the-three-seconds.md), who saw a relay admit a seventh more than its limit to a sudden crowd.

**How it showed.** In virtual time, a viewer that had a catalog and was refused the picture dialled the next relay as a mover. It could then take the room that is kept for a dead relay's viewers, and no room to move was asked for it.
Every browser comes that way, since a relay can refuse it only after the handshake.

**Cause.** Any group counted as playing, and a state track needs no seat.

**Fix.** In both libraries a state track's group no longer counts. That alone let a relay that was cut off give such a viewer an older catalog, which only movers were spared. So it says `purpose=rejoin`.

**Test.** `TestACatalogDoesNotMakeANewcomerAMover` in `internal/policy/move`, whose trace the browser library replays. `TestAMoverTakesNoStateFromARelayThatIsCutOff` in `client` guards the catalog.

**Cost.** A viewer of state tracks alone is a newcomer when it moves. A relay that does not know `rejoin` may give it an older catalog while that relay is cut off.
