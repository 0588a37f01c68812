# `hitless check` passes a file that leaves out what only the operator knows

**Found by** a review of the manual's caveats.

**How it showed.** The manual warned of three things that no command mentioned: the 1 Gbit/s that `hitless init` assumes, a file without its first and last
lines, and a pair whose `encoders` is not stated. The runbook's restart loop also went on at once, while the known issues said to wait a minute.

**Cause.** None of the three can be decided by the program, so each had been left to the manual.

**Fix.** `hitless check` has a note for each. Notes do not fail `--strict`, since such a file may be right, and released pipelines would stop. `init` marks the
rate that it assumed, so a file from an earlier release gets no note for that. The loop waits a minute. A default source name from the host's was not built: two
unnamed sources on one host, or on cloned hosts, would then replace each other in plain use, where a random name only delays `ended` after a relay's loss.

**Test.** `TestCheckAsksForWhatOnlyTheOperatorKnows` in internal/cli.
