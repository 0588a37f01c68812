# A recorder with a fast clock removes listed groups

**Found by** a review of the known bugs.

**How it showed.** A second recorder, an hour fast, started in an outage with `--keep 30m`, and removed every group. One whose token had expired stayed up and emptied its recording.

**Cause.** `sweep` trusted the machine's clock until a live group outvoted it, and in an outage none does.

**Fix.** Age counts from the newest saved group, and then by the monotonic clock, only while the recorder is connected and not refused. No sweep goes by a later time than the store's. A count that one clock alone has dated is believed once it is as long as `--keep`. On S3 and NFS the store's clock also decides between a publisher's and a recorder's at a new count.

**Tests.** `TestAWrongClockRemovesNothingEarly`, `TestKeepRemovesNothingWhileTheChannelCannotBeWatched`, `TestTheStoresClockDecidesBetweenAPublishersAndARecorders`, in `internal/clients/record`.

**Cost, and what is left.** Time in which no recorder watched is not counted until the next group. Stopping all removal while nothing is saved was rejected: a full store would never empty, and a channel that ended would outlive its retention.
