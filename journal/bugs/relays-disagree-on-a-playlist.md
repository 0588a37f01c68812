# Relays disagree on one playlist

**Found by** an independent test of the clients.

**How it shows.** A player that changes relay meets gaps, a 404 or a false end.

- An edge that was paused for 9 s lists gaps for groups that its neighbour lists.
- Silence that one relay lists is 404 at a relay that had no players.
- After a source returns with another period, a relay that missed the change ends the playlist, or numbers it differently.

**Cause.** A playlist depends on what its relay saw. `keepPace` counts the relay's own pause, nothing is filled in before a track's first group, and a sequel exists only where the change was seen.

**Open.** No fix has been tried. Three tests in `internal/session/hls/agreement_test.go` are expected to fail.
