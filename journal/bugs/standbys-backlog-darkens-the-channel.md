# A standby without timestamps that begins with a backlog takes the channel off the air

**Found by** a tester of the core, in a drawn scenario on real processes. With 20 such channels it showed in three runs of four.

**How it showed.** A lite-04 standby stalled in its first group at a new ingress, and then sent seven groups at once. The main source was on time throughout, and viewers had nothing for 20 s or more.

**Cause.** The ingress took the backlog's pace, 360 ms, for the period, and so dated every later group ever earlier. Edges believe the shorter of two periods by arrival, since the other source may be running slow.

**Fix.** Groups that come side by side teach no period. A backlog that comes in order can't be told from short groups at the ingress, but an edge sees that the source was behind and has never been ahead. It is then misaligned until its dates are right (`outvote` in `splice/count.go`).

**Tests.** `TestABacklogOfGroupsSideBySideTeachesNoPeriod`, `TestAStandbyThatBeginsWithABacklogDisturbsNoSoundSource` and `TestAStandbysBacklogDisturbsNoSourceThatOnceWasLate` in `internal/core`.

**Cost.** Such a standby raises the `misaligned` alarm, and has no fresh groups to offer for up to a minute. A period in its URL avoids that.
