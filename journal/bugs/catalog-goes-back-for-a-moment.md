# A catalog goes back to an older version for a moment

**Found by** the check of the promises from outside.

**How it showed.** When the supplier was lost, viewers got the older catalog of a source that was paused or out of reach, for 0.1 to 2 s. So did a viewer who moved to an edge that was cut off.

**Cause.** A source that supplied no media ranked above none.

**Fix.** A source whose catalog came over a second before the one in force may have missed a change. Its catalog waits until it supplies media, or until the media is unavailable.
An edge that is cut off, or has no source, gives no state to a viewer who was already watching.

Holding it back only after the supplier had been seen to change its own was tried, and missed a change that came with a failover.

**Tests.** `TestStateDoesNotGoBackToAPausedSources` and `TestStateDoesNotGoBackToTheSourceThatWasLeft` in `internal/core`; `TestAMoverTakesNoStateFromARelayThatIsCutOff` and `TestAMoverTakesNoStateFromARelayThatHasNoSource` in `client`.

**Cost.** If a standby's catalog really is different, and older, it follows that standby's first group.

**Still open.** An edge where nobody watches the channel's media cannot tell a paused source from one whose catalog differs, and changes at once. Nor can an edge that first hears of both catalogs after the change.
Sources number their catalogs independently, so nothing orders them. `TestStateDoesNotGoBackWhereNoMediaIsWatched` is marked as expected to fail.
