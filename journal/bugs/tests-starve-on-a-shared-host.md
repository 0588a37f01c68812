# Tests in real time starve on a shared host

**Found by** runs of CI at d1b69410 and 96b03b56, with nothing else on the machine.

**How it showed.** Fourteen end-to-end tests failed together under the race detector. The drills among them were void, with their own timers up to 1.8 s late, and no race was reported.
In the next run, `TestFloodOfRequestsFromACacheIsServed` did not get its 375 MB within 30 s, and its stage took 191 s, not 135.

**Cause,** inferred. Between those runs the host withheld over twice the time that the machine used (steal, in `/proc/stat`). The suite made that worse:
31 meshes started at once, packages that only compute ran beside those in real time, and so did the linter and the release build, at a low priority that the host knows nothing of.
The flood's test kept all 500 answers, which cost its own process 900 MB and 300,000 page faults. The relay waited on that process's receive window for 97% of a slow run.

**Fix.** The linter and the packages that only compute run first, and alone. A mesh gets three cores, and a package six. Before each stage in real time, CI waits while the host withholds over a fifth of the cores
(`scripts/await-cores`), but not past its 45th minute. No test is run twice. The flood's test keeps a checksum of each answer, and now also checks that they agree. Its requests and its 30 s are as they were.

**Test.** None: it shows only now and then.

**Cost.** CI takes longer. `internal/core`, its subpackages and `move` no longer run under the race detector; they start no goroutine.

**Tried.** The flood's failure did not come back in about 250 floods on a busy machine, so a rare stall in the relay is not ruled out. The slowest took 18 s, with the test's process stopped for 93% of the time. With checksums that took 14 s.
A second search kept the answers as before, and watched for pauses in their arrival. In 121 floods, with the relay paused at random in half, and some with a starved client, every request was answered and the slowest took 13 s.
The client's receive queue was pruned and its window was often shut, but the bytes never stopped for more than a moment while both ran.
