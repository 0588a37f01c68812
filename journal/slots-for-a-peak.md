# Slots for a peak

The slots are gone: see [one-queue](one-queue.md).

**The problem.** An independent test of crowds had 70 viewers join at 0.2 Mbit/s, on a port of 100. The bitrate rose to 1 Mbit/s, which fits, and 17 froze at the next failover.
Their ends were not held, since second copies took no time when they joined, and a player's timing can't be changed later.

A still picture and a channel that stays thin arrive alike. One needs holds of up to 750 ms for a third of its viewers, and the other misses the target for lateness with any over 150 ms. So one of the two targets has to give, and freezes matter most.

| Option | Who freezes after a fivefold rise | Who is held needlessly |
|---|---|---|
| Slots for the present bitrate | 17 of 70 | Nobody |
| Every slot drawn from the whole window | Nobody | Most viewers of any relay, even its first |
| **Slots that also allow for a peak** | Nobody | Up to half, once the peaks would fill 37% of the port |

**The choice.** A second schedule places each viewer as if its track took eight times its bitrate, but no more than 3 Mbit/s (`room/peak.go`). Its slot is no more than 450 ms before that place, or less beside a standby that lags.
So nothing changes for channels of 3 Mbit/s or more, for a relay whose port is unknown, or for the first 1,200 viewers on 10 Gbit/s.

The first schedule now follows the bitrate too. It had kept each group's size at admission, so those who joined after a rise were given slots that were already full.

**Cost.** Beyond that load, up to half of a thinner channel's viewers get each group up to 750 ms later, though the bitrate may never rise. These are single runs in virtual time, of 1 Mbit/s on a port of 100:

| Viewers | The latest group, before | Now | Beyond the time for a burst, which the target forgives |
|---|---|---|---|
| 5 | 21 ms | 21 ms | 0 |
| 15 | 76 ms | 186 ms | 0 |
| 30 | 362 ms | 750 ms | 150 ms |

**Open for the libraries before [the fixed age](fixed-age.md).** The ends of groups of 16 kB or less are never held, so a picture that is still at 64 kbit/s or less is not covered. Nor is all of a rise of over eightfold, or to far over 3 Mbit/s. All of these are covered if the edge saw the higher bitrate in the last 15 minutes.
Holding those ends too left 11 of 37 freezing, where 12 had. Allowing as well for any rise up to 3 Mbit/s cured it, but gives every thin channel a second write and the longest holds. Neither was kept.
A catalog's `bitrate` would be better than this guess, but admission does not see catalogs.

**Test.** `TestAFullEdgeHarmsNobodyWhomItHasAdmitted`, in `internal/check/world`.
