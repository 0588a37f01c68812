# Upgrading an ingress breaks a channel that is numbered in milliseconds

**Found by** a tester who read the fix for [numbers that rise by more than one](numbers-that-rise-by-more-than-one.md). It was in no release.

**How it showed.** Ten single frames a second, numbered in milliseconds, played on the last release until a failover. With a new ingress and an old edge, a viewer got `renumbered` 27 times in 45 s.

**Cause.** The old edge got a group's period with no stride, and took each number for that long.

**Fix.** A peer before protocol version 4 gets the time of one number as the period. A new edge that has both kinds of report restores the stride (`restoreStride`); without that, it skipped
37 frames when it went from one path to the other. With real processes, an old edge then played strides from 2 to 100,000 through a failover, and held off a standby that was 6 s late.

**Test.** `TestAStrideSurvivesRelaysThatDoNotPassItOn`.

**Cost.** A period is sent in microseconds, so an old relay has none for numbers in nanoseconds.

**Tried.** Calling such a track unsteady, with or without a period: a failover still gave `renumbered`.
