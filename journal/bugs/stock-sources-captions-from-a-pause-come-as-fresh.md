# A stock source's captions from a pause came as fresh

**Found by** an independent test of the core. A stock publisher with a clock was paused for 9 s, and viewers with a budget of 4 s got captions up to 8.6 s old (P3).

**Cause.** An event whose stream waits for an earlier one is given its arrival as its birth, so that the wait counts. The ingress took that for the source's own word, and so never looked at the timestamp. In a backlog, all but the first wait.

**Fix.** Only a library's births are such a word. Any other stands for the arrival, and the timestamp is weighed against it as usual.

**Test.** The last three seeds of `TestCaptionsThatFollowTheVideosBacklogKeepTheirAge` in `internal/core`.
