# Three outages that were each seen once on an overloaded machine (open)

**Found by** the check of the promises from outside, with seed 70419 and a load average of up to 360 on 32 cores. No judge set them aside.

| Run | What happened | Since |
|---|---|---|
| `TestPromises/restarts-from-zero-twice` | 10 s after a declared source restarted its count, its sound stopped for 26 s. The ingress called it stalled. | Not seen in six more runs |
| `TestPromises/source-crashes-one-relay` | After the standby crashed, one viewer of a lite-04 source with a 3 s budget had nothing for the last 11 s. | Not seen in one more run |
| A lone source's stall and backlog, on a link of 1.33 times the channel | Viewers skipped one group that could have been served. | The last release held in one run |

**Cause.** Not known. None has been brought back, so none has a test.
