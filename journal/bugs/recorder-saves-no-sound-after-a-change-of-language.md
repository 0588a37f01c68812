# A recorder saves no sound after a change of language

**Found by** an independent test of the recorder.

**How it showed.** After an English feed stopped and a German one began, it saved only pictures, and no metric moved. After a programme in two languages, it kept a healthy channel `off_air` for good.

**Cause.** It kept one subscription for every name that was ever listed, and a subscription keeps its first language.

**Fix.** `follower` subscribes anew when the catalog gives a name another label, or when a listed track has no groups while others have. It drops a track 5 s after the catalog does. `missing_tracks` and `missed_groups_total` show what is left.

**Tests.** `TestARecorderFollowsTheCatalogsLanguages`, `TestLossesShowInTheMetrics`, in `internal/clients/record`.

**Cost, and what is left.** It has a loop of its own in place of `play.Player`, which has no timers and hides signals.
