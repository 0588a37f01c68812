# An ordinary source named `slate` had a false bitrate in HLS

**Found by** an independent test of access. The index stated 691 kbit/s for 4 Mbit/s.

**Cause.** HLS leaves a slate's groups out of what it measures, and knew them by their source's name.

**Fix.** A group says whether it is a slate's. Refusing the name would have taken such sources off the air at an upgrade.

**Test.** `TestAnOrdinarySourceNamedSlateHasItsBitrateStated` in `internal/session/hls`.
