# A recording's gap is filled after it was listed

**Found by** the recorder's random stories.

**How it showed.** A paused recorder saved the only copy of a group over 12 s late, and a playlist's gap became a segment, which RFC 8216 section 6.2.1 forbids.

**Cause.** A playlist listed whatever the store had.

**Fix.** A writer marks a group `_late` if it came 9 s or more after a later one was saved. An index's links name the newest late group that it saw, and their playlists leave out any later. So a player's gap stays, and a new player gets the group. Dropping the group was rejected, since it can't be had again. Judging lateness by the store's dates alone would hide a write that had only been retried.

**Tests.** `TestAListedGapStaysAndANewPlayerGetsItsGroup`, in `internal/clients/record`.

**Cost, and what is left.** A player that is already playing lacks the group until it loads the index again. The release before does not list a `_late` file. A gap is still filled from the backlog of a recorder other than the one that listed it, and a browser's silence by sound that is 4 to 11 s late.
