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

**What was left.** In trouble every feed is timed, and its `Mark`s double the messages at ten frames a second. The model prices a mark as it does a frame, which overstates that for real video.

**Test.** `TestARegionRecoversWhenItsGatewaysHaveBeenOverloaded` in `internal/check/sim`.

**Since then,** links below a long backlog send no marks, and the case of 46% has lost its mark. Groups come at their full rate 10 to 12 s after the overload, and the backlog has gone after 22 s.
At 58% about half of the groups still came 36 s later.

**The rest.** A gateway took frames that lay in its own sockets for a narrow link, and so kept every feed marked. Its links now say how long they have been read without being emptied.
Once a mark has lain there for 1 s, the relay asks for none for as long again, and reports a wait that stops those below it (`feed/behind.go`). The case of 58% has lost its mark.

| Tried at 58% | Groups are back at their full rate after |
|---|---|
| No hedge on a route that is late, or that queues | Over 24 s |
| No marks below any backlog; or no link is remembered as narrow | Over 24 s |
| A mark every 500 ms under a long backlog | 18 s |
| No marks for a relay that is behind, without the reported wait | No group in 24 s: the edges go on asking for theirs |
| The same, with it (kept) | 8 s |
| No marks at all, as a bound | 4 s |

**Cost.** A relay that is behind has no link leave groups out meanwhile. All of this was measured in the simulator alone, once each.

**At 70%,** 151 of 1,024 groups came 10 s later. Such a gateway has under a third of its time for its backlog, so marks came back too soon. It now asks for none for four times the wait, and that case has lost its mark.
Its links leave no groups out for that much longer. Higher loads were not tried.
