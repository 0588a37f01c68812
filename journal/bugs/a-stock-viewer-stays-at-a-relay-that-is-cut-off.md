# A stock viewer stays at a relay that is cut off (open)

**Found by** [the runs at full size](../full-size.md).

**How it showed.** It gets `unavailable`, though a neighbour could serve it.

**Cause.** The relay can only ask it to go, or close its connection. The stock browser client logs a GOAWAY and stays.

**Fix.** None. A player that would reconnect elsewhere and one that would never reconnect send the same requests. Closing would help the first, and cost the second the return of its playback.

**Test.** `TestAStockViewerOutlastsItsRelaysBeingCutOff` in `internal/check/world` is expected to fail.
