# An upgrade step does not say that it takes a channel off the air

**Found by** a tester of the operator's tools.

**How it showed.** Both receivers of a 29.97 feed were restarted together with `--group 2.002s`, as the changelog asks. After SIGTERM viewers were told `ended`. After SIGKILL they were `unavailable` for 20 s.

**Cause.** Both follow from documented rules: every source had finished, or the new numbers were lower and so looked late. The changelog did not say so.

**Fix.** It now does. The outage remains: old and new sources number such a feed differently, so they cannot be a pair. One that already has `--group 2.002s` upgraded a source at a time, and lost no picture.

**Test.** None, as only the document changed.
