# Reports and detours keep a gateway overloaded (fixed in part)

**Found by** a run of `scenarios/scale/region.yaml` on real machines. After its gateways fell behind, an edge received three to four times its usual bytes, and spliced almost nothing for 30 s.

**Cause.** In the simulator, with gateways that pay for each message, the region never recovered, though they needed only 30% of their time before.
Each 100 ms of change in a backlog was reported to every feed downstream, which made up to 70% of the messages. Each track of video also opened up to 16 routes, each with reports of its own.

**Fix.** A wait is reported when it doubles or halves, and to a watcher only when it begins or ends. All detours draw on the smaller of the two rations, and are paid back if one takes over. The two were measured only together.

| The gateways' usual load | Their load for 12 s | Before | After |
|---|---|---|---|
| 30% | 230% | No group in the next 24 s | All groups after 4 to 8 s |
| 46% | 150% | Not run | About half, 24 s later |
| 58% | 150% | No group | Almost none |

**Open.** In trouble every feed is timed, and its `Mark`s double the messages at ten frames a second. The model prices a mark as it does a frame, which overstates that for real video.

**Test.** `TestARegionRecoversWhenItsGatewaysHaveBeenOverloaded` in `internal/check/sim`. The case of 58% is marked as expected to fail.

**Since then,** links below a long backlog send no marks, and the case of 46% has lost its mark. Groups come at their full rate 10 to 12 s after the overload, and the backlog has gone after 22 s.
At 58% about half of the groups still come 36 s later, which stays open.
