# Tests of overload hid breaches

**Found by** an independent review of the checks.

**How it showed.** The slow host's fault had been changed three times, and each earlier one still broke a promise. The flood's test had lost its limit on skips. Five tests never read the verdict, and their marks accepted any harm.

**Cause.** The counts vary with the seed, and the judge could not tell viewers whom a full site had turned away from the rest.

**Fix.** The judge counts the breaches that befell viewers who were told `unavailable` in time, in a drill that is over capacity. Its verdict is unchanged. All four faults run, and the flood has its limit of 1% again. Each test bounds every promise and count (`world/harm_test.go`), and P1, P3 and P5 must always hold.

**Still open.** These are what the tests now show on seed 0, before and after the changes to admission. Any change to the code moves them as another seed would.

| Run | P2 | P3 | P4 | Viewers who skipped |
|---|---|---|---|---|
| The host takes 68% in 12 s | 2, 7 | 0, 2 | 0, 0 | 2, 7 |
| 60% in 12 s | 9, 12 | 0, 0 | 0, 0 | 8, 12 |
| 66% in 18 s | 3, 17 | 1, 1 | 0, 1 | 3, 8 |
| 60% in 32 s | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| 70% in 1 s | 8, 11 | 0, 0 | 0, 0 | 8, 11 |
| A flood, through a tunnel | 1, 6 | 0, 1 | 0, 1 | 1, 2 |
| Half a site pauses | 30, 31 | 0, 0 | 0, 0 | 1,565, 1,245 |
| The same, through a tunnel | 56, 58 | 0, 0 | 0, 0 | 1,213, 1,198 |
| A site is cut off | 188, 187 | 0, 0 | 0, 0 | 188, 186 |

The breaches of P3 [have since been fixed](slow-host-gives-stock-viewers-stale-groups.md).

**Tests.** Those in `slow_host_test.go`, `tunnel_test.go`, `region_test.go` and `full_ports_test.go`, in `internal/check/world`.
