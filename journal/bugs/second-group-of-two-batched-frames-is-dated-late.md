# A second group of two batched frames is dated too young

**Found by** a sweep of fresh seeds: 950002124, with guessed sources.

**How it showed.** In the simulator, with no fault. A lone undeclared source sent groups of two frames at once, every 2 s. A viewer who joined 3.7 s after the first got the second group at an age of 4.4 s.

**Cause.** The subscription opened with a group that had ended 0.7 s before, and was taken to be live. The next group's last frame then came 0.7 s before its time, which passed for a jump in the timestamps and not for the true live edge.

**Fix.** A step is no jump if the last group had up to four frames, and they were as far apart (`jumpsTo` in `guess/timeline.go`).

**Test.** The simulator's `second-group-of-two-batched-frames`.

**Cost.** None was seen.
