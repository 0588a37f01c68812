# An old cue that is fetched for one viewer makes another `unavailable`

**Found by** [the check from outside](../independent-check.md#the-repeat-with-one-penalty), once, in seed 97009.

**How it showed.** A viewer with a budget of 8 s joined, and the edge issued an old cue under a new number. A stock viewer with the usual budget then got `unavailable` for that track (P4), though it had lost no cue.

**Cause.** An edge that began to serve the track after a cue had gone stale fetches it when a longer budget reaches it. That is right, since the joiner gets that cue's pictures. But every other viewer took it as a sign that groups come too late. On a track that flows, the next group clears that, and cues have no next for minutes.

The record was lost, so this is the cause of a small case with the same signs. Six other histories gave no second issue of a cue: a source's death, reconnection, move or finish, the finish of both, and no fault.

**Fix.** A stale event counts against a subscription only if it was made after the viewer's last one, and after it subscribed (`noteUnfit` in `cursor/signal.go`).

**Test.** `TestAnOldCueThatComesForALongerBudgetBringsOthersNoSignal` in `internal/session/fanout`.

**Cost.** If events come late for good, but within another viewer's budget, a joiner's signal waits for the first that was made after it subscribed.
