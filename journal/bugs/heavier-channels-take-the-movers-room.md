# Changes to a heavier channel take the movers' room

**Found by** an independent test of crowds.

**How it showed.** 30 viewers of a radio channel changed to one of 1 Mbit/s, and filled their edge to the limit for movers. All five viewers of a neighbour that then died were refused.

**Cause.** Any session that had been admitted for 10 s asked as a mover. So did any library that had ever played, on each new connection.

**Fix.** Anything beyond what a viewer had is a newcomer's request (`admit/claim.go`). One who subscribes before it leaves only borrows the movers' room. The libraries dial as movers only for a track that has played, or within 5 s of their last group. A viewer who is refused may still dial again as a mover, so for 30 s after such a refusal a site treats movers who name no group to resume at as newcomers. A relay also keeps room for its fullest neighbour's viewers: see [Keeping admission true](../keeping-admission.md).

**Tests.** `TestMoreThanAViewerHadIsANewcomersRequest` in `internal/session/admit`, `TestAViewerWhoStoppedWatchingComesBackAsANewcomer` in `internal/policy/move`, and `TestAFullSiteHasRoomForTheViewersOfAnyOneEdge` in `internal/check/world`.

**Cost.** A full relay refuses a change to a heavier channel or rendition. Small sites admit fewer viewers.
