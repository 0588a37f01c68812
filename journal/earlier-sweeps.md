# Earlier sweeps of the simulator

Each was on a range that no fix had seen. [failing-seeds](failing-seeds.md) has the latest.

| `go run ./bench/sim` | Failed |
|---|---|
| `-seeds 100000 -first 900000000`, at 43c0932 | 1, which now passes |
| `-seeds 100000 -first 910000000 -crowded`, at 43c0932 | 5, which now pass |
| `-seeds 12000 -first 760000000 -sources mixed` | 0 |
| `-seeds 8000 -first 924000000`, at f56d86a, and the same with `-crowded` | 0 |
| The same with `-sources mixed` | 1, which now passes |
| `-seeds 100000 -first 950000000 -sources mixed`, at f976689 | 6: five now pass, and no relay could pass 950006618 |
| `-seeds 100000 -first 950000000`, at 5466522 | 2: one now passes, and no relay could pass 950006618 |
| `-seeds 100000 -first 950000000 -crowded`, at 5466522 | 5: three now pass, and no relay could pass 950000934 or 950091608 |
| `-seeds 100000 -first 1000000000 -sources mixed`, at 2a4d492 | 8: seven now pass, and no relay could pass 1000085569 |
| `-seeds 100000 -first 1001000000 -crowded`, at 2a4d492 | 2, which now pass |
| `-seeds 100000 -first 1002000000`, at 2a4d492 | 2, in which too few groups cross a link that carries 90% |
| `-seeds 30000 -first 1240000000`, at 0d61b0f | 1, of the same kind |
| The same with `-crowded`, `-sources mixed`, and both | 1, 3 and 3, which now pass |
| 100,000 each of plain, `-crowded` and `-sources mixed`, with and without `-lineup`, at bdb2ce0f | 23 |
| 30,000 in all of the same, at 7b48fdb1 | [2](bugs/two-rare-seeds-of-overlapping-faults.md) |
